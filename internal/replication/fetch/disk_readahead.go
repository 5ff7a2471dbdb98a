package fetch

import (
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// maxDiskReadaheadBytes is the distance beyond which a block on the local disk is not read into memory.
	maxDiskReadaheadBytes = 32 << 20
	// shortDiskReadaheadBytes is that distance for full-size blocks while the windows exceed half of the memory tier.
	shortDiskReadaheadBytes = 2 << 20
	// A block that no reader requests counts toward the windows for one to two windowGenerationTime.
	windowGenerationTime = time.Second
)

// diskReadahead keeps the windows of all streams together within the memory tier. Otherwise blocks from the local disk are evicted
// before their use, and read and hashed again. That many streams fill the disk's queue by themselves. See journal/disk-cache.md.
type diskReadahead struct {
	memoryBytes int64

	mu sync.Mutex
	// current and previous have the full-size blocks from beyond shortDiskReadaheadBytes that no reader has requested yet, admitted or not.
	current, previous map[id.Hash]struct{}
	generationStart   time.Time
}

// admit reports whether a block that is distance bytes ahead of its reader may be read from the local disk now.
func (r *diskReadahead) admit(request blockslice.Request, distance int64) bool {
	if distance <= shortDiskReadaheadBytes || distance > maxDiskReadaheadBytes || request.BlockSize < blockslice.MaxBlockSize {
		return distance <= maxDiskReadaheadBytes
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if age := time.Since(r.generationStart); age >= windowGenerationTime {
		if r.current, r.previous, r.generationStart = map[id.Hash]struct{}{}, r.current, time.Now(); age >= 2*windowGenerationTime {
			r.previous = nil
		}
	}
	r.current[request.Hash] = struct{}{}
	return int64(len(r.current)+len(r.previous))*blockslice.MaxBlockSize <= r.memoryBytes/2
}

func (r *diskReadahead) recordRead(request blockslice.Request) {
	if request.BlockSize >= blockslice.MaxBlockSize {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.current, request.Hash)
		delete(r.previous, request.Hash)
	}
}
