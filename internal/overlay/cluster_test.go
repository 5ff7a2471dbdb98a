package overlay

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

type testNode struct {
	*Node
	endpoint *recordingEndpoint
}

// recordingEndpoint records the addresses that a node calls, each of which would need a connection.
type recordingEndpoint struct {
	*simnet.Endpoint
	addresses sync.Map
}

func (e *recordingEndpoint) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	e.addresses.LoadOrStore(address, true)
	return e.Endpoint.Call(ctx, address, method, request, response)
}

// testCluster is a set of nodes on a simulated network, with a model of what they publish.
type testCluster struct {
	t            *testing.T
	random       *rand.Rand
	network      *simnet.Network
	nodes        []*testNode // running
	addressCount int
	published    map[ID]map[ID]byte // key, then publisher
}

var seedFactor = flag.Int("seed-factor", 1, "multiplies the seed count of each test")

// runWithSeeds runs test on a fake clock for each of seedCount seeds.
func runWithSeeds(t *testing.T, seedCount int, test func(t *testing.T, cluster *testCluster)) {
	for seed := range uint64(seedCount * *seedFactor) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := &testCluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), network: simnet.New(seed), published: map[ID]map[ID]byte{}}
				cluster.network.SetConditions(simnet.Conditions{MinimumDelay: 50 * time.Microsecond, MaximumDelay: 500 * time.Microsecond})
				defer func() {
					cluster.killNodes(slices.Clone(cluster.nodes)...)
					time.Sleep(time.Minute) // lets messages in flight expire
				}()
				test(t, cluster)
			})
		})
	}
}

func (c *testCluster) drawID() ID { return HashID(fmt.Append(nil, c.random.Uint64())) }

func (c *testCluster) drawIDs(count int) []ID {
	return mapSlice(listIndexes(count), func(int) ID { return c.drawID() })
}

func (c *testCluster) drawNodes(count int) []*testNode {
	return selectIndexes(c.nodes, c.random.Perm(len(c.nodes))[:count])
}

func listAddresses(nodes []*testNode) []string {
	return mapSlice(nodes, func(node *testNode) string { return node.self.Address })
}

// createNode uses a new address if address is empty.
func (c *testCluster) createNode(nodeID ID, address string, seeds []string, isBootstrap bool) *testNode {
	if address == "" {
		c.addressCount++
		address = fmt.Sprint("address", c.addressCount)
	}
	endpoint := &recordingEndpoint{Endpoint: c.network.NewEndpoint(address, rpc.RolePeer)}
	config := Config{Self: Contact{ID: nodeID, Name: nodeID.String()[:6]}, Transport: endpoint, Seeds: func() []string { return seeds }}
	config.MayBootstrap = func(context.Context) bool { return isBootstrap }
	node := &testNode{New(config), endpoint}
	c.nodes = append(c.nodes, node)
	return node
}

func (c *testCluster) runOnNodes(nodes []*testNode, run func(ctx context.Context, node *testNode) error) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	failures := make([]error, len(nodes))
	goroutine.RunInParallel(listIndexes(len(nodes)), func(index int) { failures[index] = run(ctx, nodes[index]) })
	for _, err := range failures {
		require.NoError(c.t, err)
	}
}

func (c *testCluster) joinNodes(nodes ...*testNode) {
	c.t.Helper()
	c.runOnNodes(nodes, func(ctx context.Context, node *testNode) error { return node.Join(ctx) })
}

// addNodes joins the nodes concurrently, through up to three existing nodes or through the first of them.
func (c *testCluster) addNodes(nodeIDs []ID) []*testNode {
	c.t.Helper()
	firstIndex := len(c.nodes)
	if firstIndex == 0 {
		c.joinNodes(c.createNode(nodeIDs[0], "", nil, true))
		nodeIDs = nodeIDs[1:]
	}
	seeds := listAddresses(c.drawNodes(min(3, len(c.nodes))))
	c.joinNodes(mapSlice(nodeIDs, func(nodeID ID) *testNode { return c.createNode(nodeID, "", seeds, false) })...)
	return slices.Clone(c.nodes[firstIndex:])
}

func (c *testCluster) killNodes(nodes ...*testNode) {
	for _, node := range nodes {
		require.NoError(c.t, node.endpoint.Close())
		require.NoError(c.t, node.Close())
		c.nodes = slices.DeleteFunc(c.nodes, func(other *testNode) bool { return other == node })
	}
}

// cutLinks drops the messages from each of senders to each of receivers.
func (c *testCluster) cutLinks(senders, receivers []*testNode) {
	for _, sender := range senders {
		for _, receiver := range receivers {
			c.network.SetReachable(sender.self.Address, receiver.self.Address, false)
		}
	}
}

