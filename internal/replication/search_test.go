package replication_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

func TestConcurrentReadsOfLostBlocksShareSearches(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		const readCount = 300
		reader, cachingPeer := c.Peers[1], c.AddPeer()
		time.Sleep(time.Minute)
		startTime := time.Now()
		var reads sync.WaitGroup
		for index := range readCount {
			data, isLost := newRandomBlock(100), index%10 != 0
			if !isLost {
				cachingPeer.Cache.Put(id.HashBlock(data), blockslice.NewWhole(data))
			}
			reads.Go(func() {
				time.Sleep(time.Duration(index) * time.Millisecond)
				if _, err := reader.Service.Get(t.Context(), id.HashBlock(data)); isLost {
					assert.ErrorIs(t, err, errkind.NotFound)
				} else {
					assert.NoError(t, err)
				}
			})
		}
		reads.Wait()
		t.Logf("%.0f searches in %s", sumMetric(t, "searches_total", reader), time.Since(startTime))
		require.Less(t, time.Since(startTime), time.Second)
		require.Less(t, sumMetric(t, "searches_total", reader), 20.0, "the rate limit of the multicasts")
	})
}
