package history

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestHistoryOfKilledClientHasItsPendingChanges(t *testing.T) {
	directory := t.TempDir()
	recorder, err := NewRecorder(directory, "peer1", new(Clock))
	require.NoError(t, err)
	completed := recorder.Begin(Operation{Kind: Swap, Key: "a", Value: 2})
	pending := recorder.Begin(Operation{Kind: Swap, Key: "b", Value: 3, Call: completed.Call + 1})
	recorder.Begin(Operation{Kind: Read, Key: "c"})
	recorder.End(completed, Succeeded)
	_, err = recorder.file.WriteString(`{"id":4,"cli`)
	require.NoError(t, err)
	require.NoError(t, recorder.Close())

	operations, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, []*Operation{completed, pending}, operations)
	require.Equal(t, Unknown, operations[1].Outcome)
}

func TestRemoteClockBoundsTheReferenceTime(t *testing.T) {
	connection, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	defer connection.Close()
	go func() { _ = ServeClock(connection) }()
	clock, err := DialClock(t.Context(), connection.LocalAddr().String())
	require.NoError(t, err)
	before := readLocalTime()
	earliest, latest := clock.GetBounds()
	require.LessOrEqual(t, earliest, readLocalTime())
	require.GreaterOrEqual(t, latest, before)
}

func TestBoundsIncludeRoundTripAndDrift(t *testing.T) {
	sample := clockSample{sendTime: 0, referenceTime: time.Hour, receiveTime: time.Second}
	earliest, latest := sample.getBounds(5 * time.Second)
	require.Equal(t, time.Hour+4*time.Second-time.Millisecond, earliest)
	require.Equal(t, time.Hour+5*time.Second+time.Millisecond, latest)
}
