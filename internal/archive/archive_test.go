package archive_test

import (
	"context"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/rpc"
)

var eveningPeerCount = flag.Int("evening-peers", 30, "number of peers in TestGradualEveningAndMorningCopyLittle")

func TestNewBlocksAreArchivedWithinTheDelayAndThenCostNoTraffic(t *testing.T) {
	runWithFixture(t, options{peerCount: 13}, func(t *testing.T, f *fixture) {
		f.waitUntil("an active archive", time.Minute, func() bool { return f.getStatus().State == archive.StateActive })
		hashes := f.upload(f.newBlocks(200, largeSize), 1)
		f.waitForFragmentCount(hashes, 12, testDelay+2*time.Second)
		status := f.getStatus()
		require.Zero(t, status.UnarchivedBytes)
		require.InEpsilon(t, 200*(largeSize/7+112)*12, status.FragmentBytes, 0.01)
		require.Less(t, f.getSentBytes("archive.Add"), uint64(status.FragmentBytes))

		time.Sleep(2 * time.Minute)
		methods := []string{"archive.Add", "archive.List", "archive.Survey", "archive.Probe", "archive.Fetch"}
		sentBytes := f.getSentBytes(methods...)
		time.Sleep(10 * time.Minute)
		require.Equal(t, sentBytes, f.getSentBytes(methods...))
	})
}

func TestReadsAfterMassFailure(t *testing.T) {
	runWithFixture(t, options{peerCount: 30}, func(t *testing.T, f *fixture) {
		metadata := f.newBlocks(20, 2*largeSize)
		for _, block := range metadata {
			copy(block, "PMLD\x01")
		}
		small := f.upload(append(metadata, f.newBlocks(100, 16<<10)...), 1)
		large := f.archiveBlocks(100, largeSize)
		f.killPeers(f.choosePeers(9)...)
		require.Equal(t, len(large), f.countReconstructed(large))

		f.killPeers(f.choosePeers(6)...)
		startTime := time.Now()
		_, err := f.ListRunning()[0].Service.GetMany(t.Context(), small)
		require.NoError(t, err)
		require.Less(t, f.countReconstructed(large), len(large))
		require.Less(t, time.Since(startTime), 5*time.Second)
	})
}

func TestSilentHoldersDoNotDelayReconstruction(t *testing.T) {
	runWithFixture(t, options{peerCount: 12}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(100, largeSize)
		for _, peer := range f.Peers[:5] {
			peer.Endpoint.SetDelay(time.Minute)
		}
		startTime := time.Now()
		require.Equal(t, len(hashes), f.countReconstructed(hashes))
		require.Less(t, time.Since(startTime), 10*time.Millisecond)
	})
}

func TestBucketIsRestoredAfterAllOfItsHoldersAreLost(t *testing.T) {
	for name, lose := range map[string]func(*fixture, ...*testPeer){"wiped": (*fixture).wipePeers, "gone": (*fixture).killPeers} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, options{peerCount: 6}, func(t *testing.T, f *fixture) {
				hashes := f.archiveBlocks(200, largeSize)
				lose(f, f.listHolders(hashes[0])...)
				require.Empty(t, f.listHolders(hashes[0]))
				f.waitForWholeCopies(hashes, 3*time.Minute)
				if name == "wiped" {
					f.waitForFragmentCount(hashes, 6, 2*time.Minute)
				}
			})
		})
	}
}

func TestPeerWithoutPlanFindsFragmentsThroughTheOverlay(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(50, largeSize)
		time.Sleep(5 * time.Second)
		f.addPeers(1) // the next announcement is seconds away
		require.Equal(t, len(hashes), f.countReconstructed(hashes))
	})
}

func TestNewBlockSurvivesItsHoldersFailingTwoSecondsApart(t *testing.T) {
	runWithFixture(t, options{peerCount: 13, delay: time.Hour}, func(t *testing.T, f *fixture) {
		f.waitUntil("an active archive", time.Minute, func() bool { return f.getStatus().State == archive.StateActive })
		hashes := f.upload(f.newBlocks(1, largeSize), 1)
		time.Sleep(2 * time.Second)
		require.Zero(t, f.countReconstructed(hashes))
		require.EqualValues(t, largeSize, f.getStatus().UnarchivedBytes)
		holders := f.listHolders(hashes[0])
		holders[0].Endpoint.SetDelay(time.Minute)
		time.Sleep(1100 * time.Millisecond)
		f.killPeers(holders...)
		require.Equal(t, 1, f.countReconstructed(hashes))
	})
}

