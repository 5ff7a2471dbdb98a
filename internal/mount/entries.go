package mount

import (
	"cmp"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var renameModes = map[uint32]namespace.RenameMode{
	0: namespace.RenameReplace, unix.RENAME_NOREPLACE: namespace.RenameNoReplace, unix.RENAME_EXCHANGE: namespace.RenameExchange,
}

// beginChange fails unless the entries of the request's directory can change.
func (r *request) beginChange() error {
	r.recordActivity(activity.Change, 0)
	return r.inode.checkWritable()
}

func (r *request) create(name string, node namespace.NewNode) (tree.Node, error) {
	if err := r.beginChange(); err != nil {
		return tree.Node{}, err
	}
	return r.fs.Namespace.Create(r, r.getCredentials(), namespace.Entry{Directory: r.inode.identity, Name: name}, node)
}

func (fs *fileSystem) serveCreate(interrupt <-chan struct{}, header *fuse.InHeader, name string, node namespace.NewNode, out *fuse.EntryOut) fuse.Status {
	return fs.serve(interrupt, header, "create", func(r *request) error {
		created, err := r.create(name, node)
		if err != nil {
			return err
		}
		return r.replyWithNewEntry(name, created, out)
	})
}

// replyWithNewEntry also drops the caller's base for name, which belonged to an earlier file.
func (r *request) replyWithNewEntry(name string, node tree.Node, out *fuse.EntryOut) error {
	r.getThread().getBases().delete(dentry{r.inode, name}.getKey())
	_, err := r.replyWithCurrentEntry(name, node, out)
	return err
}

// Mkdir implements fuse.RawFileSystem.
func (fs *fileSystem) Mkdir(interrupt <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.serveCreate(interrupt, &input.InHeader, name, namespace.NewNode{Kind: version.KindDirectory, Mode: input.Mode}, out)
}

// Mknod implements fuse.RawFileSystem.
func (fs *fileSystem) Mknod(interrupt <-chan struct{}, input *fuse.MknodIn, name string, out *fuse.EntryOut) fuse.Status {
	kind := version.GetKind(input.Mode)
	return fs.serveCreate(interrupt, &input.InHeader, name, namespace.NewNode{Kind: kind, Mode: input.Mode, Device: uint64(input.Rdev)}, out)
}

// Symlink implements fuse.RawFileSystem.
func (fs *fileSystem) Symlink(interrupt <-chan struct{}, header *fuse.InHeader, target, name string, out *fuse.EntryOut) fuse.Status {
	node := namespace.NewNode{Kind: version.KindSymlink, Mode: 0o777, Content: version.NewInlineContent([]byte(target))}
	return fs.serveCreate(interrupt, header, name, node, out)
}

// Link implements fuse.RawFileSystem.
func (fs *fileSystem) Link(interrupt <-chan struct{}, input *fuse.LinkIn, name string, out *fuse.EntryOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "link", func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		source := fs.inodes.get(input.Oldnodeid)
		if source.kind != currentFile {
			return syscall.EXDEV
		}
		if err := r.saveOpenFiles(source.identity); err != nil {
			return err
		}
		linked, err := fs.Namespace.Link(r, r.getCredentials(), namespace.Entry{Directory: r.inode.identity, Name: name}, source.identity)
		if err != nil {
			return err
		}
		return r.replyWithNewEntry(name, linked, out)
	})
}

// Unlink implements fuse.RawFileSystem.
func (fs *fileSystem) Unlink(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.serve(interrupt, header, "unlink", func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		check, err := r.newBaseCheck()
		if err != nil {
			return err
		}
		removed := dentry{r.inode, name}
		outcome, err := fs.Namespace.Unlink(r, r.getCredentials(), check.getRemovedEntry(r.getBaseKey(removed)))
		switch errkind.Of(err) {
		case errkind.None:
			fs.Namespace.MarkUnlinked(outcome.Target)
			check.recordRemoval(removed.getKey())
		case errkind.Stale:
			return r.keepRefusedScene(err, check.bases, removed)
		}
		return err
	})
}

// Rmdir implements fuse.RawFileSystem.
func (fs *fileSystem) Rmdir(interrupt <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return fs.serve(interrupt, header, "rmdir", func(r *request) error {
		if err := r.beginChange(); err != nil {
			return err
		}
		_, err := fs.Namespace.RemoveDirectory(r, r.getCredentials(), namespace.Entry{Directory: r.inode.identity, Name: name})
		if err == nil {
			fs.inodes.dropCachedEntry(dentry{r.inode, name})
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
		source, target := dentry{r.inode, sourceName}, dentry{fs.inodes.get(input.Newdir), targetName}
		if err := cmp.Or(r.beginChange(), target.parent.checkWritable()); err != nil {
			return err
		}
		err := r.saveOpenFiles(fs.inodes.findIdentity(source))
		if err == nil && mode == namespace.RenameExchange {
			err = r.saveOpenFiles(fs.inodes.findIdentity(target))
		}
		if err != nil {
			return err
		}
		return r.rename(source, target, mode)
	})
}

func (r *request) rename(source, target dentry, mode namespace.RenameMode) error {
	check, err := r.newBaseCheck()
	if err != nil {
		return err
	}
	sourceEntry, targetEntry := check.getRemovedEntry(r.getBaseKey(source)), check.getReplacedEntry(r.getBaseKey(target))
	outcome, err := r.fs.Namespace.Rename(r, r.getCredentials(), sourceEntry, targetEntry, mode)
	switch isRefused := errkind.Of(err) == errkind.Stale; {
	case isRefused && targetEntry.Base != namespace.Base{}:
		return r.keepRefusedFile(err, source.getKey(), target)
	case isRefused:
		return r.keepRefusedScene(err, check.bases, source)
	case err != nil:
		return err
	}
	r.fs.Namespace.MarkUnlinked(outcome.Target)
	isExchange := mode == namespace.RenameExchange
	if isExchange {
		check.recordPlacement(source.getKey(), outcome.Target)
	} else {
		check.recordRemoval(source.getKey())
	}
	check.recordPlacement(target.getKey(), outcome.Node)
	r.fs.inodes.move(source, target, isExchange)
	return nil
}
