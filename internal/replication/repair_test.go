package replication_test

import (
	"bytes"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/bucket"
)

func useOneBucketBit(_ int, config *peerConfig) { config.Replication.BucketBits = 1 }

func TestRepairCopiesOnlyTheLostBytesAndKeepsTheirStamps(t *testing.T) {
	runCluster(t, options{PeerCount: 10}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 1000, 1000)
		waitUntilSettled(t, c, time.Minute, hashes)
		lostBytes := c.Peers[4].Store.GetUsage().LiveBytes
		c.Peers[4].Kill()
		require.Positive(t, getStatus(t, c).UnderReplicatedBucketCount)
		waitUntilSettled(t, c, 2*time.Minute, hashes)
		require.LessOrEqual(t, sumMetric(t, "pulled_bytes_total", c.Peers...)-sumMetric(t, "rebalanced_bytes_total", c.Peers...), 1.1*float64(lostBytes))
		for _, hash := range hashes {
			for _, holder := range listHolders(c, hash) {
				entry, _ := holder.Store.Stat(hash)
				require.Equal(t, id.Epoch(1), entry.Epoch)
			}
		}
	})
}

func TestLastCopyIsRepairedWithoutGracePeriod(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hash := uploadBlocks(t, c.Peers[0], 1, 1000)[0]
		for _, holder := range listHolders(c, hash)[:2] {
			holder.Kill()
		}
		waitUntil(t, 20*time.Second, "three copies exist", func() bool { return len(listHolders(c, hash)) >= 3 })
	})
}

func TestRestartWithinGracePeriodCopiesOnlyMissedWrites(t *testing.T) {
	runCluster(t, options{PeerCount: 6, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 20_000, 100)
		waitUntilSettled(t, c, time.Minute, hashes)
		absent := listHolders(c, hashes[0])[0]
		absent.Kill()
		hashes = append(hashes, uploadBlocks(t, c.ListRunning()[0], 20, 100)...)
		time.Sleep(30 * time.Second)
		absent.Start()
		waitUntilSettled(t, c, time.Minute, hashes)
		require.Contains(t, listHolders(c, hashes[0]), absent)
		require.LessOrEqual(t, sumMetric(t, "pulled_bytes_total", absent), 20*100.0)
		fullListingBytes := uint64(len(hashes) / 2 * len(id.Hash{}))
		require.Less(t, absent.Endpoint.GetTrafficByMethod()["replication.List"].ReceivedBytes, fullListingBytes/5)
	})
}

func TestSurplusCopyMakesTheSecondAbsenceFree(t *testing.T) {
	runCluster(t, options{PeerCount: 7, Configure: func(index int, config *peerConfig) {
		useOneBucketBit(index, config)
		config.Overlay.ProbeInterval = 30 * time.Second
	}}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 100, 64<<10)
		waitUntilSettled(t, c, time.Minute, hashes)
		absent := listHolders(c, hashes[0])[0]
		var pulledBytes [2]float64
		for index := range pulledBytes {
			absent.Kill()
			before := sumMetric(t, "pulled_bytes_total", c.ListRunning()...)
			time.Sleep(5 * time.Minute)
			absent.Start()
			time.Sleep(time.Minute)
			require.Len(t, listHolders(c, hashes[0]), 4)
			pulledBytes[index] = sumMetric(t, "pulled_bytes_total", c.Peers...) - before
		}
		require.Positive(t, pulledBytes[0])
		require.Zero(t, pulledBytes[1])
		time.Sleep(24 * time.Hour)
		waitUntilSettled(t, c, time.Minute, hashes)
	})
}

func TestWipedAndRolledBackDisksAreRepaired(t *testing.T) {
	runCluster(t, options{PeerCount: 5}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 300, 1000)
		time.Sleep(time.Second)
		oldDisk := c.Peers[1].FS.CrashClone(vfs.CrashCloneCfg{})
		hashes = append(hashes, uploadBlocks(t, c.Peers[0], 300, 1000)...)
		for index, disk := range []*vfs.MemFS{oldDisk, vfs.NewCrashableMem()} {
			peer := c.Peers[index+1]
			peer.Kill()
			peer.FS = disk
			peer.Start()
			requireReadable(t, peer, hashes)
		}
		waitUntilSettled(t, c, 2*time.Minute, hashes)
	})
}

