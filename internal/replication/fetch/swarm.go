package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/swarm"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// batchInterval collects a burst of prefetches into few requests.
	batchInterval = time.Millisecond
	// idleEventDelay is the longest wait of an event for which no program or neighbor waits. Each wake-up costs as much as a tile.
	idleEventDelay = 20 * time.Millisecond
)

// event changes the scheduler, under swarmDriver.schedulerMu.
type event func(now time.Duration)

// swarmDriver gives a swarm.Scheduler its clock and its network. A goroutine with an urgent event applies it and all queued
// ones, and then plans once. A hand-off to another goroutine would cost a thread's wake-up (journal/wake-ups.md).
type swarmDriver struct {
	client *Client

	schedulerMu sync.Mutex // acquired before mu
	scheduler   *swarm.Scheduler[*load]
	spareEvents []event
	// These are of the last plan.
	planTime    time.Duration
	awaitsOffer bool

	crowdEndTime atomic.Int64 // the last result of Scheduler.GetCrowdEndTime

	mu       sync.Mutex
	events   []event
	timer    *time.Timer
	wakeTime time.Duration // the uptime at which timer fires, or swarm.Never
	// predictionTime is the uptime of the last call of addPredictions.
	predictionTime time.Duration
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func startSwarmDriver(client *Client) *swarmDriver {
	d := &swarmDriver{
		client: client, scheduler: swarm.NewScheduler[*load](client.Peers.Self, newRandom()), predictionTime: -batchInterval,
		timer: time.NewTimer(swarm.Never), wakeTime: swarm.Never,
	}
	rpc.Handle(client.Transport, replicationpb.SwarmMethod, d.handleMessage)
	go d.runTimer()
	return d
}

// postEvent queues e for at most maxDelay, or until the next plan if that is swarm.Never. It never waits.
func (d *swarmDriver) postEvent(maxDelay time.Duration, e event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.events = append(d.events, e); maxDelay != swarm.Never {
		now := d.client.Peers.GetUptime()
		d.wakeByLocked(now, now+maxDelay)
	}
}

func (d *swarmDriver) wakeByLocked(now, wakeTime time.Duration) {
	if wakeTime < d.wakeTime {
		d.wakeTime = wakeTime
		d.timer.Reset(wakeTime - now)
	}
}

func (d *swarmDriver) runTimer() {
	defer d.timer.Stop()
	for {
		select {
		case <-d.timer.C:
		case <-d.client.Lifetime.Done():
			return
		}
		d.mu.Lock()
		d.wakeTime = swarm.Never
		d.mu.Unlock()
		d.runEvent(func(time.Duration) {})
	}
}

// runEvent applies e at once, and starts the transfers that are then due.
func (d *swarmDriver) runEvent(e event) { d.startTransfers(d.applyAndPlan(e)) }

func (d *swarmDriver) startTransfers(transfers []*swarm.Transfer[*load]) {
	for _, transfer := range transfers {
		go d.runTransfers(transfer)
	}
}

// applyAndPlan applies the queued events and then e, and sends the messages that are due. The caller must run the transfers.
func (d *swarmDriver) applyAndPlan(e event) []*swarm.Transfer[*load] {
	c := d.client
	if c.Lifetime.Err() != nil {
		return nil
	}
	d.schedulerMu.Lock()
	d.mu.Lock()
	events := d.events
	d.events = d.spareEvents
	d.mu.Unlock()
	now := c.Peers.GetUptime()
	for _, apply := range events {
		apply(now)
	}
	clear(events)
	d.spareEvents = events[:0]
	e(now)
	plan := d.scheduler.GetPlan(now)
	d.recordPlan(now, plan)
	d.schedulerMu.Unlock()

	d.mu.Lock()
	d.wakeByLocked(now, plan.WakeTime)
	d.mu.Unlock()
	for _, message := range plan.Messages {
		_ = c.Transport.Send(message.Peer.Address, replicationpb.SwarmMethod, d.encodeMessage(message)) // A neighbor that offers nothing is replaced.
	}
	return plan.Transfers
}

// recordPlan updates crowdEndTime and the metrics.
func (d *swarmDriver) recordPlan(now time.Duration, plan swarm.Plan[*load]) {
	m, previousEndTime := d.client.metrics, time.Duration(d.crowdEndTime.Swap(int64(d.scheduler.GetCrowdEndTime(now))))
	m.crowdSeconds.Add(max(min(now, previousEndTime)-d.planTime, 0).Seconds())
	if d.awaitsOffer {
		m.offerWaitSeconds.Add((now - d.planTime).Seconds())
	}
	m.lateTransfers.Add(float64(plan.LateCount))
	m.swarmMessages.Add(float64(len(plan.Messages)))
	d.planTime, d.awaitsOffer = now, plan.AwaitsOffer
}

// isInCrowd reports whether other readers are fetching the same blocks, so that the holders would decline most of them.
func (d *swarmDriver) isInCrowd() bool {
	return int64(d.client.Peers.GetUptime()) < d.crowdEndTime.Load()
}

// runTransfers runs first, and then one of the transfers that become due at the end of each.
func (d *swarmDriver) runTransfers(first *swarm.Transfer[*load]) {
	goroutine.GrowStack()
	for due := d.runTransfer(first); len(due) > 0; due = d.runTransfer(due[0]) {
		d.startTransfers(due[1:])
	}
}

// runTransfer returns the transfers that are due at its end.
func (d *swarmDriver) runTransfer(transfer *swarm.Transfer[*load]) []*swarm.Transfer[*load] {
	c, hasFailed := d.client, false
	mode := replicationpb.ModeSeed
	switch {
	case transfer.Source != nil:
		mode = replicationpb.ModeNeighbor
	case transfer.MustServe:
		mode = replicationpb.ModeServe
	case transfer.IsAwaited:
		mode = replicationpb.ModeAwaited
	}
	if fetches := selectUnfinished(newFetches(transfer.Items, mode, transfer.IsBackground)); transfer.Source == nil {
		c.fetchFromPeers(c.Lifetime, fetches)
	} else {
		hasFailed = !c.fetchFromNeighbor(transfer.Source, fetches, d.encodeMessage(transfer.Message))
	}
	return d.applyAndPlan(func(now time.Duration) { d.scheduler.EndTransfer(now, transfer, hasFailed) })
}

// addWant passes l to the scheduler, at need or at any earlier need of l.
func (d *swarmDriver) addWant(now time.Duration, l *load, need swarm.Need, wasDeclined bool) {
	if l.need = l.need.Merge(need); !l.isFinished.Load() {
		d.scheduler.AddWant(now, l.Request, l, l.need, wasDeclined)
	}
}

func (d *swarmDriver) promoteWant(now time.Duration, l *load, need swarm.Need) {
	l.need = l.need.Merge(need)
	d.scheduler.Promote(now, l.Request, l.need)
}

// addLoads takes over loads.
func (d *swarmDriver) addLoads(loads []*load, need swarm.Need) {
	d.runEvent(func(now time.Duration) {
		for _, l := range loads {
			d.addWant(now, l, need, false)
		}
	})
}

// promoteLoads raises the priority of loads to need.
func (d *swarmDriver) promoteLoads(loads []*load, need swarm.Need) {
	if len(loads) == 0 {
		return
	}
	d.runEvent(func(now time.Duration) {
		for _, l := range loads {
			d.promoteWant(now, l, need)
		}
	})
}

// addPredictions delays all calls of a burst but the first.
func (d *swarmDriver) addPredictions(predictions []prediction) {
	if len(predictions) == 0 {
		return
	}
	d.mu.Lock()
	previousTime := d.predictionTime
	d.predictionTime = d.client.Peers.GetUptime()
	delay := batchInterval
	if d.predictionTime-previousTime >= batchInterval {
		delay = 0
	}
	d.mu.Unlock()
	d.postEvent(delay, func(now time.Duration) {
		for _, p := range predictions {
			if p.isNew {
				d.addWant(now, p.load, p.predictedNeed, false)
			} else {
				d.promoteWant(now, p.load, p.predictedNeed)
			}
		}
	})
}

// recordResult ends the want of l, and offers its result to the neighbors. It precedes any other load of the same request.
func (d *swarmDriver) recordResult(l *load, mode replicationpb.FetchMode) {
	delay := idleEventDelay
	if mode == replicationpb.ModeNeighbor { // The end of its transfer follows.
		delay = swarm.Never
	} else if d.isInCrowd() {
		delay = batchInterval
	}
	d.postEvent(delay, func(time.Duration) {
		if d.scheduler.RemoveWant(l.Request); l.err == nil {
			d.scheduler.RecordArrival(l.Hash, l.result)
		}
	})
}

// recordHolderAnswer takes over the loads that the holder of target has declined.
func (d *swarmDriver) recordHolderAnswer(declined []*load, target fetchTarget, request *replicationpb.FetchRequest,
	response *replicationpb.FetchResponse,
) {
	if isTileRequest(request) && len(declined) == 0 {
		return // The readers of one tile seldom have the next.
	}
	table := d.client.Peers
	demand := swarm.Demand{RequestCount: int(response.RecentRequestCount), IsRemote: target.source.Zone != table.Self.Zone}
	demand.Readers = slices.DeleteFunc(sliceutil.Map(response.Readers, table.DecodeOptionalPeer), func(reader *peers.Peer) bool {
		return reader == nil || reader == table.Self || table.IsDown(reader)
	})
	delay := idleEventDelay
	if len(declined)+len(demand.Readers) > 0 {
		delay = 0
	}
	d.postEvent(delay, func(now time.Duration) {
		d.scheduler.RecordHolderAnswer(now, len(declined) > 0, demand)
		for _, l := range declined {
			need := l.need
			if target.mode == replicationpb.ModeAwaited {
				need = swarm.Need{Urgency: swarm.Awaited}
			}
			d.addWant(now, l, need, true)
		}
	})
}

func (d *swarmDriver) recordTileLatency(latency time.Duration) {
	d.postEvent(idleEventDelay, func(now time.Duration) { d.scheduler.RecordAwaitedSlice(now, latency) })
}

// exchangeMessages applies received, which may be nil. It returns what is queued for reader, or nil.
func (d *swarmDriver) exchangeMessages(reader *peers.Peer, received *replicationpb.SwarmMessage) *replicationpb.SwarmMessage {
	d.postMessage(received)
	var reply swarm.Message
	d.runEvent(func(now time.Duration) { reply = d.scheduler.TakeMessage(now, reader) })
	return d.encodeMessage(reply)
}

// encodeMessage returns nil for a message without a peer.
func (d *swarmDriver) encodeMessage(message swarm.Message) *replicationpb.SwarmMessage {
	if message.Peer == nil {
		return nil
	}
	wants := replicationpb.NewFetchRequest(message.Wants, 0)
	wants.Reader = d.client.Peers.Self.Encoded
	offers := sliceutil.Map(message.Offers, func(key swarm.Key) uint64 { return uint64(key) })
	return &replicationpb.SwarmMessage{Wants: wants, UrgentCount: uint32(message.UrgentCount), Offers: offers}
}

func (d *swarmDriver) handleMessage(_ context.Context, _ *rpc.Caller, encoded *replicationpb.SwarmMessage) (*replicationpb.Empty, error) {
	e, err := d.decodeMessage(encoded)
	if err != nil {
		return nil, err
	}
	d.runEvent(e)
	return &replicationpb.Empty{}, nil
}

// postMessage queues a message, which may be nil or malformed, for a plan that the caller will cause.
func (d *swarmDriver) postMessage(encoded *replicationpb.SwarmMessage) {
	if encoded == nil {
		return
	}
	if e, err := d.decodeMessage(encoded); err == nil {
		d.postEvent(swarm.Never, e)
	}
}

// decodeMessage returns an event that shares no memory with encoded.
func (d *swarmDriver) decodeMessage(encoded *replicationpb.SwarmMessage) (event, error) {
	sender, err := d.client.Peers.DecodePeer(encoded.Wants.GetReader())
	if err != nil {
		return nil, err
	}
	message := swarm.Message{Peer: sender, UrgentCount: int(encoded.UrgentCount)}
	message.Offers = sliceutil.Map(encoded.Offers, func(key uint64) swarm.Key { return swarm.Key(key) })
	if message.Wants, err = encoded.Wants.DecodeRequests(); err != nil {
		return nil, err
	}
	return func(now time.Duration) { d.scheduler.HandleMessage(now, message, d.client.isLocal) }, nil
}
