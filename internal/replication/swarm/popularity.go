package swarm

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
)

const (
	// Within seedInterval a holder sends a block to each zone largeSeedCount times. Sending a small block costs little more
	// than declining it, so one that programs wait for is sent for seedBytes, but at most maxSeedCount times.
	seedInterval   = time.Second
	largeSeedCount = 2
	seedBytes      = 2 << 20
	maxSeedCount   = 32

	popularitySlotCount = 4096
	maxReaderCount      = 32
	// readerLifetime is how long the readers of a block are named after its last request.
	readerLifetime = 10 * time.Minute
	// NamedReaderCount is the most readers that one answer names.
	NamedReaderCount = 3
	// maxNamingCount is how often one reader of a block is named within seedInterval. Else the first ones would serve most others.
	maxNamingCount = 7
)

// Popularity is a holder's record of who has requested its blocks. A block takes over the slot of another. It is safe
// for concurrent use.
type Popularity struct {
	mu     sync.Mutex
	random *rand.Rand
	slots  []blockPopularity // allocated on first use
}

// NewPopularity returns an empty record, which becomes the only user of random.
func NewPopularity(random *rand.Rand) *Popularity { return &Popularity{random: random} }

type blockPopularity struct {
	key                          Key
	requestTime, intervalEndTime time.Duration
	servedZones                  []string      // one for each time that it was sent in the interval
	readers                      []blockReader // a sample
}

type blockReader struct {
	*peers.Peer
	namingCount int // in the interval
}

// RecordRequest reports whether to decline size bytes to reader, and appends other readers in its zone to named.
func (p *Popularity) RecordRequest(now time.Duration, key Key, size int, isAwaited bool, reader *peers.Peer, named []*peers.Peer) (isDeclined bool, _ []*peers.Peer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.slots == nil {
		p.slots = make([]blockPopularity, popularitySlotCount)
	}
	block := &p.slots[key%popularitySlotCount]
	if block.key != key || now-block.requestTime >= readerLifetime {
		*block = blockPopularity{key: key}
	}
	if block.requestTime = now; now >= block.intervalEndTime {
		block.intervalEndTime, block.servedZones = now+seedInterval, nil
		for index := range block.readers {
			block.readers[index].namingCount = 0
		}
	}
	hasOtherReader := false
	for _, index := range p.random.Perm(len(block.readers)) {
		if other := &block.readers[index]; other.Peer != reader && other.Zone == reader.Zone {
			if hasOtherReader = true; len(named) < NamedReaderCount && other.namingCount < maxNamingCount && !slices.Contains(named, other.Peer) {
				named, other.namingCount = append(named, other.Peer), other.namingCount+1
			}
		}
	}
	switch {
	case slices.ContainsFunc(block.readers, func(known blockReader) bool { return known.Peer == reader }):
	case len(block.readers) < maxReaderCount:
		block.readers = append(block.readers, blockReader{Peer: reader})
	default:
		block.readers[p.random.IntN(maxReaderCount)] = blockReader{Peer: reader}
	}
	servedCount := 0
	for _, zone := range block.servedZones {
		if zone == reader.Zone {
			servedCount++
		}
	}
	seedCount := largeSeedCount
	if isAwaited && size < maxTransferBytes {
		seedCount = min(seedBytes/size, maxSeedCount)
	}
	if isDeclined = hasOtherReader && servedCount >= seedCount; !isDeclined {
		block.servedZones = append(block.servedZones, reader.Zone)
	}
	return isDeclined, named
}
