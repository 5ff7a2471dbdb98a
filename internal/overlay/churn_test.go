package overlay

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChurnKeepsUniqueRootsAndPointers(t *testing.T) {
	runWithSeeds(t, 6, func(_ *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(20 + cluster.random.IntN(60)))
		for range 12 {
			cluster.publishKeys(10, 3)
			victims := cluster.drawNodes(1 + cluster.random.IntN(4))
			switch cluster.random.IntN(3) {
			case 0:
				cluster.killNodes(victims...)
			case 1:
				cluster.pauseNodes(victims...)
			default:
				cluster.runOnNodes(victims, func(ctx context.Context, node *testNode) error { return node.Leave(ctx) })
				cluster.killNodes(victims...)
			}
			cluster.addNodes(cluster.drawIDs(len(victims)))
			time.Sleep(time.Duration(cluster.random.IntN(5000)) * time.Millisecond)
		}
		cluster.waitForTables(3 * time.Minute)
		cluster.waitUntilValid(5*time.Second, cluster.checkPointers)
		cluster.requireUniqueRoots(5)
		time.Sleep(time.Minute)
		cluster.requireMulticastCoverage(cluster.nodes[0])
	})
}

func TestRoutesAvoidDeadNodesAtOnce(t *testing.T) {
	runWithSeeds(t, 6, func(_ *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(80))
		time.Sleep(20 * time.Second)
		cluster.killNodes(cluster.drawNodes(1)...)
		cluster.pauseNodes(cluster.drawNodes(1)...)
		cluster.requireUniqueRoots(30)
	})
}

func TestLeaveMovesPointersAndWithdrawsPublications(t *testing.T) {
	runWithSeeds(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(40))
		keys := cluster.publishKeys(200, 3)
		time.Sleep(10 * time.Second)
		leaver := cluster.drawNodes(1)[0]
		require.NoError(t, leaver.Leave(t.Context()))
		cluster.pauseNodes(leaver)
		time.Sleep(2 * roundInterval)
		require.NoError(t, cluster.checkPointers())
		locations, err := cluster.nodes[0].LocateManyAtRoots(t.Context(), keys)
		require.NoError(t, err)
		for _, location := range slices.Concat(locations...) {
			require.NotEqual(t, leaver.Self(), location.Contact)
		}
	})
}

func TestPartitionsHeal(t *testing.T) {
	partitions := map[string]func(cluster *testCluster, left, right []*testNode){
		"two-way": func(cluster *testCluster, left, right []*testNode) {
			cluster.cutLinks(left, right)
			cluster.cutLinks(right, left)
		},
		"one-way": (*testCluster).cutLinks,
		"partial": func(cluster *testCluster, left, right []*testNode) {
			cluster.cutLinks(left, right[1:])
			cluster.cutLinks(right[1:], left)
		},
	}
	for name, applyPartition := range partitions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runWithSeeds(t, 4, func(_ *testing.T, cluster *testCluster) {
				cluster.addNodes(cluster.drawIDs(4 + cluster.random.IntN(50)))
				cluster.publishKeys(50, 3)
				nodes := cluster.drawNodes(len(cluster.nodes))
				leftCount := 1 + cluster.random.IntN(len(nodes)/2)
				applyPartition(cluster, nodes[:leftCount], nodes[leftCount:])
				time.Sleep(time.Duration(1+cluster.random.IntN(300)) * time.Second)
				cluster.publishKeys(50, 3)
				cluster.network.Heal()
				cluster.waitForTables(time.Minute)
				cluster.waitUntilValid(15*time.Second, cluster.checkPointers)
				cluster.requireUniqueRoots(3)
			})
		})
	}
}

func TestMulticastReachesEveryLiveNode(t *testing.T) {
	runWithSeeds(t, 6, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(120))
		time.Sleep(20 * time.Second)
		cluster.killNodes(cluster.drawNodes(15)...)
		cluster.pauseNodes(cluster.drawNodes(15)...)
		require.False(t, cluster.requireMulticastCoverage(cluster.nodes[0]).IsComplete)
	})
}

func TestMulticastCrossesPartialPartition(t *testing.T) {
	runWithSeeds(t, 6, func(_ *testing.T, cluster *testCluster) {
		nodes := cluster.addNodes(cluster.drawIDs(40))
		time.Sleep(10 * time.Second)
		cluster.cutLinks(nodes[2:], nodes[1:2]) // only the origin reaches nodes[1]
		cluster.requireMulticastCoverage(nodes[0])
	})
}

func TestCheckersDetectViolations(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		nodes := cluster.addNodes(cluster.drawIDs(5))
		require.NoError(t, checkTables(nodes))
		require.ErrorContains(t, checkTables(nodes[1:]), "absent node")
		cluster.published[cluster.drawID()] = map[ID]byte{nodes[0].self.ID: 1}
		require.ErrorContains(t, cluster.checkPointers(), "lacks publisher")
		cluster.createNode(cluster.drawID(), "", nil, true)
		require.ErrorContains(t, checkTables(cluster.nodes), "empty slot")
	})
}
