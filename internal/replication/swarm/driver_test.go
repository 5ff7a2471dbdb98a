package swarm_test

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/swarm"
)

const (
	// wantPeriod is the time within which scheduleWants adds and promotes its wants.
	wantPeriod = 2 * time.Second
	// hangDuration is how long a request to a hanging neighbor lasts.
	hangDuration = time.Hour
	// maxStepCount plans without an end are a livelock.
	maxStepCount = 200_000
)

// behavior is how a neighbor answers a request for what it has offered.
type behavior int

const (
	serves behavior = iota
	servesSlowly
	servesSome
	fails
	hangs
	behaviorCount
)

type testNeighbor struct {
	peer     *peers.Peer
	behavior behavior
}

type testWant struct {
	request                blockslice.Request
	isAwaited, isDelivered bool
}

type event struct {
	time time.Duration
	run  func()
}

// driver calls a Scheduler as package fetch does, with neighbors and holders that its seed decides.
type driver struct {
	t         *testing.T
	random    *rand.Rand
	scheduler *swarm.Scheduler[*testWant]
	now       time.Duration
	events    []event // by time

	neighbors                           []testNeighbor
	lossProbability, declineProbability float64

	wants                           []*testWant
	transferCount, neighborHitCount int
}

func newDriver(t *testing.T, seed uint64) *driver {
	random := rand.New(rand.NewPCG(seed, 0))
	d := &driver{t: t, scheduler: swarm.NewScheduler[*testWant](&peers.Peer{}, rand.New(rand.NewPCG(seed, 1))),
		random: random, lossProbability: float64(random.IntN(5)) / 4, declineProbability: 0.9 * random.Float64()}
	commonBehavior, commonShare := behavior(random.IntN(int(behaviorCount))), float64(random.IntN(3))/2
	for range random.IntN(30) {
		added := testNeighbor{&peers.Peer{}, behavior(random.IntN(int(behaviorCount)))}
		if random.Float64() < commonShare {
			added.behavior = commonBehavior
		}
		d.neighbors = append(d.neighbors, added)
	}
	return d
}

// newRequest returns the request for a new whole block. A size of 0 is unknown.
func newRequest(random *rand.Rand, size int) (request blockslice.Request) {
	for offset := 0; offset < len(request.Hash); offset += 8 {
		binary.BigEndian.PutUint64(request.Hash[offset:], random.Uint64())
	}
	request.BlockSize = size
	return request
}

func (d *driver) drawDuration(limit time.Duration) time.Duration {
	return 1 + time.Duration(d.random.Int64N(int64(limit)))
}

func (d *driver) scheduleEvent(delay time.Duration, run func()) {
	index := sort.Search(len(d.events), func(index int) bool { return d.events[index].time > d.now+delay })
	d.events = slices.Insert(d.events, index, event{d.now + delay, run})
}

func (d *driver) addWant(need swarm.Need) *testWant {
	w := &testWant{request: newRequest(d.random, []int{0, 100, 8 << 10, blockslice.MaxBlockSize}[d.random.IntN(4)]), isAwaited: need.Urgency == swarm.Awaited}
	if w.request.BlockSize == blockslice.MaxBlockSize && d.random.IntN(4) == 0 {
		w.request.Leaves = blockslice.LeafSet(d.random.Uint64())
	}
	d.wants = append(d.wants, w)
	d.scheduler.AddWant(d.now, w.request, w, need, d.random.IntN(10) == 0)
	return w
}

// scheduleWants adds count wants in bursts. Some are promoted later, and some are also wants of a neighbor.
func (d *driver) scheduleWants(count int) {
	for range count {
		d.scheduleEvent(d.drawDuration(wantPeriod/2).Truncate(wantPeriod/20), func() {
			need := swarm.PredictNeed(d.random.Int64N(16 << 20))
			if d.random.IntN(8) == 0 {
				need = swarm.Need{Urgency: swarm.Awaited}
			}
			w := d.addWant(need)
			if len(d.neighbors) > 0 && d.random.IntN(4) == 0 {
				message := swarm.Message{Peer: d.drawNeighbor(), Wants: []blockslice.Request{w.request}}
				d.scheduler.HandleMessage(d.now, message, func(blockslice.Request) bool { return false })
			}
			if d.random.IntN(4) == 0 {
				d.scheduleEvent(d.drawDuration(wantPeriod/2), func() {
					w.isAwaited = true
					d.scheduler.Promote(d.now, w.request, swarm.Need{Urgency: swarm.Awaited})
				})
			}
		})
	}
}

