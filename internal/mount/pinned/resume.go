package pinned

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
)

// Owner is what the user of a View needs in order to resume it.
type Owner struct {
	UID uint32
	// DeviceMinor is that of a pinned mount.
	DeviceMinor int
	// WritePaths are where the tasks of a view have mounted.
	WritePaths []string
}

// viewRecord is a journal.KindView.
type viewRecord struct {
	isForTasks   bool
	index        id.CommitIndex
	placeholders []string
	Owner
}

func (r *viewRecord) codeFields(c *journal.Codec) {
	c.CodeFlags(&r.isForTasks)
	journal.CodeIntegers(c, &r.index)
	journal.CodeIntegers(c, &r.UID)
	journal.CodeIntegers(c, &r.DeviceMinor)
	for _, paths := range []*[]string{&r.placeholders, &r.WritePaths} {
		journal.CodeSlice(c, paths, func(path *string) { c.CodeStrings(path) })
	}
}

// SaveOwner lets the next process resume the view at its present commit index. It precedes each use by a program.
func (v *View) SaveOwner(owner Owner) {
	saved := viewRecord{v.isForTasks, v.GetIndex(), v.Placeholders, owner}
	v.fs.Kernel.Journal.Save(&v.record, journal.KindView, 0, saved.codeFields)
}

// ResumeViews serves the views of tasks, or else the pinned mounts, that an earlier process has left with the keeper. Such a view
// lasts as long as its mounts, and cannot advance. The caller retains its commit index.
func ResumeViews(config treefs.Config, isForTasks bool) map[*View]Owner {
	views := map[*View]Owner{}
	for _, kept := range config.Keeper.TakeConnections(journal.KindView, func(c *journal.Codec) bool {
		var saved viewRecord
		saved.codeFields(c)
		return saved.isForTasks == isForTasks
	}) {
		var saved viewRecord
		inherited := kept.Journal.TakeRecords(journal.KindView)[0]
		saved.codeFields(&inherited.Codec)
		v := newView(config, saved.index, config.SocketPath)
		v.isForTasks, v.Placeholders, v.record = isForTasks, saved.placeholders, inherited.Record
		inheritance, err := v.fs.Kernel.Inherit(kept)
		if err == nil {
			v.resume(inheritance)
			views[v] = saved.Owner
		} else if !errors.Is(err, fusechannel.ErrUnmounted) {
			v.fs.Logger.Warn("resuming a read-only mount failed", "index", saved.index, "error", err)
		}
	}
	return views
}

func (v *View) resume(inheritance *fusechannel.Inheritance) {
	fs, directories := v.fs, []id.Identity{id.RootIdentity}
	// A directory counts as changed, and so has its permissions checked, until its version is known.
	v.versions[id.RootIdentity], v.identities = id.Version{}, slices.Clone(directories)
	for _, restored := range fs.inodes.UseJournal(fs.Kernel.Journal) {
		if _, isKnown := v.versions[restored.Identity]; restored.IsPast() && !isKnown {
			v.versions[restored.Identity], v.identities = fs.inodes.GetPastContent(restored).Pointer.Version, append(v.identities, restored.Identity)
			if restored.Kind == nodes.PastDirectory {
				directories = append(directories, restored.Identity)
			}
		}
		restored.State.isPolled.Store(restored.Kind == nodes.PastDirectory || restored.Kind == nodes.PastFile && v.isForTasks)
	}
	fs.directories.SkipEarlierIDs()
	fs.RestoreListings(inheritance, func() (*treefs.Listing, func(uint64)) {
		listing := new(treefs.Listing)
		return listing, func(handleID uint64) { fs.directories.Restore(handleID, listing) }
	})
	fs.Kernel.Resume(inheritance)
	fs.Kernel.Unpause()
	fs.ObserveMissedPurges()
	fs.RepeatUntilSuccess(func(ctx context.Context) error {
		pointers, err := v.readPointers(ctx, v.GetIndex(), directories)
		v.mu.Lock()
		defer v.mu.Unlock()
		for position := 0; err == nil && position < len(directories); position++ {
			v.versions[directories[position]] = pointers[position].Version
		}
		return err
	})
	if !v.isForTasks {
		v.pollUntil(time.Now().Add(polledEntryTimeout))
	}
}
