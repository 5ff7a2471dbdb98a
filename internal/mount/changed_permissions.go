package mount

import (
	"cmp"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The kernel discards a reply with a directory's attributes if it has applied another since the request, even an older one,
// and then checks search permission on the old mode. That can recur only until it has applied one reply with the new mode.
// Meanwhile the daemon checks too.

// permissionCheckDuration is how long after a change of a directory's permissions the daemon checks them.
const permissionCheckDuration = 10 * time.Second

// sentPermissions are those of the last reply about a directory. They are immutable.
type sentPermissions struct {
	acl.Permissions
	isSent bool
	// isUnconfirmed states that the last reply about the root has repeated them during an outage.
	isUnconfirmed bool
	// changeTime is when a reply last differed from the previous one, and aclChangeTime when an ACL was involved in that.
	changeTime, aclChangeTime time.Time
}

func getSentPermissions(directory *inode) *sentPermissions {
	return cmp.Or(directory.State.sentPermissions.Load(), &noSentPermissions)
}

var noSentPermissions sentPermissions

func (t *inodeTable) recordPermissions(directory *inode, root *version.Root) *sentPermissions {
	current := acl.GetPermissions(root)
	if sent := getSentPermissions(directory); sent.isSent && !sent.isUnconfirmed && sent.Equal(current) {
		return sent
	}
	t.Lock()
	defer t.Unlock()
	sent := *getSentPermissions(directory)
	if sent.isSent && !sent.Equal(current) {
		if sent.changeTime = time.Now(); len(sent.ACL)+len(current.ACL) > 0 {
			sent.aclChangeTime = sent.changeTime
		}
	}
	current.ACL = slices.Clone(current.ACL) // It shares the memory of the root block.
	sent.Permissions, sent.isSent, sent.isUnconfirmed = current, true, false
	directory.State.sentPermissions.Store(&sent)
	return &sent
}

func (t *inodeTable) markPermissionsUnconfirmed(directory *inode) {
	t.Lock()
	defer t.Unlock()
	sent := *getSentPermissions(directory)
	sent.isUnconfirmed = true
	directory.State.sentPermissions.Store(&sent)
}

func (t *inodeTable) hasCachedEntries(directory *inode) bool {
	t.Lock()
	defer t.Unlock()
	return len(directory.State.entryCache.entries) > 0
}

// waitUntilSearchIsChecked delays the GETATTR of a caller whom directory has just shut out, until the kernel's entries in it
// have expired. If the kernel discards the reply, the caller's walk then sends a LOOKUP.
func (r *request) waitUntilSearchIsChecked(directory *version.Root) error {
	changeTime := getSentPermissions(r.Inode).changeTime
	if changeTime.IsZero() {
		return nil
	}
	if delay := time.Until(changeTime.Add(lease.MaxHold)); delay > 0 && r.fs.inodes.hasCachedEntries(r.Inode) && r.lacksSearchPermission(directory) && !goroutine.Sleep(r, delay) {
		return r.Err()
	}
	return nil
}

// checkChangedSearchPermission follows a lookup in the request's directory. directory is zero if that has not read it.
func (r *request) checkChangedSearchPermission(directory tree.Node) error {
	if changeTime := getSentPermissions(r.Inode).changeTime; changeTime.IsZero() || r.Caller.Uid == 0 || time.Since(changeTime) > permissionCheckDuration {
		return nil
	}
	if !directory.Exists() {
		if err := r.ReadDirectory(func(_ *tree.Snapshot, current tree.Node) error { directory = current; return nil }); err != nil {
			return err
		}
	}
	if directory.Exists() && r.lacksSearchPermission(directory.Root) {
		return errkind.AccessDenied
	}
	return nil
}

// lacksSearchPermission reports true only if the kernel would refuse the caller too. The cached credentials have no capabilities,
// and their groups may be outdated.
func (r *request) lacksSearchPermission(directory *version.Root) bool {
	if r.GetCredentials().CheckAccess(directory, namespace.AccessExecute) == nil {
		return false
	}
	status, err := process.ReadStatus(r.Caller.Pid)
	return err == nil && !process.MaySearchAnyDirectory(r.Caller.Pid) &&
		namespace.NewCredentials(r.Caller.Uid, r.Caller.Gid, status.Groups).CheckAccess(directory, namespace.AccessExecute) != nil
}