// corruptBlock flips one bit of a block on the disk of peer.
func corruptBlock(t *testing.T, peer *testPeer, hash id.Hash) {
	t.Helper()
	data, err := peer.Store.Get(hash)
	require.NoError(t, err)
	names, err := peer.FS.List("store")
	require.NoError(t, err)
	for _, name := range names {
		file, err := peer.FS.OpenReadWrite("store/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer file.Close()
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		if offset := bytes.LastIndex(content, data); offset >= 0 {
			_, err = file.WriteAt([]byte{data[0] ^ 1}, int64(offset))
			require.NoError(t, err)
			return
		}
	}
	t.Fatalf("block %s is in no file of %s", hash, peer.Name)
}

func TestCorruptCopiesAreBypassedAndReplaced(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 1, 1000)
		c.Peers[0].Kill() // empties its cache
		c.Peers[0].Start()
		time.Sleep(5 * time.Minute)
		holders, reader := listHolders(c, hashes[0]), findNonHolder(c, hashes[0])
		corruptBlock(t, holders[0], hashes[0])
		corruptBlock(t, holders[1], hashes[0])
		holders[2].Endpoint.SetDelay(400 * time.Millisecond) // the reader hedges to both corrupt copies
		requireReadable(t, reader, hashes)
		time.Sleep(30 * time.Second)
		for _, holder := range holders {
			_, err := holder.Store.Get(hashes[0])
			require.NoError(t, err)
		}
	})
}

func TestRepairSkipsGarbageBlocks(t *testing.T) {
	runCluster(t, options{PeerCount: 3}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 2, 1000)
		c.Peers[1].Service.SetGarbagePredicate(func(entry blockstore.Entry) bool { return entry.Hash == hashes[0] && entry.Epoch == 1 })
		_, err := c.Peers[1].Store.Delete(t.Context(), hashes, nil)
		require.NoError(t, err)
		time.Sleep(time.Minute)
		require.Len(t, listHolders(c, hashes[0]), 2)
		require.Len(t, listHolders(c, hashes[1]), 3)
	})
}

func TestRepairIsThrottled(t *testing.T) {
	const bytesPerSecond = 100 << 10
	runCluster(t, options{PeerCount: 3, Configure: func(_ int, config *peerConfig) {
		config.Replication.RepairBytesPerSecond = bytesPerSecond
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 100, bytesPerSecond)
		_, err := c.Peers[1].Store.Delete(t.Context(), hashes, nil)
		require.NoError(t, err)
		require.Greater(t, waitUntilSettled(t, c, 2*time.Minute, hashes), 85*time.Second)
	})
}

func TestRepairFromTheLastCopyExceedsTheRate(t *testing.T) {
	const bytesPerSecond, blockCount = 100 << 10, 300
	runCluster(t, options{PeerCount: 3, Configure: func(_ int, config *peerConfig) {
		config.Replication.RepairBytesPerSecond = bytesPerSecond
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], blockCount, bytesPerSecond)
		for _, lost := range c.Peers[1:3] {
			c.AddPeer()
			lost.Kill()
		}
		// At the configured rate, each new peer would receive one block a second. Only last copies may exceed it.
		waitUntil(t, blockCount/6*time.Second, "each block has two copies", func() bool {
			copyCounts := countCopies(c)
			return !slices.ContainsFunc(hashes, func(hash id.Hash) bool { return copyCounts[hash] < 2 })
		})
		waitUntilSettled(t, c, blockCount/3*time.Second, hashes)
	})
}

func TestBothSidesOfAPartitionMerge(t *testing.T) {
	runCluster(t, options{PeerCount: 10}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 200, 500)
		for _, left := range c.Peers[:5] {
			for _, right := range c.Peers[5:] {
				c.Network.SetReachable(left.Name, right.Name, false)
				c.Network.SetReachable(right.Name, left.Name, false)
			}
		}
		for range 2 {
			hashes = append(hashes, uploadBlocks(t, c.Peers[0], 200, 500)...)
			hashes = append(hashes, uploadBlocks(t, c.Peers[9], 200, 500)...)
			time.Sleep(15 * time.Minute)
		}
		c.Network.Heal()
		waitUntil(t, 5*time.Minute, "the overlays have merged", func() bool { return len(getStatus(t, c).Peers) == 10 })
		requireReadable(t, c.Peers[0], hashes)
		waitUntilSettled(t, c, 10*time.Minute, hashes)
	})
}

