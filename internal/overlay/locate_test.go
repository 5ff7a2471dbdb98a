package overlay

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
)

func (c *testCluster) requireLocations(keys []ID, locations [][]Location) {
	c.t.Helper()
	for index, key := range keys {
		actual := map[ID]byte{}
		for _, location := range locations[index] {
			actual[location.Contact.ID] = location.Value
		}
		require.Equal(c.t, c.published[key], actual, "key %s", key)
	}
}

func TestLocateFindsEveryPublisher(t *testing.T) {
	runWithSeeds(t, 6, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(3 + cluster.random.IntN(100)))
		keys := append(cluster.publishKeys(300, 1), cluster.publishKeys(300, 3)...)
		unpublished := cluster.drawID()
		cluster.published[unpublished] = map[ID]byte{}
		keys = append(keys, unpublished, keys[0], keys[0])
		for _, reader := range cluster.drawNodes(3) {
			for _, locate := range []func(context.Context, []ID) ([][]Location, error){reader.Locate, reader.LocateManyAtRoots} {
				locations, err := locate(t.Context(), keys)
				require.NoError(t, err)
				cluster.requireLocations(keys, locations)
			}
		}
	})
}

func TestPublicationSurvivesAnyTwoFailures(t *testing.T) {
	runWithSeeds(t, 20, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(3 + cluster.random.IntN(6))) // small, so that salts share roots
		keys := cluster.publishKeys(maxBatchSize+100, 1)
		cluster.killNodes(cluster.drawNodes(2)...)
		locations, err := cluster.nodes[0].LocateManyAtRoots(t.Context(), keys)
		require.NoError(t, err)
		cluster.requireLocations(keys, locations)
	})
}

func TestLocateAvoidsPausedNode(t *testing.T) {
	runWithSeeds(t, 8, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(4 + cluster.random.IntN(80)))
		keys := cluster.publishKeys(300, 3)
		time.Sleep(5 * time.Second)
		cluster.pauseNodes(cluster.drawNodes(1)...)
		for _, reader := range cluster.drawNodes(3) {
			startTime := time.Now() // of the fake clock
			locations, err := reader.Locate(t.Context(), keys)
			require.NoError(t, err)
			cluster.requireLocations(keys, locations)
			require.Less(t, time.Since(startTime), 40*time.Millisecond)
		}
	})
}

func TestPublishReplacesAndUnpublishWithdraws(t *testing.T) {
	runWithSeeds(t, 4, func(t *testing.T, cluster *testCluster) {
		nodes := cluster.addNodes(cluster.drawIDs(2 + cluster.random.IntN(40)))
		key, publisher, reader := cluster.drawID(), nodes[0], nodes[1]
		requireLocated := func(expected ...Location) {
			t.Helper()
			locations, err := reader.LocateAtRoots(t.Context(), key)
			require.NoError(t, err)
			require.Equal(t, expected, locations)
		}
		for value := range byte(2) {
			require.NoError(t, publisher.Publish(t.Context(), []Publication{{key, value}}))
			requireLocated(Location{publisher.Self(), value})
		}
		require.NoError(t, publisher.Unpublish(t.Context(), []ID{key}))
		requireLocated()

		// A restarted publisher's sequence starts again, and still replaces that of its earlier run.
		cluster.killNodes(publisher)
		publisher = cluster.createNode(publisher.self.ID, "", listAddresses(cluster.nodes), false)
		time.Sleep(time.Second)
		cluster.joinNodes(publisher)
		require.NoError(t, publisher.Publish(t.Context(), []Publication{{key, 7}}))
		requireLocated(Location{publisher.Self(), 7})
	})
}

func TestPointersOutliveTheirLifetimeOnlyIfRepublished(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(12))
		keys := cluster.publishKeys(50, 3)
		victim := cluster.nodes[0]
		cluster.killNodes(victim)
		time.Sleep(3 * victim.config.RepublishInterval)
		for _, values := range cluster.published {
			delete(values, victim.self.ID)
		}
		locations, err := cluster.nodes[0].Locate(t.Context(), keys)
		require.NoError(t, err)
		cluster.requireLocations(keys, locations)
	})
}

func TestNextHopsLeadToRoot(t *testing.T) {
	runWithSeeds(t, 2, func(t *testing.T, cluster *testCluster) {
		cluster.addNodes(cluster.drawIDs(100))
		for _, key := range cluster.drawIDs(200) {
			node := cluster.drawNodes(1)[0]
			for next, isRoot := node.GetNextHop(key); !isRoot; next, isRoot = node.GetNextHop(key) {
				require.Contains(t, node.GetNeighbors(), next)
				node = cluster.nodes[slices.IndexFunc(cluster.nodes, func(other *testNode) bool { return other.Self() == next })]
			}
			require.Equal(t, findExpectedRoot(cluster.nodes, key).Self(), node.Self())
		}
	})
}

func TestSlotsAreOrderedByLatency(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		nodes := cluster.addNodes([]ID{{0x10}, {0x20}, {0x21}, {0x22}})
		nodes[1].endpoint.SetDelay(50 * time.Millisecond)
		nodes[2].endpoint.SetDelay(50 * time.Millisecond)
		time.Sleep(10 * time.Minute)
		next, _ := nodes[0].GetNextHop(ID{0x20})
		require.Equal(t, nodes[3].Self(), next)
	})
}

func TestOversizedMulticastIsRefused(t *testing.T) {
	runWithSeeds(t, 1, func(t *testing.T, cluster *testCluster) {
		nodes := cluster.addNodes(cluster.drawIDs(2))
		result, err := nodes[0].Multicast(t.Context(), "topic", make([]byte, MaxMulticastPayloadSize))
		require.NoError(t, err)
		require.Equal(t, MulticastResult{Replies: []Reply{}, ReachedCount: 2, IsComplete: true}, result)
		_, err = nodes[0].Multicast(t.Context(), "topic", make([]byte, MaxMulticastPayloadSize+1))
		require.ErrorIs(t, err, errkind.TooLarge)
	})
}

func FuzzDecodePointers(f *testing.F) {
	publisher := &member{Contact{ID: ID{1}, Address: "address"}, 1}
	valid, err := encodePointers([]pointer{{key: ID{2}, publisher: publisher, sequence: 3, salt: 2}}).MarshalVT()
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		var set overlaypb.PointerSet
		if set.UnmarshalVT(data) != nil {
			return
		}
		pointers, err := decodePointers(&set)
		if err != nil {
			require.ErrorIs(t, err, errkind.Invalid)
			return
		}
		decoded, err := decodePointers(encodePointers(pointers))
		require.NoError(t, err)
		require.Equal(t, mapSlice(pointers, func(p pointer) ID { return p.getRoutingKey() }), mapSlice(decoded, func(p pointer) ID { return p.getRoutingKey() }))
	})
}
