package pinned

import (
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Lookup implements fuse.RawFileSystem. The kernel has checked the permissions of the pinned tree.
func (fs *fileSystem) Lookup(interrupt <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return fs.serve(interrupt, header, "lookup", func(r *request) error {
		r.RecordActivity(activity.Lookup, 0)
		r.lookupName = name
		switch {
		case len(name) > namespace.MaxNameLength:
			return errkind.NameTooLong
		case r.view == nil:
			return r.lookupViewDirectory(name, out)
		case !r.Inode.IsSynthetic():
			return r.lookupStored(name, out)
		case !r.lookupPlaceholder(name, out):
			return errkind.NotFound
		}
		return nil
	})
}

func (r *request) lookupStored(name string, out *fuse.EntryOut) error {
	origin := treefs.RecordedLookup
	if r.isFill() {
		origin = treefs.UnrecordedLookup
	}
	found, err := r.FindPastChild(name, origin)
	if err != nil || !found.Exists() && r.lookupPlaceholder(name, out) {
		return err
	}
	children, err := r.evaluateChildren(found)
	if err != nil {
		return err
	}
	child := children[0]
	var access namespace.Access
	if child.Exists() && child.Root.Kind == version.KindFile && child.Access.Revoked&namespace.AccessRead != 0 {
		access = namespace.AccessRead // The kernel will open it without a request.
	}
	if err := child.Access.Check(access); err != nil {
		return err
	}
	r.replyWithEntry(name, child, out)
	return nil
}

// lookupPlaceholder answers the lookup of a name that the tree lacks, if a task mounts at or below it.
func (r *request) lookupPlaceholder(name string, out *fuse.EntryOut) (isFound bool) {
	if !r.fs.isForTasks {
		return false
	}
	isFound = r.Inode.IsTreeRoot() && name == namespace.ControlDirectoryName ||
		len(r.view.Placeholders) > 0 && leadsToAny(r.fs.inodes.GetEntryPath(r.Inode.NewEntry(name)), r.view.Placeholders)
	if isFound {
		r.ReplyWithSyntheticEntry(name, nodes.PlaceholderDirectory, out)
	}
	return isFound
}

// leadsToAny reports whether directory is one of paths, or an ancestor of one.
func leadsToAny(directory string, paths []string) bool {
	return slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path+"/", directory+"/") })
}

// evaluateChildren returns children of the request's directory with today's access to them.
func (r *request) evaluateChildren(children ...tree.Child) ([]treefs.PastChild, error) {
	evaluated, err := r.NewPastChildren(children...)
	if err == nil && !r.view.hasCurrentPermissions(r.Inode, children) {
		err = r.ApplyCurrentPermissions(evaluated)
	}
	if r.fs.isForTasks {
		// A task's view is at the mount's own path, so absolute symlinks stay inside it. It invalidates the entries of a
		// restricted directory, because a new inode would detach the mounts below that.
		for index := range evaluated {
			evaluated[index].LinkTarget, evaluated[index].IsRestricted = "", false
		}
	}
	return evaluated, err
}

// getEntryTimeout returns how long the kernel may answer every user with the entry of child.
func (v *View) getEntryTimeout(child *treefs.PastChild) time.Duration {
	switch timeout := child.GetEntryTimeout(); {
	case timeout != treefs.PastEntryTimeout, !v.fs.isForTasks && !child.IsDirectory(), !v.isTracking():
		return timeout
	case v.fs.isForTasks:
		return treefs.UnlimitedTimeout
	}
	return polledEntryTimeout
}

// replyWithEntry gives the kernel an inode for child, or a negative entry if child does not exist.
func (r *request) replyWithEntry(name string, child treefs.PastChild, out *fuse.EntryOut) {
	view := r.view
	timeout := view.getEntryTimeout(&child)
	if attached := r.ReplyWithPastEntry(name, child, r.Inode.View, timeout, out); attached != nil {
		view.setPolled(attached, timeout >= polledEntryTimeout)
	}
	if timeout == polledEntryTimeout {
		view.pollUntil(time.Now().Add(timeout))
	}
}

// OpenDir implements fuse.RawFileSystem.
func (fs *fileSystem) OpenDir(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "opendir", func(r *request) error {
		r.RecordActivity(activity.Lookup, 0)
		if !r.Inode.IsSynthetic() {
			if err := r.ReadDirectory(func(_ *tree.Snapshot, directory tree.Node) error { return tree.RequireDirectory(directory) }); err != nil {
				return err
			}
			if err := r.OpenPastDirectory(out); err != nil {
				return err
			}
		}
		listing := new(treefs.Listing)
		out.Fh = fs.directories.Add(listing)
		if r.RegisterListing(listing, out.Fh); r.view != nil {
			r.view.openDirectoryCount.Add(1)
		}
		return nil
	})
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	if listing := fs.directories.Remove(input.Fh); listing != nil { // An earlier process may have released it.
		fs.ReleaseListing(listing)
		if view := fs.inodes.findView(fs.inodes.Get(input.NodeId)); view != nil {
			view.openDirectoryCount.Add(-1)
		}
	}
}

// ReadDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReadDir(interrupt <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "readdir", func(r *request) error {
		return r.list(input, func(entry treefs.ListedEntry) bool { return out.AddDirEntry(entry.DirEntry) })
	})
}

// ReadDirPlus implements fuse.RawFileSystem.
func (fs *fileSystem) ReadDirPlus(interrupt <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "readdir", func(r *request) error {
		return r.list(input, func(entry treefs.ListedEntry) bool {
			reply := out.AddDirLookupEntry(entry.DirEntry)
			if reply != nil && entry.Past != nil {
				r.replyWithEntry(entry.Name, *entry.Past, reply)
			}
			return reply != nil
		})
	})
}

func (r *request) list(input *fuse.ReadIn, add func(treefs.ListedEntry) bool) error {
	listing := r.fs.directories.Get(input.Fh)
	return r.List(listing, input.Offset,
		func() error { return r.LoadListedDirectory(listing) },
		func(after string) ([]treefs.ListedEntry, error) { return r.loadPage(listing.Directory, after) }, add)
}

// loadPage returns the entries of directory that follow the name after.
func (r *request) loadPage(directory tree.Node, after string) ([]treefs.ListedEntry, error) {
	if r.Inode.IsSynthetic() {
		return nil, nil
	}
	page, children, err := r.ListPastPage(directory, after)
	if err != nil || len(children) == 0 {
		return nil, err
	}
	evaluated, err := r.evaluateChildren(children...)
	if err != nil {
		return nil, err
	}
	for index := range evaluated {
		if !treefs.IsRevoked(evaluated[index].Access) && r.fs.IsEnforceable(evaluated[index].Node) {
			page[index].Past = &evaluated[index]
		}
	}
	return page, nil
}
