package mount

import (
	"cmp"
	"errors"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// openForExecution is the kernel's __FMODE_EXEC, which it adds to the flags of an open by execve.
const openForExecution = 0x20

const createAndOpenOperation = "create and open"

var cachingFlags = [...]uint32{openfile.KeepPages: fuse.FOPEN_KEEP_CACHE, openfile.DropPages: 0, openfile.BypassPages: fuse.FOPEN_DIRECT_IO}

// pastHandle is an open file from history.
type pastHandle struct {
	id, requestID uint64
	version       id.Version
	unpin         func()
	record        journal.Record
}

func decodeOpenFlags(flags uint32) openfile.Intent {
	mode, truncates := flags&syscall.O_ACCMODE, flags&syscall.O_TRUNC != 0
	return openfile.Intent{
		Reads: mode != syscall.O_WRONLY, Writes: mode != syscall.O_RDONLY || truncates, Truncates: truncates,
		Appends: flags&syscall.O_APPEND != 0, Executes: flags&openForExecution != 0, RefusesSymlinks: flags&syscall.O_NOFOLLOW != 0,
	}
}

// Open implements fuse.RawFileSystem.
func (fs *fileSystem) Open(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "open", func(r *request) error {
		r.RecordActivity(activity.Open, 0)
		intent := decodeOpenFlags(input.Flags)
		if r.Inode.Kind != nodes.CurrentFile {
			return r.openPast(intent, out)
		}
		if intent.Writes {
			r.OutagePolicy = pointer.WaitInRecentOutage
			if err := cmp.Or(r.waitForDetachedOpens(), r.repeatUnnamedOpen()); err != nil {
				return err
			}
		}
		return r.open(r.Inode, intent, func() (tree.Node, error) { return r.readOpenedNode(intent) }, out)
	})
}

// Create implements fuse.RawFileSystem.
func (fs *fileSystem) Create(interrupt <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, createAndOpenOperation, func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		flags, mode, umask := input.Flags, input.Mode, input.Umask
		created, err := changeDirectory(r, func(r *request) (created fuse.CreateOut, err error) {
			err = r.createAndOpen(name, flags, mode, umask, &created)
			return created, err
		}, fs.discardCreated, r.getUnusedEntry(name))
		*out = created
		return err
	})
}

// discardCreated does what the kernel does with the answer to a CREATE whose caller is gone.
func (fs *fileSystem) discardCreated(created fuse.CreateOut) {
	fs.Release(nil, &fuse.ReleaseIn{InHeader: fuse.InHeader{NodeId: created.NodeId}, Fh: created.Fh})
	fs.Forget(created.NodeId, 1)
}

func (r *request) createAndOpen(name string, flags, mode, umask uint32, out *fuse.CreateOut) error {
	intent := decodeOpenFlags(flags)
	open := func(node tree.Node) (*openfile.Handle, error) { return r.openCreated(name, node, intent, out) }
	for {
		intent.IsNew, intent.IsExclusive = true, flags&syscall.O_EXCL != 0
		err := r.fs.openFiles.CreateAndOpen(r, r.getCaller(), r.getName(name), mode, umask, intent, open)
		if errkind.Of(err) != errkind.Exists {
			return err
		} else if intent.IsExclusive {
			r.fs.changeLookups.refusalTime.Store(new(time.Now()))
			return err
		}
		node, err := r.findCreatedFile(name, intent)
		if intent.IsNew = false; err == nil && node.Exists() {
			_, err = open(node)
		}
		if err != nil || node.Exists() {
			return err
		}
	}
}

// openCreated answers a CREATE with node.
func (r *request) openCreated(name string, node tree.Node, intent openfile.Intent, out *fuse.CreateOut) (*openfile.Handle, error) {
	opened, err := r.replyWithFileEntry(r.Inode.NewEntry(name), node, &out.EntryOut)
	if err != nil {
		return nil, err
	}
	if err = r.open(opened, intent, func() (tree.Node, error) { return node, nil }, &out.OpenOut); err != nil {
		r.fs.Forget(opened.ID, 1)
		return nil, err
	}
	if intent.Truncates {
		out.Size, out.Blocks = 0, 0
	}
	return r.fs.files.Get(out.Fh), nil
}

// findCreatedFile returns the file that has taken name since the kernel's lookup, if it is still there. The kernel
// applies protected_regular only in a walk that finds the file, so it must walk again where that rule can refuse.
func (r *request) findCreatedFile(name string, intent openfile.Intent) (node tree.Node, err error) {
	var isProtected bool
	err = r.ReadDirectory(func(snapshot *tree.Snapshot, directory tree.Node) (err error) {
		node, err = snapshot.Lookup(r, directory, name)
		isProtected = node.Exists() && namespace.IsProtectedFile(directory, node, r.Caller.Uid)
		return err
	})
	// After a detached CREATE other processes may have the file open, and only an OPEN leaves their size as it is.
	mayBeOpen := r.IsDetached.Load() || r.fs.changes.hasDetachedOpen(r.Inode.NewEntry(name))
	if err == nil && node.Exists() && (isProtected || mayBeOpen || node.Root.Kind != version.KindFile) {
		r.fs.openFiles.RecordRepeatedOpen(r.Caller.Pid, intent.Truncates)
		return node, syscall.ESTALE
	}
	return node, err
}

func (r *request) open(opened *inode, intent openfile.Intent, readCurrent func() (tree.Node, error), out *fuse.OpenOut) error {
	// Without a ring majority the save would fail only at the close, whose result shells and many programs ignore.
	if intent.Writes {
		r.RecordWriter(opened)
		if err := r.fs.Tree.Ring.CheckWritable(r); err != nil {
			return err
		}
	}
	handle, err := opened.State.file.Open(r, r.getCaller(), intent, r.newNameGetter(opened), readCurrent)
	if errors.Is(err, openfile.ErrRepeatOpen) {
		return syscall.ESTALE
	}
	if err != nil {
		return err
	}
	opened.State.wasOpened.Store(true)
	if !intent.Writes {
		r.RecordReader(handle.GetState().Node)
	}
	out.Fh, out.OpenFlags = r.fs.files.Add(handle), cachingFlags[handle.Caching]
	handle.Register(out.Fh, r.ID)
	return nil
}

func (r *request) openPast(intent openfile.Intent, out *fuse.OpenOut) error {
	if intent.Writes {
		return errkind.ReadOnly
	}
	if err := r.CheckPastAccess(r.Inode, intent.GetAccess()); err != nil {
		return err
	}
	state, err := r.getFileState(r.Inode)
	if err != nil {
		return err
	}
	if err := r.GetCredentials().CheckAccess(state.Node.Root, intent.GetAccess()); err != nil {
		return err
	}
	handle := &pastHandle{requestID: r.ID, version: state.Node.Pointer.Version, unpin: r.fs.Namespace.PinPastVersion(state.Node.Pointer.Version)}
	handle.id = r.fs.pastFiles.Add(handle)
	r.fs.Kernel.Journal.Save(&handle.record, journal.KindPastHandle, 0, handle.codeRecord)
	out.Fh = handle.id
	out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	return nil
}
