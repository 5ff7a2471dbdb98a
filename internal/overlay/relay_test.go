package overlay

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/rpc"
)

var echoMethod = &rpc.Method{ID: 299, Name: "test.Echo", Callers: rpc.RolePeer}

func (c *testCluster) addEchoNodes(count int) { c.addEchoNodesWithIDs(c.drawIDs(count)) }

// addEchoNodesWithIDs adds nodes that answer echoMethod with their address and the request, and refuse an empty request.
func (c *testCluster) addEchoNodesWithIDs(nodeIDs []ID) {
	for _, node := range c.addNodes(nodeIDs) {
		node.AllowRelay(echoMethod)
		rpc.Handle(node.endpoint, echoMethod, func(_ context.Context, _ *rpc.Caller, request *encodedMessage) (*encodedMessage, error) {
			if len(*request) == 0 {
				return nil, errkind.NoSpace.Errorf("empty request")
			}
			return new(encodedMessage(node.self.Address + string(*request))), nil
		})
	}
	c.waitForTables(time.Minute)
}

func (c *testCluster) relayEcho(origin *testNode, destination ID, request string) (response string, isRelayed bool, err error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), 5*time.Second)
	defer cancel()
	var encoded encodedMessage
	isRelayed, err = origin.RelayCall(ctx, destination, echoMethod, new(encodedMessage(request)), &encoded)
	return string(encoded), isRelayed, err
}

// listDistantNodes returns the other nodes that are not in the table of origin.
func (c *testCluster) listDistantNodes(origin *testNode) (distant []*testNode) {
	for _, node := range c.nodes {
		if node != origin && origin.table.findMember(node.self.ID) == nil {
			distant = append(distant, node)
		}
	}
	require.NotEmpty(c.t, distant)
	return distant
}

func (c *testCluster) requireRelayedEchoes(origin *testNode) {
	for _, destination := range c.listDistantNodes(origin) {
		if origin.table.findMember(destination.self.ID) != nil {
			continue // it has replaced a failed entry
		}
		response, isRelayed, err := c.relayEcho(origin, destination.self.ID, "-ping")
		require.NoError(c.t, err)
		require.True(c.t, isRelayed)
		require.Equal(c.t, destination.self.Address+"-ping", response)
	}
}

func TestRelayReachesEveryNodeWithoutCallingIt(t *testing.T) {
	runWithSeeds(t, 3, func(t *testing.T, cluster *testCluster) {
		cluster.addEchoNodes(120)
		origin := cluster.nodes[0]
		origin.endpoint.addresses.Clear()
		cluster.requireRelayedEchoes(origin)
		distant := cluster.listDistantNodes(origin)
		for _, node := range distant {
			_, isCalled := origin.endpoint.addresses.Load(node.self.Address)
			require.False(t, isCalled)
		}
		_, _, err := cluster.relayEcho(origin, distant[0].self.ID, "")
		require.ErrorIs(t, err, errkind.NoSpace)
	})
}

func TestRelayAvoidsFailedHops(t *testing.T) {
	runWithSeeds(t, 3, func(_ *testing.T, cluster *testCluster) {
		cluster.addEchoNodes(120)
		origin := cluster.nodes[0]
		primaries := origin.table.listPrimaries(0)
		cluster.killNodes(findExpectedRoot(cluster.nodes, primaries[0].ID))
		cluster.pauseNodes(findExpectedRoot(cluster.nodes, primaries[1].ID))
		cluster.requireRelayedEchoes(origin)
	})
}

func TestRelayLeavesUnroutableCallsToItsCaller(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.addEchoNodes(80)
		origin := cluster.nodes[0]
		requireNotRelayed := func(destination ID, request string) {
			t.Helper()
			_, isRelayed, err := cluster.relayEcho(origin, destination, request)
			require.NoError(t, err)
			require.False(t, isRelayed)
		}
		distant := cluster.listDistantNodes(origin)[0].self.ID
		requireNotRelayed(cluster.drawID(), "unknown node")
		requireNotRelayed(origin.self.ID, "this node")
		requireNotRelayed(origin.table.listPrimaries(0)[0].ID, "neighbor")
		requireNotRelayed(distant, string(make([]byte, maxRelayedRequestSize+1)))

		hop := findExpectedRoot(cluster.nodes, origin.table.findNextHop(distant, nil).ID)
		hop.mu.Lock()
		clear(hop.mu.relayedMethods)
		hop.mu.Unlock()
		requireNotRelayed(distant, "the hop does not allow the method")
		hop.endpoint.Register(relayMethod, func(context.Context, *rpc.Caller, []byte) (rpc.Message, error) {
			return nil, errkind.Unavailable.Errorf("no handler is registered")
		})
		requireNotRelayed(distant, "the hop runs an earlier release")
	})
}

func TestRelayCallsADestinationThatReplacesAFailedHop(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.addEchoNodesWithIDs([]ID{{0x01}, {0x10}, {0x11}, {0x12}, {0x13}}) // One slot of the first has three of the others.
		origin := cluster.nodes[0]
		destination := cluster.listDistantNodes(origin)[0]
		hop := findExpectedRoot(cluster.nodes, origin.table.findNextHop(destination.self.ID, nil).ID)
		hop.endpoint.Register(relayMethod, func(context.Context, *rpc.Caller, []byte) (rpc.Message, error) {
			for _, node := range cluster.nodes[1:] {
				origin.table.removeMember(node.self)
				cluster.network.SetReachable(origin.self.Address, node.self.Address, node == destination)
			}
			origin.table.recordAnswer(destination.self, time.Millisecond)
			return nil, errkind.Internal.Errorf("the hop has failed")
		})
		response, isRelayed, err := cluster.relayEcho(origin, destination.self.ID, "-ping")
		require.NoError(t, err)
		require.True(t, isRelayed)
		require.Equal(t, destination.self.Address+"-ping", response)
	})
}

func TestRelayLeavesACallToItsCallerAfterTheLastHopHasFailed(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.addEchoNodesWithIDs([]ID{{0x01}, {0x10}})
		cluster.killNodes(cluster.nodes[1])
		_, isRelayed, err := cluster.relayEcho(cluster.nodes[0], ID{0x11}, "-ping")
		require.NoError(t, err)
		require.False(t, isRelayed)
	})
}
