package replication_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// declareAlwaysOn returns the options of a cluster whose first alwaysOnCount peers are always on.
func declareAlwaysOn(peerCount, alwaysOnCount int) options {
	return options{PeerCount: peerCount, Configure: func(index int, config *peerConfig) {
		useScaledBucketBits(index, config)
		config.Replication.AlwaysOn = new(index < alwaysOnCount)
	}}
}

func isAlwaysOn(peer *testPeer) bool { return peer.Service.IsAlwaysOn() }

func requireAlwaysOnCopies(t *testing.T, c *cluster, hashes []id.Hash) {
	t.Helper()
	for _, hash := range hashes {
		require.GreaterOrEqual(t, len(sliceutil.Filter(listHolders(c, hash), isAlwaysOn)), 2, "always-on copies of block %s", hash)
	}
}

// switchOff stops victims without closing their connections, as a power cut does.
func switchOff(c *cluster, victims []*testPeer) {
	for _, victim := range victims {
		setIsolated(c, victim, true)
	}
	for _, victim := range victims {
		victim.Kill()
	}
}

func sumCopiedBytes(t *testing.T, peers []*testPeer) float64 {
	return sumMetric(t, "pulled_bytes_total", peers...) + sumMetric(t, "handed_over_bytes_total", peers...)
}

func installArchive(c *cluster) *fakeArchive {
	archive := &fakeArchive{}
	for _, peer := range c.ListRunning() {
		peer.Service.SetArchive(archive)
	}
	return archive
}

func TestEachSaveHasTwoAlwaysOnCopiesWhileAnAlwaysOnHolderFails(t *testing.T) {
	for name, setFault := range holderFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, declareAlwaysOn(20, 3), func(t *testing.T, c *cluster) {
				require.Zero(t, getStatus(t, c).WithoutAlwaysOnBucketCount)
				setFault(c, c.Peers[1], true)
				var hashes []id.Hash
				for range 30 {
					saved := uploadBlocks(t, c.Peers[19], 10, 100)
					requireAlwaysOnCopies(t, c, saved)
					hashes = append(hashes, saved...)
					time.Sleep(5 * time.Second)
				}
				require.Zero(t, getStatus(t, c).WithoutAlwaysOnBucketCount)
				setFault(c, c.Peers[1], false)
				time.Sleep(time.Minute)
				waitUntilSettled(t, c, 10*time.Minute, hashes)
				requireAlwaysOnCopies(t, c, hashes)
			})
		})
	}
}

func TestExistingBucketsMoveToAlwaysOnPeersAndStay(t *testing.T) {
	alwaysOnCount := 0
	runCluster(t, options{PeerCount: selectScale(24, 200), Configure: func(index int, config *peerConfig) {
		declareAlwaysOn(0, alwaysOnCount).Configure(index, config)
	}}, func(t *testing.T, c *cluster) {
		time.Sleep(5 * time.Minute)
		const blockSize = 1000
		hashes := uploadBlocks(t, c.Peers[0], 5000, blockSize)
		status := getStatus(t, c)
		require.Equal(t, status.BucketCount, status.WithoutAlwaysOnBucketCount)
		alwaysOnCount = len(c.Peers) / 8
		restartPeers(c.Peers[:alwaysOnCount])
		initialBytes := sumCopiedBytes(t, c.Peers)
		duration := waitForAlwaysOnMembers(t, c)
		time.Sleep(time.Duration(selectScale(5, 30)) * time.Minute)
		waitUntilSettled(t, c, time.Minute, hashes)
		requireAlwaysOnCopies(t, c, hashes)
		ratio := (sumCopiedBytes(t, c.Peers) - initialBytes) / float64(len(hashes)*blockSize)
		t.Logf("moved in %s, copying %.2f times the data, into %d copysets", duration, ratio, getStatus(t, c).CopysetCount)
		require.Less(t, ratio, 2.5, "two copies move, and the other peers then rebalance")
	})
}