func TestDrain(t *testing.T) {
	runCluster(t, options{PeerCount: 5}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 500, 1000)
		results := make(chan error)
		for _, peer := range c.Peers[3:] {
			go func() { results <- peer.Service.Drain(t.Context()) }()
		}
		hashes = append(hashes, uploadBlocks(t, c.Peers[4], 500, 1000)...)
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		hashes = append(hashes, uploadBlocks(t, c.Peers[4], 100, 1000)...)
		for _, peer := range c.Peers[3:] {
			require.Zero(t, peer.Store.GetUsage().BlockCount)
		}
		fewest, _ := getCopyCountRange(c, hashes)
		require.Equal(t, 3, fewest)
		require.ErrorIs(t, c.Peers[0].Service.Drain(t.Context()), errkind.Unavailable)
	})
}

func TestFullPeersStopCopying(t *testing.T) {
	runCluster(t, options{PeerCount: 4, Configure: func(index int, config *peerConfig) {
		if config.Store.Capacity = 16 << 20; index == 3 {
			config.Store.Capacity = 6 << 20
		}
	}}, func(t *testing.T, c *cluster) {
		for _, size := range []int{128 << 10, 16 << 10} {
			for failureCount := 0; failureCount < 30; {
				upload := c.Peers[0].Service.NewUpload(1)
				_, _ = upload.Put(t.Context(), newRandomBlock(size)) // Wait repeats any error
				if err := upload.Wait(t.Context()); err != nil {
					require.Equal(t, errkind.NoSpace, errkind.Of(err))
					failureCount++
				}
				upload.Close()
			}
		}
		// Buckets move for some minutes, while the peers are unequally full.
		initialBytes := sumCopiedBytes(t, c.Peers)
		time.Sleep(20 * time.Minute)
		settledBytes := sumCopiedBytes(t, c.Peers)
		require.Less(t, int(settledBytes-initialBytes), 6<<20, "more was copied than the smallest peer can store")
		time.Sleep(10 * time.Minute)
		require.Equal(t, settledBytes, sumCopiedBytes(t, c.Peers))
	})
}

// listSharedBuckets returns the buckets whose only reachable members are first and second.
func listSharedBuckets(first, second *testPeer) (buckets []uint32) {
	for _, held := range first.Service.ListHeldBuckets() {
		if held.IsMember && len(held.Partners) == 1 && held.Partners[0] == second.Overlay.Self() {
			buckets = append(buckets, held.Bucket)
		}
	}
	return buckets
}

func TestSubstitutesGiveTheirBlocksToTheMembersThatRunAtNight(t *testing.T) {
	runCluster(t, declareAlwaysOn(12, 5), func(t *testing.T, c *cluster) {
		installArchive(c).expectsAbsentPeers.Store(true)
		time.Sleep(5 * time.Minute)
		switchOff(c, c.Peers[5:])
		time.Sleep(20 * time.Minute)
		// Some pairs of always-on peers share few buckets or none, so members share the most. c.Peers[0] is the writer.
		var members []*testPeer
		var sharedBuckets []uint32
		for _, first := range c.Peers[1:5] {
			for _, second := range c.Peers[1:5] {
				if buckets := listSharedBuckets(first, second); len(buckets) > len(sharedBuckets) {
					members, sharedBuckets = []*testPeer{first, second}, buckets
				}
			}
		}
		require.NotEmpty(t, members)
		for _, member := range members {
			member.Kill()
		}
		hashes := uploadBlocks(t, c.Peers[0], 200, 100)
		for _, member := range members {
			member.Start()
		}
		installArchive(c).expectsAbsentPeers.Store(true)
		time.Sleep(5 * time.Minute)
		layout, checkedCount := bucket.NewLayout(members[0].Service.GetBucketBits()), 0
		sharedBuckets = listSharedBuckets(members[0], members[1])
		for _, hash := range hashes {
			if slices.Contains(sharedBuckets, uint32(layout.GetBucket(hash))) {
				require.True(t, members[0].Store.Contains(hash) && members[1].Store.Contains(hash))
				checkedCount++
			}
		}
		require.Positive(t, checkedCount, "blocks in the %d shared buckets", len(sharedBuckets))
	})
}

func TestPeerWithASaturatedLinkRecruitsNobody(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 300, 1000)
		time.Sleep(time.Hour)
		waitUntilSettled(t, c, time.Hour, hashes)
		sumAssignmentBytes := func() (byteCount uint64) {
			for _, peer := range c.Peers {
				byteCount += peer.Endpoint.GetTrafficByMethod()["replication.Assign"].SentBytes
			}
			return byteCount
		}
		initialBytes := sumAssignmentBytes()
		c.Peers[0].Endpoint.SetDelay(2 * time.Second)
		time.Sleep(5 * time.Minute)
		c.Peers[0].Endpoint.SetDelay(0)
		time.Sleep(time.Minute)
		require.Equal(t, initialBytes, sumAssignmentBytes())
	})
}
