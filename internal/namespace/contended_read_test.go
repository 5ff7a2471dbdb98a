package namespace_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
)

func TestContendedReadsFollowEveryAcknowledgedCreate(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, cluster *namespacetest.Cluster) {
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		var writers sync.WaitGroup
		answerCounts, readCounts := make([]int, len(cluster.Namespaces)), make([]int, len(cluster.Namespaces))
		for peerIndex, peer := range cluster.Namespaces {
			writers.Go(func() {
				for serial := 0; ctx.Err() == nil; serial++ {
					entry := namespace.Entry{Directory: directory, Name: fmt.Sprint(peerIndex, ".", serial)}
					if before, isUnused := peer.ReadContendedDirectory(t.Context(), directory, entry.Name); before.Exists() {
						assert.True(t, isUnused)
					}
					created, err := peer.Create(t.Context(), superuser, entry, newFile)
					assert.NoError(t, err)
					after, isUnused := peer.ReadContendedDirectory(t.Context(), directory, entry.Name)
					if assert.False(t, isUnused); !after.Exists() {
						resolveNode(t, peer, "/frames") // as the mount does
					}
					if readCounts[peerIndex]++; after.Exists() {
						answerCounts[peerIndex]++
						assert.GreaterOrEqual(t, after.Pointer.Index, created.Pointer.Index)
						assert.False(t, after.Root.ModifyTime.Before(created.Root.ChangeTime))
					}
				}
			})
		}
		writers.Wait()
		servedPeerCount := 0
		for peerIndex, count := range answerCounts {
			if count > readCounts[peerIndex]/2 {
				servedPeerCount++
			}
		}
		require.Equal(t, len(cluster.Namespaces)-1, servedPeerCount, "the batcher answers most reads of every other peer: %v of %v", answerCounts, readCounts)
	})
}
