package mount

import (
	"time"

	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// listingLifetime is for how long after a listing, or after the walk's last step below it, a walk is assumed.
	listingLifetime = time.Second
	// minWalkedFiles is how many files a program looks up in the order of their listings before more are prefetched.
	minWalkedFiles = 8
)

// listingState is how far a program has walked through a current directory that it has listed. The lock of inodeTable guards it.
type listingState struct {
	useTime  time.Time
	lastName string
}

// walkState counts the files that were looked up in the order of their listings. The lock of inodeTable guards it.
type walkState struct {
	stepTime  time.Time
	fileCount int
}

// recordListing notes that a program starts to list the request's directory, whose current version is directory.
func (r *request) recordListing(directory tree.Node) {
	r.fs.Tree.PrefetchSubdirectories(directory)
	r.fs.inodes.Lock()
	defer r.fs.inodes.Unlock()
	r.Inode.State.listing = listingState{useTime: time.Now()}
}

// recordWalkStep notes the lookup of a file. It returns the positions of a walk whose next files should be prefetched.
func (t *inodeTable) recordWalkStep(entry dentry) (positions []tree.ListingPosition) {
	t.Lock()
	defer t.Unlock()
	listing, walk := &entry.Parent.State.listing, &t.walk
	if listing.useTime.IsZero() || entry.Name <= listing.lastName || time.Since(listing.useTime) > listingLifetime {
		return nil
	}
	now := time.Now()
	if now.Sub(walk.stepTime) > listingLifetime {
		walk.fileCount = 0
	}
	listing.lastName, listing.useTime, walk.stepTime = entry.Name, now, now
	if walk.fileCount++; walk.fileCount%tree.ListedFileInterval != minWalkedFiles {
		return nil
	}
	for ; entry.Parent != nil && now.Sub(entry.Parent.State.listing.useTime) <= listingLifetime && len(positions) < nodes.MaxDepth; entry = entry.Parent.GetEntryLocked() {
		entry.Parent.State.listing.useTime = now
		positions = append(positions, tree.ListingPosition{Directory: entry.Parent.Identity, Name: entry.Name})
	}
	return positions
}
