package ringclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// maxActiveReads is the number of read requests in flight at which further reads wait and share a request.
	maxActiveReads = 2
	maxQueuedReads = 1024 // requests
)

var errAbandoned = errors.New("the request is still queued or in flight")

// readQueue coalesces reads. A read only joins a request that has not been sent.
type readQueue struct {
	followerOffset int

	mutex             sync.Mutex
	activeCount       int
	queue             []*sharedRead
	failedFollowerIDs []uint64 // the most recent failure last
	confirmationDebt  int      // in reads; see readsPerConfirmation
}

type sharedRead struct {
	identities []byte // packed
	parts      []*ringpb.PartRequest
	done       chan struct{}
	result     readResult
	err        error
}

type readResult struct {
	pointers []pointer.Pointer
	index    id.CommitIndex
	// A member with undecided transactions knows no current index, nor the pointers at undecidedIndexes.
	hasUndecided     bool
	undecidedIndexes []uint32
	// partGrants are those of the whole request, in which pointers start at offset.
	partGrants []*ringpb.PartGrant
	offset     int
}

// getPart returns the result for the identities from start to end, whose undecidedIndexes stay those in the whole request.
func (r readResult) getPart(start, end int) readResult {
	first, _ := slices.BinarySearch(r.undecidedIndexes, uint32(start))
	last, _ := slices.BinarySearch(r.undecidedIndexes, uint32(end))
	r.pointers, r.undecidedIndexes, r.offset = r.pointers[start:end:end], r.undecidedIndexes[first:last], start
	return r
}

// ReadLeased is Read, except that the index can be zero. It sends no request if every identity is leased, and an
// undecided transaction blocks it only if that changes one of identities.
func (c *Client) ReadLeased(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	return c.ReadParts(ctx, identities, nil)
}

// ReadParts is ReadLeased, except that the result for each of partialReads can be its Known pointer, with index zero.
// Otherwise it sets their IsUnchanged.
func (c *Client) ReadParts(ctx context.Context, identities []id.Identity, partialReads []pointer.PartialRead) ([]pointer.Pointer, id.CommitIndex, error) {
	if pointers := c.leases.Get(identities, partialReads); pointers != nil {
		c.leasedReads.Inc()
		return pointers, 0, nil
	}
	if len(identities) > ringpb.MaxQueryIdentities {
		return c.Read(ctx, identities)
	}
	return c.readDecided(ctx, identities, partialReads, false)
}

// NeedsLease is lease.Cache.NeedsLease.
func (c *Client) NeedsLease(identity id.Identity) bool { return c.leases.NeedsLease(identity) }

// HoldName is lease.Cache.HoldName. A client without leases holds nothing, and returns lease.MaxHold regardless.
func (c *Client) HoldName(directory id.Identity) time.Duration {
	if c.leases == nil {
		return lease.MaxHold
	}
	return c.leases.HoldName(directory)
}

// PrefetchNames is lease.Cache.PrefetchNames.
func (c *Client) PrefetchNames(directories []id.Identity) { c.leases.PrefetchNames(directories) }

// WatchPointer is lease.Cache.WatchPointer.
func (c *Client) WatchPointer(identity id.Identity, version id.Version, watcherID uint64, invalidate func()) time.Duration {
	return c.leases.WatchPointer(identity, version, watcherID, invalidate)
}

// Read implements pointer.Ring.
func (c *Client) Read(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	return c.readDecided(ctx, identities, nil, true)
}

func (c *Client) readDecided(ctx context.Context, identities []id.Identity, partialReads []pointer.PartialRead, needsIndex bool) ([]pointer.Pointer, id.CommitIndex, error) {
	count := min(len(identities), ringpb.MaxQueryIdentities)
	result, err := c.readCoalesced(ctx, identities[:count], c.leases.NewPartRequests(identities, partialReads))
	for err == nil && (len(result.undecidedIndexes) > 0 || result.hasUndecided && needsIndex) {
		if err = c.waitForDecision(ctx); err == nil {
			result, err = c.readCoalesced(ctx, identities[:count], c.leases.NewPartRequests(identities, partialReads))
		}
	}
	var remainder []pointer.Pointer
	if err == nil && count < len(identities) {
		remainder, err = c.ReadAt(ctx, result.index, identities[count:])
	}
	if err != nil {
		return nil, 0, err
	}
	for index := range partialReads {
		partialReads[index].IsUnchanged = slices.ContainsFunc(result.partGrants, func(grant *ringpb.PartGrant) bool {
			return int(grant.IdentityIndex) == result.offset+partialReads[index].Position && grant.UnchangedSinceIndex != 0
		})
	}
	return append(result.pointers, remainder...), result.index, nil
}

