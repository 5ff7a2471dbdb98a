package lease

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// A session that reaches maxPointersPerSession ends, and its peer starts another with what it used last.
	maxPointersPerSession = 1 << 17
	maxIdentitiesPerShard = 1 << 13
	sessionIdleTimeout    = 10 * time.Minute

	// maxRevocationRounds is how often an identity is revoked between two calls of Maintain. After that it is not leased.
	maxRevocationRounds = 8
	shardsPerSweep      = 16
)

// TableConfig describes the table of a leader that has been elected for Term and has applied all earlier entries.
type TableConfig struct {
	Term uint64
	// Roster is the replicated roster: the address of each token.
	Roster map[uint64]string
	// ReplicateRoster returns once changes are applied, in the term of table.
	ReplicateRoster func(table *Table, changes []*ringpb.RosterChange) error
	Transport       rpc.Transport
	Metrics         *TableMetrics
}

// Table has the leases of one term. It is safe for concurrent use.
type Table struct {
	config    TableConfig
	reclaimed chan struct{} // closed once no lease of an earlier term is in use
	// holdExpiry is when the holds of earlier terms end, which reclaiming does not wait for.
	holdExpiry time.Time

	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex             sync.Mutex
	roster            roster
	lastSessionNumber uint32
	sessions          map[uint32]*session
	sessionsByToken   map[uint64]*session // those that can be renewed
	// holders has the ascending session numbers of each identity, sharded by its first byte. Numbers of removed
	// sessions stay until a sweep.
	holders                      [256]map[id.Identity][]uint32
	nextShard, unsweptShardCount int
	isFull                       bool
	changing                     map[id.Identity]changeState
	revocationRounds             map[id.Identity]int

	partHolders     map[id.Identity][]*partHolder
	partHolderCount int
	changeRates     map[id.Identity]changeRate
}

type session struct {
	number       uint32
	token        uint64
	address      string
	expiry       time.Time
	pointerCount int
	lateness     lateness

	// unacknowledged has the packed revocations from number acknowledgedCount on. It is never changed in place.
	unacknowledged    []byte
	acknowledgedCount uint64
	acknowledged      chan struct{} // closed and replaced when acknowledgedCount grows
	isSending         bool
}

// NewTable returns a table that ends with ctx, and starts to reclaim the leases of earlier terms.
func NewTable(ctx context.Context, config TableConfig) *Table {
	t := &Table{
		config: config, reclaimed: make(chan struct{}), roster: roster{entries: map[uint64]*rosterEntry{}},
		sessions: map[uint32]*session{}, sessionsByToken: map[uint64]*session{},
		changing: map[id.Identity]changeState{}, revocationRounds: map[id.Identity]int{},
		partHolders: map[id.Identity][]*partHolder{}, changeRates: map[id.Identity]changeRate{},
	}
	t.lifetime, t.endLifetime = context.WithCancel(ctx)
	for index := range t.holders {
		t.holders[index] = map[id.Identity][]uint32{}
	}
	for token := range config.Roster {
		t.holdExpiry = time.Now().Add(MaxWait)
		t.roster.entries[token] = &rosterEntry{expiry: t.holdExpiry}
	}
	go t.reclaimLeases()
	return t
}

// Close stops all grants. It must precede the end of any change whose entry a later leader may still commit.
func (t *Table) Close() { t.endLifetime() }

