package pinned

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/version"
)

// A view needs no record of missing names or listings: they change only with their directory's version.

const (
	// maxChangedNames is the number of changed names in a directory beyond which all that is below it is dropped.
	maxChangedNames = 4096
	// diffConcurrency bounds the changed directories that are loaded at once.
	diffConcurrency = 32
	// maxPointersPerRead is what the ring answers in one message.
	maxPointersPerRead = 4096
)

var errTooManyChanges = errors.New("the root directory's permissions, or too many of its names, have changed")

// Comparison has the pointers of what a view had shown, as of another commit index.
type Comparison struct {
	Index id.CommitIndex
	// CurrentTime is a time at which Index was current, or zero.
	CurrentTime time.Time

	identities []id.Identity
	pointers   []pointer.Pointer
}

// Compare reads the pointers of what the view has shown as of index. Zero means the current tree.
func (v *View) Compare(ctx context.Context, index id.CommitIndex) (c Comparison, err error) {
	v.mu.Lock()
	c = Comparison{Index: index, identities: v.identities}
	v.mu.Unlock()
	if index == 0 {
		c.CurrentTime = time.Now()
		c.pointers, c.Index, err = v.fs.Tree.Ring.Read(ctx, c.identities[:min(len(c.identities), maxPointersPerRead)])
	}
	if err == nil {
		err = v.completeComparison(ctx, &c)
	}
	if position := slices.Index(c.identities, id.RootIdentity); err == nil && position >= 0 {
		v.fs.Tree.RememberAt(c.Index, id.RootIdentity, c.pointers[position]) // Every task needs it first.
	}
	return c, err
}

// completeComparison adds what the view has shown since c was last complete.
func (v *View) completeComparison(ctx context.Context, c *Comparison) error {
	v.mu.Lock()
	c.identities = v.identities
	v.mu.Unlock()
	added, err := v.readPointers(ctx, c.Index, c.identities[len(c.pointers):])
	c.pointers = append(c.pointers, added...)
	return err
}

// readPointers is Ring.ReadAt, with concurrent requests.
func (v *View) readPointers(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]pointer.Pointer, error) {
	pointers := make([]pointer.Pointer, len(identities))
	var group errgroup.Group
	for start := 0; start < len(identities); start += maxPointersPerRead {
		group.Go(func() error {
			page, err := v.fs.Tree.Ring.ReadAt(ctx, index, identities[start:min(len(identities), start+maxPointersPerRead)])
			copy(pointers[start:], page)
			return err
		})
	}
	return pointers, group.Wait()
}

func (v *View) findChangedLocked(c Comparison) map[id.Identity]pointer.Pointer {
	changed := make(map[id.Identity]pointer.Pointer)
	for position, identity := range c.identities {
		if c.pointers[position].Version != v.versions[identity] {
			changed[identity] = c.pointers[position]
		}
	}
	return changed
}

// directoryChange is what Advance must invalidate in one directory.
type directoryChange struct {
	cachedInode
	names []string
	// isReplaced is set if nothing below the directory can be kept.
	isReplaced bool
}

// Advance makes an idle view show the tree of c, by invalidating what differs. After an error the view is unusable.
func (v *View) Advance(ctx context.Context, c Comparison) error {
	if err := v.moveBaseIndex(c.Index); err != nil {
		return err
	}
	resumeFills, err := v.pauseFills(ctx)
	if err != nil {
		return err
	}
	var refills []profile.Access
	if err = v.completeComparison(ctx, &c); err == nil {
		refills, err = v.invalidateChanges(ctx, c)
	}
	resumeFills()
	v.startFill(refills)
	return err
}

