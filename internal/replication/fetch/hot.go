package fetch

import (
	"math/bits"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
)

// A holder declines a hot block or slice, and names a recent reader as a relay. That reader answers from its cache, or
// as soon as its own request completes. journal/hot-blocks.md has the alternatives.

const (
	// A block is hot at a holder that has sent it both hotRequestCount times and for hotBytes within hotWindow. The
	// second condition reflects that sending a small block costs little more than declining it.
	hotRequestCount = 6
	hotBytes        = 64 << 10
	hotWindow       = 5 * time.Second
	// Each slice is counted by itself, because a reader of other leaves is no relay for it. It is hot once it has cost
	// the holder as much as one whole block.
	hotSliceBytes = blockslice.MaxBlockSize

	popularitySlotCount = 4096

	// The last maxRecentReaders readers of a block form a tree with this fanout.
	readerFanout     = 2
	maxRecentReaders = 256

	// relayBatchDelay is how long a relay that has some of the requested blocks waits for the others. It must not wait
	// for all, because two relays may each need a block from the other's batch.
	relayBatchDelay = 2 * time.Millisecond
)

// popularityTable counts recent requests in fixed memory. A block takes over the slot of another.
type popularityTable struct {
	mu    sync.Mutex
	slots []popularity // allocated on first use
}

type popularity struct {
	fingerprint   uint64
	windowEndTime time.Duration
	requestCount  int
	readers       []*peers.Peer
}

// getFingerprint identifies a whole block, or one slice.
func getFingerprint(request blockslice.Request) uint64 {
	if request.IsWhole() {
		return bucket.GetFingerprint(request.Hash)
	}
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(uint64(request.Leaves), goldenRatio)
	return bucket.GetFingerprint(request.Hash) ^ high ^ low
}

// recordRequest reports whether the requested block or slice is hot. If reader is not nil, it also returns an earlier reader.
func (t *popularityTable) recordRequest(request blockslice.Request, blockSize int, reader *peers.Peer, now time.Duration) (isHot bool, earlierReader *peers.Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.slots == nil {
		t.slots = make([]popularity, popularitySlotCount)
	}
	fingerprint, size, minBytes := getFingerprint(request), blockSize, hotBytes
	if !request.IsWhole() && request.BlockSize == blockSize {
		size, minBytes = request.CountBytes(), hotSliceBytes
	}
	slot := &t.slots[fingerprint%popularitySlotCount]
	if slot.fingerprint != fingerprint || now >= slot.windowEndTime || len(slot.readers) == maxRecentReaders {
		*slot = popularity{fingerprint: fingerprint, windowEndTime: now + hotWindow}
	}
	isHot = slot.requestCount >= hotRequestCount && slot.requestCount*size >= minBytes
	if slot.requestCount++; reader != nil {
		if count := len(slot.readers); count >= hotRequestCount {
			earlierReader = slot.readers[(count-hotRequestCount)/readerFanout]
		} else if count > 0 {
			earlierReader = slot.readers[count/readerFanout]
		}
		slot.readers = append(slot.readers, reader)
	}
	return isHot, earlierReader
}

// divertFetch makes f try relay next, which may be nil, and afterwards the holders with ModeServeHot.
func (c *Client) divertFetch(f *fetch, relay *peers.Peer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isHot && relay != nil && relay != c.Peers.Self && !relay.ReadBackoff.IsActive(c.Peers.GetUptime()) {
		f.relay = relay
	}
	f.isHot = true
}
