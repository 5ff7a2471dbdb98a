package filelock_test

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
)

// settleTime is enough for a few hand-overs, and far less than any timer of the protocol.
const settleTime = 80 * time.Millisecond

var (
	file      = id.Identity{1}
	otherFile = id.Identity{2}
)

// cluster is a ring and peers that have only a lock client.
type cluster struct {
	*ringtest.Cluster
	t     *testing.T
	peers []*peer
	// observer is a client of the ring that no fault affects.
	observer pointer.Ring

	readCount, commitCount atomic.Int64
	// editTransaction, editRecords and editReadRecords, if set, plant a fault between every peer and the ring.
	editTransaction func(*pointer.Transaction)
	editRecords     func(reader string, records []pointer.Record) []pointer.Record
	editReadRecords func(reader string, records []pointer.Record)
}

type peer struct {
	*filelock.Client
	endpoint *simnet.Endpoint
	tree     *tree.Tree
}

// runOnCluster runs test on a fake clock.
func runOnCluster(t *testing.T, seed uint64, peerCount int, test func(*testing.T, *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{Cluster: ringtest.Start(t, ringtest.Options{Network: simnet.New(seed)}), t: t}
		c.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: 500 * time.Microsecond})
		c.observer = c.NewClient(nil)
		_, _, err := c.observer.Read(t.Context(), nil)
		require.NoError(t, err)
		for range peerCount {
			c.addPeer()
		}
		test(t, c)
	})
}

func (c *cluster) addPeer() *peer {
	endpoint := c.Network.NewEndpoint(fmt.Sprint("peer", len(c.peers)), rpc.RolePeer)
	c.t.Cleanup(func() { _ = endpoint.Close() })
	ring := instrumentedRing{c.NewClient(endpoint), c, endpoint.Address()}
	added := &peer{
		Client:   filelock.New(filelock.Config{Ring: ring, Transport: endpoint, Logger: slog.New(slog.DiscardHandler)}),
		endpoint: endpoint, tree: tree.New(tree.Config{Ring: ring}),
	}
	c.t.Cleanup(added.Close)
	c.peers = append(c.peers, added)
	return added
}

// cutLinks drops the messages from p to the ring, from the ring to p, or both.
func (c *cluster) cutLinks(p *peer, dropsRequests, dropsReplies bool) {
	for _, member := range c.GetAddresses() {
		c.Network.SetReachable(p.endpoint.Address(), member, !dropsRequests)
		c.Network.SetReachable(member, p.endpoint.Address(), !dropsReplies)
	}
}

func (c *cluster) listKeys(prefix string) (keys []string) {
	records, err := c.observer.ListRecords(c.t.Context(), prefix, false)
	require.NoError(c.t, err)
	for _, record := range records {
		keys = append(keys, record.Key)
	}
	return keys
}

type instrumentedRing struct {
	pointer.Ring
	cluster *cluster
	address string
}

func (r instrumentedRing) Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error) {
	if r.cluster.commitCount.Add(1); r.cluster.editTransaction != nil {
		r.cluster.editTransaction(transaction)
	}
	return r.Ring.Commit(ctx, transaction)
}

func (r instrumentedRing) ReadRecords(ctx context.Context, keys []string) ([]pointer.Record, error) {
	r.cluster.readCount.Add(1)
	records, err := r.Ring.ReadRecords(ctx, keys)
	if err == nil && r.cluster.editReadRecords != nil {
		r.cluster.editReadRecords(r.address, records)
	}
	return records, err
}

func (r instrumentedRing) ListRecords(ctx context.Context, prefix string, lastKnown bool) ([]pointer.Record, error) {
	r.cluster.readCount.Add(1)
	records, err := r.Ring.ListRecords(ctx, prefix, lastKnown)
	if r.cluster.editRecords != nil {
		records = r.cluster.editRecords(r.address, records)
	}
	return records, err
}

func newFlock(owner uint64, lockType filelock.Type) filelock.Lock {
	return filelock.Lock{Owner: owner, IsFlock: true, Type: lockType, End: math.MaxInt64}
}

func newRangeLock(owner uint64, lockType filelock.Type, start, end uint64) filelock.Lock {
	return filelock.Lock{Owner: owner, Type: lockType, Start: start, End: end}
}

func (p *peer) requireLock(t *testing.T, identity id.Identity, lock filelock.Lock) *filelock.Session {
	t.Helper()
	session, err := p.TryLock(t.Context(), identity, lock)
	require.NoError(t, err)
	return session
}

func (p *peer) tryLock(t *testing.T, lock filelock.Lock) error {
	_, err := p.TryLock(t.Context(), file, lock)
	return err
}

// commitFenced commits a change that is conditional on session.
func (p *peer) commitFenced(ctx context.Context, session *filelock.Session) (id.CommitIndex, error) {
	_, commit, err := p.tree.Update(ctx, func(change *tree.Change) error {
		session.Require(change)
		change.Transaction.RecordWrites = []pointer.RecordWrite{{Key: "data", ExpectedRevision: pointer.AnyRevision}}
		return nil
	})
	return commit.Index, err
}

// pendingWait is a call of WaitForLock on its own goroutine.
type pendingWait struct {
	cancel  context.CancelFunc
	done    chan struct{}
	session *filelock.Session
	err     error
}

// startWait returns once the call is queued or finished.
func (p *peer) startWait(t *testing.T, identity id.Identity, lock filelock.Lock) *pendingWait {
	ctx, cancel := context.WithCancel(t.Context())
	wait := &pendingWait{cancel: cancel, done: make(chan struct{})}
	go func() {
		defer close(wait.done)
		wait.session, wait.err = p.WaitForLock(ctx, identity, lock)
	}()
	time.Sleep(settleTime)
	return wait
}

// isDoneWithin waits for up to timeout.
func (w *pendingWait) isDoneWithin(timeout time.Duration) bool {
	select {
	case <-w.done:
		return true
	case <-time.After(timeout):
		return false
	}
}

func (w *pendingWait) requireResult(t *testing.T, timeout time.Duration, expected error) {
	t.Helper()
	require.True(t, w.isDoneWithin(timeout), "the call still waits after %s", timeout)
	require.ErrorIs(t, w.err, expected)
}
