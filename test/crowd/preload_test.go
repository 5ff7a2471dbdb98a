package crowd

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

const preloadConcurrency = 64

// locationCache has the overlay's answers while the peers preload their bucket locations. Routing each peer's lookup of
// each bucket would take most of the start's wall time.
type locationCache struct {
	isEnabled     atomic.Bool
	pointersByKey sync.Map // string to []cachedPointer
}

type cachedPointer struct {
	pointer   *overlaypb.Pointer
	publisher *overlaypb.Member
}

func (c *locationCache) recordResponse(response *overlaypb.LocateResponse) {
	byKey := map[string][]cachedPointer{}
	for _, pointer := range response.GetPointers().GetPointers() {
		byKey[string(pointer.Key)] = append(byKey[string(pointer.Key)], cachedPointer{pointer, response.Pointers.Publishers[pointer.PublisherIndex]})
	}
	for key, pointers := range byKey {
		if len(pointers) >= replication.CopyCount {
			c.pointersByKey.Store(key, pointers)
		}
	}
}

// answerRequest fills response if every key is cached.
func (c *locationCache) answerRequest(request *overlaypb.LocateRequest, response *overlaypb.LocateResponse) (isAnswered bool) {
	set := &overlaypb.PointerSet{}
	for _, key := range request.Keys {
		pointers, isCached := c.pointersByKey.Load(string(key))
		if !isCached {
			return false
		}
		for _, cached := range pointers.([]cachedPointer) {
			p := cached.pointer
			set.Pointers = append(set.Pointers, &overlaypb.Pointer{
				Key: p.Key, PublisherIndex: uint32(len(set.Publishers)), Sequence: p.Sequence, Value: p.Value, IsWithdrawn: p.IsWithdrawn,
				LifetimeMilliseconds: p.LifetimeMilliseconds, Salt: p.Salt,
			})
			set.Publishers = append(set.Publishers, cached.publisher)
		}
	}
	response.Pointers, response.IsAnswered = set, slices.Repeat([]bool{true}, len(request.Keys))
	return true
}

// cachingTransport is the overlay's transport. It passes every call on unless the cache is enabled.
type cachingTransport struct {
	rpc.Transport
	cache     *locationCache
	roundTrip time.Duration
}

func (c *cachingTransport) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	lookup, isLookup := request.(*overlaypb.LocateRequest)
	if !isLookup || lookup.IsRootOnly || !c.cache.isEnabled.Load() {
		return c.Transport.Call(ctx, address, method, request, response)
	}
	answer := response.(*overlaypb.LocateResponse)
	if c.cache.answerRequest(lookup, answer) {
		time.Sleep(c.roundTrip) // for the overlay's latency estimates
		return nil
	}
	err := c.Transport.Call(ctx, address, method, request, response)
	if err == nil {
		c.cache.recordResponse(answer)
	}
	return err
}

// preloadLocations has each peer locate all buckets, as a peer with a mount does when it starts.
func (m *model) preloadLocations(t *testing.T) {
	m.locations.isEnabled.Store(true)
	defer m.locations.isEnabled.Store(false)
	require.NoError(t, m.cluster.Peers[0].Service.LoadLocations(t.Context()))
	var preloads errgroup.Group
	preloads.SetLimit(preloadConcurrency)
	for _, peer := range m.cluster.Peers[1:] {
		preloads.Go(func() error { return peer.Service.LoadLocations(t.Context()) })
	}
	require.NoError(t, preloads.Wait())
}
