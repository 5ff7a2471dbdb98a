package upload

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/replication/peers"
)

func TestTailLatencyNeedsThreePeersAndDecays(t *testing.T) {
	var tail tailLatency
	first, second, third := new(peers.Peer), new(peers.Peer), new(peers.Peer)
	for range 10 {
		tail.recordUnnecessaryHedge(first, 400*time.Millisecond, 0)
		tail.recordUnnecessaryHedge(second, 80*time.Millisecond, 0)
	}
	require.Zero(t, tail.getDelay(0))
	tail.recordUnnecessaryHedge(third, 100*time.Millisecond, 0)
	require.Equal(t, 240*time.Millisecond, tail.getDelay(0))
	require.Equal(t, 60*time.Millisecond, tail.getDelay(2*tailHalfLife))

	tail.recordUnnecessaryHedge(first, maxTailDelay, 0)
	tail.recordUnnecessaryHedge(second, maxTailDelay, time.Hour)
	tail.recordUnnecessaryHedge(third, maxTailDelay, time.Hour)
	require.Zero(t, tail.getDelay(time.Hour), "the first sample has expired")
	tail.recordUnnecessaryHedge(first, maxTailDelay, time.Hour)
	require.Equal(t, maxTailDelay, tail.getDelay(time.Hour))
}

func TestTailLatencyIgnoresAnswersAfterAPause(t *testing.T) {
	var tail tailLatency
	for range tailPeerCount {
		tail.recordUnnecessaryHedge(new(peers.Peer), 2*maxTailDelay, 0)
	}
	require.Zero(t, tail.getDelay(0))
}