func TestSavesContinueWithoutUsableAlwaysOnPeers(t *testing.T) {
	const alwaysOnCount = 6
	for name, knowsLocations := range map[string]bool{"switched off": true, "switched off, with no cached location": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, declareAlwaysOn(20, alwaysOnCount), func(t *testing.T, c *cluster) {
				time.Sleep(time.Minute)
				maxFirstDuration := 15 * time.Second // as in TestSavesRightAfterAMassFailure
				if knowsLocations {
					require.NoError(t, c.Peers[19].Service.LoadLocations(t.Context()))
					maxFirstDuration = 3 * time.Second
				}
				switchOff(c, c.Peers[:alwaysOnCount])
				require.Less(t, slices.Max(measureSaves(t, c.Peers[19:], 20, 100)), maxFirstDuration)
				require.Less(t, slices.Max(measureSaves(t, c.Peers[19:], 20, 100)), 100*time.Millisecond)
			})
		})
	}
	t.Run("full", func(t *testing.T) {
		runCluster(t, options{PeerCount: 12, Configure: func(index int, config *peerConfig) {
			if config.Replication.AlwaysOn = new(index < 2); index < 2 {
				config.Store.Capacity = 8 << 20
			}
		}}, func(t *testing.T, c *cluster) {
			var hashes []id.Hash
			for range 20 {
				hashes = append(hashes, uploadBlocks(t, c.Peers[11], 32, 64<<10)...)
				time.Sleep(10 * time.Second)
			}
			time.Sleep(15 * time.Minute)
			waitUntilSettled(t, c, 10*time.Minute, hashes)
			require.Positive(t, getStatus(t, c).WithoutAlwaysOnBucketCount)
			// Two other peers find a due move between them by random samples, which are up to 10 minutes apart. So one can be late.
			const maxLateMoveCount = 2
			sumAlwaysOnBytes := func() float64 {
				return sumCopiedBytes(t, c.Peers[:2]) + sumMetric(t, "rebalanced_bytes_total", c.Peers[:2]...)
			}
			alwaysOnBytes := sumAlwaysOnBytes()
			for lateMoveCount := 0; ; lateMoveCount++ {
				copiedBytes := sumCopiedBytes(t, c.Peers)
				time.Sleep(15 * time.Minute)
				require.Equal(t, alwaysOnBytes, sumAlwaysOnBytes(), "buckets move to or from the always-on peers")
				if sumCopiedBytes(t, c.Peers) == copiedBytes {
					break
				}
				require.Less(t, lateMoveCount, maxLateMoveCount, "buckets move back and forth")
			}
		})
	})
	t.Run("too few", func(t *testing.T) {
		runCluster(t, declareAlwaysOn(40, 1), func(t *testing.T, c *cluster) {
			time.Sleep(2 * time.Minute)
			status := getStatus(t, c)
			require.Equal(t, status.BucketCount, status.OneAlwaysOnBucketCount)
			require.Less(t, slices.Max(measureSaves(t, c.Peers[39:], 20, 100)), 100*time.Millisecond)
		})
	})
}

// measureSaves has each of writers make saveCount saves of three blocks, 250 ms apart, and returns their sorted durations.
func measureSaves(t *testing.T, writers []*testPeer, saveCount, blockSize int) []time.Duration {
	durations := make([]time.Duration, len(writers)*saveCount)
	var group sync.WaitGroup
	for writerIndex, writer := range writers {
		group.Go(func() {
			for index := range saveCount {
				startTime := time.Now()
				upload := writer.Service.NewUpload(1)
				for range 3 {
					_, _ = upload.Put(t.Context(), newRandomBlock(blockSize)) // Wait repeats any error
				}
				assert.NoError(t, upload.Wait(t.Context()))
				upload.Close()
				durations[writerIndex*saveCount+index] = time.Since(startTime)
				time.Sleep(250 * time.Millisecond)
			}
		})
	}
	group.Wait()
	slices.Sort(durations)
	return durations
}

func TestSavesRightAfterAMassFailure(t *testing.T) {
	peerCount := selectScale(40, 100)
	for _, test := range []struct{ alwaysOnPercent, deadPercent, blockSize int }{{0, 30, 100}, {0, 60, 100}, {0, 60, 64 << 10}, {40, 60, 100}, {40, 60, 64 << 10}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			runCluster(t, declareAlwaysOn(peerCount, peerCount*test.alwaysOnPercent/100), func(t *testing.T, c *cluster) {
				time.Sleep(time.Duration(selectScale(30, 120)) * time.Second)
				writers := c.Peers[:8]
				for _, writer := range writers[:6] { // the others have no cached locations
					require.NoError(t, writer.Service.LoadLocations(t.Context()))
				}
				switchOff(c, c.Peers[peerCount-peerCount*test.deadPercent/100:])
				durations := measureSaves(t, writers, 30, test.blockSize)
				median, slowest := durations[len(durations)/2], slices.Max(durations)
				var total time.Duration
				for _, duration := range durations {
					total += duration
				}
				t.Logf("%+v: mean %s, 90th percentile %s, slowest %s", test, total/time.Duration(len(durations)), durations[len(durations)*9/10], slowest)
				require.Less(t, slowest, 15*time.Second)
				require.Less(t, median, time.Second)
			})
		})
	}
}

