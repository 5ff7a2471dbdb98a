package swarm_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/swarm"
)

const (
	seedCount = 40
	// maxAwaitedDelay is far below hangDuration, and above the time in which every neighbor is tried in turn.
	maxAwaitedDelay = 30 * time.Second
)

func runSeeds(t *testing.T, test func(*testing.T, *driver)) {
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { test(t, newDriver(t, seed)) })
	}
}

func TestEveryWantIsDelivered(t *testing.T) {
	neighborHitCount := 0
	runSeeds(t, func(t *testing.T, d *driver) {
		d.scheduleWants(200)
		d.runUntilIdle()
		for index, w := range d.wants {
			require.True(t, w.isDelivered, "want %d", index)
		}
		neighborHitCount += d.neighborHitCount
	})
	require.Positive(t, neighborHitCount)
}

func TestAwaitedWantIsDeliveredInBoundedTime(t *testing.T) {
	runSeeds(t, func(t *testing.T, d *driver) {
		d.declineProbability = 1
		d.scheduleWants(200)
		d.runUntil(wantPeriod + maxAwaitedDelay)
		for index, w := range d.wants {
			require.True(t, w.isDelivered || !w.isAwaited, "want %d", index)
		}
	})
}

// No other want causes a plan, so the scheduler must wake itself for each late transfer.
func TestLoneAwaitedWantPassesHangingNeighbors(t *testing.T) {
	runSeeds(t, func(t *testing.T, d *driver) {
		w := d.addWant(swarm.Need{Urgency: swarm.Awaited})
		for index, n := range d.neighbors {
			d.neighbors[index].behavior = hangs
			d.scheduler.HandleMessage(0, swarm.Message{Peer: n.peer, Offers: []swarm.Key{swarm.GetKey(w.request)}}, nil)
		}
		d.runUntil(maxAwaitedDelay)
		require.True(t, w.isDelivered)
	})
}

func TestOnlyWantsInACrowdWaitForOffers(t *testing.T) {
	for _, need := range []swarm.Need{{Delay: time.Second}, {Urgency: swarm.Due}, {Urgency: swarm.Awaited}} {
		for requestCount, expectsWait := range map[int]bool{0: false, 3: false, 100: true} {
			d := newDriver(t, 0)
			d.scheduler.RecordHolderAnswer(0, false, swarm.Demand{Readers: []*peers.Peer{{}}, RequestCount: requestCount})
			d.scheduler.AddWant(0, newRequest(d.random, blockslice.MaxBlockSize), nil, need, false)
			require.Equal(t, expectsWait, len(d.scheduler.GetPlan(0).Transfers) == 0, "need %v, %d requests", need, requestCount)
		}
	}
}

func TestPredictionsYieldToDelayedTiles(t *testing.T) {
	countStartedBlocks := func(tileLatency time.Duration) int {
		d := newDriver(t, 0)
		d.scheduler.RecordAwaitedSlice(0, 3*time.Millisecond)
		for range 20 {
			d.scheduler.RecordAwaitedSlice(0, tileLatency)
			d.scheduler.AddWant(0, newRequest(d.random, blockslice.MaxBlockSize), nil, swarm.Need{Delay: time.Second}, false)
		}
		return len(d.scheduler.GetPlan(0).Transfers)
	}
	require.Equal(t, 16, countStartedBlocks(3*time.Millisecond))
	require.Equal(t, 1, countStartedBlocks(20*time.Millisecond))
}

// measureSmallestBudget returns the number of small blocks that d starts at once after a long series of slow transfers.
// The budget is then at its lower limit, so the result differs between schedulers only by their bytes in flight.
func measureSmallestBudget(d *driver) (blockCount int) {
	d.now += time.Hour
	for index := range 1000 {
		request, latency := newRequest(d.random, blockslice.MaxBlockSize), 250*time.Millisecond
		if index%25 == 0 { // Without a fast transfer in each period, the slow ones would become the least latency.
			latency = time.Millisecond
		}
		d.scheduler.AddWant(d.now, request, nil, swarm.Need{Urgency: swarm.Awaited}, false)
		transfers := d.scheduler.GetPlan(d.now).Transfers
		require.Len(d.t, transfers, 1)
		d.scheduler.RemoveWant(request)
		d.now += latency
		d.scheduler.EndTransfer(d.now, transfers[0], false)
	}
	const wantCount = 4096
	d.now += time.Hour
	for range wantCount {
		d.scheduler.AddWant(d.now, newRequest(d.random, 4<<10), nil, swarm.Need{Delay: time.Second}, false)
	}
	for _, transfer := range d.scheduler.GetPlan(d.now).Transfers {
		blockCount += len(transfer.Items)
	}
	require.Less(d.t, blockCount, wantCount)
	return blockCount
}

func TestBytesInFlightReturnToZero(t *testing.T) {
	expectedCount := measureSmallestBudget(newDriver(t, 0))
	require.Positive(t, expectedCount)
	runSeeds(t, func(t *testing.T, d *driver) {
		d.scheduleWants(200)
		d.runUntilIdle()
		for _, n := range d.neighbors {
			d.now += time.Hour
			request := newRequest(d.random, blockslice.MaxBlockSize)
			d.scheduler.RecordHolderAnswer(d.now, false, swarm.Demand{Readers: []*peers.Peer{n.peer}})
			d.scheduler.AddWant(d.now, request, nil, swarm.Need{Delay: time.Second}, false)
			d.scheduler.HandleMessage(d.now, swarm.Message{Peer: n.peer, Offers: []swarm.Key{swarm.GetKey(request)}}, nil)
			transfers := d.scheduler.GetPlan(d.now).Transfers
			require.Len(t, transfers, 1)
			require.Same(t, n.peer, transfers[0].Source, "a neighbor is used again after its transfers have ended")
			d.scheduler.RemoveWant(request)
			d.scheduler.EndTransfer(d.now+time.Millisecond, transfers[0], false)
		}
		require.Equal(t, expectedCount, measureSmallestBudget(d))
	})
}

