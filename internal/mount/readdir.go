package mount

import (
	"slices"
	"strings"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// directoryHandle is an open directory.
type directoryHandle struct {
	treefs.Listing
	// deferredEntries are the new files on this mount that the listed version may lack.
	deferredEntries []version.Entry
	// snapshotNames are the entries of .pumalo/at.
	snapshotNames []string
	statahead     statahead
}

// OpenDir implements fuse.RawFileSystem.
func (fs *fileSystem) OpenDir(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "opendir", func(r *request) error {
		r.RecordActivity(activity.Lookup, 0)
		if !r.Inode.IsSynthetic() {
			if err := r.verifyPathAfterPause(""); err != nil {
				return err
			}
			err := r.ReadDirectory(func(_ *tree.Snapshot, directory tree.Node) error {
				return r.GetCredentials().CheckDirectory(directory, namespace.AccessRead)
			})
			if err != nil {
				return err
			}
		}
		if r.Inode.Kind == nodes.PastDirectory {
			if err := r.OpenPastDirectory(out); err != nil {
				return err
			}
		}
		handle := newDirectoryHandle()
		out.Fh = fs.directories.Add(handle)
		r.RegisterListing(&handle.Listing, out.Fh)
		return nil
	})
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) {
	if handle := fs.directories.Remove(input.Fh); handle != nil { // An earlier process may have released it.
		fs.ReleaseListing(&handle.Listing)
		if directory := fs.inodes.Get(input.NodeId); directory != nil {
			directory.State.statahead.CompareAndSwap(&handle.statahead, nil)
		}
	}
}

// ReadDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReadDir(interrupt <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "readdir", func(r *request) error {
		handle := fs.directories.Get(input.Fh)
		return r.List(&handle.Listing, input.Offset,
			func() error { return r.startListing(handle) },
			func(after string) ([]treefs.ListedEntry, error) { return r.loadPage(handle, after) },
			func(entry treefs.ListedEntry) bool { return out.AddDirEntry(entry.DirEntry) })
	})
}

func (r *request) startListing(handle *directoryHandle) error {
	switch r.Inode.Kind {
	case nodes.PastTreesDirectory:
		names, err := r.fs.ListSnapshotNames(r)
		if err == nil {
			handle.snapshotNames = names
		}
		return err
	case nodes.CurrentDirectory:
		handle.deferredEntries = r.fs.openFiles.ListDeferredEntries(r.Inode.Identity)
	}
	err := r.LoadListedDirectory(&handle.Listing)
	if err == nil && r.Inode.Kind == nodes.CurrentDirectory {
		r.RecordListing(handle.Directory)
	}
	return err
}

// addDeferredEntries merges the deferred entries that belong in page, which has the stored entries after lastName.
func (h *directoryHandle) addDeferredEntries(page []version.Entry, lastName string) []version.Entry {
	isLastPage := len(page) < treefs.ListingPageSize
	for _, deferred := range h.deferredEntries {
		index, isStored := slices.BinarySearchFunc(page, deferred.Name, func(entry version.Entry, name string) int { return strings.Compare(entry.Name, name) })
		if !isStored && deferred.Name > lastName && (index < len(page) || isLastPage) {
			page = slices.Insert(page, index, deferred)
		}
	}
	return page
}

// loadPage returns the entries that follow the name after, and none at the end of the directory.
func (r *request) loadPage(handle *directoryHandle, after string) (page []treefs.ListedEntry, err error) {
	switch r.Inode.Kind {
	case nodes.CurrentDirectory:
		entries, err := r.fs.Tree.Versions.ListEntries(r, handle.Directory.Root.Content, after, treefs.ListingPageSize)
		if err != nil {
			return nil, tree.ClassifyBlockError(err)
		}
		r.recordListedPage(handle, entries)
		entries = handle.addDeferredEntries(entries, after)
		page = make([]treefs.ListedEntry, len(entries))
		for index, entry := range entries {
			page[index].DirEntry = fuse.DirEntry{Name: entry.Name, Mode: entry.Kind.GetTypeBits(), Ino: entry.Identity.InodeNumber()}
		}
	case nodes.PastDirectory:
		page, _, err = r.ListPastPage(handle.Directory, after)
	case nodes.PastTreesDirectory:
		page = listSnapshots(handle.snapshotNames, after)
	case nodes.ControlDirectory:
		for _, entry := range controlEntries {
			if entry.name > after {
				page = append(page, treefs.NewDirectoryEntry(entry.name, uint64(entry.kind)))
			}
		}
	}
	return page, err
}
