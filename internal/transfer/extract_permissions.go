package transfer

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/localapi/localapipb"
)

const ownerBits = 0o700

func canSetGroup(groupID uint32) bool {
	groups, _ := os.Getgroups()
	return isRoot || slices.Contains(append(groups, os.Getegid()), int(groupID))
}

// limitOwner returns expected with the owner and group of current, where the caller cannot set them.
func limitOwner(expected, current *localapipb.Permissions) *localapipb.Permissions {
	limited := proto.CloneOf(expected)
	if !isRoot {
		limited.Uid = current.Uid
	}
	if !canSetGroup(expected.Gid) {
		limited.Gid = current.Gid
	}
	return limited
}

func (d *localDirectory) readPermissions() (*localapipb.Permissions, error) {
	var status unix.Stat_t
	err := unix.Fstat(d.descriptor, &status)
	return encodeStatus(&status).GetPermissions(), err
}

// mergePermissions gives a directory that existed before the changes that its source has had since the last export. It
// precedes the first file, and leaves the owner able to add those.
func (d *localDirectory) mergePermissions(overwrites bool) error {
	current, err := d.readPermissions()
	if err != nil {
		return err
	}
	source, base := d.event.Entry.GetPermissions(), d.earlierRecord.FindDirectory(d.event.Base.GetDirectory()).GetTree()
	// The top may be any directory, such as the caller's home.
	if base == nil && overwrites && d.parent != nil && (isRoot || int(current.Uid) == os.Geteuid()) {
		base = localapipb.InferPermissionBase(source, current)
	}
	if base == nil {
		return nil
	}
	merged := limitOwner(localapipb.MergePermissions(base, source, current), current)
	var deferredBits uint32
	if d.takesSourceACLs, err = d.needsSourceACLs(base, current, overwrites); err != nil {
		return err
	} else if d.takesSourceACLs {
		merged.Mode = merged.Mode&^0o777 | source.Mode&0o777
		if entry := d.event.Entry; len(entry.AccessAcl) == 0 {
			entry.AccessAcl = acl.NewMinimal(entry.Mode)
		}
		deferredBits = 0o077 &^ current.Mode // They would widen the mask of the previous ACL.
	} else if proto.Equal(merged, current) {
		return nil
	}
	if err := cmp.Or(unix.Fchown(d.descriptor, int(merged.Uid), int(merged.Gid)), unix.Fchmod(d.descriptor, merged.Mode&^deferredBits|current.Mode&ownerBits)); err != nil {
		return fmt.Errorf("set the mode %#o and the owner %d:%d of the directory: %w", merged.Mode, merged.Uid, merged.Gid, err)
	}
	d.mergedPermissions = merged
	return nil
}

// needsSourceACLs is localapipb.NeedsSourceACLs for the directory, which has the permissions current.
func (d *localDirectory) needsSourceACLs(base, current *localapipb.Permissions, overwrites bool) (bool, error) {
	source := d.event.Entry.GetPermissions()
	if source.AclHash == base.AclHash {
		return false, nil
	}
	local, err := readOpenEntry(d.descriptor, &localapipb.TransferEntry{Mode: current.Mode, Uid: current.Uid})
	if err != nil {
		return false, err
	}
	// A file system without ACLs has what the last export has left.
	isUnchanged := proto.Equal(d.earlierRecord.FindDirectory(d.event.Base.GetDirectory()).GetLocal(),
		&localapipb.Permissions{Mode: local.Mode, Uid: current.Uid, Gid: current.Gid, AclHash: local.GetPermissions().AclHash})
	return localapipb.NeedsSourceACLs(base, source, local.GetPermissions(), overwrites || isUnchanged)
}

// newDirectoryBase returns the permissions that the directory has at the end of the export. A local change that the export
// has left as it is stays one for the next import.
func (d *localDirectory) newDirectoryBase() (*localapipb.DirectoryBase, error) {
	base := &localapipb.DirectoryBase{Directory: d.event.Base.Directory, Tree: d.event.Entry.GetPermissions(), UnixNano: time.Now().UnixNano()}
	earlier := d.earlierRecord.FindDirectory(base.Directory)
	if base.SubtreeIndex = d.event.Base.CommitIndex; d.hasProblems.Load() {
		base.SubtreeIndex = min(earlier.GetSubtreeIndex(), base.SubtreeIndex)
	}
	if earlier != nil && !d.isCreated && d.mergedPermissions == nil {
		base.Local, base.UnixNano = earlier.Local, earlier.UnixNano
		return base, nil
	}
	local, err := d.readPermissions()
	if err != nil {
		return nil, err
	}
	if d.isCreated {
		local = limitOwner(base.Tree, local)
	}
	local = cmp.Or(d.mergedPermissions, local)
	entry, err := readOpenEntry(d.descriptor, &localapipb.TransferEntry{Mode: local.Mode, Uid: local.Uid, Gid: local.Gid}) // as an import will see it
	if source := d.event.Entry; (d.isCreated || d.takesSourceACLs) && len(source.AccessAcl)+len(source.DefaultAcl) > 0 && supportsACLs(d.descriptor) {
		entry.Mode, entry.AccessAcl, entry.DefaultAcl = local.Mode, source.AccessAcl, source.DefaultAcl // It is about to get them.
	}
	base.Local = entry.GetPermissions()
	return base, err
}
