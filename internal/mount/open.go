package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// openForExecution is the kernel's __FMODE_EXEC, which it adds to the flags of an open by execve.
const openForExecution = 0x20

// fileHandle is an open file description. All handles of an inode share one namespace.File.
type fileHandle struct {
	inode        *inode
	file         *namespace.File
	opener       *thread
	isWritable   bool
	isTruncating bool // opened with O_TRUNC
	writer       namespace.Writer
	// bases and entry locate the opener's base version for the name that it opened.
	bases *baseTable
	entry entryKey
	// lockOwners are those whose locks end with the handle. They are guarded by the inode's openMu.
	lockOwners []lockOwner
	// usesLocks reports that a lock was ever requested through the handle. It is guarded by openMu too.
	usesLocks bool
	// released is closed when a writable handle leaves its inode.
	released chan struct{}
	// changeCount counts a change once it is in the file, so that a save that starts later includes it.
	changeCount, savedChangeCount atomic.Uint64
	closeMu                       sync.Mutex

	mu sync.Mutex
	// base is the content that the handle opened, or saved or locked last.
	base namespace.Base
	// writerProcessIDs are the processes that wrote since the last save, and lastWriterThreadID is one of their threads.
	writerProcessIDs   []uint32
	lastWriterThreadID uint32
	// releaseDeadline is set by a close that may have been the last, and cleared by a write.
	releaseDeadline time.Time
}

// openIntent is what the flags of an open ask for.
type openIntent struct {
	reads, writes, truncates, appends, executes bool
	// isNew states that this open created the file, whose mode then does not restrict it.
	isNew bool
}

func decodeOpenFlags(flags uint32) openIntent {
	mode, truncates := flags&syscall.O_ACCMODE, flags&syscall.O_TRUNC != 0
	return openIntent{
		reads: mode != syscall.O_WRONLY, writes: mode != syscall.O_RDONLY || truncates, truncates: truncates,
		appends: flags&syscall.O_APPEND != 0, executes: flags&openForExecution != 0,
	}
}

func (i openIntent) getAccess() (access namespace.Access) {
	switch {
	case i.isNew:
		return 0
	case i.executes:
		return namespace.AccessExecute
	case i.reads:
		access = namespace.AccessRead
	}
	if i.writes {
		access |= namespace.AccessWrite
	}
	return access
}

// Open implements fuse.RawFileSystem.
func (fs *fileSystem) Open(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if fs.isPinned() {
		return fuse.ENOSYS // The kernel then opens and releases files without a request.
	}
	return fs.serve(interrupt, &input.InHeader, "open", func(r *request) error {
		r.recordActivity(activity.Open, 0)
		intent := decodeOpenFlags(input.Flags)
		if err := r.checkPastAccess(r.inode, intent.getAccess()&^namespace.AccessWrite); err != nil {
			return err
		}
		return r.open(r.inode, tree.Node{}, intent, out)
	})
}

// Create implements fuse.RawFileSystem.
func (fs *fileSystem) Create(interrupt <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "create", func(r *request) error {
		intent := decodeOpenFlags(input.Flags)
		node, isNew, err := r.createOrFind(name, input.Mode, input.Flags&syscall.O_EXCL != 0)
		if err != nil {
			return err
		}
		intent.isNew, intent.truncates = isNew, intent.truncates && !isNew
		opened, err := r.replyWithCurrentEntry(name, node, &out.EntryOut)
		if err != nil {
			return err
		}
		if err = r.open(opened, node, intent, &out.OpenOut); err != nil {
			fs.Forget(opened.nodeID, 1)
		} else if intent.truncates {
			out.Size, out.Blocks = 0, 0
		}
		return err
	})
}

// createOrFind creates a file. Unless isExclusive is set, it returns the one that another workstation has created
// since the kernel's lookup.
func (r *request) createOrFind(name string, mode uint32, isExclusive bool) (node tree.Node, isNew bool, err error) {
	for !node.Exists() {
		if node, err = r.create(name, namespace.NewNode{Kind: version.KindFile, Mode: mode}); isExclusive || errkind.Of(err) != errkind.Exists {
			return node, true, err
		}
		if node, _, err = r.findChild(name); err != nil {
			return node, false, err
		}
	}
	if node.Root.Kind != version.KindFile {
		return node, false, syscall.ESTALE // The kernel's second walk handles a symlink, directory or device.
	}
	return node, false, nil
}

// open adds a handle to opened. node is used only if the file is new.
func (r *request) open(opened *inode, node tree.Node, intent openIntent, out *fuse.OpenOut) error {
	inodes := &r.fs.inodes
	isSecondAttempt := intent.truncates && inodes.takeTruncation(opened, r.caller.Pid)
	if err := opened.checkWritable(); err != nil && intent.writes {
		return err
	}
	handle := r.newFileHandle(opened, intent.writes)
	handle.isTruncating = intent.truncates
	opened.openMu.Lock()
	defer opened.openMu.Unlock()
	if intent.truncates && slices.ContainsFunc(opened.handles, func(other *fileHandle) bool { return !other.isWritable }) {
		opened.waitForReleases()
	}
	if !intent.isNew {
		state, err := r.getFileState(opened)
		if err != nil {
			return err
		}
		node = state.Node
	}
	if err := handle.opener.credentials.CheckAccess(node.Root, intent.getAccess()); err != nil {
		return err
	}
	if err := r.checkBaseOnOpen(handle, node, intent); err != nil {
		return err
	}
	hasOnlyReaders := len(opened.handles) > 0 && !opened.hasWriter(func(*fileHandle) bool { return true })
	if intent.truncates && !inodes.beginTruncation(opened, r.caller.Pid, hasOnlyReaders, isSecondAttempt) {
		return syscall.ESTALE
	}
	isFirstOpen := !opened.wasOpened
	r.fs.addHandle(handle, node)
	if intent.truncates {
		if err := handle.file.Truncate(r, handle.writer, 0); err != nil {
			r.fs.removeHandle(handle)
			return err
		}
		handle.changeCount.Add(1)
	}
	out.Fh = r.fs.files.add(handle)
	if !intent.writes {
		out.OpenFlags |= fuse.FOPEN_NOFLUSH
	}
	if inodes.getContent(opened).hasPrivatePages {
		r.fs.kernel.InodeNotify(opened.nodeID, -1, 0)
	} else {
		out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
		// This saves a small file's READ. Before the first open, no page can be locked or hold a local write.
		if data, _ := node.Root.Content.GetInline(); len(data) > 0 && isFirstOpen && !intent.writes {
			r.fs.kernel.InodeNotifyStoreCache(opened.nodeID, 0, data)
		}
	}
	return nil
}

func (r *request) newFileHandle(opened *inode, isWritable bool) *fileHandle {
	inodes := &r.fs.inodes
	handle := &fileHandle{inode: opened, opener: r.getThread(), isWritable: isWritable}
	if isWritable {
		handle.released = make(chan struct{})
		handle.writer = namespace.Writer{Credentials: &handle.opener.credentials, GetPath: func() string { return inodes.getPath(opened) }}
	}
	if opened.kind == currentFile {
		handle.bases, handle.entry = handle.opener.getBases(), r.getBaseKey(inodes.getDentry(opened))
	}
	return handle
}

// hasWriter reports whether a writable handle of the inode matches. The caller holds openMu.
func (i *inode) hasWriter(matches func(*fileHandle) bool) bool {
	return slices.ContainsFunc(i.handles, func(handle *fileHandle) bool { return handle.isWritable && matches(handle) })
}
