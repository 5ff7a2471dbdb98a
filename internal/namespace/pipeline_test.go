package namespace_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestBatchIsStoredWhileItsPredecessorCommits(t *testing.T) {
	runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) {
		const roundTrip = 2 * time.Millisecond
		peer := cluster.Namespaces[0]
		for index := range 300 { // The peer learns the holders of the buckets.
			createNode(t, peer, fmt.Sprint("earlier", index), newFile)
		}
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: roundTrip / 2, MaximumDelay: roundTrip / 2})
		startTime := time.Now()
		var writers sync.WaitGroup
		for index := range 2 {
			writers.Go(func() {
				time.Sleep(time.Duration(index) * roundTrip / 4)
				_, err := peer.Create(t.Context(), superuser, newRootEntry(fmt.Sprint("frame", index)), namespace.NewNode{Kind: newFile.Kind})
				assert.NoError(t, err)
			})
		}
		writers.Wait()
		require.LessOrEqual(t, time.Since(startTime), 5*roundTrip, "on the fake clock: one store and two commits")
		require.EqualValues(t, 302, resolveNode(t, cluster.Namespaces[1], "/").Root.Content.Size)
	})
}
