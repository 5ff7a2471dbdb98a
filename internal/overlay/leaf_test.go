package overlay

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/rpc"
)

// addLeaves joins count leaves at once. They are not among c.nodes.
func (c *testCluster) addLeaves(count int) []*testNode {
	seeds := listAddresses(c.drawNodes(min(3, len(c.nodes))))
	leaves := mapSlice(c.drawIDs(count), func(leafID ID) *testNode {
		endpoint := &recordingEndpoint{Endpoint: c.network.NewEndpoint(fmt.Sprint("leaf", leafID), rpc.RolePeer)}
		return &testNode{New(Config{Self: Contact{ID: leafID, Name: "leaf"}, Transport: endpoint, Seeds: func() []string { return seeds }, IsLeaf: true}), endpoint}
	})
	c.joinNodes(leaves...)
	return leaves
}

func TestLeavesRouteAndEnterNoTable(t *testing.T) {
	runWithSeeds(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(40))
		leaves := cluster.addLeaves(20)
		defer cluster.killNodes(leaves...)
		checkRoutes := func(hasSuspects bool) {
			publisher, key := cluster.nodes[0], cluster.drawID()
			require.NoError(t, publisher.Publish(t.Context(), []Publication{{Key: key}}))
			for _, leaf := range leaves {
				expectedRoot, err := publisher.FindRoot(t.Context(), leaf.self.ID)
				require.NoError(t, err)
				root, err := leaf.FindRoot(t.Context(), leaf.self.ID)
				require.NoError(t, err)
				require.Equal(t, expectedRoot, root)
				locations, err := leaf.LocateAtRoots(t.Context(), key)
				require.NoError(t, err)
				require.Equal(t, []Location{{Contact: publisher.Self()}}, locations)
				result, err := leaf.Multicast(t.Context(), "topic", nil)
				require.NoError(t, err)
				require.Equal(t, len(cluster.nodes), result.ReachedCount)
				require.True(t, result.IsComplete || hasSuspects)
			}
			for _, node := range append(leaves, cluster.nodes...) {
				for _, neighbor := range node.GetNeighbors() {
					require.NotEqual(t, "leaf", neighbor.Name)
				}
			}
		}
		checkRoutes(false)
		cluster.addNodes(cluster.drawIDs(20))
		cluster.killNodes(cluster.drawNodes(20)...)
		cluster.waitForTables(10 * time.Minute)
		checkRoutes(true)
	})
}

func TestMulticastToAllSkipsSilentAndReplacedLeaves(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(5))
		leaves := cluster.addLeaves(4)
		defer cluster.killNodes(leaves...)
		contacts := mapSlice(leaves, (*testNode).Self)
		for _, leaf := range leaves {
			leaf.HandleMulticast("topic", func(_ context.Context, payload []byte) []byte { return payload })
		}
		leaves[0].endpoint.SetDelay(time.Minute)
		contacts[1].ID = cluster.drawID()
		sender := cluster.nodes[0]
		sender.config.ListLeaves = func(context.Context) ([]Contact, error) { return contacts, nil }
		startTime := time.Now()
		result, err := sender.MulticastToAll(t.Context(), "topic", []byte("x"))
		require.NoError(t, err)
		require.Equal(t, LeafTimeout, time.Since(startTime), "on the fake clock")
		require.True(t, result.IsComplete)
		require.Equal(t, 7, result.ReachedCount)
		require.ElementsMatch(t, []Reply{{contacts[2], []byte("x")}, {contacts[3], []byte("x")}}, result.Replies)
	})
}
