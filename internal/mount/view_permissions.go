package mount

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// DirectoryCheckInterval is that of CheckPermissions for directories, and minFileCheckInterval for files.
	DirectoryCheckInterval = pinnedDirectoryTimeout
	minFileCheckInterval   = 3 * time.Second
	// PermissionCheckTimeout limits one call of CheckPermissions.
	PermissionCheckTimeout = pastEntryTimeout
	// maxFileCheckRate is how many pointers a second the checks of one view's files may read from the ring.
	maxFileCheckRate = 2400
)

// GetFileCheckInterval returns that of CheckPermissions for files.
func (v *View) GetFileCheckInterval() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	return max(minFileCheckInterval, time.Duration(len(v.identities))*time.Second/maxFileCheckRate)
}

// hasCurrentPermissions reports whether the view's own permissions of children, which are in directory, stand for
// today's. They do if the kernel could have had these entries cached, since then no poll would have dropped them yet.
func (v *View) hasCurrentPermissions(directory *inode, children []tree.Child) bool {
	if v == nil {
		return false
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	age := time.Since(v.currentTime)
	if age < DirectoryCheckInterval {
		return true
	}
	isPolled := directory.isPolled.Load() && !v.isOverflowed && (v.isForTasks || !v.pollingEnd.IsZero())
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
		entries[index] = suspect.past.entry
	}
	accesses, err := v.fs.Namespace.GetPastAccess(ctx, namespace.NewCredentials(0, 0, nil), entries...)
	if err != nil {
		return err
	}
	for index, suspect := range suspects {
		if !isRevoked(accesses[index]) {
			continue
		}
		if !includesFiles { // The files below it are affected too.
			return v.CheckPermissions(ctx, true, listMountPaths)
		}
		if suspect.isPolled.Store(false); !leadsToAny(suspect.past.path, listMountPaths()) {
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
	v.fs.inodes.walkCached(func(cached cachedInode) bool {
		if cached.kind == pastFile && !includesFiles {
			return false
		}
		if cached.kind == pastDirectory && !v.hasObserved(cached.identity) { // The entries below it have timeouts.
			return false
		}
		if len(cached.children) > 0 || cached.isPolled.Load() {
			listed, identities = append(listed, cached), append(identities, cached.identity)
		}
		return true
	})
	ctx, cancel := context.WithTimeout(ctx, DirectoryCheckInterval)
	defer cancel()
	// A linearizable read of the identities would lease them, and every save of one would have to revoke that.
	var pointers []pointer.Pointer
	_, index, err := v.fs.tree.Ring.Read(ctx, nil)
	if err == nil {
		pointers, err = v.readPointers(ctx, index, identities)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	isChanged := make(map[*inode]bool)
	for position, cached := range listed {
		if err != nil || isChanged[cached.entry.parent] || pointers[position].Version != v.versions[cached.identity] {
			if isChanged[cached.inode] = true; cached.isPolled.Load() {
				suspects = append(suspects, cached)
			}
		}
	}
	return suspects
}