// pauseNodes makes nodes silent, as a paused process or a switched-off machine is, and removes them from the cluster.
func (c *testCluster) pauseNodes(nodes ...*testNode) {
	c.cutLinks(nodes, c.nodes)
	c.cutLinks(c.nodes, nodes)
	c.killNodes(nodes...)
}

// publishKeys has holderCount random nodes publish each of keyCount new keys.
func (c *testCluster) publishKeys(keyCount, holderCount int) []ID {
	c.t.Helper()
	keys := c.drawIDs(keyCount)
	publications := map[*testNode][]Publication{}
	for _, key := range keys {
		c.published[key] = map[ID]byte{}
		for _, holder := range c.drawNodes(holderCount) {
			value := byte(c.random.Uint32())
			c.published[key][holder.self.ID] = value
			publications[holder] = append(publications[holder], Publication{key, value})
		}
	}
	c.runOnNodes(c.nodes, func(ctx context.Context, node *testNode) error { return node.Publish(ctx, publications[node]) })
	return keys
}

// findExpectedRoot is the definition of a root, computed from the full member list.
func findExpectedRoot(nodes []*testNode, key ID) *testNode {
	return slices.MinFunc(nodes, func(a, b *testNode) int {
		for level := range digitCount {
			getOffset := func(node *testNode) int { return (node.self.ID.getDigit(level) - key.getDigit(level) + radix) % radix }
			if getOffset(a) != getOffset(b) {
				return getOffset(a) - getOffset(b)
			}
		}
		return 0
	})
}

// checkTables returns an error unless every slot that one of nodes could fill has a usable entry, and every primary
// is one of nodes. Every node then routes every key to its expected root.
func checkTables(nodes []*testNode) error {
	sessions := map[uint64]bool{}
	for _, node := range nodes {
		sessions[node.self.session] = true
	}
	for _, node := range nodes {
		for _, other := range nodes {
			if other != node && node.table.findUsableInSlot(other.self.ID, nil) == nil {
				return fmt.Errorf("node %s has an empty slot for node %s", node.self.Name, other.self.Name)
			}
		}
		for _, primary := range node.table.listPrimaries(0) {
			if !sessions[primary.session] {
				return fmt.Errorf("node %s routes through absent node %s", node.self.Name, primary.Name)
			}
		}
	}
	return nil
}

// waitUntilValid fails the test unless check succeeds within timeout.
func (c *testCluster) waitUntilValid(timeout time.Duration, check func() error) {
	c.t.Helper()
	startTime := time.Now()
	for check() != nil && time.Since(startTime) < timeout {
		time.Sleep(time.Second)
	}
	require.NoError(c.t, check())
	c.t.Logf("%d nodes converged in %v", len(c.nodes), time.Since(startTime))
}

func (c *testCluster) waitForTables(timeout time.Duration) {
	c.t.Helper()
	c.waitUntilValid(timeout, func() error { return checkTables(c.nodes) })
}

// requireUniqueRoots routes keyCount random keys from every node.
func (c *testCluster) requireUniqueRoots(keyCount int) {
	c.t.Helper()
	for _, key := range c.drawIDs(keyCount) {
		expected := findExpectedRoot(c.nodes, key).Self()
		c.runOnNodes(c.nodes, func(ctx context.Context, node *testNode) error {
			if root, err := node.FindRoot(ctx, key); err != nil || root != expected {
				return fmt.Errorf("node %s routes key %s to %q, expected %q (error: %w)", node.self.Name, key, root.Name, expected.Name, err)
			}
			return nil
		})
	}
}

// checkPointers returns an error unless each root of each key has every running publisher, with its value.
func (c *testCluster) checkPointers() error {
	for key, values := range c.published {
		for salt := range saltCount {
			root := findExpectedRoot(c.nodes, key.addSalt(salt))
			locations := listLocations(root.pointers.getPointers(key, time.Now()))
			for _, node := range c.nodes {
				if value, isPublisher := values[node.self.ID]; isPublisher && !slices.Contains(locations, Location{node.Self(), value}) {
					return fmt.Errorf("root %s of key %s, salt %d, lacks publisher %s", root.self.Name, key, salt, node.self.Name)
				}
			}
		}
	}
	return nil
}

// requireMulticastCoverage multicasts from origin, and requires one reply from every running node.
func (c *testCluster) requireMulticastCoverage(origin *testNode) MulticastResult {
	c.t.Helper()
	for _, node := range c.nodes {
		node.HandleMulticast("echo", func(_ context.Context, payload []byte) []byte { return append([]byte(node.self.Address), payload...) })
	}
	result, err := origin.Multicast(c.t.Context(), "echo", []byte("!"))
	require.NoError(c.t, err)
	expected := mapSlice(c.nodes, func(node *testNode) Reply { return Reply{node.Self(), []byte(node.self.Address + "!")} })
	require.ElementsMatch(c.t, expected, result.Replies)
	require.Len(c.t, c.nodes, result.ReachedCount)
	return result
}
