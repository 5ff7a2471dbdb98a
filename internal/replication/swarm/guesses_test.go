package swarm_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/swarm"
)

// guessCounts are the requests and messages with which a reader got its roots.
type guessCounts struct {
	requestCount, holderBlockCount, messageCount, roundTripCount int
}

// fetchRoots wants 1,000 roots from sourceCount named sources, of which the last completeCount have all, and the others none.
func fetchRoots(sourceCount, completeCount int) (counts guessCounts) {
	random := rand.New(rand.NewPCG(1, 0))
	scheduler, isComplete := swarm.NewScheduler[blockslice.Request](&peers.Peer{}, random), map[*peers.Peer]bool{nil: true}
	for index := range sourceCount {
		source := &peers.Peer{}
		isComplete[source] = index >= sourceCount-completeCount
		scheduler.RecordHolderAnswer(0, false, swarm.Demand{Readers: []*peers.Peer{source}})
	}
	for range 1000 {
		request := newRequest(random, 0)
		scheduler.AddWant(0, request, request, swarm.Need{Urgency: swarm.Due}, false)
	}
	for now := time.Duration(0); ; counts.roundTripCount++ {
		plan := scheduler.GetPlan(now)
		if len(plan.Transfers) == 0 {
			return counts
		}
		now, counts.messageCount = now+3*time.Millisecond, counts.messageCount+len(plan.Messages)
		for _, transfer := range plan.Transfers {
			if counts.requestCount++; transfer.Source == nil {
				counts.holderBlockCount += len(transfer.Items)
			}
			for _, request := range transfer.Items {
				if isComplete[transfer.Source] {
					scheduler.RemoveWant(request)
				}
			}
			scheduler.EndTransfer(now, transfer, !isComplete[transfer.Source])
		}
	}
}

func TestRootsComeInBundlesFromTheOneSourceThatHasThem(t *testing.T) {
	counts := fetchRoots(3, 1)
	require.Zero(t, counts.holderBlockCount)
	require.Zero(t, counts.messageCount)
	require.LessOrEqual(t, counts.requestCount, 25)
}

func TestSourcesWithoutTheRootsCostAtMostTwoRoundTrips(t *testing.T) {
	counts := fetchRoots(6, 0)
	require.Equal(t, 1000, counts.holderBlockCount)
	require.LessOrEqual(t, counts.roundTripCount, fetchRoots(0, 0).roundTripCount+2)
}
