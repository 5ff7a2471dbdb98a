package swarm

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/replication/peers"
)

const (
	// Within seedInterval a holder sends a block to each zone largeSeedCount times. Sending a small block costs little more
	// than declining it, so it is sent until a crowd is evident, and one that programs wait for is sent for seedBytes, but at most
	// maxSeedCount times.
	seedInterval   = time.Second
	largeSeedCount = 2
	seedBytes      = 2 << 20
	maxSeedCount   = 32

	// demandTimeConstant is the time in which the weight of a request falls to 1/e.
	demandTimeConstant = 200 * time.Millisecond

	popularitySlotCount = 4096
	maxReaderCount      = 32
	// readerLifetime is how long the readers of a block are named after its last request.
	readerLifetime = 10 * time.Minute
	// NamedReaderCount is the most readers that one answer names.
	NamedReaderCount = 3
	// maxNamingCount is how often one reader of a block is named within seedInterval. Else the first ones would serve most others.
	maxNamingCount = 7
)

// Demand is what a holder knows of the other readers of the blocks of one request.
type Demand struct {
	// Readers are some of them, in the zone of the request's sender.
	Readers []*peers.Peer
	// RequestCount is the most requests that one of the blocks has had within about demandTimeConstant.
	RequestCount int
	// IsRemote is set if the holder is in another zone than the sender.
	IsRemote bool
}

// Popularity is a holder's record of who has requested its blocks. A block takes over the slot of another. It is safe
// for concurrent use.
type Popularity struct {
	zone string // the holder's

	mu     sync.Mutex
	random *rand.Rand
	slots  []blockPopularity // allocated on first use
}

// NewPopularity returns the empty record of a holder in zone, which becomes the only user of random.
func NewPopularity(zone string, random *rand.Rand) *Popularity {
	return &Popularity{zone: zone, random: random}
}

type blockPopularity struct {
	key                          Key
	requestTime, intervalEndTime time.Duration
	recentCount                  float64       // of requests, each of which decays with demandTimeConstant
	servedZones                  []string      // one for each time that it was sent in the interval
	readers                      []blockReader // a sample
}

type blockReader struct {
	*peers.Peer
	namingCount int // in the interval
}

// RecordRequest reports whether to decline size bytes to reader, and adds what is known of its other readers to demand.
func (p *Popularity) RecordRequest(now time.Duration, key Key, size int, isAwaited bool, reader *peers.Peer, demand *Demand) (isDeclined bool) {
	named := demand.Readers
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.slots == nil {
		p.slots = make([]blockPopularity, popularitySlotCount)
	}
	block := &p.slots[key%popularitySlotCount]
	if block.key != key || now-block.requestTime >= readerLifetime {
		*block = blockPopularity{key: key}
	}
	block.recentCount *= math.Exp(float64(block.requestTime-now) / float64(demandTimeConstant))
	demand.RequestCount = max(demand.RequestCount, int(block.recentCount+0.5))
	block.recentCount++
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
	isRepeated := slices.ContainsFunc(block.readers, func(known blockReader) bool { return known.Peer == reader })
	switch {
	case isRepeated:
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
	switch {
	case isAwaited && size < maxTransferBytes:
		seedCount = min(seedBytes/size, maxSeedCount)
	case size < maxTransferBytes && reader.Zone == p.zone:
		seedCount = largeCrowdRequestCount
	// A block should enter another zone once. A reader there that has not got it from the named ones asks again.
	case reader.Zone != p.zone && isRepeated:
		seedCount = 1
	case reader.Zone != p.zone && size >= maxTransferBytes:
		seedCount = 0
	}
	if isDeclined = hasOtherReader && servedCount >= seedCount; !isDeclined {
		block.servedZones = append(block.servedZones, reader.Zone)
	}
	demand.Readers, demand.IsRemote = named, reader.Zone != p.zone
	return isDeclined
}