func TestSubstituteArchivesItsBlockAtOnce(t *testing.T) {
	runWithFixture(t, options{peerCount: 13, delay: time.Hour}, func(t *testing.T, f *fixture) {
		f.waitUntil("an active archive", time.Minute, func() bool { return f.getStatus().State == archive.StateActive })
		block := f.newBlocks(1, largeSize)[0]
		hash := id.HashBlock(block)
		substitute := f.Peers[slices.IndexFunc(f.Peers, func(peer *testPeer) bool {
			return !slices.ContainsFunc(peer.Service.ListHeldBuckets(), func(held replication.BucketMembers) bool { return held.Bucket == uint32(hash[0]>>2) })
		})]
		f.upload(f.newBlocks(100, 100), 1) // the substitute is between two probes
		time.Sleep(1100 * time.Millisecond)
		require.NoError(t, substitute.Store.Put(t.Context(), []blockstore.Block{{Hash: hash, Data: block, Epoch: 1}}))
		time.Sleep(10 * time.Millisecond)
		f.killPeers(substitute)
		require.Equal(t, 1, f.countReconstructed([]id.Hash{hash}))
	})
}

func TestCorruptFragmentsAreBypassedAndRepaired(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(50, largeSize)
		for _, peer := range f.Peers[:4] {
			for _, path := range archivetest.ListSegments(t, peer.FS) {
				archivetest.DamageFile(t, peer.FS, path, func(data []byte) {
					for offset := 100; offset < len(data); offset += 1000 {
						data[offset] ^= 1
					}
				})
			}
		}
		_, corruptCount, err := f.archives[f.Peers[0]].VerifyFragments(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, len(hashes), corruptCount)
		require.Equal(t, len(hashes), f.countReconstructed(hashes))
		f.waitForFragmentCount(hashes, 8, 2*time.Minute)
	})
}

func TestWrongFragmentWithValidChecksumIsBypassedAndRepaired(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		var wrong fragment.Fragment
		f.setIntercept("archive.Add", func(_ *rpc.Method, request rpc.Message, call func() error) error {
			fragments := request.(*archivepb.AddRequest).Additions[0].Fragments
			if parsed, _ := fragment.Parse(fragments[0]); parsed.Index == 0 {
				wrong = fragment.New(parsed.Header, make([]byte, largeSize/4))
				fragments[0] = wrong.Encoded
			}
			return call()
		})
		hashes := f.archiveBlocks(1, largeSize)
		f.intercept.Store(nil)
		hasWrongFragment := func(peer *testPeer) bool {
			return slices.ContainsFunc(f.archives[peer].GetLocalFragments(hashes[0]), func(stored fragment.Fragment) bool { return slices.Equal(stored.Encoded, wrong.Encoded) })
		}
		for _, peer := range f.Peers {
			if !hasWrongFragment(peer) {
				peer.Endpoint.SetDelay(10 * time.Millisecond)
			}
		}
		require.Equal(t, 1, f.countReconstructed(hashes))
		time.Sleep(time.Second)
		require.False(t, slices.ContainsFunc(f.Peers, hasWrongFragment))
		f.waitForFragmentCount(hashes, 8, 2*time.Minute)
	})
}

func TestLostSlotsAreRepairedAfterTheGracePeriodWithoutTheCoordinator(t *testing.T) {
	runWithFixture(t, options{peerCount: 10}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(100, largeSize)
		f.killPeers(slices.DeleteFunc(f.ListRunning(), func(peer *testPeer) bool { return !f.archives[peer].IsCoordinator() })...)
		require.Len(t, f.ListRunning(), 9)
		sentBytes := f.getSentBytes("archive.Add")
		time.Sleep(absenceGracePeriod - time.Minute)
		require.Equal(t, sentBytes, f.getSentBytes("archive.Add"))
		f.waitForFragmentCount(hashes, 8, 3*time.Minute)
		require.Less(t, f.getSentBytes("archive.Add"), sentBytes*115/100)
	})
}

