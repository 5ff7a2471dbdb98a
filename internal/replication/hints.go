package replication

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
)

const (
	// bulkLoadMissCount buckets without a hint show that a peer is in use, and make it load all hints.
	bulkLoadMissCount = 8

	hintRefreshInterval = time.Second
	hintLoadTimeout     = 20 * time.Second

	// overlayQuietPeriod is how long the neighbor count must stay constant before hints are preloaded. Buckets that
	// are created while a cluster is starting would all go to its first peers.
	overlayQuietPeriod = 2 * time.Second
)

// location is a holder of a bucket, with the state that it published.
type location struct {
	*peer
	state bucketState
}

func countMembers(locations []location) int {
	count := 0
	for _, holder := range locations {
		if holder.state.isMember() {
			count++
		}
	}
	return count
}

// hintTable caches the holders of each bucket. A hint never expires: it is refreshed when it proves wrong.
type hintTable struct {
	buckets       []atomic.Pointer[[]location]
	missCount     atomic.Int64
	refreshSignal goroutine.Signal

	mu    sync.Mutex
	stale map[bucket]struct{}
}

func newHintTable(layout bucketLayout) *hintTable {
	return &hintTable{buckets: make([]atomic.Pointer[[]location], layout.count), refreshSignal: goroutine.NewSignal(), stale: map[bucket]struct{}{}}
}

// getLocations returns an immutable list, in the order of node IDs.
func (t *hintTable) getLocations(b bucket) []location {
	if locations := t.buckets[b].Load(); locations != nil {
		return *locations
	}
	return nil
}

func (t *hintTable) isVacant(b bucket) bool { return countMembers(t.getLocations(b)) == 0 }

func (t *hintTable) recordMisses(count int) {
	if t.missCount.Add(int64(count)) >= bulkLoadMissCount {
		t.refreshSignal.Notify()
	}
}

// markStale schedules a refresh of the hint of b.
func (t *hintTable) markStale(b bucket) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.stale[b] = struct{}{}
	t.refreshSignal.Notify()
}

// takeStale returns the marked buckets, and all others with the same members, because those move together.
func (t *hintTable) takeStale() []bucket {
	t.mu.Lock()
	marked := slices.Collect(maps.Keys(t.stale))
	clear(t.stale)
	t.mu.Unlock()
	isStale := map[memberSetKey]bool{}
	for _, b := range marked {
		isStale[t.getMemberSetKey(b)] = true
	}
	var stale []bucket
	for index := range t.buckets {
		if b := bucket(index); t.getLocations(b) != nil && isStale[t.getMemberSetKey(b)] {
			stale = append(stale, b)
		}
	}
	return stale
}

func (t *hintTable) getMemberSetKey(b bucket) (key memberSetKey) {
	for _, holder := range t.getLocations(b) {
		if holder.state.isMember() {
			key.addMember(holder.peer)
		}
	}
	return key
}

// locateFunc is overlay.Node's Locate, which is cheap, or LocateManyAtRoots, which sees every acknowledged holder.
type locateFunc func(context.Context, []overlay.ID) ([][]overlay.Location, error)

// locateBuckets replaces the hints of buckets, and returns them.
func (s *Service) locateBuckets(ctx context.Context, buckets []bucket, locate locateFunc) ([][]location, error) {
	if len(buckets) == 0 {
		return nil, nil
	}
	s.metrics.locatedBuckets.Add(float64(len(buckets)))
	answers, err := locate(ctx, mapSlice(buckets, bucket.getKey))
	if err != nil {
		return nil, err
	}
	located := make([][]location, len(buckets))
	for index, answer := range answers {
		locations := mapSlice(answer, func(published overlay.Location) location {
			return location{s.getPeer(published.Contact), bucketState(published.Value)}
		})
		slices.SortFunc(locations, func(a, b location) int { return comparePeers(a.peer, b.peer) })
		located[index] = locations
		s.hints.buckets[buckets[index]].Store(&locations)
	}
	return located, nil
}

// LoadHints locates every bucket, so that later reads and writes go directly to the holders. In a new cluster, it
// first has the buckets' roots recruit their members. It runs by itself once a peer is in use.
func (s *Service) LoadHints(ctx context.Context) error {
	buckets := s.layout.listBuckets()
	if _, err := s.locateBuckets(ctx, buckets, s.config.Overlay.Locate); err != nil {
		return err
	}
	err := s.resolveMembers(ctx, buckets, true)
	s.holdings.observeInitialization(!slices.ContainsFunc(buckets, s.hints.isVacant))
	return err
}

// resolveMembers asks the roots about those of buckets whose hints have too few members, and has the roots create
// those without any.
func (s *Service) resolveMembers(ctx context.Context, buckets []bucket, onlyInNewCluster bool) error {
	buckets = filterSlice(buckets, func(b bucket) bool { return countMembers(s.hints.getLocations(b)) < CopyCount })
	vacant := filterSlice(buckets, s.hints.isVacant)
	createErr := s.routeCreation(ctx, vacant, onlyInNewCluster)
	if _, err := s.locateBuckets(ctx, buckets, s.config.Overlay.LocateManyAtRoots); err != nil {
		return err
	}
	return createErr
}

func (s *Service) runHintLoop() {
	for s.hints.refreshSignal.Wait(s.lifetime) {
		if err := s.refreshHints(); err != nil {
			s.config.Logger.Debug("cannot refresh the holder hints", "error", err)
		}
		goroutine.Sleep(s.lifetime, hintRefreshInterval)
	}
}

func (s *Service) refreshHints() error {
	ctx, cancel := context.WithTimeout(s.lifetime, hintLoadTimeout)
	defer cancel()
	if s.hints.missCount.Load() >= bulkLoadMissCount {
		defer s.hints.missCount.Store(0)
		return s.LoadHints(ctx)
	}
	_, err := s.locateBuckets(ctx, s.hints.takeStale(), s.config.Overlay.LocateManyAtRoots)
	return err
}

func (s *Service) preloadHints() {
	for previousCount := -1; ; {
		count := len(s.config.Overlay.GetNeighbors())
		if count == previousCount && count >= CopyCount-1 {
			s.hints.recordMisses(bulkLoadMissCount)
			return
		}
		if previousCount = count; !goroutine.Sleep(s.lifetime, overlayQuietPeriod) {
			return
		}
	}
}