func TestWorkstationsThatSwitchOffForTheNightAreNotCopied(t *testing.T) {
	peerCount := selectScale(20, 100)
	alwaysOnCount := peerCount * 2 / 5
	runCluster(t, declareAlwaysOn(peerCount, alwaysOnCount), func(t *testing.T, c *cluster) {
		archive, servers, workstations := installArchive(c), c.Peers[:alwaysOnCount], c.Peers[alwaysOnCount:]
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, workstations[0], 5000, 1000)
		var absentBytes int64
		for _, peer := range workstations {
			absentBytes += peer.Store.GetUsage().LiveBytes
		}
		initialBytes := sumCopiedBytes(t, servers)
		switchOff(c, workstations)
		requireReadable(t, servers[0], hashes)
		hashes = append(hashes, uploadBlocks(t, servers[1], 100, 1000)...)
		time.Sleep(time.Minute)
		archive.expectsAbsentPeers.Store(true)
		time.Sleep(time.Duration(selectScale(8, 60)) * time.Minute)
		ratio := (sumCopiedBytes(t, servers) - initialBytes) / float64(absentBytes)
		t.Logf("copied %.1f%% of the absent bytes", 100*ratio)
		require.Less(t, ratio, 0.1)
		status := getStatus(t, c)
		require.Positive(t, status.DeferredBucketCount)
		require.Equal(t, status.UnderReplicatedBucketCount, status.DeferredBucketCount)
		require.Zero(t, status.RecreatedBucketCount)

		archive.expectsAbsentPeers.Store(false) // they have left for good
		waitUntilSettled(t, c, 5*time.Minute, hashes)
	})
}

func TestOneWorkstationThatLeavesIsReplacedDespiteAlwaysOnCopies(t *testing.T) {
	runCluster(t, declareAlwaysOn(20, 8), func(t *testing.T, c *cluster) {
		installArchive(c)
		time.Sleep(5 * time.Minute)
		hashes := uploadBlocks(t, c.Peers[0], 1000, 1000)
		switchOff(c, c.Peers[19:])
		waitUntilSettled(t, c, 2*time.Minute, hashes)
	})
}

func TestUptimeMakesAPeerAlwaysOn(t *testing.T) {
	runCluster(t, options{PeerCount: 1, Configure: func(_ int, config *peerConfig) { config.Overlay.ProbeInterval = time.Hour }}, func(t *testing.T, c *cluster) {
		peer := c.Peers[0]
		restartAfter := func(absence time.Duration) {
			peer.Kill()
			time.Sleep(absence)
			peer.Start()
		}
		time.Sleep(81 * time.Hour) // from Friday morning to Monday evening
		require.False(t, isAlwaysOn(peer))
		restartAfter(10 * time.Minute)
		time.Sleep(16 * time.Hour)
		require.True(t, isAlwaysOn(peer))
		restartAfter(10 * time.Minute)
		require.True(t, isAlwaysOn(peer))
		restartAfter(14 * time.Hour)
		require.False(t, isAlwaysOn(peer))
	})
}

func TestReadsWithoutCachedLocationsRightAfterAMassFailure(t *testing.T) {
	peerCount := selectScale(40, 100)
	runCluster(t, declareAlwaysOn(peerCount, peerCount*2/5), func(t *testing.T, c *cluster) {
		time.Sleep(time.Duration(selectScale(30, 120)) * time.Second)
		hashes := uploadBlocks(t, c.Peers[peerCount-1], 2000, 100)
		switchOff(c, c.Peers[peerCount*2/5:])
		readers := c.Peers[1 : peerCount*2/5]
		durations := make([]time.Duration, len(readers))
		var group sync.WaitGroup
		for index, reader := range readers {
			group.Go(func() {
				startTime := time.Now()
				_, err := reader.Service.GetMany(t.Context(), selectRandom(hashes, 1<<(index%10)))
				assert.NoError(t, err)
				durations[index] = time.Since(startTime)
			})
		}
		group.Wait()
		slices.Sort(durations)
		t.Logf("median %s, slowest %s", durations[len(durations)/2], slices.Max(durations))
		require.Less(t, slices.Max(durations), 10*time.Second)
	})
}
