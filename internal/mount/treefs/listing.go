package treefs

import (
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// ListingPageSize is the number of entries that a listing holds in memory.
const ListingPageSize = 1024

// ListedEntry is one entry of a Listing.
type ListedEntry struct {
	fuse.DirEntry
	Past *PastChild // only on a pinned mount, if the kernel may keep the entry
}

// NewDirectoryEntry returns the entry of a directory that is not stored in the listed one.
func NewDirectoryEntry(name string, inodeNumber uint64) ListedEntry {
	return ListedEntry{DirEntry: fuse.DirEntry{Name: name, Mode: syscall.S_IFDIR, Ino: inodeNumber}}
}

// Listing streams one version of a directory: the one that was current when the listing started.
type Listing struct {
	// Directory does not exist if the listed directory is synthetic.
	Directory tree.Node
	// CodeOwnerFields, if not nil, codes what else the start of the listing determines.
	CodeOwnerFields func(*journal.Codec)
	listingRecord

	mu        sync.Mutex
	isStarted bool
	// page has the entries from number pageOffset on. The first page is "." and "..".
	page       []ListedEntry
	pageOffset uint64
	lastName   string // of the pages after the first
}

// List calls add for the entries from offset on, until add reports that the reply is full. It calls start when the listing
// begins. loadPage returns the entries that follow a name, and none at the end of the directory.
func (r *Request[State]) List(l *Listing, offset uint64, start func() error, loadPage func(after string) ([]ListedEntry, error), add func(ListedEntry) bool) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	switch {
	case offset == 0 || !l.isStarted:
		if err := start(); err != nil {
			return err
		}
		l.isStarted, l.lacksRoot = true, false
		r.saveListing(l)
		r.rewind(l)
	case l.lacksRoot:
		if err := r.loadRestoredRoot(l); err != nil {
			return err
		}
	case offset < l.pageOffset:
		r.rewind(l)
	}
	for next := offset; len(l.page) > 0; {
		if index := next - l.pageOffset; index < uint64(len(l.page)) {
			entry := l.page[index]
			next++
			if entry.Off = next; !add(entry) {
				return nil
			}
			continue
		}
		page, err := loadPage(l.lastName)
		if err != nil {
			if next > offset {
				return nil // The kernel must count the entries added so far. Its next request meets the error again.
			}
			return err
		}
		l.pageOffset += uint64(len(l.page))
		if l.page = page; len(page) > 0 {
			l.lastName = page[len(page)-1].Name
		}
	}
	return nil
}

// LoadListedDirectory makes l list the version that the request's directory has now, unless that is synthetic.
func (r *Request[State]) LoadListedDirectory(l *Listing) error {
	if r.Inode.IsSynthetic() {
		return nil
	}
	var directory tree.Node
	err := r.ReadDirectory(func(_ *tree.Snapshot, loaded tree.Node) error {
		directory = loaded
		return tree.RequireDirectory(directory)
	})
	if err == nil {
		l.Directory = directory
	}
	return err
}

func (r *Request[State]) rewind(l *Listing) {
	own, parent := uint64(r.Inode.Kind), uint64(fuse.FUSE_ROOT_ID)
	if salt := r.Inode.View.InodeSalt; l.Directory.Exists() {
		own, parent = l.Directory.Identity.InodeNumber()^salt, l.Directory.Root.ParentDirectory.InodeNumber()^salt
	}
	l.page, l.pageOffset, l.lastName = append(l.page[:0], NewDirectoryEntry(".", own), NewDirectoryEntry("..", parent)), 0, ""
}

// OpenPastDirectory applies today's permissions to the OPENDIR of a past directory, whose listing the kernel may keep.
func (r *Request[State]) OpenPastDirectory(out *fuse.OpenOut) error {
	out.OpenFlags = fuse.FOPEN_CACHE_DIR | fuse.FOPEN_KEEP_CACHE
	return r.CheckPastAccess(r.Inode, namespace.AccessRead)
}
