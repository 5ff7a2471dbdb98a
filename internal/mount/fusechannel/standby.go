package fusechannel

import (
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// A reader cannot choose its request, and receives no other while the kernel copies a large WRITE to it. So while some threads
// stream and others look up names, several readers spin at once, if cores are idle. See journal/parallel-requests.md.

const (
	maxStandbyReaderCount = 3
	// idleCoresPerStandbyReader leaves cores to the callers and to the uploads.
	idleCoresPerStandbyReader = 2
	// streamTimeout is how long after a large WRITE the next is expected.
	streamTimeout = 20 * time.Millisecond
	// minLoadLookupCount is the number of lookups in a row, each within maxSpinTime of the last, that make a load.
	minLoadLookupCount, loadTimeout = 8, 2 * time.Millisecond
)

// trafficMix notices a load beside streaming writers. It is a heuristic, so concurrent readers may lose an update.
type trafficMix struct {
	// The times are since processStartTime.
	streamEndTime, loadEndTime atomic.Int64
	lookupCount                atomic.Int32
}

func (m *trafficMix) recordRequest(header *fuse.InHeader, now time.Time) {
	switch elapsed := int64(now.Sub(processStartTime)); {
	case header.Opcode == opcodeWrite && getTransferSize(header) >= minLargeWriteBytes:
		m.streamEndTime.Store(elapsed + int64(streamTimeout))
	case header.Opcode == opcodeLookup && elapsed < m.streamEndTime.Load():
		if m.loadEndTime.Swap(elapsed+int64(loadTimeout)) < elapsed {
			m.lookupCount.Store(0)
		}
		m.lookupCount.Store(min(m.lookupCount.Load()+1, minLoadLookupCount))
	}
}

// hasLoadBesideStream reports whether both were in progress at now.
func (m *trafficMix) hasLoadBesideStream(now time.Time) bool {
	elapsed := int64(now.Sub(processStartTime))
	return elapsed < m.streamEndTime.Load() && elapsed < m.loadEndTime.Load() && m.lookupCount.Load() == minLoadLookupCount
}

// getStandbyCount returns how many readers should spin at now beside the one that every channel has.
func (c *Channel) getStandbyCount(now time.Time) int32 {
	if !c.trafficMix.hasLoadBesideStream(now) {
		return 0
	}
	return int32(min(getIdleCoreCount()/idleCoresPerStandbyReader, maxStandbyReaderCount))
}
