package pinned

import (
	"context"
	"errors"
	"maps"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// Owner is what the user of a View needs in order to resume it.
type Owner struct {
	UID uint32
	// DeviceMinor is that of a pinned mount.
	DeviceMinor int
	// WritePaths are where the tasks of a view have mounted.
	WritePaths []string
}

// viewRecord is a journal.KindView, or with number a journal.KindSharedView.
type viewRecord struct {
	isForTasks   bool
	index        id.CommitIndex
	placeholders []string
	Owner
	number    int
	baseIndex id.CommitIndex
}

func (r *viewRecord) codeFields(c *journal.Codec) {
	c.CodeFlags(&r.isForTasks)
	journal.CodeIntegers(c, &r.index)
	journal.CodeIntegers(c, &r.UID)
	journal.CodeIntegers(c, &r.DeviceMinor)
	for _, paths := range []*[]string{&r.placeholders, &r.WritePaths} {
		journal.CodeSlice(c, paths, func(path *string) { c.CodeStrings(path) })
	}
	journal.CodeIntegers(c, &r.number)
	journal.CodeIntegers(c, &r.baseIndex)
}

// SaveOwner lets the next process resume the view at its present commit index. It precedes each use by a program.
func (v *View) SaveOwner(owner Owner) {
	saved, kind := viewRecord{v.fs.isForTasks, v.GetIndex(), v.Placeholders, owner, v.number, v.fs.getBaseIndex()}, journal.KindView
	if v.fs.isShared() {
		kind = journal.KindSharedView
	}
	v.fs.Kernel.Journal.Save(&v.record, kind, 0, saved.codeFields)
}

// ResumeViews serves the views of tasks, or else the pinned mounts, that an earlier process has left with the keeper. Such a view
// lasts as long as the mounts of its file system, and cannot advance. The caller retains its commit index.
func ResumeViews(config treefs.Config, isForTasks bool) map[*View]Owner {
	views := map[*View]Owner{}
	for kind, newRoot := range map[journal.Kind]func() *inode{journal.KindView: newViewRoot, journal.KindSharedView: newSharedRoot} {
		for _, kept := range config.Keeper.TakeConnections(kind, func(c *journal.Codec) bool {
			var saved viewRecord
			saved.codeFields(c)
			return saved.isForTasks == isForTasks
		}) {
			fs := newFileSystem(config, config.SocketPath, newRoot())
			fs.isForTasks = isForTasks
			if inheritance, err := fs.Kernel.Inherit(kept); err == nil {
				maps.Copy(views, fs.resume(inheritance, kept.Journal.TakeRecords(kind)))
			} else if !errors.Is(err, fusechannel.ErrUnmounted) {
				fs.Logger.Warn("resuming a read-only mount failed", "error", err)
			}
		}
	}
	return views
}

func (fs *fileSystem) resume(inheritance *fusechannel.Inheritance, records []journal.Inherited) map[*View]Owner {
	// Directories are grouped by the number of their view.
	roots, directories := map[int]*inode{}, map[int][]*inode{}
	for _, restored := range append(fs.inodes.UseJournal(fs.Kernel.Journal), fs.inodes.Get(fuse.FUSE_ROOT_ID)) {
		if number := int(restored.View.InodeSalt >> mounttable.ViewNumberShift); restored.IsTreeRoot() {
			roots[number] = restored
		} else if restored.Kind == nodes.PastDirectory {
			directories[number] = append(directories[number], restored)
		}
	}
	views := map[*View]Owner{}
	for _, inherited := range records {
		var saved viewRecord
		if saved.codeFields(&inherited.Codec); roots[saved.number] == nil { // The kernel has forgotten an idle view.
			fs.Kernel.Journal.Delete(&inherited.Record)
			continue
		}
		if fs.isShared() && (saved.number > 0 || len(views) == 0) { // The record of view 0 may predate its last advance.
			fs.baseIndex.Store(uint64(saved.baseIndex))
		}
		v := fs.newView(roots[saved.number], saved.number, saved.index)
		v.Placeholders, v.record, views[v] = saved.placeholders, inherited.Record, saved.Owner
		for _, directory := range directories[saved.number] {
			directory.View = v.root.View
		}
		v.restoreObservations()
	}
	fs.directories.SkipEarlierIDs()
	fs.RestoreListings(inheritance, func() (*treefs.Listing, func(uint64)) {
		listing := new(treefs.Listing)
		return listing, func(handleID uint64) { fs.directories.Restore(handleID, listing) }
	})
	fs.Kernel.Resume(inheritance)
	fs.Kernel.Unpause()
	fs.ObserveMissedPurges()
	for v := range views {
		if fs.RepeatUntilSuccess(v.readDirectoryVersions); !fs.isForTasks {
			v.pollUntil(time.Now().Add(polledEntryTimeout))
		}
	}
	return views
}

// restoreObservations records what the kernel has of the view. A directory counts as changed, and so has its permissions
// checked, until its version is known.
func (v *View) restoreObservations() {
	var restored []*inode
	v.walkCached(func(cached cachedInode) bool {
		restored = append(restored, cached.inode)
		return true
	})
	for _, cached := range restored {
		if _, isKnown := v.versions[cached.Identity]; !isKnown {
			v.addObservationLocked(cached.Identity, v.fs.inodes.GetPastContent(cached).Pointer.Version, cached.Kind == nodes.PastDirectory)
		}
		v.setPolled(cached, !cached.IsTreeRoot() && (cached.Kind == nodes.PastDirectory || v.fs.isForTasks))
	}
}

func (v *View) readDirectoryVersions(ctx context.Context) error {
	v.mu.Lock()
	directories := v.directories
	v.mu.Unlock()
	pointers, err := v.readPointers(ctx, v.GetIndex(), directories)
	if err != nil {
		return err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	for position, directory := range directories {
		v.versions[directory] = pointers[position].Version
	}
	v.tracking = changeTracking{generation: v.tracking.generation + 1}
	return nil
}
