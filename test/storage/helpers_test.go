// Package storage_test tests garbage collection, checking and full disks on real processes and mounts.
package storage_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// newContent returns incompressible bytes that depend only on seed and size.
func newContent(seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data)
	return data
}

// minimizeCache makes most reads reach a block store, so that no cached copy hides a deleted block.
func minimizeCache(_ string, config *node.Config) {
	if config.Peer != nil {
		config.Peer.MemoryCache, config.Peer.DiskCache = 1<<20, 1<<20
	}
}

func checkFile(path string, expected []byte) error {
	actual, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%s has %d bytes that differ from the expected %d", path, len(actual), len(expected))
	}
	return err
}

func sumPeerMetric(cluster *testcluster.Cluster, name string) (sum float64) {
	for _, peer := range cluster.GetPeers() {
		sum += cluster.GetMetrics(peer.Name)[name]
	}
	return sum
}

// getDiskUsage returns the allocated bytes of the files under directory.
func getDiskUsage(t *testing.T, directory string) (size int64) {
	require.NoError(t, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += info.Sys().(*syscall.Stat_t).Blocks * 512
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}))
	return size
}

// startLoop calls step repeatedly in the background, until stop is called or the test ends.
func startLoop(t *testing.T, step func(ctx context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var loop sync.WaitGroup
	loop.Go(func() {
		for ctx.Err() == nil {
			step(ctx)
		}
	})
	stop = func() {
		cancel()
		loop.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func waitUntilCheckPasses(t *testing.T, peer *client.Client) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		report, err := peer.Check(t.Context(), client.CheckOptions{ReadData: true})
		if err == nil && report.ProblemCount > 0 {
			err = fmt.Errorf("%d problems, the first is %+v", report.ProblemCount, report.Problems[0])
		}
		return err
	})
}

func decodeJSON[T any](t *testing.T, result testcluster.Result, expectedExitCode int) (value T) {
	t.Helper()
	require.Equal(t, expectedExitCode, result.ExitCode, "%s%s", result.Stdout, result.Stderr)
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &value))
	return value
}
