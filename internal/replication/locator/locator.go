// Package locator finds the holders of buckets through the overlay, and caches them.
package locator

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// BulkLoadMissCount buckets without cached locations show that a peer is in use, and make it locate all buckets.
	BulkLoadMissCount = 8

	// The pause between two refreshes doubles while they find the same members, as they do all night for buckets whose
	// members are switched off.
	minimumRefreshInterval = time.Second
	maximumRefreshInterval = 8 * time.Second

	// LoadTimeout limits locating or creating all buckets.
	LoadTimeout = 20 * time.Second

	// OverlayTimeout limits a lookup or publication in the background.
	OverlayTimeout = 5 * time.Second
)

// Location is a holder of a bucket, with the state that it published.
type Location struct {
	*peers.Peer
	State bucket.State
}

// CountMembers returns how many of locations are members.
func CountMembers(locations []Location) int {
	count := 0
	for _, holder := range locations {
		if holder.State.IsMember() {
			count++
		}
	}
	return count
}

// Locator caches the holders of each bucket. An entry never expires: it is refreshed when it proves wrong. It is safe for
// concurrent use.
type Locator struct {
	overlay        *overlay.Node
	peers          *peers.Table
	locatedBuckets prometheus.Counter

	buckets       []atomic.Pointer[[]Location]
	missCount     atomic.Int64
	refreshSignal goroutine.Signal

	mu    sync.Mutex
	stale map[bucket.Number]struct{}
}

// New returns a Locator with an empty cache.
func New(node *overlay.Node, table *peers.Table, layout bucket.Layout, metrics promauto.Factory) *Locator {
	return &Locator{
		overlay: node, peers: table,
		locatedBuckets: metrics.NewCounter(prometheus.CounterOpts{Name: "located_buckets_total", Help: "Buckets looked up in the overlay."}),
		buckets:        make([]atomic.Pointer[[]Location], layout.Count), refreshSignal: goroutine.NewSignal(), stale: map[bucket.Number]struct{}{},
	}
}

// GetLocations returns an immutable list, in the order of node IDs.
func (l *Locator) GetLocations(b bucket.Number) []Location {
	if locations := l.buckets[b].Load(); locations != nil {
		return *locations
	}
	return nil
}

// Restore caches locations that GetLocations has returned in an earlier process.
func (l *Locator) Restore(b bucket.Number, locations []Location) { l.buckets[b].Store(&locations) }

// IsVacant reports whether the cached locations of b include no member.
func (l *Locator) IsVacant(b bucket.Number) bool { return CountMembers(l.GetLocations(b)) == 0 }

// RecordMisses counts lookups that found no cached locations.
func (l *Locator) RecordMisses(count int) {
	if l.missCount.Add(int64(count)) >= BulkLoadMissCount {
		l.refreshSignal.Notify()
	}
}

// MarkStale schedules a refresh of the locations of b.
func (l *Locator) MarkStale(b bucket.Number) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.stale[b] = struct{}{}
	l.refreshSignal.Notify()
}

// takeStale returns the marked buckets, and all others with the same members, because those move together.
func (l *Locator) takeStale() []bucket.Number {
	l.mu.Lock()
	marked := slices.Collect(maps.Keys(l.stale))
	clear(l.stale)
	l.mu.Unlock()
	isStale := map[peers.SetKey]bool{}
	for _, b := range marked {
		isStale[l.getMemberSetKey(b)] = true
	}
	var stale []bucket.Number
	for index := range l.buckets {
		if b := bucket.Number(index); l.GetLocations(b) != nil && isStale[l.getMemberSetKey(b)] {
			stale = append(stale, b)
		}
	}
	return stale
}

func (l *Locator) getMemberSetKey(b bucket.Number) (key peers.SetKey) {
	for _, holder := range l.GetLocations(b) {
		if holder.State.IsMember() {
			key.AddPeer(holder.Peer)
		}
	}
	return key
}

// Locate replaces the cached locations of buckets with those from the nearest nodes that know some, and returns them.
func (l *Locator) Locate(ctx context.Context, buckets []bucket.Number) ([][]Location, error) {
	return l.locateBuckets(ctx, buckets, l.overlay.Locate)
}

// LocateAtRoots is slower than Locate, and sees every acknowledged holder.
func (l *Locator) LocateAtRoots(ctx context.Context, buckets []bucket.Number) ([][]Location, error) {
	return l.locateBuckets(ctx, buckets, l.overlay.LocateManyAtRoots)
}

type locateFunc func(context.Context, []overlay.ID) ([][]overlay.Location, error)

func (l *Locator) locateBuckets(ctx context.Context, buckets []bucket.Number, locate locateFunc) ([][]Location, error) {
	if len(buckets) == 0 {
		return nil, nil
	}
	l.locatedBuckets.Add(float64(len(buckets)))
	answers, err := locate(ctx, sliceutil.Map(buckets, bucket.Number.GetKey))
	if err != nil {
		return nil, err
	}
	located := make([][]Location, len(buckets))
	for index, answer := range answers {
		locations := sliceutil.Map(answer, func(published overlay.Location) Location {
			return Location{Peer: l.peers.GetPeer(published.Contact), State: bucket.State(published.Value)}
		})
		slices.SortFunc(locations, func(a, b Location) int { return peers.Compare(a.Peer, b.Peer) })
		located[index] = locations
		l.buckets[buckets[index]].Store(&locations)
	}
	return located, nil
}

// RunRefreshLoop refreshes stale locations until ctx ends. It calls loadAll after BulkLoadMissCount misses, and
// otherwise afterRefresh.
func (l *Locator) RunRefreshLoop(ctx context.Context, loadAll func(context.Context) error, afterRefresh func(context.Context), logger *slog.Logger) {
	for interval := minimumRefreshInterval; l.refreshSignal.Wait(ctx); goroutine.Sleep(ctx, interval) {
		refreshCtx, cancel := context.WithTimeout(ctx, LoadTimeout)
		var hasChanged bool
		var err error
		if l.missCount.Load() >= BulkLoadMissCount {
			hasChanged, err = true, loadAll(refreshCtx)
			l.missCount.Store(0)
		} else {
			hasChanged, err = l.refreshStale(refreshCtx)
			afterRefresh(refreshCtx)
		}
		cancel()
		if err != nil {
			logger.Debug("cannot refresh the cached bucket locations", "error", err)
		}
		if interval = min(2*interval, maximumRefreshInterval); hasChanged || err != nil {
			interval = minimumRefreshInterval
		}
	}
}

// refreshStale reports whether some bucket has other members than were cached.
func (l *Locator) refreshStale(ctx context.Context) (hasChanged bool, err error) {
	stale := l.takeStale()
	previousKeys := sliceutil.Map(stale, l.getMemberSetKey)
	_, err = l.LocateAtRoots(ctx, stale)
	return !slices.Equal(previousKeys, sliceutil.Map(stale, l.getMemberSetKey)), err
}

// SetPublished publishes or withdraws key, under which other peers find this one. After an error or OverlayTimeout,
// the overlay retries by itself.
func SetPublished(ctx context.Context, node *overlay.Node, key overlay.ID, isPublished bool) {
	ctx, cancel := context.WithTimeout(ctx, OverlayTimeout)
	defer cancel()
	if isPublished {
		_ = node.Publish(ctx, []overlay.Publication{{Key: key}})
	} else {
		_ = node.Unpublish(ctx, []overlay.ID{key})
	}
}
