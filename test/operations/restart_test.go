package operations

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestPeersRestartAndServeVersionsWithoutTheRing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Peers: 6})
	peer := cluster.Connect("peer1")
	file := saveFile(t, peer, "/scene")
	requireVersionReadable := func(peerName string) {
		result := cluster.Run(peerName, "get", "--version", file.versionID.String())
		require.Zero(t, result.ExitCode, result.Stderr)
		require.True(t, string(file.content) == result.Stdout, "content read on %s", peerName)
	}

	cluster.Kill("ring1", "ring2")
	requireVersionReadable(cluster.AddPeer().Name)
	problem := getStatus(t, peer).Problems[0]
	require.Equal(t, health.Critical, problem.Severity)
	require.Contains(t, problem.Action, "Start or reconnect 1 of ring1, ring2")

	cluster.Kill(getNames(cluster.Nodes)...)
	cluster.Restart(getNames(cluster.GetPeers())...)
	testcluster.WaitUntil(t, func() error {
		if peerCount := getStatus(t, peer).PeerCount; peerCount != 7 {
			return fmt.Errorf("%d peers answer, expected 7", peerCount)
		}
		return nil
	})
	requireVersionReadable("peer2")
	require.Contains(t, cluster.Run("peer2", "status").Stdout, "CRITICAL: No ring member answers")
}

// saveContinuously replaces path through writer and reads each acknowledged version through reader, until ctx ends.
func saveContinuously(ctx context.Context, writer, reader *client.Client, path string, size int, saveCount *atomic.Int64) error {
	var current client.VersionID
	for callContext := context.WithoutCancel(ctx); ctx.Err() == nil; saveCount.Add(1) {
		content := make([]byte, size)
		rand.Read(content)
		info, err := writer.Put(callContext, path, bytes.NewReader(content), client.PutOptions{Replaces: current})
		if err != nil {
			return fmt.Errorf("save %s: %w", path, err)
		}
		current = info.VersionID
		actual, _, err := reader.ReadFile(callContext, path)
		if err != nil {
			return fmt.Errorf("read %s: %w", path, err)
		} else if !bytes.Equal(content, actual) {
			return fmt.Errorf("read of %s differs from its acknowledged version %s", path, current)
		}
	}
	return nil
}

func TestRollingRestartUnderLoadFailsNoCall(t *testing.T) {
	t.Parallel()
	const peerCount = 6
	cluster := testcluster.Start(t, testcluster.Options{Ring: 5, Peers: peerCount})
	writer, reader := cluster.Connect("peer1"), cluster.Connect("peer2")
	loadContext, stopLoad := context.WithCancel(t.Context())
	defer stopLoad()
	load, loadContext := errgroup.WithContext(loadContext)
	var saveCount atomic.Int64
	for index, size := range []int{100, 4 << 10, 40 << 10} {
		load.Go(func() error {
			return saveContinuously(loadContext, writer, reader, fmt.Sprint("/file", index), size, &saveCount)
		})
	}
	for _, name := range append(getNames(cluster.GetRingMembers()), getNames(cluster.GetPeers()[2:])...) {
		cluster.Restart(name)
		waitUntilHealthy(t, writer, peerCount)
		expectedCount := saveCount.Load() + 10
		testcluster.WaitUntil(t, func() error {
			if saveCount.Load() < expectedCount && loadContext.Err() == nil {
				return fmt.Errorf("saves stalled after the restart of %s", name)
			}
			return nil
		})
	}
	stopLoad()
	require.NoError(t, load.Wait())
}
