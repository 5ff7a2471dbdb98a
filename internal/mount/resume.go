package mount

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/version"
)

// What the kernel has cached under the earlier process's leases needs no care here: only that process could have
// acknowledged their revocation, so the ring has waited for their end. See journal/keeper.md.

const (
	// invalidationTimeout is how long changes wait for the outdated pages to be dropped, which one of them may itself be blocking.
	invalidationTimeout = 2 * time.Second
	// pauseTimeout is how long a hand-over holds back changes while it waits for the running ones.
	pauseTimeout = 500 * time.Millisecond
	// handoverTimeout is how long it holds back all requests while it stores the unsaved writes.
	handoverTimeout = 5 * time.Second
)

// mountRecord is a journal.KindLiveMount.
type mountRecord struct {
	directory                string
	deviceMajor, deviceMinor uint32
}

func (r *mountRecord) codeFields(c *journal.Codec) {
	c.CodeStrings(&r.directory)
	journal.CodeIntegers(c, &r.deviceMajor, &r.deviceMinor)
}

// readMountRecord describes the top mount at directory. It sends no FUSE request.
func readMountRecord(directory string) (mountRecord, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, directory, unix.AT_STATX_DONT_SYNC, 0, &status)
	return mountRecord{directory, status.Dev_major, status.Dev_minor}, os.NewSyscallError("statx", err)
}

// Resume serves the mount that an earlier process has left with the keeper. It returns nil if config.Directory has none.
func Resume(config treefs.Config, liveConfig LiveConfig) (*Server, error) {
	mounted, _ := readMountRecord(config.Directory) // No record matches after an error.
	connections := config.Keeper.TakeConnections(journal.KindLiveMount, func(c *journal.Codec) bool {
		var saved mountRecord
		saved.codeFields(c)
		return saved == mounted
	})
	if len(connections) == 0 {
		return nil, nil
	}
	fs := newFileSystem(config, liveConfig)
	inheritance, err := fs.Kernel.Inherit(connections[0])
	if err != nil {
		fs.Logger.Warn("the mount cannot be resumed", "error", err)
		return nil, nil
	}
	if fs.openFiles, err = fs.newOpenFileTable(); err != nil {
		return nil, err
	}
	outdatedFileIDs := fs.restoreState(inheritance)
	fs.Kernel.Resume(inheritance)
	fs.dropOutdatedPages(outdatedFileIDs)
	fs.Kernel.Unpause()
	fs.ObserveMissedPurges()
	return &Server{fs}, nil
}

// restoreState returns the open files whose pages may be outdated. For a new mount it only starts the use of the journal.
func (fs *fileSystem) restoreState(inheritance *fusechannel.Inheritance) (outdatedFileIDs []uint64) {
	t := &fs.inodes
	restored := t.UseJournal(fs.Kernel.Journal)
	partialAppends := fs.Kernel.Journal.TakeRecords(journal.KindPartialAppend)
	lostWrites := listLostWrites(inheritance, partialAppends)
	ctx, cancel := context.WithTimeout(fs.Lifetime, fs.Timeout)
	defer cancel()
	resumed := fs.openFiles.Resume(ctx, openfile.Inheritance{
		UnansweredRequestIDs: inheritance.RequestIDs, LostWrites: lostWrites, NewNameGetter: fs.newRestoredNameGetter,
		GetLookupCount: func(fileID uint64) uint64 {
			if known := t.Get(fileID); known != nil {
				return known.GetLookupCountLocked() // No request is running.
			}
			return 0
		},
	})
	for index, lost := range inheritance.LostWrites {
		lost.IsSkipped = lostWrites[index].IsSkipped
	}
	for _, inherited := range partialAppends {
		fs.Kernel.Journal.Delete(&inherited.Record)
	}
	for _, known := range restored {
		switch known.Kind {
		case nodes.CurrentDirectory:
			t.currentDirectories[known.Identity] = known
			fs.Kernel.InodeNotify(known.ID, -1, 0) // The timeout of its attributes may have started late.
		case nodes.CurrentFile:
			if known.State.file = resumed.Files[known.ID]; known.State.file == nil {
				fs.Forget(known.ID, known.GetLookupCountLocked())
			}
			t.pruneQueues.opened = append(t.pruneQueues.opened, known.ID)
			known.State.mayLackLookups = true
		}
	}
	fs.Kernel.InodeNotify(fuse.FUSE_ROOT_ID, -1, 0)
	for handleID, handle := range resumed.Handles {
		fs.files.Restore(handleID, handle)
	}
	fs.restoreOtherHandles(inheritance)
	fs.restoreInterruptedChanges()
	return resumed.OutdatedFileIDs
}

