package mount

import (
	"context"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
)

// The intervals of CheckPermissions at which a view follows a chmod as soon as a pinned mount does.
const (
	DirectoryCheckInterval = pinnedDirectoryTimeout
	FileCheckInterval      = pastEntryTimeout
)

// hasCurrentPermissions reports whether the view is so recent that its own permissions stand for today's.
func (v *View) hasCurrentPermissions() bool {
	return v != nil && v.WasCurrentSince(time.Now().Add(-DirectoryCheckInterval))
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
		if suspect.hasUnlimitedEntry.Store(false); !leadsToAny(suspect.past.path, listMountPaths()) {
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
		if cached.kind == pastDirectory && len(cached.children) > 0 || cached.hasUnlimitedEntry.Load() && (cached.kind == pastDirectory || includesFiles) {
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
			if isChanged[cached.inode] = true; cached.hasUnlimitedEntry.Load() {
				suspects = append(suspects, cached)
			}
		}
	}
	return suspects
}
