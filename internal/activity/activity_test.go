package activity

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay"
)

// fakeNode delivers each multicast twice to every node, as a failed delegate can.
type fakeNode struct {
	name     string
	nodes    *[]*fakeNode
	handlers map[string]overlay.MulticastHandler
}

func (n *fakeNode) HandleMulticast(topic string, handler overlay.MulticastHandler) {
	n.handlers[topic] = handler
}

func (n *fakeNode) MulticastToAll(ctx context.Context, topic string, payload []byte) (overlay.MulticastResult, error) {
	result := overlay.MulticastResult{ReachedCount: len(*n.nodes), IsComplete: true}
	for _, node := range *n.nodes {
		node.handlers[topic](ctx, payload)
		if reply := node.handlers[topic](ctx, payload); reply != nil {
			result.Replies = append(result.Replies, overlay.Reply{Contact: overlay.Contact{Name: node.name}, Payload: reply})
		}
	}
	return result, nil
}

func newRecorders(count int) (recorders []*Recorder) {
	nodes := new([]*fakeNode)
	for index := range count {
		node := &fakeNode{name: fmt.Sprint("peer", index+1), nodes: nodes, handlers: map[string]overlay.MulticastHandler{}}
		*nodes = append(*nodes, node)
		recorders = append(recorders, NewRecorder(node))
	}
	return recorders
}

func TestMeasureSumsPeersAndKeepsBusyPaths(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorders := newRecorders(3)
		recorders[0].Record(Read, "/before", 1)
		time.AfterFunc(time.Second, func() {
			for index := range 3 * maxPathCount {
				recorders[0].Record(Lookup, fmt.Sprint("/cold/", index), 0)
			}
			for range 10 {
				recorders[0].Record(Read, "/hot", 100)
				recorders[1].Record(Write, "/hot", 50)
			}
			require.LessOrEqual(t, len(recorders[0].windows), 1)
		})
		measurement, err := recorders[2].Measure(t.Context(), 2*time.Second)
		require.NoError(t, err)
		require.True(t, measurement.IsComplete)
		require.Equal(t, Rate{Name: "/hot", Operations: 10, ReadBytes: 500, WrittenBytes: 250, WorkstationCount: 2}, measurement.Paths[0])
		require.Len(t, measurement.Paths, MaxPathLimit)
		require.Len(t, measurement.Workstations, 3)
		require.Equal(t, Rate{Name: "peer1", Operations: (3*maxPathCount + 10) / 2, ReadBytes: 500, WorkstationCount: 1}, measurement.Workstations[0])

		recorders[0].Record(Read, "/after", 1)
		require.False(t, recorders[0].IsRecording())
	})
}

func TestWindowCountIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := newRecorders(1)[0]
		results := make(chan bool)
		for range maxWindowCount + 1 {
			go func() {
				measurement, err := recorder.Measure(t.Context(), time.Second)
				results <- err == nil && measurement.IsComplete
			}()
		}
		completeCount := 0
		for range maxWindowCount + 1 {
			if <-results {
				completeCount++
			}
		}
		require.Equal(t, maxWindowCount, completeCount)

		measurement, err := recorder.Measure(t.Context(), time.Second)
		require.NoError(t, err)
		require.True(t, measurement.IsComplete, "collected windows must give way")
		_, err = recorder.Measure(t.Context(), time.Hour)
		require.ErrorIs(t, err, errkind.Invalid)
	})
}
