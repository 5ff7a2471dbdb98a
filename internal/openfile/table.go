// Package openfile decides when the writes of a workstation's processes are published, and which version each save
// replaces. It knows the kernel and /proc only through interfaces; package mount translates FUSE requests into its calls.
//
//   - A File is the content of one kernel inode: a version, and the unsaved writes that its page cache shows (file.go).
//   - A Handle is an open file description. Its unsaved writes are a changeSet, which only its writers' own
//     acknowledgements publish (change_set.go, acknowledge.go). Appends wait in a buffer for at most a second (append.go).
//   - A process has a base for each name that it has read. A save is stale if someone else has saved since (bases.go).
//   - Every new version of an open file goes through File.commit (commit.go), except that the first save of a new file
//     commits its name too (deferred.go).
//
// Locks are taken in this order: File.openMu, fileGroup.editMu, Table.mu. Only Table.mu is never held across I/O.
// journal/save-policy.md has the reasons and the alternatives.
package openfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/spinmutex"
	"github.com/pumalo/pumalo/internal/tree"
)

// Kernel is the cache of pages and attributes that the kernel keeps for each File.
type Kernel interface {
	InvalidateAttributes(fileID uint64)
	// InvalidatePages writes back and drops the pages from offset on. It waits for the reads and writes of those pages.
	InvalidatePages(fileID uint64, offset int64)
	// ResetPages drops all pages of a File that nobody can read, and raises the kernel's size to at least size.
	ResetPages(fileID uint64, size int64)
	// StorePages puts data into the pages, and raises the kernel's size to its end. No page may be locked, unless data is one byte.
	StorePages(fileID uint64, offset int64, data []byte)
	// ConfirmSize makes the kernel take over the size of the Files with inodeNumber that the locking thread has open, and reports
	// whether it has. The caller holds no lock.
	ConfirmSize(lockerThreadID uint32, inodeNumber uint64) bool
	// NotifyWatches reports a save to the inotify watches of a File. The caller holds a reference to it, and no lock.
	NotifyWatches(fileID uint64)
	// CanMapDirectHandles reports whether a handle that bypasses the page cache supports shared mappings.
	CanMapDirectHandles() bool
}

// System describes the workstation's processes.
type System interface {
	// ReadProcess returns the parent of a process, and a start time that tells it from a later one with the same ID.
	// It fails with fs.ErrNotExist once the process is gone, and may block while the process closes files in execve.
	ReadProcess(processID uint32) (parentID uint32, startTime uint64, err error)
	// WasKilled reports whether the thread is exiting because of a signal, or is an smbd that has lost its connection.
	WasKilled(threadID uint32) bool
	// IsExiting reports whether the thread is exiting, for any reason. It does not block.
	IsExiting(threadID uint32) bool
	// WatchExit keeps the exit status of a process for after it is gone.
	WatchExit(processID uint32) ExitWatch
	// ListChildren returns the processes whose parent is the thread, if the kernel shows them. It does not block.
	ListChildren(threadID uint32) (processIDs []uint32)
	// IsFork reports whether the process still runs the program of its parent.
	IsFork(processID uint32) bool
	// ListSharedMappings returns the inode numbers of the files that the process maps shared. It may wait for their writes.
	ListSharedMappings(processID uint32) (inodeNumbers []uint64, err error)
	// HasOneThread reports whether the thread is the only one of its process, or is exiting. It does not block.
	HasOneThread(threadID uint32) bool
	// MultiplexesThreads reports whether the process moves its tasks between threads. It does not block.
	MultiplexesThreads(processID uint32) bool
	// IsMappedWritable reports whether any process has a writable shared mapping of inodeNumber. It may wait likewise.
	IsMappedWritable(inodeNumber uint64) bool
	// HoldsDescriptor reports whether the process provably has a descriptor for inodeNumber whose open flags and
	// offset match.
	HoldsDescriptor(processID uint32, inodeNumber uint64, matches func(intent Intent, offset int64) bool) bool
	// ListMappers returns the processes that have a mapping of inodeNumber.
	ListMappers(inodeNumber uint64) (processIDs []uint32)
	// UsesBindMount reports whether the thread's system call names a bind mount of the file at path, which starts at the tree's root.
	UsesBindMount(threadID uint32, path string) bool
	// HoldsOrphanedDescriptor reports whether the process has a descriptor for inodeNumber on an earlier mount.
	HoldsOrphanedDescriptor(processID uint32, inodeNumber uint64) bool
}

// ExitWatch is the exit status of one process.
type ExitWatch interface {
	// WasKilled reports whether the process is known to have died of a signal.
	WasKilled() bool
	Close()
}

// Config holds the dependencies of a Table.
type Config struct {
	Namespace *namespace.Namespace
	Kernel    Kernel
	System    System
	// BaseLogPath, if not empty, is a file in which the processes' bases outlive a restart of the peer. It is valid
	// only for the boot that BootID names.
	BaseLogPath, BootID string
	// SpoolDirectory, if not empty, is where failed saves outlive a restart of the peer until they are listed as conflicts.
	SpoolDirectory string
	// DiskKey, which may be nil, encrypts those files.
	DiskKey *encryption.DiskKey
	// Journal, if not nil, lets the open files outlive this process. Resume must then be the first call.
	Journal *journal.Journal
	Logger  *slog.Logger
}

// Caller is the thread that makes a call. Its IDs are zero if they are unknown.
type Caller struct {
	ThreadID, ProcessID uint32
	Credentials         *namespace.Credentials
	// MayBeInterrupted is set for a close by smbd that its client may not have requested.
	MayBeInterrupted bool
}

