package lease

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/spinmutex"
)

const (
	// renewalMargin is the remaining time at which a lease that is in use is renewed in the background.
	renewalMargin = 2 * Duration / 3

	// A new session requests the pointers that the previous one used last, so that a failover costs a few large reads
	// rather than one for each file.
	maxCarriedPointers = 2 * ringpb.MaxQueryIdentities
	maxCarriedAge      = time.Minute
)

// Cache has one peer's leased pointers. It is safe for concurrent use. A nil Cache requests no leases.
type Cache struct {
	clock   Clock
	address string
	// read makes a linearizable read, which passes through BeginRead and EndRead.
	read func(identities []id.Identity)

	mutex spinmutex.Mutex
	// token names this holder to the leader. Replacing it abandons every lease, granted or in flight.
	token         uint64
	grantor       grantor // of the session
	term          uint64
	sessionNumber uint32
	appliedCount  uint64 // of the session's revocations
	expiry        time.Duration
	lastUse       time.Duration // of any lease
	isRenewing    bool
	entries       map[id.Identity]*entry
	// commitCounts has the identities that this peer is swapping, whose entries are unusable meanwhile.
	commitCounts map[id.Identity]int
	// ownEntryChanges are those of the swaps that list their classes. The other parts stay usable.
	ownEntryChanges map[id.Identity][]*pointer.EntryChange
	parts           map[partPrefix]*partEntry
	reads           []*Read
	// revokedHoldExpiry is when the last hold on a revoked name ends.
	revokedHoldExpiry time.Duration
	// sessionHoldExpiry is when the last hold ends, and endedHoldExpiry the last of an earlier session.
	sessionHoldExpiry, endedHoldExpiry time.Duration
	requestedNames                     map[id.Identity]bool
}

// grantor is the leaders of one ring, or its standbys at one log entry. The sessions of different grantors are not ordered.
type grantor struct {
	clusterID, standbyLogTerm, standbyLogIndex uint64
}

type entry struct {
	pointer             pointer.Pointer
	lastUse, holdExpiry time.Duration
	watchers            *watchers
}

// Read is a request for leases that is in flight.
type Read struct {
	request  *ringpb.LeaseRequest
	sendTime time.Duration
	// canceled has the identities that were revoked or swapped since, whose grants may be outdated on arrival.
	canceled map[id.Identity]bool
}

// NewCache returns a cache that receives revocations on transport.
func NewCache(clock Clock, transport rpc.Transport, read func([]id.Identity)) *Cache {
	c := &Cache{
		clock: clock, address: transport.Address(), read: read,
		commitCounts: map[id.Identity]int{}, ownEntryChanges: map[id.Identity][]*pointer.EntryChange{}, requestedNames: map[id.Identity]bool{},
	}
	c.abandonLeasesLocked()
	rpc.Handle(transport, ringpb.MethodRevoke, c.handleRevocations)
	return c
}

// Get returns the current pointers of identities, or nil unless all are leased. For each of partialReads a lease on its
// parts suffices, and the result is then its Known pointer.
func (c *Cache) Get(identities []id.Identity, partialReads []pointer.PartialRead) []pointer.Pointer {
	if c == nil {
		return nil
	}
	pointers := make([]pointer.Pointer, len(identities))
	// The clock is a system call, which stays outside the mutex. If the lease expires before that is locked, it still covers now.
	now := c.clock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if now >= c.expiry {
		return nil
	}
	for index, identity := range identities {
		if leased := c.entries[identity]; leased != nil && c.commitCounts[identity] == 0 {
			pointers[index], leased.lastUse = leased.pointer, now
			continue
		}
		position := slices.IndexFunc(partialReads, func(read pointer.PartialRead) bool { return read.Position == index })
		if position < 0 || !c.isKnownCurrentLocked(identity, &partialReads[position], now) {
			return nil
		}
		pointers[index] = partialReads[position].Known
	}
	if c.lastUse = max(c.lastUse, now); c.expiry-now < renewalMargin && !c.isRenewing {
		c.isRenewing = true
		go c.renew(c.takeUsedDirectoriesLocked())
	}
	return pointers
}

// NeedsLease reports whether the session lacks identity, so that a renewal alone would not make Get succeed.
func (c *Cache) NeedsLease(identity id.Identity) bool {
	if c == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.entries[identity] == nil
}

func (c *Cache) renew(identities []id.Identity) {
	c.read(identities)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRenewing = false
}

// BeginRead adds a request for leases, also on parts, to query, before it is sent. The caller then calls EndRead.
func (c *Cache) BeginRead(query *ringpb.Query, parts []*ringpb.PartRequest) *Read {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	read := c.beginReadLocked(parts)
	query.Lease = read.request
	return read
}

// BeginRenewal adds a renewal to batch, before it is sent, if the leases are in use. Unless it returns nil, the caller then
// calls EndRead.
func (c *Cache) BeginRenewal(batch *ringpb.Batch) *Read {
	if batch.Lease = nil; c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.term == 0 || c.clock()-c.lastUse > Duration {
		return nil
	}
	read := c.beginReadLocked(nil)
	batch.Lease = read.request
	return read
}

