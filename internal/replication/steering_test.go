package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/storage"
)

// saveSteeredBlocks stores count blocks of 4 KiB as one group of saves does.
func saveSteeredBlocks(t *testing.T, writer *testPeer, count int) (hashes []id.Hash) {
	var uploads []storage.Upload
	for range count {
		upload, content := writer.Service.NewUpload(1), newRandomBlock(4096)
		defer upload.Close()
		upload.Cork()
		hash, err := upload.Put(t.Context(), id.AppendNonce(content, writer.Service.FindNonce(id.AppendNonce(content, 0))))
		require.NoError(t, err)
		uploads, hashes = append(uploads, upload), append(hashes, hash)
	}
	writer.Service.UncorkAll(uploads)
	for _, upload := range uploads {
		require.NoError(t, upload.Wait(t.Context()))
	}
	return hashes
}

func countStoreRequests(writer *testPeer) uint64 {
	return writer.Endpoint.GetTrafficByMethod()[replicationpb.StoreMethod.Name].SentMessages
}

func TestSteeredSavesShareRequestsAndHaveThreeCopies(t *testing.T) {
	const groupCount, groupSize = 50, 4
	runCluster(t, options{PeerCount: 20}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		requestCount := countStoreRequests(writer)
		var hashes []id.Hash
		for range groupCount {
			hashes = append(hashes, saveSteeredBlocks(t, writer, groupSize)...)
		}
		require.Less(t, countStoreRequests(writer)-requestCount, uint64(groupCount*3+20), "without steering it is about 8 for each group")
		fewest, most := getCopyCountRange(c, hashes)
		require.Equal(t, []int{3, 3}, []int{fewest, most})
		writer.Kill()
		requireReadable(t, c.Peers[1], hashes)
	})
}

func TestSteeringLeavesASlowOrSilentHolder(t *testing.T) {
	for name, injectFault := range map[string]func(*cluster, *testPeer){
		"slow":   func(_ *cluster, holder *testPeer) { holder.Endpoint.SetDelay(12 * time.Millisecond) },
		"silent": func(c *cluster, holder *testPeer) { setIsolated(c, holder, true) },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 20}, func(t *testing.T, c *cluster) {
				writer := prepareWriter(t, c)
				var holders []*testPeer
				for range 10 {
					holders = listHolders(c, saveSteeredBlocks(t, writer, 1)[0])
				}
				if holders[0] == writer {
					holders = holders[1:]
				}
				injectFault(c, holders[0])
				slowCount := 0
				for range 200 {
					startTime := time.Now()
					if saveSteeredBlocks(t, writer, 1); time.Since(startTime) > 10*time.Millisecond {
						slowCount++
					}
					time.Sleep(10 * time.Millisecond)
				}
				require.Positive(t, slowCount)
				require.Less(t, slowCount, 40)
			})
		})
	}
}

func TestFastWriterSteersToManyHolders(t *testing.T) {
	runCluster(t, options{PeerCount: 20}, func(t *testing.T, c *cluster) {
		writer := prepareWriter(t, c)
		blockCounts := map[*testPeer]int{}
		const groupCount = 30
		for range groupCount {
			for _, holder := range listHolders(c, saveSteeredBlocks(t, writer, 256)[0]) {
				blockCounts[holder]++
			}
			time.Sleep(100 * time.Millisecond)
		}
		require.Less(t, blockCounts[writer], groupCount*3/4, "a slower writer holds every block itself")
	})
}
