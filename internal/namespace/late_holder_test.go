package namespace_test

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The holders take turns at delaying their messages.
func TestFrequentOverwritesDoNotWaitForALateHolder(t *testing.T) {
	const fileCount, roundCount, saveGap, pause = 16, 100, 16 * time.Millisecond, 200 * time.Millisecond
	runOnCluster(t, 20, func(t *testing.T, cluster *namespacetest.Cluster) {
		writer := cluster.Namespaces[0]
		time.Sleep(time.Minute)
		require.NoError(t, cluster.Peers[0].Service.LoadLocations(t.Context()))
		var files []id.Identity
		for index := range fileCount {
			files = append(files, createNode(t, writer, fmt.Sprint("file", index), newFile).Identity)
		}
		go func() {
			goroutine.Sleep(t.Context(), 3*fileCount*saveGap) // The saves are then frequent, and steered.
			for index := 0; t.Context().Err() == nil; index++ {
				holder := cluster.Peers[1+index%(len(cluster.Peers)-1)]
				holder.Endpoint.SetDelay(pause)
				goroutine.Sleep(t.Context(), pause)
				holder.Endpoint.SetDelay(0)
				goroutine.Sleep(t.Context(), pause) // for its last messages
			}
		}()
		newContent := func(round int) version.Content {
			return version.NewInlineContent(bytes.Repeat([]byte{byte(round)}, 4096))
		}
		var mutex sync.Mutex
		var latencies []time.Duration
		var savedHashes []id.Hash
		var writers sync.WaitGroup
		for _, file := range files {
			time.Sleep(saveGap)
			writers.Go(func() {
				for round := range roundCount {
					startTime := time.Now()
					change, _, err := writer.Tree.Update(t.Context(), func(change *tree.Change) error {
						node, err := change.Load(t.Context(), file)
						if change.WaitsForBlocks = true; err == nil { // as beside a loaded leader, which takes no receipts
							change.Modify(node).Content = newContent(round)
						}
						return err
					})
					if !assert.NoError(t, err) {
						return
					}
					mutex.Lock()
					latencies, savedHashes = append(latencies, time.Since(startTime)), append(savedHashes, id.Hash(change.GetResult(file).Pointer.Version))
					mutex.Unlock()
					time.Sleep(fileCount*saveGap - time.Since(startTime))
				}
			})
		}
		writers.Wait()

		slices.Sort(latencies)
		slowCount := len(sliceutil.Filter(latencies, func(latency time.Duration) bool { return latency >= pause }))
		t.Logf("p50 %s, p99 %s, %d slow saves", latencies[len(latencies)/2], latencies[len(latencies)*99/100], slowCount)
		require.Less(t, slowCount, len(latencies)/200)
		holders, err := cluster.Peers[1].Service.FindHolders(t.Context(), savedHashes)
		require.NoError(t, err)
		for _, contacts := range holders {
			require.GreaterOrEqual(t, len(contacts), 3)
		}
		for index := range fileCount {
			root := resolveNode(t, cluster.Namespaces[1], fmt.Sprint("/file", index)).Root
			require.True(t, root.Content.Equal(newContent(roundCount-1)))
			require.EqualValues(t, roundCount+1, root.Sequence, "each save is applied once")
		}
	})
}
