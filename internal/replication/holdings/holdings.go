// Package holdings has the buckets that this peer holds, stores their states on disk, and publishes them in the overlay.
package holdings

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Holding is this peer's state of one bucket.
type Holding struct {
	State bucket.State
	// MemberSince orders the members of a bucket, in Unix seconds. The newest is the first to resign as a surplus.
	MemberSince  int64
	IsContinuous bool          // see continuity.go
	LastMembers  []overlay.ID  // likewise; the slice is immutable
	Partners     []*peers.Peer // other peers that are or may be members; the slice is immutable
	SurveyResult

	BlockCount  int
	ByteCount   int64
	Digest      uint64
	writeCount  int  // stores in progress, which keep an empty partial bucket from being withdrawn
	isReleasing bool // see reconcile.Copier.HandOverBucket
	// IsBehind is set while a member has no space for blocks that another member has.
	IsBehind bool

	publication
}

// SurveyResult is what the last survey found of a bucket.
type SurveyResult struct {
	Members []*peers.Peer // the reachable ones; the slice is immutable
	// CompleteMembers omits the leaving ones, which no longer catch up, unless all complete members are leaving.
	CompleteMembers  []*peers.Peer
	IsSettled        bool // there are exactly CopyCount members, all complete and staying
	IsRepairDeferred bool // there are fewer, and the absent ones are expected to return
}

// Config holds the dependencies of a Table.
type Config struct {
	Layout    bucket.Layout
	Peers     *peers.Table
	Overlay   *overlay.Node
	Store     *blockstore.Store // the table installs its observer
	FS        vfs.FS
	Directory string
	Logger    *slog.Logger
	Metrics   promauto.Factory
}

// Table is this peer's state of all buckets. It is safe for concurrent use.
type Table struct {
	Config
	IsRestarted      bool             // the peer started with buckets
	ChangeSignal     goroutine.Signal // a member changed its state
	substituteSignal goroutine.Signal // substituted is not empty
	saveSignal       goroutine.Signal // the content of the bucket state file changed

	mu            sync.Mutex
	buckets       []Holding
	stateCounts   [bucket.StateCount]int
	substituted   map[bucket.Number]bool // see WaitForSubstitutions
	isDraining    bool
	isInitialized bool // see continuity.go
}

// Open restores the table from its file and from the blocks in the store.
func Open(config Config) (*Table, error) {
	t := &Table{
		Config: config, saveSignal: goroutine.NewSignal(), ChangeSignal: goroutine.NewSignal(),
		substituteSignal: goroutine.NewSignal(), substituted: map[bucket.Number]bool{},
		buckets: make([]Holding, config.Layout.Count), stateCounts: [bucket.StateCount]int{bucket.None: config.Layout.Count},
	}
	if err := t.loadHoldings(); err != nil {
		return nil, err
	}
	for state := bucket.Partial; state < bucket.StateCount; state++ {
		config.Metrics.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "buckets", Help: "Buckets that this peer holds, by its state.", ConstLabels: prometheus.Labels{"state": state.String()},
		}, func() float64 {
			counts, _ := t.GetStateCounts()
			return float64(counts[state])
		})
	}
	return t, nil
}

// GetHolding returns a copy of the state of b.
func (t *Table) GetHolding(b bucket.Number) Holding {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.buckets[b]
}

// addPartner records that partner may be a member, if this peer holds the bucket.
func (held *Holding) addPartner(partner *peers.Peer) {
	if held.State != bucket.None && !slices.Contains(held.Partners, partner) {
		held.Partners = append(slices.Clip(held.Partners), partner)
	}
}

// GetState returns this peer's state of b.
func (t *Table) GetState(b bucket.Number) bucket.State {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.buckets[b].State
}

// GetStateCounts returns the number of buckets in each state, and whether the peer is draining.
func (t *Table) GetStateCounts() (counts [bucket.StateCount]int, isDraining bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.stateCounts, t.isDraining
}

// SelectBuckets returns the buckets for which isSelected, which runs under the lock, returns true.
func (t *Table) SelectBuckets(isSelected func(*Holding) bool) []bucket.Number {
	t.mu.Lock()
	defer t.mu.Unlock()
	var selected []bucket.Number
	for index := range t.buckets {
		if isSelected(&t.buckets[index]) {
			selected = append(selected, bucket.Number(index))
		}
	}
	return selected
}

func (t *Table) setStateLocked(b bucket.Number, state bucket.State) {
	held := &t.buckets[b]
	if held.State.IsMember() != state.IsMember() {
		held.MemberSince, held.IsContinuous, held.LastMembers, held.IsBehind = time.Now().Unix(), false, nil, false
		t.saveSignal.Notify()
	}
	if held.State.IsMember() || state.IsMember() {
		t.ChangeSignal.Notify()
	}
	t.stateCounts[held.State]--
	t.stateCounts[state]++
	held.State = state
}

// ChangeState has no effect unless b is still in the state from.
func (t *Table) ChangeState(b bucket.Number, from, to bucket.State) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.buckets[b].State == from {
		t.setStateLocked(b, to)
	}
}

// SetBehind sets Holding.IsBehind, if this peer is a member of b.
func (t *Table) SetBehind(b bucket.Number, isBehind bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buckets[b].IsBehind = isBehind && t.buckets[b].State.IsMember()
}

// WithdrawIfEmpty ends the holding of a partial bucket without blocks, and reports whether it did.
func (t *Table) WithdrawIfEmpty(b bucket.Number) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := &t.buckets[b]
	isEmpty := held.State == bucket.Partial && held.BlockCount == 0 && held.writeCount == 0
	if isEmpty {
		t.setStateLocked(b, bucket.None)
		held.Partners = nil
	}
	return isEmpty
}