// Name is an entry of a directory, and the path from the tree's root by which a caller reached it.
type Name struct {
	Directory  id.Identity
	Name, Path string
}

func (n Name) getEntry() namespace.Entry {
	return namespace.Entry{Directory: n.Directory, Name: n.Name}
}

// Table has the files of one mount that its kernel knows, and the processes that use them. It is safe for concurrent use.
type Table struct {
	Config
	tree *tree.Tree

	// lifetime ends at Stop, and with it all background work.
	lifetime context.Context
	cancel   context.CancelFunc
	// removalMu is held for reading by each unlink and rename, until the handles of the removed file know of it.
	removalMu sync.RWMutex
	unlisted  conflictQueue

	mu         spinmutex.Mutex
	lastFileID uint64
	groups     map[id.Identity]*fileGroup
	// retries has, for each thread, the open that it was told to repeat.
	retries   map[uint32]*openRetry
	processes processTable
	// deferredCreates has the uncommitted names of each directory. Lookups read their number, deferredCount, without mu.
	deferredCreates map[id.Identity]map[string]*deferredCreate
	deferredCount   atomic.Int32
	// polledFiles has the time until which each file is checked for appends. It is nil while no check is scheduled.
	polledFiles map[*File]time.Time
	// rangeCount is the number of ranges in all change sets.
	rangeCount atomic.Int64
	// inheritedLocks are the locks of descriptions that a holder has closed, and that other processes may still have.
	inheritedLocks []*heldLock
	// abandonedGuards has, for each open File, the locks under which a killed process has left writes in its pages.
	abandonedGuards map[*File][]*heldLock
	// retainedRewrites are listed by the identity of the locked file.
	retainedRewrites map[id.Identity][]*retainedRewrite
	// appendBytes is the size of all append buffers.
	appendBytes int
}

// New returns a Table with the bases that an earlier run of the peer has left in config.BaseLogPath.
func New(config Config) (*Table, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	t := &Table{Config: config, tree: config.Namespace.Tree, groups: map[id.Identity]*fileGroup{}, retries: map[uint32]*openRetry{}}
	t.deferredCreates, t.abandonedGuards = map[id.Identity]map[string]*deferredCreate{}, map[*File][]*heldLock{}
	t.retainedRewrites = map[id.Identity][]*retainedRewrite{}
	t.unlisted.added = goroutine.NewSignal()
	if err := t.loadSpool(); err != nil {
		return nil, fmt.Errorf("load the unsaved files in %q: %w", t.SpoolDirectory, err)
	}
	if err := t.processes.initialize(config); err != nil {
		return nil, err
	}
	t.lifetime, t.cancel = context.WithCancel(context.Background())
	context.AfterFunc(t.lifetime, t.tree.OnPurge(t.removePurgedSpoolFiles))
	go t.sweepProcesses()
	go t.listQueuedConflicts()
	return t, nil
}

// Stop commits pending appends, and lists all other unsaved writes as conflicts. Only writes from mappings may arrive
// once it is called.
func (t *Table) Stop(ctx context.Context) error {
	defer t.cancel()
	var mappable, writable []*File
	t.mu.Lock()
	for _, group := range t.groups {
		for _, file := range group.files {
			if file.hasHandleLocked((*Handle).isReadWrite) {
				mappable = append(mappable, file)
			}
			if file.hasHandleLocked((*Handle).isWritable) {
				writable = append(writable, file)
			}
		}
	}
	t.mu.Unlock()
	for _, file := range mappable {
		t.Kernel.InvalidatePages(file.ID, 0)
	}
	var tasks sync.WaitGroup
	errs := make([]error, len(writable))
	for index, file := range writable {
		tasks.Go(func() { errs[index] = file.keepUnsavedWrites(ctx) })
	}
	tasks.Wait()
	t.mu.Lock()
	defer t.mu.Unlock()
	return errors.Join(append(errs, t.processes.log.close())...)
}

func (f *File) keepUnsavedWrites(ctx context.Context) error {
	f.group.editMu.Lock()
	defer f.group.editMu.Unlock()
	if !f.hasHandle((*Handle).isWritable) {
		return nil
	}
	err := f.saveAppends(ctx)
	if f.appends != nil {
		err = f.failAppends(ctx, err, tree.Node{})
	}
	for _, handle := range f.getHandles() {
		handle.listReplacedOutput(ctx)
	}
	for len(f.changeSets) > 0 {
		f.abandonChanges(ctx, f.changeSets[0], namespace.ConflictStopped)
	}
	if d := f.group.deferred; d != nil {
		d.discard(errkind.Unavailable.Errorf("the peer stopped before the new file was saved"))
	}
	return err
}

// loadCurrent returns the current version of identity, which may be deferred or not exist.
func (t *Table) loadCurrent(ctx context.Context, identity id.Identity) (tree.Node, error) {
	if node := t.findDeferredNode(identity); node.Exists() {
		return node, nil
	}
	return t.loadCommitted(ctx, identity)
}

func (t *Table) loadCommitted(ctx context.Context, identity id.Identity) (current tree.Node, err error) {
	err = t.tree.Read(ctx, func(snapshot *tree.Snapshot) (err error) {
		current, err = snapshot.Load(ctx, identity)
		return err
	})
	return current, err
}

func (t *Table) loadVersion(ctx context.Context, node tree.Node) (tree.Node, error) {
	if node.Pointer.Version.IsZero() {
		return node, errkind.NotFound // The transaction that created the file also deleted it.
	}
	var err error
	node.Root, err = t.tree.LoadRoot(ctx, node.Pointer.Version)
	return node, err
}
