package mount

import (
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/activity"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// listingPageSize is the number of entries that a listing holds in memory.
const listingPageSize = 1024

// directoryHandle streams one version of a directory: the one that was current when the listing started.
type directoryHandle struct {
	mu        sync.Mutex
	isStarted bool
	directory tree.Node
	// page has the entries from number pageOffset on. The first page is "." and "..".
	page       []listedEntry
	pageOffset uint64
	lastName   string // of the stored entries listed so far
	// deferredEntries are the new files on this mount that directory may lack.
	deferredEntries []version.Entry
	// snapshotNames are the entries of .pumalo/at.
	snapshotNames []string
}

type listedEntry struct {
	fuse.DirEntry
	past *pastChild // only on a pinned mount, if the kernel may keep the entry
}

// OpenDir implements fuse.RawFileSystem.
func (fs *fileSystem) OpenDir(interrupt <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "opendir", func(r *request) error {
		r.recordActivity(activity.Lookup, 0)
		if !r.inode.isSynthetic() {
			if err := r.verifyPathAfterPause(""); err != nil {
				return err
			}
			err := r.readDirectory(func(_ *tree.Snapshot, directory tree.Node) error {
				return r.checkDirectory(directory, namespace.AccessRead)
			})
			if err != nil {
				return err
			}
		}
		if r.inode.kind == pastDirectory {
			if err := r.checkPastAccess(r.inode, namespace.AccessRead); err != nil {
				return err
			}
			out.OpenFlags = fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
		}
		out.Fh = fs.directories.add(new(directoryHandle))
		return nil
	})
}

// ReleaseDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReleaseDir(input *fuse.ReleaseIn) { fs.directories.remove(input.Fh) }

// ReadDir implements fuse.RawFileSystem.
func (fs *fileSystem) ReadDir(interrupt <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "readdir", func(r *request) error {
		return r.list(input, func(entry listedEntry) bool { return out.AddDirEntry(entry.DirEntry) })
	})
}

// ReadDirPlus implements fuse.RawFileSystem, on pinned mounts.
func (fs *fileSystem) ReadDirPlus(interrupt <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.serve(interrupt, &input.InHeader, "readdir", func(r *request) error {
		return r.list(input, func(entry listedEntry) bool {
			reply := out.AddDirLookupEntry(entry.DirEntry)
			if reply != nil && entry.past != nil {
				r.replyWithPastEntry(entry.Name, *entry.past, r.inode.view, r.getPastEntryTimeout(*entry.past), reply)
			}
			return reply != nil
		})
	})
}

// list calls add for the entries from input.Offset on, until add reports that the reply is full.
func (r *request) list(input *fuse.ReadIn, add func(listedEntry) bool) error {
	handle := r.fs.directories.get(input.Fh)
	handle.mu.Lock()
	defer handle.mu.Unlock()
	if input.Offset == 0 || !handle.isStarted {
		if err := r.loadListedDirectory(handle); err != nil {
			return err
		}
		if r.inode.kind == currentDirectory {
			r.recordListing(handle.directory)
		}
		handle.isStarted = true
		handle.rewind(r)
	} else if input.Offset < handle.pageOffset {
		handle.rewind(r)
	}
	for offset := input.Offset; len(handle.page) > 0; {
		if index := offset - handle.pageOffset; index < uint64(len(handle.page)) {
			entry := handle.page[index]
			offset++
			if entry.Off = offset; !add(entry) {
				return nil
			}
		} else if err := r.loadNextPage(handle); err != nil {
			if offset > input.Offset {
				return nil // The kernel must count the entries added so far. Its next request meets the error again.
			}
			return err
		}
	}
	return nil
}

func (r *request) loadListedDirectory(handle *directoryHandle) error {
	if r.inode.kind == pastTreesDirectory {
		names, err := r.fs.ListSnapshotNames(r)
		if err == nil {
			handle.snapshotNames = names
		}
		return err
	}
	if r.inode.isSynthetic() {
		return nil
	}
	if r.inode.kind == currentDirectory {
		handle.deferredEntries = r.fs.openFiles.ListDeferredEntries(r.inode.identity)
	}
	var directory tree.Node
	err := r.readTree(func(snapshot *tree.Snapshot) (err error) {
		if directory, err = snapshot.Load(r, r.inode.identity); err != nil {
			return err
		}
		return tree.RequireDirectory(directory)
	})
	if err == nil {
		handle.directory = directory
	}
	return err
}

func newDirectoryEntry(name string, inodeNumber uint64) listedEntry {
	return listedEntry{DirEntry: fuse.DirEntry{Name: name, Mode: syscall.S_IFDIR, Ino: inodeNumber}}
}

func (h *directoryHandle) rewind(r *request) {
	own, parent := uint64(r.inode.kind), uint64(fuse.FUSE_ROOT_ID)
	if salt := r.inode.view.inodeSalt; h.directory.Exists() {
		own, parent = h.directory.Identity.InodeNumber()^salt, h.directory.Root.ParentDirectory.InodeNumber()^salt
	}
	h.page, h.pageOffset, h.lastName = append(h.page[:0], newDirectoryEntry(".", own), newDirectoryEntry("..", parent)), 0, ""
	if r.inode.kind == controlDirectory {
		for _, entry := range controlEntries {
			h.page = append(h.page, newDirectoryEntry(entry.name, uint64(entry.kind)))
		}
	}
}

// addDeferredEntries merges the deferred entries that belong in page, which has the stored entries after lastName.
func (h *directoryHandle) addDeferredEntries(page []version.Entry) []version.Entry {
	isLastPage := len(page) < listingPageSize
	for _, deferred := range h.deferredEntries {
		index, isStored := slices.BinarySearchFunc(page, deferred.Name, func(entry version.Entry, name string) int { return strings.Compare(entry.Name, name) })
		if !isStored && deferred.Name > h.lastName && (index < len(page) || isLastPage) {
			page = slices.Insert(page, index, deferred)
		}
	}
	return page
}

// loadNextPage replaces the page by the following one, which is empty at the end of the directory.
func (r *request) loadNextPage(handle *directoryHandle) (err error) {
	var page []listedEntry
	switch r.inode.kind {
	case currentDirectory:
		entries, err := r.fs.tree.Versions.ListEntries(r, handle.directory.Root.Content, handle.lastName, listingPageSize)
		if err != nil {
			return tree.ClassifyBlockError(err)
		}
		entries = handle.addDeferredEntries(entries)
		page = make([]listedEntry, len(entries))
		for index, entry := range entries {
			page[index].DirEntry = fuse.DirEntry{Name: entry.Name, Mode: entry.Kind.GetTypeBits(), Ino: entry.Identity.InodeNumber()}
		}
	case pastDirectory:
		page, err = r.listPastPage(handle.directory, handle.lastName)
	case pastTreesDirectory:
		page = listSnapshots(handle.snapshotNames, handle.lastName)
	}
	if err != nil {
		return err
	}
	handle.pageOffset += uint64(len(handle.page))
	if handle.page = page; len(page) > 0 {
		handle.lastName = page[len(page)-1].Name
	}
	return nil
}
