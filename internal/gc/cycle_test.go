package gc_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestAutomaticCyclesDeleteOnlyExpiredVersions(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, collector := range f.collectors {
			collector.Start()
		}
		identity := id.NewIdentity()
		inSnapshot, open, replaced, current := f.saveFile(identity, 1), f.saveFile(identity, 2), f.saveFile(identity, 3), f.saveFile(identity, 4)
		f.writeRecord(pointer.RecordWrite{Key: "snapshot", PinnedIndex: inSnapshot.Pointer.Index})
		unpin := f.Namespaces[1].PinOpenVersion(&namespace.OpenVersion{GetVersion: func() id.Version { return open.Pointer.Version }})
		time.Sleep(testRetention - time.Second)
		f.requireStored(replaced.hashes)

		time.Sleep(testRetention / 2)
		f.requireDeleted(replaced.hashes)
		f.requireStored(slices.Concat(inSnapshot.hashes, open.hashes))

		unpin()
		f.writeRecord(pointer.RecordWrite{Key: "snapshot", Action: pointer.DeleteRecord})
		time.Sleep(testRetention / 2)
		f.requireDeleted(slices.Concat(inSnapshot.hashes, open.hashes))
		f.requireStored(current.hashes)
		report, err := f.collectors[2].GetLastReport(t.Context())
		require.NoError(t, err)
		require.InDelta(t, 8, report.Epoch, 1, "four cycles per retention period")
	})
}

func TestRepeatedCyclesAdvanceEpochOnce(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.Equal(t, f.collectGarbage().Epoch, f.collectGarbage().Epoch)
	})
}

// The copy is in a partition that the scan has passed, and its source stops being retained before the scan reaches it.
func TestRestoreFromSnapshotThatIsDeletedDuringMark(t *testing.T) {
	for name, isHoldLost := range map[string]bool{"hold lasts": false, "hold lapses": true} {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				const firstPartition, lastPartition = 0, 3
				source := f.saveFile(id.Identity{0xff}, 1)
				f.writeRecord(pointer.RecordWrite{Key: "snapshot", PinnedIndex: source.Pointer.Index})
				f.saveFile(source.Identity, 2)
				f.expireHistory()

				var restored savedFile
				isRestored := make(chan struct{})
				f.interceptScan = func(_, partition int, scan func()) {
					if partition == lastPartition {
						<-isRestored
					}
					if scan(); partition == firstPartition {
						defer close(isRestored)
						restored = f.commitContent(id.Identity{1}, source.Root.Content, nil, source.Pointer.Index)
						f.writeRecord(pointer.RecordWrite{Key: "snapshot", Action: pointer.DeleteRecord})
						if isHoldLost {
							f.writeRecord(pointer.RecordWrite{Key: pointer.RetentionHoldKey, Action: pointer.DeleteRecord})
						}
					}
				}
				_, err := f.collectors[0].Collect(t.Context(), gc.Options{})
				require.Len(t, restored.hashes, len(source.hashes))
				f.requireStored(restored.hashes)
				require.Equal(t, isHoldLost, err != nil, "error: %v", err)
			})
		})
	}
}

func TestPartitionOfDisconnectedMarkerIsRetried(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		garbage, current := f.saveGarbageAndCurrent()
		f.interceptFirstRemoteScan(func(peerIndex int) {
			for _, other := range f.Peers {
				f.Network.SetReachable(f.Peers[peerIndex].Name, other.Name, other == f.Peers[peerIndex])
			}
		})
		report := f.collectGarbage()
		require.Positive(t, report.RetriedPartitionCount)
		require.Positive(t, report.DeletedCopyCount)
		f.requireStored(current.hashes)

		f.Network.Heal()
		time.Sleep(3 * time.Minute)
		f.collectGarbage()
		f.requireDeleted(garbage.hashes)
		f.requireStored(current.hashes)
	})
}

func TestPeerThatMissesMarksDoesNotSweep(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		var hashes []id.Hash
		for partition := range byte(4) {
			hashes = append(hashes, f.saveFile(id.Identity{partition<<6 + 1}, partition).hashes...)
		}
		f.expireHistory()
		// Only the coordinator reaches the last peer, so that peer would receive a sweep request.
		victim := f.Peers[len(f.Peers)-1]
		f.interceptScan = func(peerIndex, _ int, scan func()) {
			f.Network.SetReachable(f.Peers[peerIndex].Name, victim.Name, peerIndex == 0 || f.Peers[peerIndex] == victim)
			scan()
		}
		report := f.collectGarbage()
		require.Zero(t, report.DeletedCopyCount)
		require.Positive(t, report.SkippedPeerCount)
		f.requireStored(hashes)
	})
}

func TestAnotherPeerTakesOverFromDisconnectedCoordinator(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		garbage, current := f.saveGarbageAndCurrent()
		var isDisconnected atomic.Bool
		f.interceptScan = func(_, _ int, scan func()) {
			if !isDisconnected.Swap(true) {
				for _, member := range f.Ring.Members {
					f.Network.SetReachable(f.Peers[1].Name, member.Name, false)
				}
			}
			scan()
		}
		_, err := f.collectors[1].Collect(t.Context(), gc.Options{})
		require.ErrorIs(t, err, errkind.Unavailable)
		f.requireStored(garbage.hashes)

		f.collectGarbage()
		f.requireDeleted(garbage.hashes)
		f.requireStored(current.hashes)
	})
}