func TestNightSendsNothingAndMorningSendsOnlyNewBlocks(t *testing.T) {
	runWithFixture(t, options{peerCount: 12}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(100, largeSize)
		sentBytes := f.getSentBytes("archive.Add")
		absent := f.choosePeers(7)
		time.Sleep(5 * time.Second) // the holders sync
		f.killPeers(absent...)
		time.Sleep(time.Minute)
		hashes = append(hashes, f.upload(f.newBlocks(10, largeSize), 1)...)
		time.Sleep(2 * absenceGracePeriod)
		require.Equal(t, sentBytes, f.getSentBytes("archive.Add"))
		status := f.getStatus()
		require.Equal(t, archive.StatePeersAbsent, status.State)
		require.EqualValues(t, 10*largeSize, status.UnarchivedBytes)
		require.True(t, f.archives[f.getLastPeer()].ExpectsAbsentPeers())

		f.startPeers(absent...)
		morningBytes := f.getSentBytes("archive.Add")
		f.waitForFragmentCount(hashes, 12, 3*time.Minute)
		require.Less(t, f.getSentBytes("archive.Add")-morningBytes, sentBytes/5)
		require.False(t, f.archives[f.getLastPeer()].ExpectsAbsentPeers())
	})
}

// TestGradualEveningAndMorningCopyLittle switches 60% of the peers off one by one, over 90 grace periods, and then on again.
func TestGradualEveningAndMorningCopyLittle(t *testing.T) {
	peerCount := *eveningPeerCount
	runWithFixture(t, options{peerCount: peerCount, alwaysOnCount: peerCount * 2 / 5}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Minute)
		hashes := f.archiveBlocks(1000, 1000)
		workstations := slices.Clone(f.Peers[f.alwaysOnCount:])
		// Repair replaces the first two peers to leave and the last to return, and rebalancing refills those two.
		var absentBytes, copiedBytes int64
		for _, peer := range workstations {
			absentBytes += peer.Store.GetUsage().LiveBytes
		}
		// A store that shrinks offsets nothing.
		storedBytes := map[*testPeer]int64{}
		runFor := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
				for _, peer := range f.ListRunning() {
					liveBytes := peer.Store.GetUsage().LiveBytes
					if lastBytes, isKnown := storedBytes[peer]; isKnown {
						copiedBytes += max(liveBytes-lastBytes, 0)
					}
					storedBytes[peer] = liveBytes
				}
			}
		}
		runFor(time.Second)
		for _, change := range []func(...*testPeer){f.killPeers, f.startPeers} {
			f.random.Shuffle(len(workstations), func(i, j int) { workstations[i], workstations[j] = workstations[j], workstations[i] })
			copiedBytes = 0
			rebalancedBefore := f.getRebalancedBytes()
			for _, peer := range workstations {
				change(peer)
				runFor(90 * testGracePeriod / time.Duration(len(workstations)))
			}
			runFor(10 * testGracePeriod)
			var rebalancedBytes int64
			for registry, total := range f.getRebalancedBytes() {
				rebalancedBytes += total - rebalancedBefore[registry]
			}
			t.Logf("copied %.1f%% of the absent bytes, and rebalanced about %.1f%%", 100*float64(copiedBytes)/float64(absentBytes), 100*float64(rebalancedBytes)/float64(absentBytes))
			maxBytes := max(absentBytes/10, 3*absentBytes/int64(len(workstations)))
			assert.Less(t, copiedBytes-rebalancedBytes, maxBytes, "repair: a tenth, or the share of three peers")
			assert.Less(t, rebalancedBytes, maxBytes, "rebalancing")
		}
		f.waitForWholeCopies(hashes, time.Minute)
	})
}

// getRebalancedBytes returns the counter of each peer's current or last run.
func (f *fixture) getRebalancedBytes() map[*prometheus.Registry]int64 {
	totals := map[*prometheus.Registry]int64{}
	for _, peer := range f.Peers {
		families, err := peer.Metrics.Gather()
		require.NoError(f.t, err)
		for _, family := range families {
			if family.GetName() == "pumalo_replication_rebalanced_bytes_total" {
				totals[peer.Metrics] = int64(family.GetMetric()[0].GetCounter().GetValue())
			}
		}
	}
	require.Len(f.t, totals, len(f.Peers))
	return totals
}

