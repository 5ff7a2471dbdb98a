package peers

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// probeInterval is the least time between two probes of one peer, and the timeout of each.
	probeInterval = 5 * time.Second
	// pauseDuration is the silence after which a peer with a stalled call counts as paused.
	pauseDuration = time.Second
	// connectionLifetime is below the time after which the transport closes an idle bulk connection.
	connectionLifetime = 50 * time.Minute
)

// CallPeer calls target, and records whether it is down.
func (t *Table) CallPeer(ctx context.Context, target *Peer, method *rpc.Method, request, response rpc.Message) error {
	return t.callPeer(ctx, target, method, request, response, nil)
}

func (t *Table) callPeer(ctx context.Context, target *Peer, method *rpc.Method, request, response rpc.Message, onDelivery func()) (err error) {
	if method.Bulk {
		call := target.bulkCalls.beginCall(t, method, onDelivery)
		defer func() { target.bulkCalls.endCall(call, err == nil) }()
		ctx = rpc.WithProgressObserver(ctx, call)
	}
	startTime := time.Now()
	err = t.transport.Call(ctx, target.Address, method, request, response)
	switch {
	case err != nil && ctx.Err() != nil:
		if !t.transport.GetLastReceiveTime(target.Address).After(startTime) {
			t.startProbe(target) // a hedge that wins must not hide a silent peer
		}
	case errors.Is(err, rpc.ErrTransport):
		t.markDown(target)
	default:
		target.isDown.Store(false)
		now := t.GetUptime()
		if target.answerTime.Store(int64(now)); method.Bulk {
			target.connectionEndTime.Store(int64(now + connectionLifetime))
		}
	}
	return err
}

// IsConnected reports whether a call of a Bulk method to target probably needs no dial.
func (t *Table) IsConnected(target *Peer) bool {
	return target == t.Self || int64(t.GetUptime()) < target.connectionEndTime.Load()
}

// Connect opens the connection that blocks use. A failure marks target as down.
func (t *Table) Connect(ctx context.Context, target *Peer) {
	_ = t.CallPeer(ctx, target, replicationpb.StoreMethod, newProbeRequest(target), &replicationpb.StoreResponse{})
}

func newProbeRequest(target *Peer) *replicationpb.StoreRequest {
	return &replicationpb.StoreRequest{Target: target.ID[:]}
}

// IsKnownToBeDown is Table.IsDown without a probe.
func (p *Peer) IsKnownToBeDown() bool { return p.isDown.Load() }

// HasAnsweredSince reports whether target is this peer, or has answered a call after the given uptime.
func (t *Table) HasAnsweredSince(target *Peer, since time.Duration) bool {
	return target == t.Self || target.answerTime.Load() > int64(max(since, 0))
}

// IsUnresponsive reports whether target, at which a call has made no progress for stalledFor, counts as paused: it has sent
// nothing at all for pauseDuration, or the stall is as long as a silence that ends a connection.
func (t *Table) IsUnresponsive(target *Peer, stalledFor time.Duration) bool {
	return stalledFor >= rpc.SilenceTimeout || min(stalledFor, time.Since(t.transport.GetLastReceiveTime(target.Address))) >= pauseDuration
}

// IsDown reports whether the last call to target failed in the transport. If so, it has target probed from time to
// time, so that no read or write has to find out whether it has returned.
func (t *Table) IsDown(target *Peer) bool {
	isDown := target.isDown.Load()
	if isDown {
		t.startProbe(target)
	}
	return isDown
}

func (t *Table) markDown(target *Peer) {
	now := t.GetUptime()
	if !target.isDown.Swap(true) {
		target.nextProbeTime.Store(int64(now + minimumBackoff)) // a single broken connection is soon forgotten
	}
	target.connectionEndTime.Store(0)
	target.ReadBackoff.RecordFailure(now)
	target.WriteBackoff.RecordFailure(now)
	t.overlay.ReportFailure(target.Address)
}

// startProbe sends target an empty store request, if one is due. That uses the connection that blocks use.
func (t *Table) startProbe(target *Peer) {
	now, dueTime := t.GetUptime(), target.nextProbeTime.Load()
	if int64(now) < dueTime || t.lifetime.Err() != nil || !target.nextProbeTime.CompareAndSwap(dueTime, int64(now+probeInterval)) {
		return
	}
	go func() {
		ctx, cancel := context.WithTimeout(t.lifetime, probeInterval)
		defer cancel()
		startTime := time.Now()
		err := t.transport.Call(ctx, target.Address, replicationpb.StoreMethod, newProbeRequest(target), &replicationpb.StoreResponse{})
		switch {
		case err == nil:
			target.isDown.Store(false)
		case ctx.Err() != nil && t.transport.GetLastReceiveTime(target.Address).After(startTime): // it waited behind large messages
		case t.lifetime.Err() == nil:
			t.markDown(target)
		}
	}()
}

// IsNodeConnected is IsConnected for the other peer with nodeID at address. It searches the retained peers.
func (t *Table) IsNodeConnected(nodeID overlay.ID, address string) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.ContainsFunc(t.retained, func(known *Peer) bool {
		return known.ID == nodeID && known.Address == address && known != t.Self && t.IsConnected(known)
	})
}