func (c *Cache) beginReadLocked(parts []*ringpb.PartRequest) *Read {
	request := &ringpb.LeaseRequest{
		Token: c.token, Address: c.address, Term: c.term, SessionNumber: c.sessionNumber, AppliedCount: c.getAcknowledgedCountLocked(), Parts: parts,
	}
	read := &Read{request: request, sendTime: c.clock()}
	c.reads = append(c.reads, read)
	return read
}

// EndRead takes the leases in answer, which is linearizable and which gives pointers for identities. answer
// is nil if the read failed.
func (c *Cache) EndRead(read *Read, answer *ringpb.Answer, packedIdentities []byte, pointers []pointer.Pointer) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.reads = slices.DeleteFunc(c.reads, func(other *Read) bool { return other == read })
	grant := answer.GetLease()
	if grant == nil || read.request.Token != c.token {
		return
	}
	previous := c.grantor
	if c.grantor = (grantor{clusterID: answer.Header.ClusterId}); grant.StandbyLogIndex != 0 {
		c.grantor.standbyLogTerm, c.grantor.standbyLogIndex = grant.Revocations.GetTerm(), grant.StandbyLogIndex
	}
	if previous.clusterID != 0 && previous != c.grantor {
		c.abandonLeasesLocked()
		return
	}
	if isCurrent, err := c.applyRevocationsLocked(grant.Revocations); err != nil || !isCurrent {
		return
	}
	if grant.IsRenewed {
		c.expiry = max(c.expiry, read.sendTime+Duration)
	}
	for index, granted := range pointers {
		identity := id.Identity(packedIdentities[index*ringpb.IdentitySize:])
		if _, isRefused := slices.BinarySearch(grant.RefusedIndexes, uint32(index)); !isRefused && !read.canceled[identity] && c.entries[identity] == nil {
			c.entries[identity] = &entry{pointer: granted, lastUse: read.sendTime}
		}
	}
	for _, parts := range grant.Parts {
		if index := int(parts.IdentityIndex); index < len(pointers) {
			c.addPartsLocked(read, id.Identity(packedIdentities[index*ringpb.IdentitySize:]), parts, pointers[index])
		}
	}
}

func (c *Cache) handleRevocations(_ context.Context, _ *rpc.Caller, revocations *ringpb.Revocations) (*ringpb.Empty, error) {
	c.mutex.Lock()
	isCurrent, err := c.applyRevocationsLocked(revocations)
	holdExpiry := c.revokedHoldExpiry
	if !isCurrent {
		holdExpiry = c.endedHoldExpiry
	}
	c.mutex.Unlock()
	time.Sleep(holdExpiry - c.clock())
	return &ringpb.Empty{}, err
}

// applyRevocationsLocked reports whether revocations belong to the newest session that the cache knows.
func (c *Cache) applyRevocationsLocked(revocations *ringpb.Revocations) (isCurrent bool, err error) {
	if revocations.GetToken() != c.token {
		return false, errkind.NotFound.Errorf("lease token %x is not this peer's", revocations.GetToken())
	}
	identities, err := ringpb.UnpackIdentities(revocations.Identities)
	order := cmp.Or(cmp.Compare(revocations.Term, c.term), cmp.Compare(revocations.SessionNumber, c.sessionNumber))
	if err != nil || order < 0 {
		return false, err
	}
	if order > 0 {
		c.startSessionLocked(revocations.Term, revocations.SessionNumber)
	}
	for index, identity := range identities {
		if count := revocations.PrecedingCount + uint64(index) + 1; count > c.appliedCount {
			c.appliedCount = count
			if leased := c.entries[identity]; leased != nil {
				c.revokedHoldExpiry = max(c.revokedHoldExpiry, leased.holdExpiry)
				leased.invalidateWatchers(c.clock)
			}
			delete(c.entries, identity)
			c.revokePartsLocked(identity)
			c.cancelGrantsLocked(identity)
		}
	}
	return true, nil
}

func (c *Cache) cancelGrantsLocked(identity id.Identity) {
	for _, read := range c.reads {
		if read.canceled == nil {
			read.canceled = map[id.Identity]bool{}
		}
		read.canceled[identity] = true
	}
}

func (c *Cache) abandonLeasesLocked() {
	c.token = rand.Uint64() | 1 // Zero is the token of a client without leases.
	c.startSessionLocked(0, 0)
}

func (c *Cache) startSessionLocked(term uint64, sessionNumber uint32) {
	for _, leased := range c.entries {
		leased.invalidateWatchers(c.clock)
	}
	if len(c.entries) > 0 {
		go c.requestAgain(c.entries)
	}
	c.endedHoldExpiry, c.parts = c.sessionHoldExpiry, map[partPrefix]*partEntry{}
	c.term, c.sessionNumber, c.appliedCount, c.expiry, c.entries = term, sessionNumber, 0, 0, map[id.Identity]*entry{}
}

func (c *Cache) requestAgain(previous map[id.Identity]*entry) {
	oldestUse := c.clock() - maxCarriedAge
	maps.DeleteFunc(previous, func(_ id.Identity, leased *entry) bool { return leased.lastUse < oldestUse })
	identities := slices.SortedFunc(maps.Keys(previous), func(first, second id.Identity) int {
		return cmp.Compare(previous[second].lastUse, previous[first].lastUse)
	})
	for chunk := range slices.Chunk(identities[:min(len(identities), maxCarriedPointers)], ringpb.MaxQueryIdentities) {
		c.read(chunk)
	}
}