// requireReconstructibleUntil checks that the blocks are never without enough fragments while the width changes.
func (f *fixture) requireReconstructibleUntil(hashes []id.Hash, width int) {
	f.t.Helper()
	f.waitUntil("the new width, and no other fragments", 5*time.Minute, func() bool {
		require.Equal(f.t, len(hashes), f.countReconstructed(hashes))
		least, greatest := f.countFragments(hashes...)
		return f.getStatus().Code.Width == width && least == width && greatest == width
	})
}

func TestWidthFollowsTheClusterSize(t *testing.T) {
	runWithFixture(t, options{peerCount: 5}, func(t *testing.T, f *fixture) {
		hashes := f.upload(f.newBlocks(60, largeSize), 1)
		time.Sleep(time.Minute)
		require.Equal(t, archive.Status{State: archive.StateTooSmall, UnarchivedBytes: 60 * largeSize, ReportedBucketCount: 64}, f.getStatus())
		f.addPeers(1)
		f.waitForFragmentCount(hashes, 6, 2*time.Minute)
		f.addPeers(7)
		f.requireReconstructibleUntil(hashes, 12)
		f.killPeers(f.Peers[:4]...)
		time.Sleep(time.Minute)
		require.NoError(t, f.archives[f.getLastPeer()].AcceptLoss(t.Context()))
		f.requireReconstructibleUntil(hashes, 8)
	})
}

func TestOldFragmentsStayUntilTheNewOnesAreStored(t *testing.T) {
	runWithFixture(t, options{peerCount: 6}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(60, largeSize)
		f.setIntercept("archive.Add", func(*rpc.Method, rpc.Message, func() error) error { return errkind.Unavailable })
		f.addPeers(2)
		time.Sleep(3 * time.Minute)
		require.Equal(t, 8, f.getStatus().Code.Width)
		f.waitForFragmentCount(hashes, 6, 0)
		f.intercept.Store(nil)
		f.requireReconstructibleUntil(hashes, 8)
	})
}

// An encoder with another plan may take a holder's fragments for moved ones.
func TestHolderKeepsTheFragmentsOfItsOwnSlots(t *testing.T) {
	runWithFixture(t, options{peerCount: 6}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(1, largeSize)
		holder := f.Peers[0]
		request := &archivepb.RemoveRequest{MovedHeaders: f.archives[holder].GetLocalFragments(hashes[0])[0].Encoded[:fragment.HeaderSize]}
		require.NoError(t, f.Peers[1].Endpoint.Call(t.Context(), holder.Name, archive.RemoveMethod, request, &archivepb.Empty{}))
		f.waitForFragmentCount(hashes, 6, 0)
	})
}

func TestDrainKeepsEveryFragment(t *testing.T) {
	runWithFixture(t, options{peerCount: 9, delay: time.Minute}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(100, largeSize)
		for index, expectedCount := range []int{8, 6, 6, 5} {
			peer, startTime := f.Peers[index], time.Now()
			require.NoError(t, f.archives[peer].Drain(t.Context()))
			require.Less(t, time.Since(startTime), 20*time.Second)
			require.NoError(t, peer.Service.Drain(t.Context()))
			f.killPeers(peer)
			least, _ := f.countFragments(hashes...)
			require.GreaterOrEqual(t, least, expectedCount)
			time.Sleep(time.Minute)
		}
	})
}

func TestBlocksThatALeavingMemberLacksAreArchived(t *testing.T) {
	runWithFixture(t, options{peerCount: 8, copyBytesPerSecond: 1}, func(t *testing.T, f *fixture) {
		time.Sleep(10 * time.Minute)
		f.archiveBlocks(400, 128<<10)
		leaving := f.Peers[0]
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _ = leaving.Service.Drain(ctx) }() // copyBytesPerSecond keeps it from finishing
		time.Sleep(time.Minute)

		var hashes []id.Hash
		for _, data := range f.newBlocks(200, 100) {
			block := blockstore.Block{Hash: id.HashBlock(data), Data: data, Epoch: 1}
			hashes = append(hashes, block.Hash)
			for _, peer := range f.Peers[1:] {
				if slices.ContainsFunc(peer.Service.ListHeldBuckets(), func(held replication.BucketMembers) bool {
					return held.IsMember && held.Bucket == uint32(block.Hash[0]>>(8-peer.Service.GetBucketBits()))
				}) {
					require.NoError(t, peer.Store.Put(t.Context(), []blockstore.Block{block}))
				}
			}
		}
		f.waitForFragmentCount(hashes, 8, 5*time.Minute)
		require.Positive(t, leaving.Store.GetUsage().BlockCount, "expected the drain to be in progress")
	})
}

