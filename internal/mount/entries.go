package mount

import (
	"cmp"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var renameModes = map[uint32]namespace.RenameMode{
	0: namespace.RenameReplace, unix.RENAME_NOREPLACE: namespace.RenameNoReplace, unix.RENAME_EXCHANGE: namespace.RenameExchange,
}

// beginChange fails unless the request's inode can change.
func (r *request) beginChange() error {
	r.OutagePolicy = pointer.WaitInRecentOutage
	r.RecordActivity(activity.Change, 0)
	return checkWritable(r.Inode)
}

func (fs *fileSystem) serveCreate(interrupt <-chan struct{}, header *fuse.InHeader, name string, node namespace.NewNode, out *fuse.EntryOut) fuse.Status {
	return fs.serve(interrupt, header, "create", func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		created, err := changeDirectory(r, func(r *request) (tree.Node, error) {
			return fs.openFiles.Create(r, r.getCaller(), r.getName(name), node)
		}, nil, r.getUnusedEntry(name))
		if err != nil {
			return err
		}
		return r.replyWithCurrentEntry(name, created, out)
	})
}

// getName returns name in the request's directory.
func (r *request) getName(name string) openfile.Name {
	return r.fs.inodes.getName(r.Inode.NewEntry(name))
}

// Mkdir implements fuse.RawFileSystem.
func (fs *fileSystem) Mkdir(interrupt <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.serveCreate(interrupt, &input.InHeader, name, namespace.NewNode{Kind: version.KindDirectory, Mode: input.Mode, Umask: input.Umask}, out)
}

// Mknod implements fuse.RawFileSystem.
func (fs *fileSystem) Mknod(interrupt <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	kind := version.GetKind(input.Mode)
	return fs.serveCreate(interrupt, &input.InHeader, name, namespace.NewNode{Kind: kind, Mode: input.Mode, Umask: input.Umask, Device: uint64(input.Rdev)}, out)
}

// Symlink implements fuse.RawFileSystem.
func (fs *fileSystem) Symlink(interrupt <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	node := namespace.NewNode{Kind: version.KindSymlink, Mode: 0o777, Content: version.NewInlineContent([]byte(target))}
	return fs.serveCreate(interrupt, header, name, node, out)
}

const linkOperation = "link"

// Link implements fuse.RawFileSystem.
func (fs *fileSystem) Link(interrupt <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, linkOperation, func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		source := fs.inodes.Get(input.Oldnodeid)
		if source.Kind != nodes.CurrentFile {
			return syscall.EXDEV
		}
		sourceEntry := r.findUsedEntry(source)
		entries := []changedEntry{{sourceEntry, source}, r.getUnusedEntry(name)}
		if entries[0].Parent == nil {
			entries = entries[1:]
		}
		linked, err := changeDirectory(r, func(r *request) (tree.Node, error) {
			if err := fs.openFiles.PrepareLink(r, source.State.file, fs.inodes.getName(sourceEntry)); err != nil {
				return tree.Node{}, err
			}
			return fs.openFiles.Link(r, r.getCaller(), r.getName(name), source.State.file)
		}, nil, entries...)
		if err != nil {
			return err
		}
		return r.replyWithCurrentEntry(name, linked, out)
	})
}

// Unlink implements fuse.RawFileSystem.
func (fs *fileSystem) Unlink(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.serve(interrupt, header, "unlink", func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		unlink := func(r *request) error {
			err := fs.openFiles.Unlink(r, r.getCaller(), r.getName(name), fs.inodes.findIdentity(r.Inode.NewEntry(name)))
			if isStale(err) && !r.GetThread().IsSMBServer && r.isRemovingTree(name) { // smbd unlinks every name in that way.
				return fs.openFiles.UnlinkInRemovedTree(r, r.getCaller(), r.getName(name))
			}
			return err
		}
		return r.changeEntries(unlink, r.getUsedEntry(r.Inode.NewEntry(name)))
	})
}

// Rmdir implements fuse.RawFileSystem.
func (fs *fileSystem) Rmdir(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.serve(interrupt, header, "rmdir", func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		err := r.changeEntries(func(r *request) error {
			removed := fs.inodes.findIdentity(r.Inode.NewEntry(name))
			if err := r.waitForRepeatedWalks(removed); err != nil {
				return err
			}
			return fs.openFiles.RemoveDirectory(r, r.getCaller(), r.getName(name), removed)
		}, r.getUsedEntry(r.Inode.NewEntry(name)))
		if err == nil {
			fs.inodes.dropCachedEntry(r.Inode.NewEntry(name))
		}
		return err
	})
}

// Rename implements fuse.RawFileSystem.
func (fs *fileSystem) Rename(interrupt <-chan struct{}, input *fuse.RenameIn, sourceName, targetName string) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "rename", func(r *request) error {
		mode, isSupported := renameModes[input.Flags]
		if !isSupported {
			return syscall.EINVAL
		}
		source, target := r.Inode.NewEntry(sourceName), fs.inodes.Get(input.Newdir).NewEntry(targetName)
		if source.Parent != target.Parent {
			fs.inodes.renameMu.Lock()
			defer fs.inodes.renameMu.Unlock()
			defer func() { fs.inodes.lastRenameTime = time.Now() }()
		}
		if err := cmp.Or(r.beginChange(), checkWritable(target.Parent)); err != nil {
			return err
		}
		inodes, replaced := &fs.inodes, changedEntry{dentry: target}
		if mode == namespace.RenameExchange {
			replaced = r.getUsedEntry(target)
		}
		err := r.changeEntries(func(r *request) error {
			if mode == namespace.RenameReplace {
				if err := r.waitForRepeatedWalks(inodes.findIdentity(target)); err != nil {
					return err
				}
			}
			return fs.openFiles.Rename(r, r.getCaller(), inodes.getName(source), inodes.getName(target),
				inodes.findIdentity(source), inodes.findIdentity(target), mode)
		}, r.getUsedEntry(source), replaced)
		if err == nil {
			fs.lastLookups.Invalidate(r.Caller.Pid)
			inodes.move(source, target, mode == namespace.RenameExchange)
		}
		return err
	})
}
