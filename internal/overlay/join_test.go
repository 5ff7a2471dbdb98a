package overlay

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/simnet"
)

func TestConcurrentJoinsGiveUniqueRoots(t *testing.T) {
	runWithSeeds(t, 12, func(t *testing.T, cluster *testCluster) {
		cluster.network.SetConditions(simnet.Conditions{MaximumDelay: time.Duration(1+cluster.random.IntN(20)) * time.Millisecond})
		for range 3 {
			cluster.addNodes(cluster.drawIDs(1 + cluster.random.IntN(60)))
			require.NoError(t, checkTables(cluster.nodes)) // at once, without waiting for repair
		}
		cluster.requireUniqueRoots(5)
		require.True(t, cluster.requireMulticastCoverage(cluster.nodes[0]).IsComplete)
	})
}

func TestConcurrentJoinsWithLongSharedPrefixes(t *testing.T) {
	runWithSeeds(t, 12, func(t *testing.T, cluster *testCluster) {
		nodeIDs := cluster.drawIDs(60)
		for index := range nodeIDs {
			for position := range 3 {
				nodeIDs[index][position] &= 0x11
			}
		}
		cluster.addNodes(nodeIDs)
		require.NoError(t, checkTables(cluster.nodes))
		cluster.requireUniqueRoots(5)
	})
}

func TestJoinWithoutSeedsNeedsBootstrap(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := cluster.createNode(cluster.drawID(), "", []string{"absent"}, false).Join(ctx)
		require.ErrorIs(t, err, errkind.Unavailable)
		require.NoError(t, cluster.createNode(cluster.drawID(), "", []string{"absent"}, true).Join(t.Context()))
	})
}

func TestJoinSucceedsDespiteMessageLoss(t *testing.T) {
	runWithSeeds(t, 6, func(_ *testing.T, cluster *testCluster) {
		cluster.network.SetConditions(simnet.Conditions{MaximumDelay: time.Millisecond, LossProbability: 0.02})
		cluster.addNodes(cluster.drawIDs(50))
		cluster.publishKeys(100, 3)
		cluster.network.SetConditions(simnet.Conditions{MaximumDelay: time.Millisecond})
		cluster.waitForTables(time.Minute)
		cluster.waitUntilValid(30*time.Second, cluster.checkPointers)
	})
}

func TestPointersMoveBeforeJoinReturns(t *testing.T) {
	runWithSeeds(t, 4, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(3))
		cluster.publishKeys(200, 3)
		for range 20 {
			cluster.addNodes(cluster.drawIDs(1))
			require.NoError(t, cluster.checkPointers())
		}
		cluster.addNodes(cluster.drawIDs(60))
		cluster.waitUntilValid(2*time.Second, cluster.checkPointers)
	})
}

func TestRestartedNodesKeepTheirIDs(t *testing.T) {
	runWithSeeds(t, 8, func(_ *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(4 + cluster.random.IntN(60)))
		cluster.publishKeys(100, 3)
		victims := cluster.drawNodes(len(cluster.nodes) / 2)
		cluster.killNodes(victims...)
		seeds := listAddresses(cluster.nodes)
		addresses := listAddresses(victims)
		if cluster.random.IntN(2) == 0 {
			slices.Reverse(addresses) // each takes the address of another node
		}
		var restarted []*testNode
		for index, victim := range victims {
			if index%3 == 0 {
				addresses[index] = ""
			}
			restarted = append(restarted, cluster.createNode(victim.self.ID, addresses[index], seeds, false))
			for _, values := range cluster.published {
				delete(values, victim.self.ID)
			}
		}
		cluster.joinNodes(restarted...)
		cluster.waitForTables(2 * time.Minute)
		cluster.waitUntilValid(5*time.Second, cluster.checkPointers)
		cluster.requireUniqueRoots(5)
	})
}

func TestSimultaneousRestartFormsOneOverlay(t *testing.T) {
	runWithSeeds(t, 8, func(_ *testing.T, cluster *testCluster) {
		// Each node knows one earlier node, so the seeds form a tree, the sparsest graph that can merge.
		for index := range 3 + cluster.random.IntN(100) {
			cluster.createNode(cluster.drawID(), "", listAddresses(cluster.drawNodes(min(index, 1))), true)
		}
		cluster.joinNodes(cluster.nodes...)
		cluster.publishKeys(100, 3)
		cluster.waitForTables(30 * time.Second)
		cluster.waitUntilValid(5*time.Second, cluster.checkPointers)
		cluster.requireUniqueRoots(3)
	})
}

func TestSeparateOverlaysMergeThroughOneSeed(t *testing.T) {
	runWithSeeds(t, 4, func(_ *testing.T, cluster *testCluster) {
		first := cluster.addNodes(cluster.drawIDs(60))
		cluster.nodes = nil
		link := cluster.createNode(cluster.drawID(), "", listAddresses(first[:1]), true)
		cluster.cutLinks(cluster.nodes, first)
		cluster.joinNodes(link)
		cluster.addNodes(cluster.drawIDs(60))
		time.Sleep(3 * time.Minute)
		cluster.nodes = append(cluster.nodes, first...)
		cluster.publishKeys(100, 3)
		cluster.network.Heal()
		cluster.waitForTables(4 * time.Minute)
		cluster.waitUntilValid(5*time.Second, cluster.checkPointers)
	})
}
