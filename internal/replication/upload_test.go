package replication_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/receipt"
)

func TestUploadSurvivesPowerLossOnAllPeers(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hashes := append(uploadBlocks(t, c.Peers[1], 300, 1000), uploadBlocks(t, c.Peers[2], 40, 256<<10)...)
		for _, peer := range c.Peers {
			peer.Kill()
		}
		for _, peer := range c.Peers {
			peer.Start()
		}
		for _, hash := range hashes {
			require.Len(t, listHolders(c, hash), 3)
		}
		requireReadable(t, c.Peers[5], hashes)
	})
}

func TestCorkedBlocksTakeOneRoundTrip(t *testing.T) {
	runCluster(t, options{PeerCount: 12, Configure: func(_ int, config *peerConfig) { config.Replication.PreloadLocations = true }}, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		for _, writer := range c.Peers {
			startTime := time.Now()
			upload := writer.Service.NewUpload(1)
			upload.Cork()
			for range 40 {
				_, err := upload.Put(t.Context(), newRandomBlock(4096))
				require.NoError(t, err)
			}
			upload.Uncork(receipt.Ticket{})
			require.NoError(t, upload.Wait(t.Context()))
			upload.Close()
			require.Equal(t, 2*oneWayDelay, time.Since(startTime))
		}
	})
}

func TestSaveOfALargeBlockWaitsBrieflyForAPausedHolder(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		time.Sleep(time.Minute)
		require.NoError(t, c.Peers[0].Service.LoadLocations(t.Context()))
		setIsolated(c, c.Peers[7], true)
		for range 20 {
			startTime := time.Now()
			uploadBlocks(t, c.Peers[0], 4, 256<<10)
			require.Less(t, time.Since(startTime), 150*time.Millisecond, "on the fake clock")
		}
		require.Positive(t, sumMetric(t, "substitute_writes_total", c.Peers...))
	})
}

func TestSubstituteReplacesAFailedHolderAndHandsOver(t *testing.T) {
	for name, setFault := range holderFaults {
		t.Run(name, func(t *testing.T) {
			runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
				time.Sleep(time.Minute)
				require.NoError(t, c.Peers[0].Service.LoadLocations(t.Context()))
				setFault(c, c.Peers[7], true)
				time.Sleep(20 * time.Second)
				var hashes []id.Hash
				startTime := time.Now()
				for range 200 {
					hashes = append(hashes, uploadBlocks(t, c.Peers[0], 1, 1000)...)
					require.GreaterOrEqual(t, len(listHolders(c, hashes[len(hashes)-1])), 3)
				}
				t.Logf("200 saves took %s", time.Since(startTime))
				require.Less(t, time.Since(startTime), 3*time.Second)
				require.Positive(t, sumMetric(t, "substitute_writes_total", c.Peers...))
				setFault(c, c.Peers[7], false)
				waitUntilSettled(t, c, time.Minute, hashes)
			})
		})
	}
}

func TestBlockOnSubstitutesAloneIsLocatedAndSurvives(t *testing.T) {
	runCluster(t, options{PeerCount: 9, Configure: useOneBucketBit}, func(t *testing.T, c *cluster) {
		for _, holder := range listHolders(c, uploadBlocks(t, c.Peers[0], 1, 100)[0]) {
			holder.Kill()
		}
		hashes := uploadBlocks(t, c.ListRunning()[0], 50, 100)
		for _, reader := range c.ListRunning() {
			requireReadable(t, reader, hashes)
		}
		require.Zero(t, sumMetric(t, "searches_total", c.Peers...))
		waitUntilSettled(t, c, 5*time.Minute, hashes)
	})
}

func TestUploadNeedsThreeMachines(t *testing.T) {
	for _, allowSameMachine := range []bool{false, true} {
		configure := func(index int, config *peerConfig) {
			config.Overlay.Self.Machine, config.Replication.AllowSameMachine = fmt.Sprint(index%2), allowSameMachine
		}
		t.Run(fmt.Sprint("AllowSameMachine=", allowSameMachine), func(t *testing.T) {
			runCluster(t, options{Configure: configure}, func(t *testing.T, c *cluster) {
				for range 4 {
					c.AddPeer()
				}
				upload := c.Peers[0].Service.NewUpload(1)
				_, err := upload.Put(t.Context(), []byte("first"))
				require.NoError(t, err)
				if allowSameMachine {
					require.NoError(t, upload.Wait(t.Context()))
					return
				}
				require.ErrorIs(t, upload.Wait(t.Context()), errkind.Unavailable)
				require.ErrorContains(t, upload.Wait(t.Context()), "stored on 2 of the required 3 peers")
				_, err = upload.Put(t.Context(), []byte("second"))
				require.ErrorIs(t, err, errkind.Unavailable)
			})
		})
	}
}

func TestNewNodeAtAnOldAddressIsNotCountedTwice(t *testing.T) {
	generation := byte(0)
	runCluster(t, options{PeerCount: 3, Configure: func(_ int, config *peerConfig) {
		config.Overlay.Self.ID[15] += generation
		config.Replication.AllowSameMachine = true
	}}, func(t *testing.T, c *cluster) {
		c.Peers[1].Kill()
		c.Peers[2].Kill()
		generation++
		c.Peers[2].Start()
		upload := c.Peers[0].Service.NewUpload(1)
		_, err := upload.Put(t.Context(), []byte("data"))
		require.NoError(t, err)
		require.ErrorIs(t, upload.Wait(t.Context()), errkind.Unavailable)
	})
}