// listLostWrites begins with those of inheritance, in their order.
func listLostWrites(inheritance *fusechannel.Inheritance, partialAppends []journal.Inherited) (lostWrites []*openfile.LostWrite) {
	for _, lost := range inheritance.LostWrites {
		added := &openfile.LostWrite{HandleID: lost.HandleID}
		if input := lost.Write; input != nil {
			added.Offset, added.Length, added.IsAppend = int64(input.Offset), int64(input.Size), input.Flags&unix.O_APPEND != 0
			added.MayBeSkipped = input.WriteFlags&fuse.WRITE_CACHE == 0 && input.Flags&unix.O_DSYNC == 0
			status, _ := process.ReadStatus(input.Pid) // A thread that has ended acknowledges nothing.
			added.ProcessID = status.ProcessID
		}
		lostWrites = append(lostWrites, added)
	}
	for _, inherited := range partialAppends {
		added := new(openfile.LostWrite)
		journal.CodeIntegers(&inherited.Codec, &added.HandleID)
		lostWrites = append(lostWrites, added)
	}
	return lostWrites
}

// newRestoredNameGetter follows the entry that has the name of the open, or else the most recent one.
func (fs *fileSystem) newRestoredNameGetter(file *openfile.File, opened openfile.Name) func() openfile.Name {
	t, known := &fs.inodes, fs.inodes.Get(file.ID)
	known.State.attributes.hasOpenTimeout.Store(true)
	entries, used := t.ListEntries(known), t.GetEntry(known)
	if index := slices.IndexFunc(entries, func(entry dentry) bool { return entry.Parent.Identity == opened.Directory && entry.Name == opened.Name }); index >= 0 {
		used = entries[index]
	}
	t.Lock()
	defer t.Unlock()
	return t.trackNameLocked(known, fileName{dentry: used})
}

func (h *pastHandle) codeRecord(c *journal.Codec) {
	journal.CodeIntegers(c, &h.id, &h.requestID)
	c.CodeArray(h.version[:])
}

func (h *directoryHandle) codeOwnFields(c *journal.Codec) {
	journal.CodeSlice(c, &h.snapshotNames, func(name *string) { c.CodeStrings(name) })
	journal.CodeSlice(c, &h.deferredEntries, func(entry *version.Entry) {
		c.CodeStrings(&entry.Name)
		c.CodeArray(entry.Identity[:])
		journal.CodeIntegers(c, &entry.Kind)
	})
}

func newDirectoryHandle() *directoryHandle {
	handle := new(directoryHandle)
	handle.CodeOwnerFields = handle.codeOwnFields
	return handle
}

func (fs *fileSystem) restoreOtherHandles(inheritance *fusechannel.Inheritance) {
	fs.files.SkipEarlierIDs()
	fs.pastFiles.SkipEarlierIDs()
	fs.directories.SkipEarlierIDs()
	for _, inherited := range fs.Kernel.Journal.TakeRecords(journal.KindPastHandle) {
		handle := &pastHandle{record: inherited.Record}
		if handle.codeRecord(&inherited.Codec); inheritance.RequestIDs[handle.requestID] {
			fs.Kernel.Journal.Delete(&handle.record)
			continue
		}
		handle.unpin = fs.Namespace.PinPastVersion(handle.version)
		fs.pastFiles.Restore(handle.id, handle)
	}
	fs.RestoreListings(inheritance, func() (*treefs.Listing, func(uint64)) {
		handle := newDirectoryHandle()
		return &handle.Listing, func(handleID uint64) { fs.directories.Restore(handleID, handle) }
	})
}

func (fs *fileSystem) dropOutdatedPages(fileIDs []uint64) {
	var invalidations sync.WaitGroup
	for _, fileID := range fileIDs {
		invalidations.Go(func() { fs.Kernel.InodeNotify(fileID, 0, 0) })
	}
	isDone := make(chan struct{})
	go func() {
		invalidations.Wait()
		close(isDone)
	}()
	select {
	case <-isDone:
	case <-time.After(invalidationTimeout):
	}
}

// HandOver holds back every request from now on, and leaves all state in the journal. After an error the mount is served as
// before, and a later attempt may succeed.
func (s *Server) HandOver(ctx context.Context) (err error) {
	fs := s.fs
	pauseContext, cancelPause := context.WithTimeout(ctx, pauseTimeout)
	defer cancelPause()
	if err := fs.Kernel.Pause(pauseContext); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, handoverTimeout)
	defer cancel()
	switch {
	case fs.changes.detachedCount.Load() > 0:
		err = errors.New("a change of a directory is waiting for the cluster")
	case !fs.partialAppendBytes.TryAcquire(maxPartialAppendBytes):
		err = errors.New("a long append is still running")
	default:
		fs.partialAppendBytes.Release(maxPartialAppendBytes)
		err = fs.openFiles.HandOver(ctx)
	}
	if err != nil {
		fs.Kernel.Unpause()
	}
	return err
}