func TestFragmentsYieldTheirSpaceToSaves(t *testing.T) {
	const capacity = 4 << 20
	runWithFixture(t, options{peerCount: 6, capacity: capacity}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(60, largeSize*4/3+1)
		require.Equal(t, len(hashes), f.countReconstructed(hashes))
		for range 14 {
			f.upload(f.newBlocks(10, largeSize*4/3+1), 1)
			time.Sleep(testDelay)
			for peer, attached := range f.archives {
				require.LessOrEqual(t, peer.Store.GetUsage().DiskBytes+attached.GetLocalBytes(), int64(capacity))
			}
		}
		require.Equal(t, archive.StateTooFull, f.getStatus().State)
		sentBytes := f.getSentBytes("archive.Add")
		time.Sleep(10 * time.Minute)
		require.Equal(t, sentBytes, f.getSentBytes("archive.Add"))
		require.Positive(t, f.getStatus().UnarchivedBytes)
	})
}

func TestRollingUpgradeArchivesWhatTheNewPeersHold(t *testing.T) {
	runWithFixture(t, options{peerCount: 12, oldPeerCount: 12}, func(_ *testing.T, f *fixture) {
		hashes := f.upload(f.newBlocks(100, largeSize), 1)
		for _, peer := range f.Peers[6:] {
			f.startArchive(peer)
		}
		f.waitForFragmentCount(slices.DeleteFunc(slices.Clone(hashes), func(hash id.Hash) bool {
			return !slices.ContainsFunc(f.listHolders(hash), func(peer *testPeer) bool { return f.archives[peer] != nil })
		}), 6, 2*time.Minute)
		for _, peer := range f.Peers[:6] {
			f.startArchive(peer)
		}
		f.waitForFragmentCount(hashes, 12, 3*time.Minute)
		f.waitUntilArchived()
	})
}

func TestPlansOfTwoPartitionsMerge(t *testing.T) {
	runWithFixture(t, options{peerCount: 14}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(60, largeSize)
		for _, left := range f.Peers[:7] {
			for _, right := range f.Peers[7:] {
				f.Network.SetReachable(left.Name, right.Name, false)
				f.Network.SetReachable(right.Name, left.Name, false)
			}
		}
		time.Sleep(3 * time.Minute)
		for _, peer := range []*testPeer{f.Peers[0], f.Peers[13]} {
			require.NoError(t, f.archives[peer].AcceptLoss(t.Context()))
		}
		time.Sleep(2 * time.Minute)
		require.Equal(t, 6, f.getStatus().Code.Width)
		f.Network.Heal()
		// Six fragments on each side are twelve too, so the count alone can hold before the partitions have merged.
		f.waitUntil("twelve fragments of each block, all of width 12", 10*time.Minute, func() bool {
			for _, hash := range hashes {
				var widths []uint8
				for _, attached := range f.archives {
					for _, stored := range attached.GetLocalFragments(hash) {
						widths = append(widths, stored.Width)
					}
				}
				if !slices.Equal(widths, slices.Repeat([]uint8{12}, 12)) {
					return false
				}
			}
			return true
		})
		require.Equal(t, 12, f.getStatus().Code.Width)
		require.Equal(t, len(hashes), f.countReconstructed(hashes))
	})
}

func TestDrainThatCannotMoveFragmentsIsRefused(t *testing.T) {
	runWithFixture(t, options{peerCount: 8}, func(t *testing.T, f *fixture) {
		f.archiveBlocks(60, largeSize)
		f.killPeers(f.Peers[:3]...)
		time.Sleep(2 * time.Minute)
		require.ErrorContains(t, f.archives[f.Peers[3]].Drain(t.Context()), "too few peers are running")
	})
}