func TestCopiesSpanZones(t *testing.T) {
	runCluster(t, options{PeerCount: 15, Configure: func(index int, config *peerConfig) { config.Overlay.Self.Zone = fmt.Sprint(index % 3) }}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 300, 100)
		c.Peers[1].Kill()
		for range 6 {
			c.AddPeer()
		}
		time.Sleep(5 * time.Minute)
		waitUntilSettled(t, c, time.Minute, hashes)
		for _, hash := range hashes {
			zones := map[string]bool{}
			for _, holder := range listHolders(c, hash) {
				zones[holder.Overlay.Self().Zone] = true
			}
			require.Len(t, zones, 3)
		}
	})
}

func TestFullClusterRefusesDataButAdmitsTheReserve(t *testing.T) {
	const capacity, blockSize = 8 << 20, 64 << 10
	runCluster(t, options{PeerCount: 6, Configure: func(_ int, config *peerConfig) { config.Store.Capacity = capacity }}, func(t *testing.T, c *cluster) {
		storeBlock := func(size int, usesReserve bool) error {
			upload := c.Peers[0].Service.NewUpload(1)
			defer upload.Close()
			if usesReserve {
				upload.UseReserve()
			}
			_, err := upload.Put(t.Context(), newRandomBlock(size))
			require.NoError(t, err)
			return upload.Wait(t.Context())
		}
		for _, size := range []int{blockSize, 16 << 10} {
			err := storeBlock(size, false)
			for err == nil {
				err = storeBlock(size, false)
			}
			require.ErrorIs(t, err, errkind.NoSpace)
			peersWithSpace := slices.DeleteFunc(c.ListRunning(), func(peer *testPeer) bool { return peer.Store.GetUsage().FreeBytes < 2*blockSize })
			require.Less(t, len(peersWithSpace), 3)
		}
		require.NoError(t, storeBlock(16<<10, true))
	})
}

func TestPutWaitsWhileTooManyBytesAreInFlight(t *testing.T) {
	runCluster(t, options{PeerCount: 3}, func(t *testing.T, c *cluster) {
		c.Peers[2].Endpoint.SetDelay(time.Second)
		upload := c.Peers[0].Service.NewUpload(1)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var hashes []id.Hash
		for {
			hash, err := upload.Put(ctx, newRandomBlock(1<<20))
			if err != nil {
				require.ErrorIs(t, err, context.DeadlineExceeded)
				break
			}
			hashes = append(hashes, hash)
			require.Less(t, len(hashes), 128)
		}
		requireReadable(t, c.Peers[0], hashes)
		require.NoError(t, upload.Wait(t.Context()), "the end of a Put's context must not end the upload")
		_, err := upload.Put(t.Context(), make([]byte, blockstore.MaxBlockSize+1))
		require.ErrorIs(t, err, errkind.TooLarge)
	})
}

func TestReconfirmStampsThreeCopies(t *testing.T) {
	runCluster(t, options{PeerCount: 6}, func(t *testing.T, c *cluster) {
		service := c.Peers[0].Service
		upload := service.NewUpload(1)
		hashes := make([]id.Hash, 100)
		for index := range hashes {
			hashes[index], _ = upload.Put(t.Context(), newRandomBlock(index)) // Wait repeats any error
		}
		require.NoError(t, upload.Wait(t.Context()))
		c.Peers[5].Kill()
		require.NoError(t, upload.Reconfirm(t.Context(), 7))
		for _, hash := range hashes {
			stamped := slices.DeleteFunc(listHolders(c, hash), func(holder *testPeer) bool {
				entry, _ := holder.Store.Stat(hash)
				return entry.Epoch != 7
			})
			require.GreaterOrEqual(t, len(stamped), 3)
		}
		epoch, _ := service.GetOldestUploadEpoch()
		require.Equal(t, id.Epoch(7), epoch)
		upload.Close()
		_, hasUpload := service.GetOldestUploadEpoch()
		require.False(t, hasUpload)
	})
}

func TestCopiesSpreadToAZoneThatWasAbsent(t *testing.T) {
	configure := func(index int, config *peerConfig) { config.Overlay.Self.Zone = fmt.Sprint(index / 4) }
	runCluster(t, options{PeerCount: 8, Configure: configure}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 300, 100)
		for range 3 {
			c.AddPeer()
		}
		waitUntil(t, time.Hour, "each block is in three zones", func() bool {
			return !slices.ContainsFunc(hashes, func(hash id.Hash) bool {
				zones := map[string]bool{}
				for _, holder := range listHolders(c, hash) {
					zones[holder.Overlay.Self().Zone] = true
				}
				return len(zones) < 3
			})
		})
		time.Sleep(time.Hour)
		movedBytes := sumMetric(t, "rebalanced_bytes_total", c.Peers...)
		time.Sleep(time.Hour)
		require.Equal(t, movedBytes, sumMetric(t, "rebalanced_bytes_total", c.Peers...))
	})
}
