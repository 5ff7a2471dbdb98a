package filelock_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
)

func TestLockLastsUntilItsPeerDies(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		holder, other := c.peers[0], c.peers[1]
		holder.requireLock(t, file, newRangeLock(1, filelock.Exclusive, 0, 99))
		require.NoError(t, holder.Unlock(t.Context(), file, newRangeLock(1, filelock.Unlock, 40, 59)))
		time.Sleep(3 * time.Minute)
		other.requireLock(t, file, newRangeLock(1, filelock.Exclusive, 40, 59))
		require.ErrorIs(t, other.tryLock(t, newRangeLock(1, filelock.Shared, 39, 40)), errkind.WouldBlock)
		require.ErrorIs(t, other.tryLock(t, newRangeLock(1, filelock.Shared, 59, 60)), errkind.WouldBlock)

		require.NoError(t, holder.endpoint.Close())
		time.Sleep(filelock.SessionTimeout + time.Second)
		conflict, err := other.TestLock(t.Context(), file, newRangeLock(1, filelock.Exclusive, 0, 99))
		require.NoError(t, err)
		require.Equal(t, filelock.Unlock, conflict.Type)
		other.requireLock(t, file, newRangeLock(1, filelock.Exclusive, 0, 99))
	})
}

func TestExpiredSessionIsNotRevived(t *testing.T) {
	calls := map[string]func(*testing.T, *peer, *filelock.Session){
		"renewal": func(*testing.T, *peer, *filelock.Session) { time.Sleep(10 * time.Second) },
		"commit": func(t *testing.T, holder *peer, session *filelock.Session) {
			_, err := holder.commitFenced(t.Context(), session)
			require.ErrorIs(t, err, filelock.ErrSessionLost)
		},
		"lock on another file": func(t *testing.T, holder *peer, session *filelock.Session) {
			require.NotSame(t, session, holder.requireLock(t, otherFile, newFlock(2, filelock.Shared)))
		},
		"unlock": func(t *testing.T, holder *peer, _ *filelock.Session) {
			require.NoError(t, holder.Unlock(t.Context(), file, newFlock(1, filelock.Unlock)))
		},
	}
	for name, call := range calls {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
				holder := c.peers[0]
				session := holder.requireLock(t, file, newFlock(1, filelock.Exclusive))
				c.cutLinks(holder, true, true)
				time.Sleep(filelock.SessionTimeout + time.Second)
				c.Network.Heal()
				for _, _, err := holder.tree.Ring.Read(t.Context(), nil); err != nil; _, _, err = holder.tree.Ring.Read(t.Context(), nil) {
					time.Sleep(time.Millisecond)
				}
				call(t, holder, session)

				require.True(t, session.IsLost())
				require.False(t, holder.HoldsLock(file, 1))
				c.peers[1].requireLock(t, file, newFlock(1, filelock.Exclusive))
				renewed := holder.requireLock(t, otherFile, newFlock(1, filelock.Shared))
				_, err := holder.commitFenced(t.Context(), renewed)
				require.NoError(t, err)
				_, err = holder.commitFenced(t.Context(), session)
				require.ErrorIs(t, err, filelock.ErrSessionLost)
			})
		})
	}
}

func TestRenewalsDoNotFailFencedCommits(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		session := c.peers[0].requireLock(t, file, newFlock(1, filelock.Exclusive))
		c.peers[0].endpoint.SetDelay(20 * time.Millisecond)
		for end := time.Now().Add(time.Minute); time.Now().Before(end); {
			_, err := c.peers[0].commitFenced(t.Context(), session)
			require.NoError(t, err)
		}
	})
}

func TestOrderlyStopReleasesLocksAtOnce(t *testing.T) {
	runOnCluster(t, 1, 3, func(t *testing.T, c *cluster) {
		stopping := c.peers[0]
		session := stopping.requireLock(t, file, newFlock(1, filelock.Exclusive))
		stopping.requireLock(t, otherFile, newFlock(1, filelock.Exclusive))
		local := stopping.startWait(t, file, newFlock(2, filelock.Exclusive))
		remote := c.peers[1].startWait(t, file, newFlock(1, filelock.Exclusive))

		stopping.Close()
		local.requireResult(t, settleTime, errkind.Unavailable)
		remote.requireResult(t, settleTime, nil)
		c.peers[2].requireLock(t, otherFile, newFlock(1, filelock.Exclusive))
		require.True(t, session.IsLost())
		require.ErrorIs(t, stopping.tryLock(t, newFlock(1, filelock.Shared)), errkind.Unavailable)
	})
}

func TestFailedUnlockIsRepeated(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		holder := c.peers[0]
		session := holder.requireLock(t, file, newFlock(1, filelock.Exclusive))
		wait := c.peers[1].startWait(t, file, newFlock(1, filelock.Exclusive))
		c.cutLinks(holder, true, true)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.Error(t, holder.Unlock(ctx, file, newFlock(1, filelock.Unlock)))
		c.Network.Heal()
		wait.requireResult(t, 5*time.Second, nil)
		require.False(t, session.IsLost())
	})
}

func TestLockThatTimesOutDuringItsCommitIsReleased(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		slow := c.peers[0]
		slow.requireLock(t, otherFile, newFlock(1, filelock.Shared))
		slow.endpoint.SetDelay(10 * time.Millisecond)
		failureCount := 0
		for timeout := time.Millisecond; timeout < 60*time.Millisecond; timeout += time.Millisecond {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			if _, err := slow.TryLock(ctx, file, newFlock(1, filelock.Exclusive)); err != nil {
				failureCount++
			} else {
				require.NoError(t, slow.Unlock(t.Context(), file, newFlock(1, filelock.Unlock)))
			}
			cancel()
			time.Sleep(time.Second)
			require.Empty(t, c.listKeys("lock/"+file.String()), "after a timeout of %s", timeout)
		}
		require.Greater(t, failureCount, 15)
	})
}

func TestIdlePeerLeavesNoRecordAndSendsNothing(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.peers[0].requireLock(t, file, newFlock(1, filelock.Exclusive))
		require.NoError(t, c.peers[0].Unlock(t.Context(), file, newFlock(1, filelock.Unlock)))
		time.Sleep(2 * time.Minute)
		require.Empty(t, c.listKeys("lock"))
		callCount := c.readCount.Load() + c.commitCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, callCount, c.readCount.Load()+c.commitCount.Load())
		c.peers[0].requireLock(t, file, newFlock(1, filelock.Exclusive))
	})
}
