package peers

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// Handlers run concurrently, so a call may be answered after those of its method that began up to reorderingPeriod
	// later. Answers to still later calls are no progress: they may come from memory while the peer's disk hangs.
	reorderingPeriod = 250 * time.Millisecond

	// A bulk connection is backlogged while it has a call older than backlogAge, or a large request that has not arrived.
	backlogAge = 20 * time.Millisecond
)

// bulkCall is a call of a Bulk method that is in flight. Times are uptimes.
type bulkCall struct {
	table      *Table
	method     *rpc.Method
	startTime  time.Duration
	onDelivery func() // nil unless the request is large

	isDelivered     atomic.Bool
	ownProgressTime atomic.Int64
	// inheritedProgressTime is the last progress of an ended call that was ahead of this one. bulkCalls.mu guards it.
	inheritedProgressTime time.Duration
}

func (c *bulkCall) RecordProgress() { c.ownProgressTime.Store(int64(c.table.GetUptime())) }

func (c *bulkCall) RecordDelivery() {
	c.isDelivered.Store(true)
	if c.RecordProgress(); c.onDelivery != nil {
		c.onDelivery()
	}
}

// isAheadOf reports whether c may be served before a call of method that began at startTime.
func (c *bulkCall) isAheadOf(method *rpc.Method, startTime time.Duration) bool {
	return c.startTime <= startTime || c.method == method && c.startTime <= startTime+reorderingPeriod
}

// bulkCalls has the calls to one peer, oldest first.
type bulkCalls struct {
	mu    sync.Mutex
	calls []*bulkCall
}

func (b *bulkCalls) beginCall(table *Table, method *rpc.Method, onDelivery func()) *bulkCall {
	b.mu.Lock()
	defer b.mu.Unlock()
	call := &bulkCall{table: table, method: method, startTime: table.GetUptime(), onDelivery: onDelivery}
	b.calls = append(b.calls, call)
	return call
}

func (b *bulkCalls) endCall(ended *bulkCall, isAnswered bool) {
	if isAnswered {
		ended.RecordProgress()
	}
	progressTime := time.Duration(ended.ownProgressTime.Load())
	b.mu.Lock()
	defer b.mu.Unlock()
	b.calls = slices.DeleteFunc(b.calls, func(call *bulkCall) bool { return call == ended })
	for _, call := range b.calls {
		if ended.isAheadOf(call.method, call.startTime) {
			call.inheritedProgressTime = max(call.inheritedProgressTime, progressTime)
		}
	}
}

// GetProgressTime returns the uptime at which p last advanced a call of method that began at startTime, or a call that is
// queued ahead of it. Without any progress that is startTime. method must be Bulk.
func (p *Peer) GetProgressTime(method *rpc.Method, startTime time.Duration) time.Duration {
	p.bulkCalls.mu.Lock()
	defer p.bulkCalls.mu.Unlock()
	progressTime := startTime
	for _, call := range p.bulkCalls.calls {
		if call.isAheadOf(method, startTime) {
			progressTime = max(progressTime, time.Duration(call.ownProgressTime.Load()), call.inheritedProgressTime)
		}
	}
	return progressTime
}

// FindOldestCall returns the uptime at which the oldest call of method that is in flight to p began. method must be Bulk.
func (p *Peer) FindOldestCall(method *rpc.Method) (startTime time.Duration, isFound bool) {
	p.bulkCalls.mu.Lock()
	defer p.bulkCalls.mu.Unlock()
	for _, call := range p.bulkCalls.calls {
		if call.method == method {
			return call.startTime, true
		}
	}
	return 0, false
}

// IsBacklogged reports whether a small call to target would wait behind large ones on the bulk connection.
func (t *Table) IsBacklogged(target *Peer) bool {
	target.bulkCalls.mu.Lock()
	defer target.bulkCalls.mu.Unlock()
	return slices.ContainsFunc(target.bulkCalls.calls, func(call *bulkCall) bool {
		return call.onDelivery != nil && !call.isDelivered.Load() || t.GetUptime()-call.startTime > backlogAge
	})
}

// AfterStall calls onStall in its own goroutine once a call of method to target that begins now has made no progress for
// timeout, unless stop is called first.
func (t *Table) AfterStall(target *Peer, method *rpc.Method, timeout time.Duration, onStall func()) (stop func()) {
	startTime := t.GetUptime()
	var mu sync.Mutex
	var timer *time.Timer // nil after stop
	mu.Lock()
	defer mu.Unlock()
	timer = time.AfterFunc(timeout, func() {
		remaining := target.GetProgressTime(method, startTime) + timeout - t.GetUptime()
		mu.Lock()
		isRunning := timer != nil
		if isRunning && remaining > 0 {
			timer.Reset(remaining)
		}
		mu.Unlock()
		if isRunning && remaining <= 0 {
			onStall()
		}
	})
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if timer != nil {
			timer.Stop()
			timer = nil
		}
	}
}

// CallUntilStalled is CallPeer with a timeout that each progress restarts. onDelivery is nil for a small request, and is
// otherwise called as rpc.ProgressObserver.RecordDelivery is.
func (t *Table) CallUntilStalled(ctx context.Context, target *Peer, method *rpc.Method, request, response rpc.Message, timeout time.Duration,
	onDelivery func(),
) error {
	callCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer t.AfterStall(target, method, timeout, cancel)()
	err := t.callPeer(callCtx, target, method, request, response, onDelivery)
	if err != nil && callCtx.Err() != nil && ctx.Err() == nil {
		return rpc.NewCallError(method, target.Address, true, context.DeadlineExceeded)
	}
	return err
}
