package namespace_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/simnet"
)

// raceToCreate has every peer create every name in directory, and requires that exactly one succeeds for each.
func raceToCreate(t *testing.T, peers []*namespace.Namespace, directory string, writerCount, namesPerWriter int) {
	identity := resolveNode(t, peers[0], directory).Identity
	successCounts := make([]atomic.Int32, writerCount*namesPerWriter)
	var writers sync.WaitGroup
	for _, peer := range peers {
		for writerIndex := range writerCount {
			writers.Go(func() {
				for index := writerIndex; index < len(successCounts); index += writerCount {
					if _, err := peer.Create(t.Context(), superuser, namespace.Entry{Directory: identity, Name: fmt.Sprint(index)}, newFile); err == nil {
						successCounts[index].Add(1)
					} else {
						assert.ErrorIs(t, err, errkind.Exists)
					}
				}
			})
		}
	}
	writers.Wait()
	for index := range successCounts {
		require.EqualValues(t, 1, successCounts[index].Load(), "name %d", index)
	}
	require.EqualValues(t, len(successCounts), resolveNode(t, peers[0], directory).Root.Content.Size)
}

func TestConcurrentCreatesShareDirectoryVersions(t *testing.T) {
	runOnCluster(t, 8, func(t *testing.T, cluster *namespacetest.Cluster) {
		createNode(t, cluster.Namespaces[0], "frames", newDirectory)
		raceToCreate(t, cluster.Namespaces, "frames", 20, 20)
		require.Less(t, resolveNode(t, cluster.Namespaces[0], "frames").Root.Sequence, uint64(100))
	})
}

func TestOperationsApplyOnceWhenOwnerRepliesAreLost(t *testing.T) {
	runOnCluster(t, 8, func(t *testing.T, cluster *namespacetest.Cluster) {
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory)
		// The owner is no origin, because it may be cut off from every holder of a block.
		owner, err := cluster.Namespaces[7].Tree.Ring.ClaimDirectory(t.Context(), pointer.DirectoryClaim{Directory: directory.Identity})
		require.NoError(t, err)
		origins := cluster.Namespaces[:3]
		for _, peer := range cluster.Peers[:len(origins)] {
			time.AfterFunc(100*time.Millisecond, func() { cluster.Network.SetReachable(owner, peer.Name, false) })
		}
		raceToCreate(t, origins, "frames", 4, 40)
		forwardedCount := uint64(0)
		for _, peer := range cluster.Peers {
			forwardedCount += peer.Endpoint.GetTrafficByMethod()["namespace.ApplyOperation"].SentMessages
		}
		require.NotZero(t, forwardedCount)
	})
}

// outageRing refuses every commit from start to end.
type outageRing struct {
	pointer.Ring
	start, end time.Time
}

func (r outageRing) Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error) {
	if now := time.Now(); now.After(r.start) && now.Before(r.end) {
		return pointer.Commit{}, errkind.Unavailable.Errorf("the ring has no majority")
	}
	return r.Ring.Commit(ctx, transaction)
}

func TestForwardedOperationsWaitThroughAnOutage(t *testing.T) {
	runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) {
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory).Identity
		ctx := context.WithValue(t.Context(), pointer.OutagePolicyKey{}, pointer.WaitInRecentOutage)
		start, end := time.Now().Add(300*time.Millisecond), time.Now().Add(8*time.Second)
		for _, peer := range cluster.Namespaces {
			peer.Tree.Ring = outageRing{peer.Tree.Ring, start, end}
		}
		var writers sync.WaitGroup
		for peerIndex, peer := range cluster.Namespaces {
			writers.Go(func() {
				for index := 0; time.Now().Before(end) && !t.Failed(); index++ {
					_, err := peer.Create(ctx, superuser, namespace.Entry{Directory: directory, Name: fmt.Sprint(peerIndex, "-", index)}, newFile)
					assert.NoError(t, err)
				}
			})
		}
		writers.Wait()
	})
}

func TestConcurrentRenamesFormNoCycle(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		for round := range 20 {
			names := []string{fmt.Sprint("a", round), fmt.Sprint("b", round)}
			var targets []namespace.Entry
			for _, name := range names {
				targets = append(targets, namespace.Entry{Directory: createNode(t, cluster.Namespaces[2], name, newDirectory).Identity, Name: "child"})
			}
			var successCount atomic.Int32
			var renames sync.WaitGroup
			for index, name := range names {
				renames.Go(func() {
					if _, err := cluster.Namespaces[index].Rename(t.Context(), superuser, newRootEntry(name), targets[1-index], namespace.RenameReplace); err == nil {
						successCount.Add(1)
					}
				})
			}
			renames.Wait()
			require.EqualValues(t, 1, successCount.Load())
		}
	})
}

func TestUninterruptedWriterStarvesNoOtherPeer(t *testing.T) {
	runOnCluster(t, 16, func(t *testing.T, cluster *namespacetest.Cluster) {
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: time.Millisecond, MaximumDelay: time.Millisecond})
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory)
		var isFinished atomic.Bool
		var first, others sync.WaitGroup
		first.Go(func() {
			for index := 0; !isFinished.Load(); index++ {
				_, err := cluster.Namespaces[0].Create(t.Context(), superuser, namespace.Entry{Directory: directory.Identity, Name: fmt.Sprint(index)}, newFile)
				assert.NoError(t, err)
			}
		})
		time.Sleep(100 * time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		for index, peer := range cluster.Namespaces[1:] {
			others.Go(func() {
				_, err := peer.Create(ctx, superuser, namespace.Entry{Directory: directory.Identity, Name: fmt.Sprint("other", index)}, newFile)
				assert.NoError(t, err)
			})
		}
		others.Wait()
		isFinished.Store(true)
		first.Wait()
	})
}

// Each peer first commits directly, and so conflicts with the batches of the peers that started before it.
func TestBatchesKeepSubdirectoriesOfDirectWriters(t *testing.T) {
	const peerCount, namesPerPeer = 24, 10
	runOnCluster(t, peerCount, func(t *testing.T, cluster *namespacetest.Cluster) {
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory)
		var writers sync.WaitGroup
		for peerIndex, peer := range cluster.Namespaces {
			time.Sleep(5 * time.Millisecond)
			writers.Go(func() {
				for index := range namesPerPeer {
					entry := namespace.Entry{Directory: directory.Identity, Name: fmt.Sprint(peerIndex, ".", index)}
					_, err := peer.Create(t.Context(), superuser, entry, newDirectory)
					assert.NoError(t, err)
				}
			})
		}
		writers.Wait()
		root := resolveNode(t, cluster.Namespaces[0], "frames").Root
		require.EqualValues(t, peerCount*namesPerPeer, root.Content.Size)
		require.EqualValues(t, 2+peerCount*namesPerPeer, root.LinkCount)
	})
}

func TestForwardedCreatesInAFullClusterFailWithNoSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 3, Configure: func(_ int, config *replicationtest.PeerConfig) {
			config.Store.Capacity = 1 << 20
		}})
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: time.Millisecond})
		var writers sync.WaitGroup
		for peerIndex, peer := range cluster.Namespaces {
			writers.Go(func() {
				for index, failureCount := 0, 0; failureCount < 20; index++ {
					if _, err := peer.Create(t.Context(), superuser, newRootEntry(fmt.Sprint(peerIndex, "-", index)), newFile); err != nil {
						assert.Equal(t, errkind.NoSpace, errkind.Of(err), err.Error())
						failureCount++
					}
				}
			})
		}
		writers.Wait()
	})
}
