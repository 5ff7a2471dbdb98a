package main

import (
	"context"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// etcd drops a proposal that it forwards to a dead leader, so its failover is only as fast as its client's timeout. A
// small call that is alone on its client therefore gets a short one.
const (
	loneCallTimeout = 50 * time.Millisecond
	callTimeout     = 10 * time.Second
)

// client implements ringload.Client. It calls the leader, and moves to the next member when a call fails.
type client struct {
	connections []*clientv3.Client // by member
	leaderIndex *atomic.Int64
	activeCount atomic.Int64
}

func (c *client) sendOperation(ctx context.Context, operation clientv3.Op, keyCount int) (clientv3.OpResponse, error) {
	c.activeCount.Add(1)
	defer c.activeCount.Add(-1)
	for {
		timeout, memberIndex := callTimeout, c.leaderIndex.Load()
		if keyCount == 1 && c.activeCount.Load() == 1 {
			timeout = loneCallTimeout
		}
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		response, err := c.connections[memberIndex].Do(attemptContext, operation)
		if cancel(); err == nil || ctx.Err() != nil {
			return response, err
		}
		probeContext, cancel := context.WithTimeout(ctx, loneCallTimeout)
		if _, err := c.connections[memberIndex].MemberList(probeContext, clientv3.WithSerializable()); err != nil {
			c.leaderIndex.CompareAndSwap(memberIndex, (memberIndex+1)%int64(len(c.connections)))
		}
		cancel()
	}
}

func (c *client) Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error) {
	var comparisons []clientv3.Cmp
	var puts []clientv3.Op
	for _, swap := range transaction.Swaps {
		key := string(swap.Identity[:])
		comparison := clientv3.Compare(clientv3.Value(key), "=", string(swap.Expected[:]))
		if swap.Expected.IsZero() {
			comparison = clientv3.Compare(clientv3.Version(key), "=", 0)
		}
		comparisons, puts = append(comparisons, comparison), append(puts, clientv3.OpPut(key, string(swap.New[:])))
	}
	response, err := c.sendOperation(ctx, clientv3.OpTxn(comparisons, puts, nil), len(puts))
	if err != nil || response.Txn().Succeeded {
		return pointer.Commit{}, err
	}
	// An earlier attempt may have been applied.
	first := transaction.Swaps[0]
	pointers, _, err := c.Read(ctx, []id.Identity{first.Identity})
	if err == nil && pointers[0].Version != first.New {
		err = errkind.Stale
	}
	return pointer.Commit{}, err
}

func (c *client) Read(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	pointers := make([]pointer.Pointer, len(identities))
	for i, identity := range identities {
		var options []clientv3.OpOption
		if i > 0 {
			options = append(options, clientv3.WithSerializable()) // the first read brought the member up to date
		}
		response, err := c.sendOperation(ctx, clientv3.OpGet(string(identity[:]), options...), len(identities))
		if err != nil {
			return nil, 0, err
		}
		for _, found := range response.Get().Kvs {
			copy(pointers[i].Version[:], found.Value)
		}
	}
	return pointers, 0, nil
}