func getLiveHeapBytes() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The clock stands still and no plan is taken, so nothing expires or is sent.
func TestMemoryIsBoundedWhateverNeighborsSend(t *testing.T) {
	const messageSize, warmUpCount, messageCount = 1000, 100, 500
	random, sender := rand.New(rand.NewPCG(1, 0)), &peers.Peer{}
	for name, flood := range map[string]struct {
		isCached, hasNewSenders bool
		editRequest             func(*blockslice.Request)
	}{
		"new blocks":    {},
		"cached blocks": {isCached: true},
		"new senders":   {isCached: true, hasNewSenders: true},
		"slices of a block": {editRequest: func(request *blockslice.Request) {
			*request = blockslice.Request{BlockSize: blockslice.MaxBlockSize, Leaves: blockslice.LeafSet(random.Uint64())}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			scheduler := swarm.NewScheduler[int](&peers.Peer{}, rand.New(rand.NewPCG(1, 1)))
			initialBytes, warmBytes := getLiveHeapBytes(), 0
			for messageIndex := range messageCount {
				message := swarm.Message{Peer: sender, UrgentCount: random.IntN(2 * messageSize)}
				if flood.hasNewSenders {
					message.Peer = &peers.Peer{}
				}
				for range messageSize {
					request := newRequest(random, 0)
					if flood.editRequest != nil {
						flood.editRequest(&request)
					}
					message.Wants, message.Offers = append(message.Wants, request), append(message.Offers, swarm.Key(random.Uint64()))
				}
				scheduler.HandleMessage(0, message, func(blockslice.Request) bool { return flood.isCached })
				if messageIndex == warmUpCount {
					warmBytes = getLiveHeapBytes() - initialBytes
				}
			}
			require.Less(t, getLiveHeapBytes()-initialBytes, 2*warmBytes+1<<20)
			runtime.KeepAlive(scheduler)
		})
	}
}

func TestMessagesStayWithinTheirLimit(t *testing.T) {
	d := newDriver(t, 0)
	source := &peers.Peer{}
	d.scheduler.RecordHolderAnswer(0, false, swarm.Demand{Readers: []*peers.Peer{source}})
	incoming := swarm.Message{Peer: source}
	for range 2*swarm.MaxMessageCount + 1 {
		d.scheduler.AddWant(0, newRequest(d.random, 1), nil, swarm.Need{Delay: time.Second}, false)
		incoming.Wants = append(incoming.Wants, newRequest(d.random, 1))
	}
	d.scheduler.HandleMessage(0, incoming, func(blockslice.Request) bool { return true })
	messages := d.scheduler.GetPlan(time.Second).Messages
	require.NotEmpty(t, messages)
	for _, message := range messages {
		require.LessOrEqual(t, max(len(message.Wants), len(message.Offers)), swarm.MaxMessageCount)
	}
}

func TestFewReadersMakeNoSmallOrAwaitedBlockWait(t *testing.T) {
	d := newDriver(t, 0)
	for range 10 {
		d.scheduler.RecordHolderAnswer(0, true, swarm.Demand{Readers: []*peers.Peer{{}}, RequestCount: 4})
	}
	require.Zero(t, d.scheduler.GetCrowdEndTime(0))
	d.scheduler.AddWant(0, newRequest(d.random, blockslice.MaxBlockSize), nil, swarm.Need{Urgency: swarm.Due}, false)
	require.Empty(t, d.scheduler.GetPlan(0).Transfers, "a large prediction waits for offers")
	d.scheduler.AddWant(0, newRequest(d.random, blockslice.MaxBlockSize), nil, swarm.Need{Urgency: swarm.Awaited}, false)
	d.scheduler.AddWant(0, newRequest(d.random, 4<<10), nil, swarm.Need{Urgency: swarm.Due}, false)
	require.Len(t, d.scheduler.GetPlan(0).Transfers, 2)
}

func TestLargeCrowdOutlastsAFewAnswersWithoutDemand(t *testing.T) {
	scheduler := newDriver(t, 0).scheduler
	scheduler.RecordHolderAnswer(0, true, swarm.Demand{Readers: []*peers.Peer{{}}, RequestCount: 8})
	for answerCount := 1; answerCount <= 16; answerCount++ {
		require.Positive(t, scheduler.GetCrowdEndTime(0), "before answer %d", answerCount)
		scheduler.RecordHolderAnswer(0, false, swarm.Demand{})
	}
	require.Zero(t, scheduler.GetCrowdEndTime(0), "a lone reader waits for no offers")
}

func TestSteadyUrgentOffersAreBatchedOutsideACrowd(t *testing.T) {
	d, reader, messageCount, offerCount := newDriver(t, 0), &peers.Peer{}, 0, 0
	for now := time.Millisecond; now <= 2*time.Second; now += time.Millisecond {
		want := swarm.Message{Peer: reader, Wants: []blockslice.Request{newRequest(d.random, blockslice.MaxBlockSize)}, UrgentCount: 1}
		d.scheduler.HandleMessage(now, want, func(blockslice.Request) bool { return true })
		for _, message := range d.scheduler.GetPlan(now).Messages {
			messageCount, offerCount = messageCount+1, offerCount+len(message.Offers)
		}
		if now == 20*time.Millisecond {
			require.Equal(t, 20, messageCount, "a short burst is not delayed")
		}
	}
	require.Less(t, messageCount, 300)
	offerCount += len(d.scheduler.TakeMessage(2*time.Second, reader).Offers)
	require.Equal(t, 2000, offerCount)
}
