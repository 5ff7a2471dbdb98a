package fetch

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// In a large cluster nearly every block of a shot has other holders, and costs a request and often a connection. A
// peer that has just read one of those blocks probably has the others in memory. So holders name a recent reader,
// which becomes an upstream: it is asked first, for whole batches, until it has none of a request's blocks. See
// journal/hot-blocks.md.

const (
	maxUpstreamCount = 4
	// upstreamLifetime is how long an upstream is asked after it was named or last had a block.
	upstreamLifetime  = 2 * time.Second
	upstreamBatchSize = 64

	// A peer that has read one tile of a texture seldom has the next. So a read of up to maxSparseReadFetches slices
	// risks the round trip only to an upstream that has already sent something.
	maxSparseReadFetches = 2

	maxQuotaBlockCount = 1 << 15
)

// upstreamSet has the peers that this peer asks before the holders.
type upstreamSet struct {
	mu        sync.Mutex
	upstreams []upstream
}

type upstream struct {
	*peers.Peer
	expiryTime   time.Duration
	hasSentBlock bool
}

func (u *upstreamSet) removeExpiredLocked(now time.Duration) {
	u.upstreams = slices.DeleteFunc(u.upstreams, func(known upstream) bool { return now >= known.expiryTime || known.ReadBackoff.IsActive(now) })
}

// addPeer renews source, or adds it unless the set is full.
func (u *upstreamSet) addPeer(source *peers.Peer, hasSentBlock bool, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.removeExpiredLocked(now)
	if index := slices.IndexFunc(u.upstreams, func(known upstream) bool { return known.Peer == source }); index >= 0 {
		u.upstreams[index] = upstream{source, now + upstreamLifetime, hasSentBlock || u.upstreams[index].hasSentBlock}
	} else if len(u.upstreams) < maxUpstreamCount {
		u.upstreams = append(u.upstreams, upstream{source, now + upstreamLifetime, hasSentBlock})
	}
}

func (u *upstreamSet) removePeer(source *peers.Peer) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.upstreams = slices.DeleteFunc(u.upstreams, func(known upstream) bool { return known.Peer == source })
}

// assignFetches makes fetches try an upstream first, if there is one. A retry does not, because any reader may be waiting
// for it.
func (u *upstreamSet) assignFetches(fetches []*fetch, now time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.removeExpiredLocked(now)
	candidates := u.upstreams
	if len(fetches) <= maxSparseReadFetches && slices.ContainsFunc(fetches, func(f *fetch) bool { return !f.IsWhole() }) {
		candidates = sliceutil.Filter(candidates, func(known upstream) bool { return known.hasSentBlock })
	}
	if len(candidates) == 0 {
		return
	}
	firstIndex := rand.IntN(len(candidates))
	for index, f := range fetches {
		f.mu.Lock()
		if !f.isScan && !f.isHot && !f.hasAskedHolder.Load() {
			f.upstream = candidates[(firstIndex+index/upstreamBatchSize)%len(candidates)].Peer
		}
		f.mu.Unlock()
	}
}

// upstreamQuota lets a peer act as an upstream until it has sent readerFanout times the size of the distinct blocks
// that other readers have requested from its cache.
type upstreamQuota struct {
	mu            sync.Mutex
	isRequested   map[uint64]bool // by fingerprint
	byteCount     int             // the balance of this hotWindow
	windowEndTime time.Duration
}

// admitRequest reports whether a block may be sent in mode, and debits it if so. A relay must always send. That counts
// double, because a relay already has readerFanout readers.
func (q *upstreamQuota) admitRequest(request blockslice.Request, size int, mode replicationpb.FetchMode, now time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now >= q.windowEndTime {
		q.windowEndTime, q.byteCount = now+hotWindow, 0
	}
	if q.isRequested == nil || len(q.isRequested) == maxQuotaBlockCount {
		q.isRequested = map[uint64]bool{}
	}
	if fingerprint := getFingerprint(request); !q.isRequested[fingerprint] {
		q.isRequested[fingerprint] = true
		q.byteCount += readerFanout * size
	}
	switch {
	case mode == replicationpb.ModeRelay:
		q.byteCount -= 2 * size
	case q.byteCount >= size:
		q.byteCount -= size
	default:
		return false
	}
	return true
}

// updateUpstreams learns from the answer to a request.
func (c *Client) updateUpstreams(target fetchTarget, results []*replicationpb.FetchResult) {
	switch hasBlock := slices.ContainsFunc(results, func(result *replicationpb.FetchResult) bool { return result.IsFound || result.IsDeferred }); {
	case target.mode == replicationpb.ModeDeclineHot && hasBlock:
		if named := c.Peers.DecodeOptionalPeer(results[0].Relay); named != nil && named != c.Peers.Self {
			c.AddUpstream(named, false)
		}
	case !target.mode.IsForReader():
	case hasBlock:
		c.AddUpstream(target.source, true)
	default:
		c.upstreams.removePeer(target.source)
	}
}

// AddUpstream makes source one of the peers that are asked before the holders, for upstreamLifetime.
func (c *Client) AddUpstream(source *peers.Peer, hasSentBlock bool) {
	c.upstreams.addPeer(source, hasSentBlock, c.Peers.GetUptime())
}
