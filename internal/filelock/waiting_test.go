package filelock_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/pointer"
)

// expiryTimeout is the session timeout, and the time for the ring and a waiter to notice it.
const expiryTimeout = filelock.SessionTimeout + time.Second

func TestManyWaitersAreServedAtAConstantCost(t *testing.T) {
	for _, shape := range []struct{ peerCount, waitersPerPeer int }{{1, 1000}, {30, 10}, {300, 1}} {
		t.Run(fmt.Sprintf("%d peers with %d waiters each", shape.peerCount, shape.waitersPerPeer), func(t *testing.T) {
			t.Parallel()
			runOnCluster(t, 1, shape.peerCount, func(t *testing.T, c *cluster) {
				c.peers[0].requireLock(t, file, newFlock(0, filelock.Exclusive))
				var waiters sync.WaitGroup
				var holderCount atomic.Int32
				for _, p := range c.peers {
					for owner := range uint64(shape.waitersPerPeer) {
						waiters.Go(func() {
							lock := newFlock(owner+1, filelock.Exclusive)
							_, err := p.WaitForLock(t.Context(), file, lock)
							assert.NoError(t, err)
							assert.EqualValues(t, 1, holderCount.Add(1))
							time.Sleep(time.Millisecond)
							holderCount.Add(-1)
							assert.NoError(t, p.Unlock(t.Context(), file, lock))
						})
					}
				}
				waiterCount := float64(shape.peerCount * shape.waitersPerPeer)
				measurePhase := func(name string, run func()) (readCount, commitCount float64) {
					startTime := time.Now()
					run()
					readCount, commitCount = float64(c.readCount.Swap(0))/waiterCount, float64(c.commitCount.Swap(0))/waiterCount
					t.Logf("%s for %s: %.2f reads and %.2f commits for each waiter", name, time.Since(startTime), readCount, commitCount)
					return readCount, commitCount
				}
				readCount, commitCount := measurePhase("arriving and waiting", func() { time.Sleep(2 * time.Second) })
				require.Less(t, readCount, 4.0)
				require.Less(t, commitCount, 2.5)
				readCount, commitCount = measurePhase("handing over", func() {
					require.NoError(t, c.peers[0].Unlock(t.Context(), file, newFlock(0, filelock.Unlock)))
					waiters.Wait()
				})
				require.Less(t, readCount, 3.5)
				require.Less(t, commitCount, 2.5)
				require.Empty(t, c.listKeys("lock/"))
			})
		})
	}
}

func TestLocalHandOverMakesNoCommitAndKeepsTheOrder(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		local, remote := c.peers[0], c.peers[1]
		local.requireLock(t, file, newFlock(1, filelock.Exclusive))
		second := local.startWait(t, file, newFlock(2, filelock.Exclusive))
		third := remote.startWait(t, file, newFlock(3, filelock.Exclusive))
		fourth := local.startWait(t, file, newFlock(4, filelock.Exclusive))

		c.commitCount.Store(0)
		require.NoError(t, local.Unlock(t.Context(), file, newFlock(1, filelock.Unlock)))
		second.requireResult(t, settleTime, nil)
		require.Zero(t, c.commitCount.Load())
		conflict, err := local.TestLock(t.Context(), file, newFlock(1, filelock.Exclusive))
		require.NoError(t, err)
		require.Equal(t, filelock.Exclusive, conflict.Type)
		require.False(t, third.isDoneWithin(settleTime))

		require.NoError(t, local.Unlock(t.Context(), file, newFlock(2, filelock.Unlock)))
		third.requireResult(t, settleTime, nil)
		require.False(t, fourth.isDoneWithin(settleTime))
		require.NoError(t, remote.Unlock(t.Context(), file, newFlock(3, filelock.Unlock)))
		fourth.requireResult(t, settleTime, nil)
	})
}

func TestLocalHandOverChecksTheSession(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		local, remote := c.peers[0], c.peers[1]
		session := local.requireLock(t, file, newFlock(1, filelock.Exclusive))
		second := local.startWait(t, file, newFlock(2, filelock.Exclusive))
		local.startWait(t, file, newFlock(3, filelock.Exclusive))
		check, err := session.GetCheck()
		require.NoError(t, err)
		check.Action = pointer.DeleteRecord
		_, err = c.observer.Commit(t.Context(), &pointer.Transaction{RecordWrites: []pointer.RecordWrite{check}})
		require.NoError(t, err)
		remote.requireLock(t, file, newFlock(4, filelock.Exclusive))

		require.NoError(t, local.Unlock(t.Context(), file, newFlock(1, filelock.Unlock)))
		require.True(t, session.IsLost())
		require.False(t, second.isDoneWithin(time.Second))
	})
}