func TestMissingRootBlockPreventsSweepUnlessIgnored(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		garbage, current := f.saveGarbageAndCurrent()
		lost := id.Version{1}
		_, err := f.tree.Ring.Commit(t.Context(), &pointer.Transaction{Swaps: []pointer.Swap{{Identity: id.NewIdentity(), New: lost}}, Epoch: f.tree.Ring.GetEpoch()})
		require.NoError(t, err)
		_, err = f.collectors[1].Collect(t.Context(), gc.Options{})
		require.ErrorIs(t, err, errkind.Unavailable)
		f.requireStored(garbage.hashes)
		report, err := f.collectors[2].GetLastReport(t.Context())
		require.NoError(t, err)
		require.Contains(t, report.Error, lost.String())

		report, err = f.collectors[1].Collect(t.Context(), gc.Options{IgnoreMissingBlocks: true})
		require.NoError(t, err)
		require.Positive(t, report.IgnoredBlockCount)
		f.requireDeleted(garbage.hashes)
		f.requireStored(current.hashes)
	})
}

func TestUploadSurvivesSeveralEpochsButNotIndefinitely(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		slow, abandoned := f.tree.NewUpload(), f.tree.NewUpload()
		defer abandoned.Close()
		content := f.buildContent(slow, 1)
		abandonedHash, err := abandoned.Put(t.Context(), []byte("abandoned"))
		require.NoError(t, err)
		runCycles := func(cycleCount int) {
			for range cycleCount {
				time.Sleep(testRetention / 3)
				f.collectGarbage()
			}
		}
		runCycles(5)
		f.requireStored([]id.Hash{abandonedHash})
		saved := f.commitContent(id.NewIdentity(), content, slow, 0)
		slow.Close()

		runCycles(14)
		f.requireStored(saved.hashes)
		f.requireDeleted([]id.Hash{abandonedHash})
	})
}

func TestHolderThatMissedSweepDoesNotRestoreGarbage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		garbage, current := f.saveGarbageAndCurrent()
		absent := f.Peers[1+slices.IndexFunc(f.Peers[1:], func(peer *replicationtest.Peer) bool {
			_, isStored := peer.Store.Stat(garbage.hashes[0])
			return isStored
		})]
		absent.Kill()
		f.collectGarbage()
		absent.Start()
		time.Sleep(5 * time.Minute)
		require.Equal(t, 1, f.countCopies(garbage.hashes[0]))
		f.requireStored(current.hashes)
	})
}

func TestMarkerWithOtherBucketBitsDeletesNoCurrentBlock(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		garbage, current := f.saveGarbageAndCurrent()
		f.extraBucketBits = 2
		misconfigured := f.Peers[len(f.Peers)-1]
		misconfigured.Kill()
		misconfigured.FS = vfs.NewCrashableMem()
		misconfigured.Start()
		f.addCollector(misconfigured, 0)
		for range 100 { // each partition goes to a random peer
			f.collectGarbage()
		}
		for _, hash := range current.hashes {
			require.GreaterOrEqual(t, f.countCopies(hash), 2, "only the wiped disk's copy may be missing")
		}
		f.requireDeleted(garbage.hashes)
	})
}

func TestPinOfACollectedVersionDoesNotStopCollection(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		collected, _ := f.saveGarbageAndCurrent()
		f.collectGarbage()
		f.requireDeleted(collected.hashes)
		f.writeRecord(pointer.RecordWrite{Key: pointer.PinKeyPrefix + "late", PinnedVersions: []id.Version{collected.Pointer.Version}})
		garbage := f.saveFile(id.Identity{2}, 3)
		current := f.saveFile(id.Identity{2}, 4)
		time.Sleep(testRetention / 4) // so that the next cycle advances the epoch
		f.expireHistory()
		f.collectGarbage()
		f.requireDeleted(garbage.hashes)
		f.requireStored(current.hashes)
	})
}

func TestPinExcusesNoMissingBlockOfACurrentVersionOrAConflict(t *testing.T) {
	for key, isCurrent := range map[string]bool{pointer.PinKeyPrefix + "open": true, "conflict/0": false} {
		t.Run(key, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				damaged, current := f.saveGarbageAndCurrent()
				if isCurrent {
					damaged = current
				}
				f.writeRecord(pointer.RecordWrite{Key: key, PinnedVersions: []id.Version{damaged.Pointer.Version}})
				for _, peer := range f.Peers {
					_, err := peer.Store.Delete(t.Context(), []id.Hash{id.Hash(damaged.Pointer.Version)}, nil)
					require.NoError(t, err)
					require.NoError(t, peer.Service.ClearCache(t.Context()))
				}
				_, err := f.collectors[0].Collect(t.Context(), gc.Options{})
				require.ErrorContains(t, err, "is unreadable")
			})
		})
	}
}

func TestOpenVersionOfACutOffPeerIsRetained(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		open := f.saveFile(id.Identity{1}, 1)
		defer f.Namespaces[1].PinOpenVersion(&namespace.OpenVersion{GetVersion: func() id.Version { return open.Pointer.Version }})()
		f.saveFile(id.Identity{1}, 2)
		time.Sleep(testRetention / 4)
		for _, address := range f.Ring.GetAddresses() {
			f.Network.SetReachable(f.Peers[1].Name, address, false)
		}
		for range 3 {
			time.Sleep(testRetention)
			_, _ = f.collectors[0].Collect(t.Context(), gc.Options{}) // only the version's blocks matter
		}
		testenv.ExpectFailure(t, "cut-off-peer-loses-open-versions", time.Minute, func(context.Context) error {
			if slices.ContainsFunc(open.hashes, func(hash id.Hash) bool { return f.countCopies(hash) == 0 }) {
				return errors.New("a block of the open version was collected")
			}
			return nil
		})
	})
}
