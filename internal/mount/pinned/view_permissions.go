package pinned

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// A pinned mount has no OPEN request at which to check the path. So it polls its directories, whose entries then have
	// polledEntryTimeout, or gives them treefs.PastEntryTimeout once they are too many.
	polledEntryTimeout = 30 * time.Second
	// DirectoryCheckInterval is that of CheckPermissions for directories, and minFileCheckInterval for files.
	DirectoryCheckInterval = treefs.PastEntryTimeout
	minFileCheckInterval   = 3 * time.Second
	// PermissionCheckTimeout limits one call of CheckPermissions.
	PermissionCheckTimeout = polledEntryTimeout
	// maxFileCheckRate is how many pointers a second the checks of one view's files may read from the ring.
	maxFileCheckRate = 2400
)

func (v *View) isPolled(cached *inode) bool { return cached.State.pollingViews.Load()&v.mask != 0 }

func (v *View) setPolled(cached *inode, isPolled bool) {
	if isPolled {
		cached.State.pollingViews.Or(v.mask)
	} else {
		cached.State.pollingViews.And(^v.mask)
	}
}

// GetFileCheckInterval returns that of CheckPermissions for files.
func (v *View) GetFileCheckInterval() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return max(minFileCheckInterval, time.Duration(len(v.identities))*time.Second/maxFileCheckRate)
}

// hasCurrentPermissions reports whether the view's own permissions of children, which are in directory, stand for
// today's. They do if the kernel could have had these entries cached, since then no poll would have dropped them yet.
func (v *View) hasCurrentPermissions(directory *inode, children []tree.Child) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	age := time.Since(v.currentTime)
	if age < DirectoryCheckInterval {
		return true
	}
	isPolled := v.isPolled(directory) && !v.isOverflowed && (v.fs.isForTasks || !v.pollingEnd.IsZero())
	return isPolled && !slices.ContainsFunc(children, func(child tree.Child) bool {
		return child.IsDirectory() || child.Exists() && age >= minFileCheckInterval
	})
}

// pollUntil checks the directories of a pinned mount until end, so that one that nobody uses costs the ring nothing.
func (v *View) pollUntil(end time.Time) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.pollingEnd.IsZero() {
		go v.pollDirectories()
	}
	v.pollingEnd = end
}

func (v *View) pollDirectories() {
	for isRunning := true; isRunning; {
		select {
		case <-v.Done():
			return
		case <-time.After(DirectoryCheckInterval):
		}
		ctx, cancel := context.WithTimeout(context.Background(), PermissionCheckTimeout)
		_ = v.CheckPermissions(ctx, false, func() []string { return nil }) // The entries expire anyway.
		cancel()
		v.mu.Lock()
		if isRunning = time.Now().Before(v.pollingEnd); !isRunning {
			v.pollingEnd = time.Time{}
		}
		v.mu.Unlock()
	}
}

func (v *View) hasObserved(identity id.Identity) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, isObserved := v.versions[identity]
	return isObserved
}

// CheckPermissions invalidates the cached directories, and files if includesFiles is set, to which some user has lost
// access in the current tree. It keeps the entries that lead to a mount path, because that would unmount them.
func (v *View) CheckPermissions(ctx context.Context, includesFiles bool, listMountPaths func() []string) error {
	suspects := v.findSuspects(ctx, includesFiles)
	if len(suspects) == 0 {
		return nil
	}
	entries := make([]*namespace.PastEntry, len(suspects))
	for index, suspect := range suspects {
		entries[index] = suspect.Past.Entry
	}
	accesses, err := v.fs.Namespace.GetPastAccess(ctx, namespace.NewCredentials(0, 0, nil), entries...)
	if err != nil {
		return err
	}
	for index, suspect := range suspects {
		if !treefs.IsRevoked(accesses[index]) {
			continue
		}
		if !includesFiles { // The files below it are affected too.
			return v.CheckPermissions(ctx, true, listMountPaths)
		}
		if v.setPolled(suspect.inode, false); !leadsToAny(suspect.Past.Path, listMountPaths()) {
			if err := v.invalidateEntry(suspect.entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// findSuspects returns the inodes with a cached entry that have changed, or have a changed ancestor. Without a ring
// majority it returns all with a cached entry.
func (v *View) findSuspects(ctx context.Context, includesFiles bool) (suspects []cachedInode) {
	var listed []cachedInode
	var identities []id.Identity
	v.walkCached(func(cached cachedInode) bool {
		if cached.Kind == nodes.PastFile && !includesFiles {
			return false
		}
		if cached.Kind == nodes.PastDirectory && !v.hasObserved(cached.Identity) { // The entries below it have timeouts.
			return false
		}
		if cached.HasChildrenLocked() || v.isPolled(cached.inode) {
			listed, identities = append(listed, cached), append(identities, cached.Identity)
		}
		return true
	})
	ctx, cancel := context.WithTimeout(ctx, DirectoryCheckInterval)
	defer cancel()
	// A linearizable read of the identities would lease them, and every save of one would have to revoke that.
	var pointers []pointer.Pointer
	_, index, err := v.fs.Tree.Ring.Read(ctx, nil)
	if err == nil {
		pointers, err = v.readPointers(ctx, index, identities)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	isChanged := make(map[*inode]bool)
	for position, cached := range listed {
		if err != nil || isChanged[cached.entry.Parent] || pointers[position].Version != v.versions[cached.Identity] {
			if isChanged[cached.inode] = true; v.isPolled(cached.inode) {
				suspects = append(suspects, cached)
			}
		}
	}
	return suspects
}
