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
	// shortDiskReadaheadBytes is that distance for full-size blocks during shortReadaheadDuration after an overflow.
	shortDiskReadaheadBytes = 2 << 20
	shortReadaheadDuration  = 4 * time.Second
	// The blocks that wait for their readers may take the memory tier's size divided by unreadShareDivisor.
	unreadShareDivisor = 4
)

// diskReadahead keeps the windows of all streams together within the memory tier. Otherwise blocks from the local disk are evicted
// before their use, and read and hashed again. That many streams fill the disk's queue by themselves. See journal/disk-cache.md.
type diskReadahead struct {
	memoryBytes int64

	mu sync.Mutex
	// unread has the full-size blocks from beyond shortDiskReadaheadBytes that no reader has requested since the last overflow.
	unread       map[id.Hash]struct{}
	overflowTime time.Time
}

// admit reports whether a block that is distance bytes ahead of its reader may be read from the local disk now.
func (r *diskReadahead) admit(request blockslice.Request, distance int64) bool {
	if distance <= shortDiskReadaheadBytes || distance > maxDiskReadaheadBytes || request.BlockSize < blockslice.MaxBlockSize {
		return distance <= maxDiskReadaheadBytes
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if int64(len(r.unread))*blockslice.MaxBlockSize >= r.memoryBytes/unreadShareDivisor {
		r.unread, r.overflowTime = nil, time.Now()
	}
	if time.Since(r.overflowTime) < shortReadaheadDuration {
		return false
	}
	if r.unread == nil {
		r.unread = map[id.Hash]struct{}{}
	}
	r.unread[request.Hash] = struct{}{}
	return true
}

func (r *diskReadahead) recordRead(request blockslice.Request) {
	if request.BlockSize >= blockslice.MaxBlockSize {
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.unread, request.Hash)
	}
}