func TestDeadHolderAndDeadWaitersCostOneSessionTimeout(t *testing.T) {
	for _, deadPeers := range [][]int{{0}, {1, 2}, {0, 1, 2}} {
		runOnCluster(t, 1, 4, func(t *testing.T, c *cluster) {
			lock := newFlock(1, filelock.Exclusive)
			c.peers[0].requireLock(t, file, lock)
			for _, index := range deadPeers {
				if index > 0 {
					c.peers[index].startWait(t, file, lock)
				}
			}
			last := c.peers[3].startWait(t, file, lock)
			time.Sleep(7700 * time.Millisecond) // just after a renewal
			for _, index := range deadPeers {
				require.NoError(t, c.peers[index].endpoint.Close())
			}
			if deadPeers[0] != 0 {
				require.NoError(t, c.peers[0].Unlock(t.Context(), file, lock))
			}
			last.requireResult(t, expiryTimeout, nil)
			require.Equal(t, []string{tableKey}, c.listKeys("lock/"))
		})
	}
}

func TestLostNotificationOnlyDelaysTheWaiter(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		lock := newFlock(1, filelock.Exclusive)
		c.peers[0].requireLock(t, file, lock)
		wait := c.peers[1].startWait(t, file, lock)
		c.Network.SetReachable("peer0", "peer1", false)
		require.NoError(t, c.peers[0].Unlock(t.Context(), file, lock))
		require.ErrorIs(t, c.peers[0].tryLock(t, lock), errkind.WouldBlock, "the lock is reserved for the waiter")
		wait.requireResult(t, 5*time.Second, nil)
	})
}

func TestWaiterOutlastsItsSessionUnlessItHeldALock(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		holder, partitioned := c.peers[0], c.peers[1]
		holder.requireLock(t, file, newRangeLock(1, filelock.Shared, 0, 9))
		session := partitioned.requireLock(t, file, newRangeLock(1, filelock.Shared, 0, 9))
		upgrade := partitioned.startWait(t, file, newRangeLock(1, filelock.Exclusive, 0, 9))
		first := partitioned.startWait(t, file, newRangeLock(2, filelock.Exclusive, 0, 9))
		c.cutLinks(partitioned, true, true)
		time.Sleep(2 * time.Minute)
		c.Network.Heal()
		upgrade.requireResult(t, 10*time.Second, filelock.ErrSessionLost)
		require.False(t, first.isDoneWithin(time.Second))

		require.NoError(t, holder.Unlock(t.Context(), file, newRangeLock(1, filelock.Unlock, 0, 9)))
		first.requireResult(t, settleTime, nil)
		require.NotSame(t, session, first.session)
	})
}

func TestWaitFailsWithoutARing(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.cutLinks(c.peers[0], true, true)
		wait := c.peers[0].startWait(t, file, newFlock(1, filelock.Exclusive))
		require.True(t, wait.isDoneWithin(31*time.Second))
		require.Error(t, wait.err)
	})
}

func TestOverlappingReadersDoNotStarveAWriter(t *testing.T) {
	for _, holdTime := range []time.Duration{time.Second, 45 * time.Second} {
		runOnCluster(t, 1, 3, func(t *testing.T, c *cluster) {
			ctx, cancel := context.WithCancel(t.Context())
			var readers sync.WaitGroup
			readers.Go(func() {
				for owner := uint64(0); goroutine.Sleep(ctx, holdTime/8); owner++ {
					readers.Go(func() {
						reader, lock := c.peers[owner%2], newFlock(owner, filelock.Shared)
						if _, err := reader.WaitForLock(ctx, file, lock); err == nil {
							goroutine.Sleep(ctx, holdTime)
							assert.NoError(t, reader.Unlock(t.Context(), file, lock))
						}
					})
				}
			})
			defer readers.Wait()
			defer cancel()
			time.Sleep(2 * holdTime)
			c.peers[2].startWait(t, file, newFlock(1, filelock.Exclusive)).requireResult(t, 3*holdTime, nil)
		})
	}
}