func (c *Client) readCoalesced(ctx context.Context, identities []id.Identity, parts []*ringpb.PartRequest) (readResult, error) {
	shared, offset, err := c.reads.join(identities, parts)
	if err != nil {
		return readResult{}, err
	}
	if shared == nil {
		defer func() {
			if next := c.reads.takeNext(); next != nil {
				go c.sendQueuedReads(next)
			}
		}()
		return c.sendRead(ctx, ringpb.AppendIdentities(nil, identities), parts)
	}
	select {
	case <-shared.done:
	case <-ctx.Done():
		return readResult{}, newContextError(ctx.Err(), errAbandoned)
	}
	if shared.err != nil {
		return readResult{}, shared.err
	}
	return shared.result.getPart(offset, offset+len(identities)), nil
}

// join adds identities and parts, which it then owns, to a queued request, at offset.
// If it returns none, the caller sends its own request and then
// calls takeNext.
func (q *readQueue) join(identities []id.Identity, parts []*ringpb.PartRequest) (shared *sharedRead, offset int, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.activeCount < maxActiveReads {
		q.activeCount++
		return nil, 0, nil
	}
	if len(q.queue) == 0 || len(q.queue[len(q.queue)-1].identities)/ringpb.IdentitySize+len(identities) > ringpb.MaxQueryIdentities {
		if len(q.queue) >= maxQueuedReads {
			return nil, 0, errkind.Overloaded.Errorf("%d read requests are waiting for the ring", len(q.queue))
		}
		q.queue = append(q.queue, &sharedRead{done: make(chan struct{})})
	}
	shared = q.queue[len(q.queue)-1]
	offset = len(shared.identities) / ringpb.IdentitySize
	shared.identities = ringpb.AppendIdentities(shared.identities, identities)
	for _, request := range parts {
		request.IdentityIndex += uint32(offset)
	}
	shared.parts = append(shared.parts, parts...)
	return shared, offset, nil
}

// takeNext ends an active request. It returns the request that takes its place, if one is queued.
func (q *readQueue) takeNext() *sharedRead {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.queue) == 0 {
		q.activeCount--
		return nil
	}
	next := q.queue[0]
	q.queue = q.queue[1:]
	return next
}

func (c *Client) sendQueuedReads(shared *sharedRead) {
	for ; shared != nil; shared = c.reads.takeNext() {
		shared.result, shared.err = c.sendRead(context.Background(), shared.identities, shared.parts)
		close(shared.done)
	}
}

func (c *Client) sendRead(ctx context.Context, identities []byte, parts []*ringpb.PartRequest) (readResult, error) {
	query := &ringpb.Query{Identities: identities}
	leaseRead := c.leases.BeginRead(query, parts)
	var pointers []pointer.Pointer
	answer, err := c.queryCurrent(ctx, query)
	if err == nil {
		pointers, err = unpackAnswer(answer, len(identities)/ringpb.IdentitySize)
	}
	c.leases.EndRead(leaseRead, answer, identities, pointers)
	c.owners.recordOwners(answer.GetOwners()...)
	return readResult{pointers, id.CommitIndex(answer.GetIndex()), answer.GetHasUndecided(), answer.GetUndecidedIndexes(), answer.GetLease().GetParts(), 0}, err
}

func unpackAnswer(answer *ringpb.Answer, expectedCount int) ([]pointer.Pointer, error) {
	if len(answer.Pointers) != expectedCount*ringpb.PointerSize {
		return nil, errkind.Internal.Errorf("the ring answered %d bytes for %d pointers", len(answer.Pointers), expectedCount)
	}
	return ringpb.UnpackPointers(answer.Pointers)
}