// Grant renews the session of a read that is answered in term, and leases identities to it where it can. The caller
// reads their pointers afterwards. The result is nil if the table is not that term's, or is closed.
func (t *Table) Grant(term uint64, request *ringpb.LeaseRequest, identities []id.Identity) *ringpb.LeaseGrant {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if term != t.config.Term || request.Address == "" || t.lifetime.Err() != nil {
		return nil
	}
	holder := t.sessionsByToken[request.Token]
	if holder == nil || holder.pointerCount >= maxPointersPerSession {
		t.lastSessionNumber++
		holder = &session{number: t.lastSessionNumber, token: request.Token, address: strings.Clone(request.Address), acknowledged: make(chan struct{})}
		t.sessions[holder.number], t.sessionsByToken[holder.token] = holder, holder
	}
	if request.Term == term && request.SessionNumber == holder.number {
		holder.acknowledge(request.AppliedCount)
	}
	grant := &ringpb.LeaseGrant{Revocations: t.encodeRevocationsLocked(holder), IsRenewed: t.renewLocked(holder)}
	var isDeclined map[uint32]bool
	for _, parts := range request.Parts {
		if parts.DeclinesPointer {
			if isDeclined == nil {
				isDeclined = map[uint32]bool{}
			}
			isDeclined[parts.IdentityIndex] = true
		}
	}
	for index, identity := range identities {
		if isDeclined[uint32(index)] || !t.addHolderLocked(identity, holder) {
			grant.RefusedIndexes = append(grant.RefusedIndexes, uint32(index))
		}
	}
	for _, parts := range request.Parts {
		if _, isRefused := slices.BinarySearch(grant.RefusedIndexes, parts.IdentityIndex); isRefused && (!parts.DeclinesPointer || len(parts.Checks) > 0) {
			if granted := t.grantPartsLocked(identities[parts.IdentityIndex], parts, holder); granted != nil {
				grant.Parts = append(grant.Parts, granted)
			}
		}
	}
	return grant
}

// Renew is Grant, without identities, for a request that came with a batch which has since committed in the table's term.
// No later leader had been elected when it was sent.
func (t *Table) Renew(request *ringpb.LeaseRequest) *ringpb.LeaseGrant {
	return t.Grant(t.config.Term, request, nil)
}

func (t *Table) addHolderLocked(identity id.Identity, holder *session) bool {
	if _, isChanging := t.changing[identity]; isChanging {
		return false
	}
	shard := t.holders[identity[0]]
	numbers := shard[identity]
	position, isHeld := slices.BinarySearch(numbers, holder.number)
	switch {
	case isHeld:
		return true
	case t.revocationRounds[identity] >= maxRevocationRounds || holder.lateness.isRefused(identity) || t.isBusyLocked(identity):
		return false
	case numbers == nil && len(shard) >= maxIdentitiesPerShard:
		t.isFull = true
		return false
	}
	shard[identity] = slices.Insert(numbers, position, holder.number)
	holder.pointerCount++
	return true
}

// removeHoldersLocked removes the holders of identity for which shouldRemove, if not nil, returns true, and those
// whose sessions are gone.
func (t *Table) removeHoldersLocked(identity id.Identity, shouldRemove func(*session) bool) {
	shard := t.holders[identity[0]]
	numbers := slices.DeleteFunc(shard[identity], func(number uint32) bool {
		holder := t.sessions[number]
		return holder == nil || (shouldRemove != nil && shouldRemove(holder))
	})
	if len(numbers) == 0 {
		delete(shard, identity)
	} else {
		shard[identity] = numbers
	}
}

// Maintain frees the memory of ended sessions. It is called about once a second.
func (t *Table) Maintain() {
	t.removeSessions()
	t.maintainParts()
	for range shardsPerSweep {
		t.sweepShard()
	}
}

func (t *Table) removeSessions() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	clear(t.revocationRounds)
	t.pruneRosterLocked()
	var largest *session
	for number, holder := range t.sessions {
		idleTime := time.Since(holder.expiry)
		switch isRenewable := t.sessionsByToken[holder.token] == holder; {
		case !isRenewable && idleTime > 0:
			delete(t.sessions, number)
			t.unsweptShardCount = len(t.holders)
		case isRenewable && idleTime > sessionIdleTimeout:
			delete(t.sessionsByToken, holder.token)
		case isRenewable && (largest == nil || holder.pointerCount > largest.pointerCount):
			largest = holder
		}
	}
	if t.isFull && largest != nil {
		delete(t.sessionsByToken, largest.token)
	}
	t.isFull = false
}

func (t *Table) sweepShard() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.unsweptShardCount == 0 {
		return
	}
	for identity := range t.holders[t.nextShard] {
		t.removeHoldersLocked(identity, nil)
	}
	t.nextShard, t.unsweptShardCount = (t.nextShard+1)%len(t.holders), t.unsweptShardCount-1
}
