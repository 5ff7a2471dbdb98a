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
	// batchInterval is the longest wait of an event that is not urgent. It collects a burst of prefetches into few requests.
	batchInterval = time.Millisecond
	// maxQueuedMessageCount limits the messages of other peers that wait for the scheduler.
	maxQueuedMessageCount = 256
)

// event changes the scheduler, on the goroutine of its swarmDriver.
type event func(now time.Duration)

// swarmDriver gives a swarm.Scheduler its clock and its network. One goroutine owns the scheduler. It applies all queued
// events, and then plans once.
type swarmDriver struct {
	client    *Client
	scheduler *swarm.Scheduler[*load]

	crowdEndTime       atomic.Int64 // the last result of Scheduler.GetCrowdEndTime
	queuedMessageCount atomic.Int32
	signal             chan struct{}

	mu           sync.Mutex
	events       []event
	batchTimer   *time.Timer
	batchEndTime time.Duration // the uptime at which batchTimer fires, or has fired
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

// postEvent queues e, and never waits. Unless isUrgent, e may stay queued for batchInterval.
func (d *swarmDriver) postEvent(isUrgent bool, e event) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.events = append(d.events, e); isUrgent {
		d.wakeLoop()
	} else if now := d.client.Peers.GetUptime(); now >= d.batchEndTime {
		d.batchEndTime = now + batchInterval
		d.batchTimer.Reset(batchInterval)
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
		now := c.Peers.GetUptime()
		for _, apply := range events {
			apply(now)
		}
		clear(events)
		plan := d.scheduler.GetPlan(now)
		d.crowdEndTime.Store(int64(d.scheduler.GetCrowdEndTime(now)))
		if plan.WakeTime < wakeTime {
			wakeTime = plan.WakeTime
			timer.Reset(wakeTime - now)
		}
		for _, transfer := range plan.Transfers {
			go d.runTransfer(transfer)
		}
		for _, message := range plan.Messages {
			d.sendMessage(message)
		}
	}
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
		ctx, cancel := context.WithTimeout(c.Lifetime, RequestTimeout)
		for remaining := fetches; len(remaining) > 0; remaining = selectUnfinished(remaining) {
			remaining, _ = c.requestBlocks(ctx, fetchTarget{transfer.Source, mode}, remaining) // The scheduler plans the others again.
		}
		hasFailed = len(selectUnfinished(fetches)) > 0
		cancel()
	}
	d.postEvent(true, func(now time.Duration) { d.scheduler.EndTransfer(now, transfer, hasFailed) })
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
	d.postEvent(true, func(now time.Duration) {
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
	d.postEvent(true, func(now time.Duration) {
		for _, l := range loads {
			d.promoteWant(now, l, need)
		}
	})
}

// addPredictions is urgent only for the first call of a burst.
func (d *swarmDriver) addPredictions(predictions []prediction) {
	if len(predictions) == 0 {
		return
	}
	d.mu.Lock()
	previousTime := d.predictionTime
	d.predictionTime = d.client.Peers.GetUptime()
	isFirst := d.predictionTime-previousTime >= batchInterval
	d.mu.Unlock()
	d.postEvent(isFirst, func(now time.Duration) {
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
	d.postEvent(false, func(time.Duration) {
		if d.scheduler.RemoveWant(l.Request); l.err == nil {
			d.scheduler.RecordArrival(l.Hash, l.result)
		}
	})
}

// recordHolderAnswer takes over the loads that a holder has declined to a request in mode.
func (d *swarmDriver) recordHolderAnswer(declined []*load, mode replicationpb.FetchMode, contacts []*replicationpb.Contact) {
	table := d.client.Peers
	readers := slices.DeleteFunc(sliceutil.Map(contacts, table.DecodeOptionalPeer), func(reader *peers.Peer) bool {
		return reader == nil || reader == table.Self || table.IsDown(reader)
	})
	d.postEvent(len(declined)+len(readers) > 0, func(now time.Duration) {
		d.scheduler.RecordHolderAnswer(now, len(declined) > 0, readers)
		for _, l := range declined {
			need := l.need
			if mode == replicationpb.ModeAwaited {
				need = swarm.Need{Urgency: swarm.Awaited}
			}
			d.addWant(now, l, need, true)
		}
	})
}

func (d *swarmDriver) sendMessage(message swarm.Message) {
	wants := replicationpb.NewFetchRequest(message.Wants, 0)
	wants.Reader = d.client.Peers.Self.Encoded
	offers := sliceutil.Map(message.Offers, func(key swarm.Key) uint64 { return uint64(key) })
	_ = d.client.Transport.Send(message.Peer.Address, replicationpb.SwarmMethod, // A neighbor that offers nothing is replaced.
		&replicationpb.SwarmMessage{Wants: wants, UrgentCount: uint32(message.UrgentCount), Offers: offers})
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
	d.postEvent(true, func(now time.Duration) {
		d.queuedMessageCount.Add(-1)
		d.scheduler.HandleMessage(now, message, d.client.isLocal)
	})
	return &replicationpb.Empty{}, nil
}
