package fusechannel

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPostponedWorkRunsOnceDespiteACollision(t *testing.T) {
	var channel Channel
	var order []string
	const requestID = 7
	channel.Postpone(requestID, func() { order = append(order, "postponed") })
	require.Empty(t, order)
	channel.Postpone(requestID+uint64(len(channel.postponed)), func() { order = append(order, "colliding") })
	channel.runPostponed(requestID)
	channel.runPostponed(requestID)
	require.Equal(t, []string{"colliding", "postponed"}, order)
}
