package pinned

import (
	"context"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// A pinned mount has no OPEN request at which to check the path. So it polls its directories, whose entries then have
	// polledEntryTimeout, or gives them treefs.PastEntryTimeout once they are too many.
	polledEntryTimeout = 30 * time.Second
	// DirectoryCheckInterval is that of CheckPermissions for directories, and minFileCheckInterval for files.
	DirectoryCheckInterval = treefs.PastEntryTimeout
	minFileCheckInterval   = 3 * time.Second
	maxFileCheckInterval   = 27 * time.Second
	// PermissionCheckTimeout limits one call of CheckPermissions.
	PermissionCheckTimeout = polledEntryTimeout
	// maxFileCheckRate is how many pointers a second the checks of one view's files may read from the ring, until
	// maxFileCheckInterval takes precedence.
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
	readCount := len(v.identities)
	if v.tracking.followsFeed {
		readCount = v.tracking.suspectCount
	}
	return min(max(minFileCheckInterval, time.Duration(readCount)*time.Second/maxFileCheckRate), maxFileCheckInterval)
}

// TakePolledCount returns how many pointers CheckPermissions has read, and entries it has evaluated, since the last call.
func (v *View) TakePolledCount() int64 { return v.polledCount.Swap(0) }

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
		_ = v.CheckPermissions(ctx, nil, false, func() []string { return nil }) // The entries expire anyway.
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
// With nil changes it polls the pointers.
func (v *View) CheckPermissions(ctx context.Context, changes *Changes, includesFiles bool, listMountPaths func() []string) error {
	suspects := v.findSuspects(ctx, changes, includesFiles)
	if len(suspects) == 0 {
		return nil
	}
	v.polledCount.Add(int64(len(suspects)))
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
			return v.CheckPermissions(ctx, changes, true, listMountPaths)
		}
		if v.setPolled(suspect.inode, false); !leadsToAny(suspect.Past.Path, listMountPaths()) {
			if err := v.invalidateEntry(suspect.entry); err != nil {
				return err
			}
		}
	}
	return nil
}

// findSuspects returns the inodes with a cached entry that have changed, whose name has, or that are below a directory whose name
// or permissions have. Without a ring majority it returns all with a cached entry.
func (v *View) findSuspects(ctx context.Context, changes *Changes, includesFiles bool) (suspects []cachedInode) {
	ctx, cancel := context.WithTimeout(ctx, DirectoryCheckInterval)
	defer cancel()
	differences, err := v.updateDifferences(ctx, changes, includesFiles)
	if includesFiles {
		defer func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.tracking.suspectCount = len(suspects)
		}()
	}
	if err == nil && len(differences) == 0 {
		return nil
	}
	isReplaced := make(map[*inode]bool)
	v.walkCached(func(cached cachedInode) bool {
		// The entries below a directory that is not observed have timeouts.
		if cached.Kind == nodes.PastFile && !includesFiles || cached.Kind == nodes.PastDirectory && !v.hasObserved(cached.Identity) {
			return false
		}
		isMoved, own := err != nil, differences[cached.Identity]
		if parent := cached.entry.Parent; parent != nil {
			isMoved = isReplaced[parent] || differences[parent.Identity] != nil && differences[parent.Identity].names[cached.entry.Name]
		}
		if cached.Kind == nodes.PastDirectory && (isMoved || own != nil && own.isReplaced) {
			isReplaced[cached.inode] = true
		}
		if (isMoved || own != nil) && v.isPolled(cached.inode) {
			suspects = append(suspects, cached)
		}
		return true
	})
	return suspects
}

// PredatesACLs reports that the view refuses files with an ACL, which a new one would not.
func (v *View) PredatesACLs() bool {
	return !v.fs.Kernel.EnforcesACLs() && v.fs.Namespace.ACLs.IsKnownEnabled()
}
