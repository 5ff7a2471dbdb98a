package coordinator

import (
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	return listener
}

func newOptions(coordinator net.Listener, index, count int) Options {
	return Options{
		RunName: "test", Index: index, Count: count, Name: fmt.Sprint("member", index), CoordinatorAddress: coordinator.Addr().String(),
		JoinTimeout: time.Minute, SilenceTimeout: time.Minute, PrintProgress: func(string, ...any) {},
	}
}

// runMembers joins count members, and calls run for each. The function that it passes disconnects the member.
func runMembers(t *testing.T, count int, configure func(*Options), run func(g *Group, disconnect func())) {
	coordinator := listen(t)
	var members errgroup.Group
	for index := range count {
		listener, options := coordinator, newOptions(coordinator, index, count)
		if index > 0 {
			listener = listen(t)
		}
		configure(&options)
		ctx, disconnect := context.WithCancel(t.Context())
		t.Cleanup(disconnect)
		members.Go(func() error {
			g, err := Join(ctx, listener, options)
			if err == nil {
				run(g, disconnect)
			}
			return err
		})
	}
	require.NoError(t, members.Wait())
}

func TestEachMemberGetsItsOwnReply(t *testing.T) {
	const count = 50
	runMembers(t, count, func(*Options) {}, func(g *Group, _ func()) {
		reply, err := Exchange(t.Context(), g, g.Name, func(names map[int]string) func(int) string {
			return func(index int) string { return names[(index+1)%count] }
		})
		assert.NoError(t, err)
		assert.Equal(t, g.Members[g.GetSuccessor(1)].Name, reply)
		assert.Len(t, g.MemberIndexes, count)
	})
}

func TestBarrierContinuesWithoutAKilledMember(t *testing.T) {
	runMembers(t, 4, func(*Options) {}, func(g *Group, disconnect func()) {
		if g.Index == 2 {
			disconnect()
			return
		}
		assert.NoError(t, g.WaitForMembers(t.Context()))
		assert.Equal(t, []int{0, 1, 3}, g.MemberIndexes)
		assert.NotEqual(t, 2, g.GetSuccessor(1))
	})
}

func TestBarrierDropsAPausedMemberAndWaitsForABusyOne(t *testing.T) {
	const silenceTimeout = 2 * time.Second
	barrierEnded := make(chan struct{})
	runMembers(t, 3, func(options *Options) { options.SilenceTimeout = silenceTimeout }, func(g *Group, _ func()) {
		switch g.Index {
		case 0:
			defer close(barrierEnded)
		case 1:
			time.Sleep(silenceTimeout * 3 / 2)
		case 2:
			g.connections[0].mutex.Lock() // No heartbeat is sent meanwhile.
			<-barrierEnded
			g.connections[0].mutex.Unlock()
			assert.ErrorContains(t, g.WaitForMembers(t.Context()), "continued without member2")
			return
		}
		assert.NoError(t, g.WaitForMembers(t.Context()))
		assert.Equal(t, []int{0, 1}, g.MemberIndexes)
	})
}

func TestRunStartsWithoutAMemberThatNeverJoins(t *testing.T) {
	listener := listen(t)
	options := newOptions(listener, 0, 2)
	options.JoinTimeout = time.Millisecond
	g, err := Join(t.Context(), listener, options)
	require.NoError(t, err)
	require.Equal(t, []int{0}, g.MemberIndexes)
	require.Contains(t, g.DropReasons[1], "did not join")
}

func TestMemberRetriesUntilTheCoordinatorStarts(t *testing.T) {
	coordinator, listener := listen(t), listen(t)
	var member errgroup.Group
	member.Go(func() error {
		_, err := Join(t.Context(), listener, newOptions(coordinator, 1, 2))
		return err
	})
	firstAttempt, err := coordinator.Accept()
	require.NoError(t, err)
	require.NoError(t, firstAttempt.Close())
	g, err := Join(t.Context(), coordinator, newOptions(coordinator, 0, 2))
	require.NoError(t, err)
	require.NoError(t, member.Wait())
	require.Equal(t, []int{0, 1}, g.MemberIndexes)
}

func TestMemberWithOtherSettingsIsRefused(t *testing.T) {
	coordinator := listen(t)
	go func() { _, _ = Join(t.Context(), coordinator, newOptions(coordinator, 0, 2)) }()
	options := newOptions(coordinator, 1, 2)
	options.Settings = "rate 5"
	_, err := Join(t.Context(), listen(t), options)
	require.ErrorContains(t, err, "it has 2 mounts with rate 5")
}

func TestStreamReachesItsMember(t *testing.T) {
	received := make(chan string, 2)
	runMembers(t, 2, func(options *Options) {
		name := options.Name
		options.HandleStream = func(decoder *gob.Decoder) {
			var sender string
			assert.NoError(t, decoder.Decode(&sender))
			received <- sender + " to " + name
		}
	}, func(g *Group, _ func()) {
		if encoder, err := g.DialStream(t.Context(), g.GetSuccessor(1)); assert.NoError(t, err) {
			assert.NoError(t, encoder.Encode(g.Name))
		}
	})
	require.ElementsMatch(t, []string{"member0 to member1", "member1 to member0"}, []string{<-received, <-received})
}

func TestSourceSendsExactlyTheRequestedBytes(t *testing.T) {
	runMembers(t, 2, func(*Options) {}, func(g *Group, _ func()) {
		const byteCount = 3*tcpBufferSize + 5
		if c, err := g.dialMember(t.Context(), g.GetSuccessor(1), bytesRequest); assert.NoError(t, err) {
			assert.NoError(t, c.send(int64(byteCount)))
			receivedCount, err := io.Copy(io.Discard, c.Conn)
			assert.NoError(t, err)
			assert.EqualValues(t, byteCount, receivedCount)
		}
		_, err := g.MeasureTCP(t.Context(), byteCount, time.Minute)
		assert.NoError(t, err)
		_, err = g.MeasureTCP(t.Context(), 1<<50, time.Millisecond)
		assert.ErrorContains(t, err, "timeout")
	})
}