// AddPartner records that partner may be a member of those of buckets that this peer holds.
func (t *Table) AddPartner(buckets []bucket.Number, partner *peers.Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range buckets {
		t.buckets[b].addPartner(partner)
	}
}

// RecordSurvey sets the SurveyResult of b, and removes formerPartners.
func (t *Table) RecordSurvey(b bucket.Number, result SurveyResult, formerPartners []*peers.Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	held := &t.buckets[b]
	if held.SurveyResult = result; len(formerPartners) > 0 {
		held.Partners = sliceutil.Filter(held.Partners, func(partner *peers.Peer) bool { return !slices.Contains(formerPartners, partner) })
	}
}

// observeBlock is the block store's observer.
func (t *Table) observeBlock(entry blockstore.Entry, isAdded bool) {
	b := t.Layout.GetBucket(entry.Hash)
	t.mu.Lock()
	defer t.mu.Unlock()
	held := &t.buckets[b]
	held.Digest ^= bucket.GetFingerprint(entry.Hash)
	if !isAdded {
		held.BlockCount, held.ByteCount = held.BlockCount-1, held.ByteCount-int64(entry.Size)
		return
	}
	held.BlockCount, held.ByteCount = held.BlockCount+1, held.ByteCount+int64(entry.Size)
	if held.State == bucket.None {
		t.setStateLocked(b, bucket.Partial)
	}
	if !held.State.IsMember() {
		t.substituted[b] = true
		t.substituteSignal.Notify()
	}
}

// WaitForSubstitutions returns the buckets in which this peer has stored a block without being a member since the last
// call. It returns false once ctx has ended.
func (t *Table) WaitForSubstitutions(ctx context.Context) ([]bucket.Number, bool) {
	if !t.substituteSignal.Wait(ctx) {
		return nil, false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	defer clear(t.substituted)
	return slices.Sorted(maps.Keys(t.substituted)), true
}

// BeginWrite makes this peer a holder of buckets until EndWrite. It returns those that must be published before the
// write is acknowledged, and whether the peer is not a member of some.
func (t *Table) BeginWrite(buckets []bucket.Number) (unpublished []bucket.Number, isSubstitute bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range buckets {
		isSubstitute = isSubstitute || !t.buckets[b].State.IsMember()
	}
	if isSubstitute && t.isDraining {
		return nil, false, errkind.Unavailable.Errorf("the peer is draining")
	}
	for _, b := range buckets {
		held := &t.buckets[b]
		if held.writeCount++; held.State == bucket.None {
			t.setStateLocked(b, bucket.Partial)
		}
		if !held.isLocatable {
			unpublished = append(unpublished, b)
		}
	}
	return unpublished, isSubstitute, nil
}

// EndWrite ends a successful BeginWrite.
func (t *Table) EndWrite(buckets []bucket.Number) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, b := range buckets {
		t.buckets[b].writeCount--
	}
}

// JoinBuckets makes this peer a member of buckets in the given state, unless it is draining, has a failed disk, or is
// already a member of more than maxBucketCount.
func (t *Table) JoinBuckets(buckets []bucket.Number, state bucket.State, isContinuous bool, partners []*peers.Peer, maxBucketCount int) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isDraining || t.Store.GetDiskFailure() != nil || t.stateCounts[bucket.Joining]+t.stateCounts[bucket.Complete] > maxBucketCount {
		return false
	}
	for _, b := range buckets {
		if current := t.buckets[b].State; current == bucket.Leaving {
			t.setStateLocked(b, bucket.Complete)
		} else if !current.IsMember() {
			t.setStateLocked(b, state)
			if isContinuous {
				t.setContinuityLocked(b, true, t.listNodeIDs(partners))
			}
		}
		for _, partner := range partners {
			t.buckets[b].addPartner(partner)
		}
	}
	return true
}

// SetDraining makes this peer refuse, or accept again, buckets of which it is not a member.
func (t *Table) SetDraining(isDraining bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.isDraining = isDraining
	t.ChangeSignal.Notify()
}

// SetReleasing records whether a handover of b is running.
func (t *Table) SetReleasing(b bucket.Number, isReleasing bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.buckets[b].isReleasing = isReleasing
}

// IsReleasing reports whether a handover of b is running.
func (t *Table) IsReleasing(b bucket.Number) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.buckets[b].isReleasing
}

// GetLoad describes this peer for placement.
func (t *Table) GetLoad() *replicationpb.Load {
	usage := t.Store.GetUsage()
	counts, isDraining := t.GetStateCounts()
	load := &replicationpb.Load{
		Contact: t.Peers.Self.Encoded, BucketCount: uint32(counts[bucket.Joining] + counts[bucket.Complete]), BucketBits: uint32(t.Layout.Bits),
		BlockCount: usage.BlockCount, LiveBytes: usage.LiveBytes, FreeBytes: usage.FreeBytes, CapacityBytes: usage.Capacity,
		UptimeSeconds: int64(t.Peers.GetUptime().Seconds()), IsDraining: isDraining, IsClusterInitialized: t.IsClusterInitialized(),
		IsCatchingUp: counts[bucket.Joining] > 0, IsAlwaysOn: t.Peers.Self.IsAlwaysOn.Load(),
	}
	if err := t.Store.GetDiskFailure(); err != nil {
		load.DiskError, load.IsDraining, load.FreeBytes = strings.ToValidUTF8(err.Error(), "?"), true, 0
	}
	return load
}
