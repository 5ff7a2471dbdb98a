package gc

import (
	"maps"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// maxSharingCount limits the identities that an erasure lists.
const maxSharingCount = 1000

// watchList finds the versions that contain one of some blocks or inline contents.
type watchList struct {
	sorted []uint64

	mu      sync.Mutex
	sharing map[id.Identity]*gcpb.SharingVersion
}

func newWatchList(fingerprints []uint64) *watchList {
	return &watchList{sorted: slices.Sorted(slices.Values(fingerprints)), sharing: map[id.Identity]*gcpb.SharingVersion{}}
}

func (w *watchList) contains(hash id.Hash) bool {
	_, isFound := slices.BinarySearch(w.sorted, getFingerprint(hash))
	return isFound
}

func (w *watchList) checkBlock(block retention.Block) {
	if !w.contains(block.Hash) {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.sharing[block.Identity] == nil && len(w.sharing) < maxSharingCount {
		w.sharing[block.Identity] = &gcpb.SharingVersion{Identity: block.Identity[:], Version: block.Version[:]}
	}
}

// checkRoot finds the copies of a small file, which share no block with it.
func (w *watchList) checkRoot(root retention.Root) {
	if data, _ := root.Content.GetInline(); len(w.sorted) > 0 && len(data) > 0 && root.Kind == version.KindFile {
		w.checkBlock(retention.Block{Hash: id.HashBlock(data), Version: root.Version, Identity: root.Identity})
	}
}

func (w *watchList) listSharing() []*gcpb.SharingVersion {
	return slices.Collect(maps.Values(w.sharing))
}
