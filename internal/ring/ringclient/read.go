package ringclient

import (
	"context"
	"errors"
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
	witnessOffset int

	mutex            sync.Mutex
	activeCount      int
	queue            []*sharedRead
	failedWitnessIDs []uint64 // the most recent failure last
}

type sharedRead struct {
	identities []byte // packed
	done       chan struct{}
	pointers   []pointer.Pointer
	index      id.CommitIndex
	err        error
}

// ReadLeased is Read, except that it sends no request if every identity is leased. The index is then zero.
func (c *Client) ReadLeased(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	if pointers := c.leases.Get(identities); pointers != nil {
		c.leasedReads.Inc()
		return pointers, 0, nil
	}
	return c.Read(ctx, identities)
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

// WatchPointer is lease.Cache.WatchPointer.
func (c *Client) WatchPointer(identity id.Identity, version id.Version, watcherID uint64, invalidate func()) time.Duration {
	return c.leases.WatchPointer(identity, version, watcherID, invalidate)
}

// Read implements pointer.Ring.
func (c *Client) Read(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	count := min(len(identities), ringpb.MaxQueryIdentities)
	pointers, index, err := c.readCoalesced(ctx, identities[:count])
	if err != nil || count == len(identities) {
		return pointers, index, err
	}
	remainder, err := c.ReadAt(ctx, index, identities[count:])
	if err != nil {
		return nil, 0, err
	}
	return append(pointers, remainder...), index, nil
}

func (c *Client) readCoalesced(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	shared, offset, err := c.reads.join(identities)
	if err != nil {
		return nil, 0, err
	}
	if shared == nil {
		defer func() {
			if next := c.reads.takeNext(); next != nil {
				go c.sendQueuedReads(next)
			}
		}()
		return c.sendRead(ctx, ringpb.AppendIdentities(nil, identities))
	}
	select {
	case <-shared.done:
	case <-ctx.Done():
		return nil, 0, newContextError(ctx.Err(), errAbandoned)
	}
	if shared.err != nil {
		return nil, 0, shared.err
	}
	end := offset + len(identities)
	return shared.pointers[offset:end:end], shared.index, nil
}

// join adds identities to a queued request, at offset. If it returns none, the caller sends its own request and then
// calls takeNext.
func (q *readQueue) join(identities []id.Identity) (shared *sharedRead, offset int, err error) {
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
		shared.pointers, shared.index, shared.err = c.sendRead(context.Background(), shared.identities)
		close(shared.done)
	}
}

func (c *Client) sendRead(ctx context.Context, identities []byte) ([]pointer.Pointer, id.CommitIndex, error) {
	query := &ringpb.Query{Identities: identities}
	leaseRead := c.leases.BeginRead(query)
	var pointers []pointer.Pointer
	answer, err := c.queryLeader(ctx, ringpb.MethodRead, query)
	if err == nil {
		pointers, err = unpackAnswer(answer, len(identities)/ringpb.IdentitySize)
	}
	c.leases.EndRead(leaseRead, answer, identities, pointers)
	return pointers, id.CommitIndex(answer.GetIndex()), err
}

func unpackAnswer(answer *ringpb.Answer, expectedCount int) ([]pointer.Pointer, error) {
	if len(answer.Pointers) != expectedCount*ringpb.PointerSize {
		return nil, errkind.Internal.Errorf("the ring answered %d bytes for %d pointers", len(answer.Pointers), expectedCount)
	}
	return ringpb.UnpackPointers(answer.Pointers)
}
