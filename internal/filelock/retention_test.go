package filelock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
)

// unlockAndRetain takes lock, and retains it across its unlock.
func (p *peer) unlockAndRetain(t *testing.T, lock filelock.Lock) (release func()) {
	p.requireLock(t, file, lock)
	release = p.RetainLocks(file, lock)
	require.NoError(t, p.Unlock(t.Context(), file, lock))
	return release
}

func TestRetainedLockExcludesOnlyOtherPeers(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		local, remote := c.peers[0], c.peers[1]
		releaseFirst := local.unlockAndRetain(t, newRangeLock(1, filelock.Exclusive, 0, 9))
		conflict, err := local.TestLock(t.Context(), file, newRangeLock(2, filelock.Exclusive, 0, 9))
		require.NoError(t, err)
		require.Equal(t, filelock.Unlock, conflict.Type)
		releaseSecond := local.unlockAndRetain(t, newRangeLock(2, filelock.Exclusive, 0, 9))

		require.NoError(t, remote.tryLock(t, newRangeLock(1, filelock.Exclusive, 10, 19)))
		wait := remote.startWait(t, file, newRangeLock(1, filelock.Shared, 9, 9))
		releaseSecond()
		require.False(t, wait.isDoneWithin(time.Minute))
		releaseFirst()
		wait.requireResult(t, settleTime, nil)
	})
}

func TestRetainedLockKeepsTheOrderOfWaiters(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		local, remote, lock := c.peers[0], c.peers[1], newFlock(1, filelock.Exclusive)
		release := local.unlockAndRetain(t, lock)
		wait := remote.startWait(t, file, lock)
		laterWait := local.startWait(t, file, lock)
		require.ErrorIs(t, local.tryLock(t, newFlock(2, filelock.Exclusive)), errkind.WouldBlock)
		release()
		wait.requireResult(t, settleTime, nil)
		require.NoError(t, remote.Unlock(t.Context(), file, lock))
		laterWait.requireResult(t, settleTime, nil)
	})
}

func TestRetainedLockClosesNoCycle(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		local, remote := c.peers[0], c.peers[1]
		first, second := newRangeLock(1, filelock.Exclusive, 0, 0), newRangeLock(1, filelock.Exclusive, 1, 1)
		release := local.unlockAndRetain(t, first)
		remote.requireLock(t, file, second)
		remoteWait, localWait := remote.startWait(t, file, first), local.startWait(t, file, second)
		require.False(t, localWait.isDoneWithin(time.Minute))
		release()
		remoteWait.requireResult(t, settleTime, nil)
		require.NoError(t, remote.Unlock(t.Context(), file, second))
		localWait.requireResult(t, settleTime, nil)
	})
}

func TestMarkerReachesTheNextHolderAndExcludesNothing(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		local, remote, lock := c.peers[0], c.peers[1], newFlock(1, filelock.Exclusive)
		marker := filelock.GetMarker(id.Identity{7})
		local.requireLock(t, file, lock)
		remove := local.AddMarker(file, marker)
		require.NoError(t, local.Unlock(t.Context(), file, lock))
		remote.requireLock(t, file, lock)
		require.Empty(t, remote.ListMarkedFiles(filelock.GetMarker(id.Identity{8})))
		require.Equal(t, []id.Identity{file}, remote.ListMarkedFiles(marker))
		isMarked, err := remote.HasMarker(t.Context(), file, marker)
		require.NoError(t, err)
		require.True(t, isMarked)

		remove()
		time.Sleep(settleTime)
		isMarked, err = remote.HasMarker(t.Context(), file, marker)
		require.NoError(t, err)
		require.False(t, isMarked)
		require.Empty(t, remote.ListMarkedFiles(marker))
		require.NoError(t, remote.Unlock(t.Context(), file, lock))
		require.Empty(t, c.listKeys("lock/"))
	})
}

func TestReleaseOfARetainedLockRemovesItsRecord(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.peers[0].unlockAndRetain(t, newFlock(1, filelock.Exclusive))()
		time.Sleep(settleTime)
		require.Empty(t, c.listKeys("lock/"))
	})
}
