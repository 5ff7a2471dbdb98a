package fetch

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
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
	// maxQueuedMessageCount limits the messages of other peers that wait for the scheduler.
	maxQueuedMessageCount = 256
)

// event changes the scheduler, on the goroutine of its swarmDriver.
type event func(now time.Duration)

// swarmDriver gives a swarm.Scheduler its clock and its network. One goroutine owns the scheduler. It applies all queued
// events, and then plans once.
type swarmDriver struct {
	client *Client
	// schedulerMu is held by the goroutine while it uses scheduler. Others only try to lock it.
	schedulerMu sync.Mutex
	scheduler   *swarm.Scheduler[*load]
	// These are of the last plan.
	planTime    time.Duration
	awaitsOffer bool

	crowdEndTime       atomic.Int64 // the last result of Scheduler.GetCrowdEndTime
	queuedMessageCount atomic.Int32
	signal             chan struct{}

	mu           sync.Mutex
	events       []event
	batchTimer   *time.Timer
	batchEndTime time.Duration // the uptime at which batchTimer fires; zero if it is stopped
	// predictionTime is the uptime of the last call of addPredictions.
	predictionTime time.Duration
}

func newRandom() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

func startSwarmDriver(client *Client) *swarmDriver {
	d := &swarmDriver{client: client, scheduler: swarm.NewScheduler[*load](newRandom()), signal: make(chan struct{}, 1), predictionTime: -batchInterval}
	d.batchTimer = time.AfterFunc(swarm.Never, d.wakeLoop)
	rpc.Handle(client.Transport, replicationpb.SwarmMethod, d.handleMessage)
	go d.runLoop()
	return d
}

func (d *swarmDriver) wakeLoop() {
	select {
	case d.signal <- struct{}{}:
	default:
	}
}

// postEvent queues e for at most maxDelay, and never waits.
func (d *swarmDriver) postEvent(maxDelay time.Duration, e event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.events = append(d.events, e); maxDelay == 0 {
		d.wakeLoop()
	} else if endTime := d.client.Peers.GetUptime() + maxDelay; d.batchEndTime == 0 || endTime < d.batchEndTime {
		d.batchEndTime = endTime
		d.batchTimer.Reset(maxDelay)
	}
}

// takeEvents exchanges the queue for the empty list spare.
func (d *swarmDriver) takeEvents(spare []event) (events []event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.batchEndTime != 0 {
		d.batchEndTime = 0
		d.batchTimer.Stop()
	}
	events, d.events = d.events, spare
	return events
}

func (d *swarmDriver) runLoop() {
	c := d.client
	timer, wakeTime := time.NewTimer(swarm.Never), swarm.Never
	defer timer.Stop()
	var events []event
	for {
		select {
		case <-d.signal:
		case <-timer.C:
			wakeTime = swarm.Never
		case <-c.Lifetime.Done():
			return
		}
		events = d.takeEvents(events[:0])
		d.schedulerMu.Lock()
		now := c.Peers.GetUptime()
		for _, apply := range events {
			apply(now)
		}
		clear(events)
		plan := d.scheduler.GetPlan(now)
		d.recordPlan(now, plan)
		d.schedulerMu.Unlock()
		if plan.WakeTime < wakeTime {
			wakeTime = plan.WakeTime
			timer.Reset(wakeTime - now)
		}
		for _, transfer := range plan.Transfers {
			go d.runTransfer(transfer)
		}
		for _, message := range plan.Messages {
			_ = c.Transport.Send(message.Peer.Address, replicationpb.SwarmMethod, d.encodeMessage(message)) // A neighbor that offers nothing is replaced.
		}
	}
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

func (d *swarmDriver) runTransfer(transfer *swarm.Transfer[*load]) {
	goroutine.GrowStack()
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
	d.postEvent(0, func(now time.Duration) { d.scheduler.EndTransfer(now, transfer, hasFailed) })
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
	d.postEvent(0, func(now time.Duration) {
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
	d.postEvent(0, func(now time.Duration) {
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
func (d *swarmDriver) recordResult(l *load) {
	delay := idleEventDelay
	if d.isInCrowd() {
		delay = batchInterval
	}
	d.postEvent(delay, func(time.Duration) {
		if d.scheduler.RemoveWant(l.Request); l.err == nil {
			d.scheduler.RecordArrival(l.Hash, l.result)
		}
	})
}

// recordHolderAnswer takes over the loads that a holder has declined to a request in mode.
func (d *swarmDriver) recordHolderAnswer(declined []*load, mode replicationpb.FetchMode, request *replicationpb.FetchRequest,
	response *replicationpb.FetchResponse,
) {
	if isTileRequest(request) && len(declined) == 0 {
		return // The readers of one tile seldom have the next.
	}
	table := d.client.Peers
	demand := swarm.Demand{RequestCount: int(response.RecentRequestCount)}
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
			if mode == replicationpb.ModeAwaited {
				need = swarm.Need{Urgency: swarm.Awaited}
			}
			d.addWant(now, l, need, true)
		}
	})
}

func (d *swarmDriver) recordTileLatency(latency time.Duration) {
	d.postEvent(idleEventDelay, func(now time.Duration) { d.scheduler.RecordAwaitedSlice(now, latency) })
}

// takeMessage returns what is queued for reader, or nil. It never waits.
func (d *swarmDriver) takeMessage(reader *peers.Peer) *replicationpb.SwarmMessage {
	if reader == nil || !d.schedulerMu.TryLock() {
		return nil
	}
	message := d.scheduler.TakeMessage(d.client.Peers.GetUptime(), reader)
	d.schedulerMu.Unlock()
	return d.encodeMessage(message)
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
	sender, err := d.client.Peers.DecodePeer(encoded.Wants.GetReader())
	if err != nil {
		return nil, err
	}
	message := swarm.Message{Peer: sender, UrgentCount: int(encoded.UrgentCount)}
	message.Offers = sliceutil.Map(encoded.Offers, func(key uint64) swarm.Key { return swarm.Key(key) })
	if message.Wants, err = encoded.Wants.DecodeRequests(); err != nil {
		return nil, err
	}
	if count := d.queuedMessageCount.Add(1); count > maxQueuedMessageCount {
		d.queuedMessageCount.Add(-1)
		return nil, errkind.Overloaded.Errorf("%d swarm messages are queued, the limit is %d", count-1, maxQueuedMessageCount)
	}
	d.postEvent(0, func(now time.Duration) {
		d.queuedMessageCount.Add(-1)
		d.scheduler.HandleMessage(now, message, d.client.isLocal)
	})
	return &replicationpb.Empty{}, nil
}