func (d *driver) drawNeighbor() *peers.Peer { return d.neighbors[d.random.IntN(len(d.neighbors))].peer }

func (d *driver) runUntilIdle() { d.runUntil(swarm.Never) }

// runUntil takes a plan only after an event or at the last WakeTime, so a missing wake-up strands a want.
func (d *driver) runUntil(endTime time.Duration) {
	for range maxStepCount {
		plan := d.scheduler.GetPlan(d.now)
		if plan.WakeTime <= d.now {
			d.t.Fatalf("WakeTime is %s, expected a time after %s", plan.WakeTime, d.now)
		}
		for _, transfer := range plan.Transfers {
			d.startTransfer(transfer)
		}
		for _, message := range plan.Messages {
			d.answerMessage(message)
		}
		switch {
		case len(d.events) > 0 && d.events[0].time <= min(plan.WakeTime, endTime):
			next := d.events[0]
			d.now, d.events = next.time, d.events[1:]
			next.run()
		case plan.WakeTime < endTime:
			d.now = plan.WakeTime
		default:
			return
		}
	}
	d.t.Fatalf("the scheduler is still busy after %d plans, at %s", maxStepCount, d.now)
}

// answerMessage has the neighbor offer every want, unless a message is lost.
func (d *driver) answerMessage(message swarm.Message) {
	answer := swarm.Message{Peer: message.Peer}
	for _, request := range message.Wants {
		answer.Offers = append(answer.Offers, swarm.GetKey(request))
	}
	if len(answer.Offers) > 0 && d.random.Float64() >= d.lossProbability {
		d.scheduleEvent(d.drawDuration(10*time.Millisecond), func() { d.scheduler.HandleMessage(d.now, answer, nil) })
	}
}

func (d *driver) deliverWant(w *testWant) {
	w.isDelivered = true
	d.scheduler.RemoveWant(w.request)
	d.scheduler.RecordArrival(w.request.Hash, blockslice.NewWhole([]byte{1}))
}

func (d *driver) startTransfer(transfer *swarm.Transfer[*testWant]) {
	d.transferCount++
	require.NotEmpty(d.t, transfer.Items)
	require.False(d.t, slices.ContainsFunc(transfer.Items, func(w *testWant) bool { return w == nil || w.isDelivered }), "a removed want is requested")
	latency := d.drawDuration(50 * time.Millisecond)
	if transfer.Source == nil {
		d.scheduleEvent(latency, func() { d.endHolderTransfer(transfer) })
		return
	}
	d.answerMessage(transfer.Message)
	behavior := d.neighbors[slices.IndexFunc(d.neighbors, func(n testNeighbor) bool { return n.peer == transfer.Source })].behavior
	switch behavior {
	case servesSlowly:
		latency = d.drawDuration(10 * time.Second)
	case hangs:
		latency = hangDuration
	default:
	}
	d.scheduleEvent(latency, func() {
		for _, w := range transfer.Items {
			if behavior <= servesSlowly || behavior == servesSome && d.random.IntN(2) == 0 {
				d.neighborHitCount++
				d.deliverWant(w)
			}
		}
		d.scheduler.EndTransfer(d.now, transfer, slices.ContainsFunc(transfer.Items, func(w *testWant) bool { return !w.isDelivered }))
	})
}

func (d *driver) endHolderTransfer(transfer *swarm.Transfer[*testWant]) {
	var readers []*peers.Peer
	for range min(len(d.neighbors), swarm.NamedReaderCount) {
		readers = append(readers, d.drawNeighbor())
	}
	hasDeclined := !transfer.MustServe && d.random.Float64() < d.declineProbability
	d.scheduler.RecordHolderAnswer(d.now, hasDeclined, swarm.Demand{Readers: readers})
	for _, w := range transfer.Items {
		if !hasDeclined {
			d.deliverWant(w)
		} else if !w.isDelivered {
			d.scheduler.AddWant(d.now, w.request, w, swarm.Need{Delay: time.Second}, true)
		}
	}
	d.scheduler.EndTransfer(d.now, transfer, false)
}