func (v *View) invalidateChanges(ctx context.Context, c Comparison) (refills []profile.Access, err error) {
	v.mu.Lock()
	changed, isComplete := v.findChangedLocked(c), !v.isOverflowed && len(c.identities) == len(v.identities)
	v.index, v.currentTime = c.Index, c.CurrentTime
	v.mu.Unlock()
	if !isComplete {
		return nil, errors.New("the view has shown more than was compared")
	}
	for identity, current := range changed {
		v.fs.Tree.RememberAt(c.Index, identity, current)
	}
	var staleEntries []dentry
	var directories []directoryChange
	v.walkCached(func(cached cachedInode) bool {
		if _, isChanged := changed[cached.Identity]; isChanged && cached.Kind == nodes.PastFile {
			staleEntries = append(staleEntries, cached.entry)
		} else if isChanged {
			directories = append(directories, directoryChange{cachedInode: cached})
		}
		return true
	})
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(diffConcurrency)
	for index := range directories {
		group.Go(func() error { return v.diffDirectory(ctx, &directories[index]) })
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, directory := range directories {
		if directory.isReplaced && directory.entry.Parent == nil {
			return nil, errTooManyChanges
		} else if directory.isReplaced {
			staleEntries = append(staleEntries, directory.entry)
			continue
		}
		for _, name := range directory.names {
			staleEntries = append(staleEntries, directory.NewEntry(name))
		}
		if err := treefs.CheckNotification(v.fs.Kernel.InodeNotify(directory.ID, 0, 0)); err != nil { // The pages are its listing.
			return nil, err
		}
	}
	refills = v.fs.inodes.listRefills(staleEntries)
	for _, entry := range staleEntries {
		v.fs.inodes.detachPast(entry)
		if err := v.invalidateEntry(entry); err != nil {
			return nil, err
		}
	}
	v.resetObservations(c)
	return refills, nil
}

func (v *View) diffDirectory(ctx context.Context, change *directoryChange) error {
	v.mu.Lock()
	shownVersion := v.versions[change.Identity]
	v.mu.Unlock()
	after, err := v.fs.Tree.At(v.GetIndex()).Load(ctx, change.Identity)
	if err == nil {
		change.names, change.isReplaced, err = v.listChangedNames(ctx, shownVersion, after.Root)
	}
	return err
}

// listChangedNames compares two versions of a directory. after is nil if the directory was removed.
func (v *View) listChangedNames(ctx context.Context, beforeVersion id.Version, after *version.Root) (names []string, isReplaced bool, err error) {
	if beforeVersion.IsZero() || after == nil { // The root of a new cluster has no version.
		return nil, true, nil
	}
	before, err := v.fs.Tree.Versions.LoadRoot(ctx, beforeVersion)
	if err != nil {
		return nil, false, err
	}
	// The inodes below a directory have its permissions in their namespace.PastEntry.
	if !acl.HasSamePermissions(after.GetPastRoot(), before.GetPastRoot()) {
		return nil, true, nil
	}
	err = v.fs.Tree.Versions.DiffEntries(ctx, before.Content, after.Content, func(before, after version.Entry) error {
		if names = append(names, max(before.Name, after.Name)); len(names) > maxChangedNames {
			return errTooManyChanges
		}
		return nil
	})
	if errors.Is(err, errTooManyChanges) {
		return nil, true, nil
	}
	return names, false, err
}

// detachPast makes sure that no lookup reuses an inode at or below entry. The kernel forgets them later.
func (t *inodeTable) detachPast(entry dentry) {
	t.Lock()
	defer t.Unlock()
	for _, top := range slices.Clone(entry.GetInodesLocked()) {
		walkCachedLocked(cachedInode{top, entry}, func(cached cachedInode) bool {
			t.RemovePastFileLocked(cached.inode)
			return true
		})
		entry.UnlinkLocked(top)
		top.SaveRecordLocked()
	}
}

// resetObservations keeps only what the kernel still has. It saves lookups in the kept directories their ring read.
func (v *View) resetObservations(c Comparison) {
	kinds := make(map[id.Identity]nodes.Kind, len(c.identities))
	v.walkCached(func(cached cachedInode) bool {
		kinds[cached.Identity] = cached.Kind
		return true
	})
	v.mu.Lock()
	defer v.mu.Unlock()
	v.identities, v.directories = make([]id.Identity, 0, len(kinds)), nil
	for position, identity := range c.identities {
		kind, isCached := kinds[identity]
		if !isCached {
			delete(v.versions, identity)
			continue
		}
		if v.addObservationLocked(identity, c.pointers[position].Version, kind == nodes.PastDirectory); kind == nodes.PastDirectory {
			v.fs.Tree.RememberAt(c.Index, identity, c.pointers[position])
		}
	}
	v.tracking = changeTracking{generation: v.tracking.generation + 1}
	if !c.CurrentTime.IsZero() {
		v.tracking.cursor = feedCursor{c.Index, c.CurrentTime, len(v.identities)}
	}
}
