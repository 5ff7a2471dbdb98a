package fetch

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/delta"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// A chunk list without a match costs a round trip. A reader accepts initialMissLimit of them after idleDuration without a
	// large block, and missLimit after a match. Then it asks for a list in one of probeInterval requests.
	initialMissLimit, missLimit = 2, 32
	idleDuration                = time.Second
	probeInterval               = 16

	// maxRangeRequestCount allows for one wrong guess in each chunk.
	maxRangeRequestCount = 2
)

// rebuildPolicy decides which requests ask for chunk lists. The zero value is ready for concurrent use.
type rebuildPolicy struct {
	mu                               sync.Mutex
	remainingMissCount, requestCount int
	idleTime                         time.Duration
}

func (p *rebuildPolicy) shouldRequestChunkLists(now time.Duration) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now >= p.idleTime {
		p.remainingMissCount = initialMissLimit
	}
	p.idleTime, p.requestCount = now+idleDuration, p.requestCount+1
	return p.remainingMissCount > 0 || p.requestCount%probeInterval == 0
}

func (p *rebuildPolicy) recordChunkList(hasMatch bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.remainingMissCount--; hasMatch {
		p.remainingMissCount = missLimit
	}
}

func (c *Client) shouldRequestChunkLists(fetches []*fetch) bool {
	return slices.ContainsFunc(fetches, func(f *fetch) bool { return f.IsWhole() && delta.IsEligible(f.BlockSize) }) &&
		!slices.ContainsFunc(fetches, func(f *fetch) bool { return f.skipsRebuild.Load() }) &&
		!c.Chunks.IsEmpty() && c.rebuilds.shouldRequestChunkLists(c.Peers.GetUptime())
}

// rebuild is a fetch that was answered by a chunk list.
type rebuild struct {
	*fetch
	chunkList []byte
	builder   *delta.Builder
}

// rebuildBlocks finishes rebuilds from local blocks and from ranges of source. It returns those that must be requested whole.
func (c *Client) rebuildBlocks(ctx context.Context, target fetchTarget, rebuilds []*rebuild, token purgefence.Token) []*fetch {
	fetches := sliceutil.Map(rebuilds, func(r *rebuild) *fetch { return r.fetch })
	rebuilds = sliceutil.Filter(rebuilds, c.copyFromBases)
	for requestCount := 0; len(rebuilds) > 0; requestCount++ {
		rebuilds = slices.DeleteFunc(rebuilds, func(r *rebuild) bool {
			isComplete, block := r.builder.CountMissingBytes() == 0, blockslice.NewWhole(r.builder.GetBlock())
			if isComplete && block.Verify(r.Hash) {
				c.metrics.recordHit(target)
				c.metrics.rebuiltBytes.Add(float64(block.BlockSize))
				c.chunkLists.getOrAdd(r.Hash, func() []byte { return slices.Clone(r.chunkList) })
				c.finishFromPeers(r.fetch, block, token)
			}
			return isComplete || r.isFinished.Load()
		})
		if len(rebuilds) == 0 || requestCount == maxRangeRequestCount {
			break
		}
		rebuilds = c.requestRanges(ctx, target.source, rebuilds)
	}
	fetches = selectUnfinished(fetches)
	for _, f := range fetches {
		f.skipsRebuild.Store(true)
	}
	return fetches
}

// copyFromBases starts r, and reports whether local blocks have a part of it.
func (c *Client) copyFromBases(r *rebuild) (hasMatch bool) {
	var err error
	if r.builder, err = delta.NewBuilder(r.chunkList); err == nil {
		r.builder.CopyFromBases(c.Chunks, func(hash id.Hash) []byte {
			base, _ := c.server.readForPeer(blockslice.NewWholeRequest(hash))
			return base.Data
		})
		hasMatch = r.builder.HasMatch()
	}
	c.rebuilds.recordChunkList(hasMatch)
	return hasMatch
}

// requestRanges returns those of rebuilds whose missing ranges source has sent.
func (c *Client) requestRanges(ctx context.Context, source *peers.Peer, rebuilds []*rebuild) (filled []*rebuild) {
	request := replicationpb.NewFetchRequest(sliceutil.Map(rebuilds, func(r *rebuild) blockslice.Request { return r.Request }), replicationpb.ModeServe)
	request.Ranges = sliceutil.Map(rebuilds, func(r *rebuild) []byte { return delta.EncodeRanges(r.builder.ListMissing()) })
	response, err := c.callReaderFetch(ctx, source, request, false)
	if err != nil {
		return nil
	}
	var deferred []*rebuild
	for index, r := range rebuilds {
		if response.Results[index].IsDeferred && !r.isFinished.Load() {
			deferred = append(deferred, r)
		} else if r.builder.Fill(c.codec.decodeData(response.Results[index])) == nil {
			filled = append(filled, r)
		}
	}
	if len(deferred) > 0 { // They are fewer than rebuilds, since callFetch refuses a response that defers all.
		filled = append(filled, c.requestRanges(ctx, source, deferred)...)
	}
	return filled
}