func TestNestedSharedLockDoesNotDeadlockWithAWaitingWriter(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		c.peers[0].requireLock(t, file, newFlock(1, filelock.Shared))
		writer := c.peers[1].startWait(t, file, newFlock(1, filelock.Exclusive))
		c.peers[0].startWait(t, file, newFlock(2, filelock.Shared)).requireResult(t, 16*time.Second, nil)
		require.False(t, writer.isDoneWithin(time.Second))
	})
}

func TestUpgradeKeepsItsLockAndPrecedesWaiters(t *testing.T) {
	runOnCluster(t, 1, 3, func(t *testing.T, c *cluster) {
		shared, exclusive := newRangeLock(1, filelock.Shared, 0, 9), newRangeLock(1, filelock.Exclusive, 0, 9)
		c.peers[0].requireLock(t, file, shared)
		c.peers[1].requireLock(t, file, shared)
		writer := c.peers[2].startWait(t, file, exclusive)
		require.ErrorIs(t, c.peers[0].tryLock(t, exclusive), errkind.WouldBlock)
		upgrade := c.peers[0].startWait(t, file, exclusive)
		c.peers[1].startWait(t, file, exclusive).requireResult(t, settleTime, errkind.Deadlock)
		require.False(t, upgrade.isDoneWithin(time.Second))

		require.NoError(t, c.peers[1].Unlock(t.Context(), file, shared))
		upgrade.requireResult(t, settleTime, nil)
		require.False(t, writer.isDoneWithin(time.Second))
	})
}

func TestTwoFlockUpgradesBothSucceed(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		shared, exclusive := newFlock(1, filelock.Shared), newFlock(1, filelock.Exclusive)
		c.peers[0].requireLock(t, file, shared)
		c.peers[1].requireLock(t, file, shared)
		first, second := c.peers[0].startWait(t, file, exclusive), c.peers[1].startWait(t, file, exclusive)
		second.requireResult(t, settleTime, nil)
		require.NoError(t, c.peers[1].Unlock(t.Context(), file, exclusive))
		first.requireResult(t, settleTime, nil)
	})
}

func TestCycleOverThreePeersIsRefused(t *testing.T) {
	runOnCluster(t, 1, 3, func(t *testing.T, c *cluster) {
		newByteLock := func(offset int) filelock.Lock {
			return newRangeLock(1, filelock.Exclusive, uint64(offset), uint64(offset))
		}
		for index, p := range c.peers {
			p.requireLock(t, file, newByteLock(index))
		}
		first, second := c.peers[0].startWait(t, file, newByteLock(1)), c.peers[1].startWait(t, file, newByteLock(2))
		c.peers[2].startWait(t, file, newByteLock(0)).requireResult(t, settleTime, errkind.Deadlock)
		require.False(t, first.isDoneWithin(time.Minute))
		require.NoError(t, c.peers[2].Unlock(t.Context(), file, newByteLock(2)))
		second.requireResult(t, settleTime, nil)
	})
}

func TestCycleOverTwoFilesOnOnePeerIsRefused(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		p, first, second := c.peers[0], newRangeLock(1, filelock.Exclusive, 0, 0), newRangeLock(2, filelock.Exclusive, 0, 0)
		p.requireLock(t, file, first)
		p.requireLock(t, otherFile, second)
		wait := p.startWait(t, otherFile, first)
		p.startWait(t, file, second).requireResult(t, settleTime, errkind.Deadlock)
		require.NoError(t, p.Unlock(t.Context(), otherFile, second))
		wait.requireResult(t, settleTime, nil)
	})
}

func TestLockExcludesOtherCaches(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		newLock := func(owner, cacheID uint64) filelock.Lock {
			return filelock.Lock{Owner: owner, Type: filelock.Shared, Start: owner, End: owner, CacheID: cacheID, ExcludesOtherCaches: true}
		}
		c.peers[0].requireLock(t, file, newLock(1, 7))
		c.peers[0].requireLock(t, file, newLock(2, 7))
		require.ErrorIs(t, c.peers[0].tryLock(t, newLock(3, 8)), errkind.WouldBlock)
		require.ErrorIs(t, c.peers[1].tryLock(t, newLock(3, 7)), errkind.WouldBlock)
	})
}
