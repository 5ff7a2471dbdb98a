package filelock_test

import (
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/filelock/filelockpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

var tableKey = "lock/" + file.String()

func (c *cluster) writeRecord(write pointer.RecordWrite) {
	write.ExpectedRevision = pointer.AnyRevision
	_, err := c.observer.Commit(c.t.Context(), &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
	require.NoError(c.t, err)
}

func (c *cluster) putMessage(key string, message interface{ MarshalVT() ([]byte, error) }) {
	value, err := message.MarshalVT()
	require.NoError(c.t, err)
	c.writeRecord(pointer.RecordWrite{Key: key, Value: value})
}

// putEarlierReleaseLock writes an exclusive flock as a peer without queues does.
func (c *cluster) putEarlierReleaseLock() {
	c.putMessage(tableKey, &filelockpb.LockTable{FormatVersion: 1, Locks: []*filelockpb.Lock{{Session: "old", IsFlock: true, IsExclusive: true}}})
}

func TestUnreadableRecordsAreRefused(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		lock := newFlock(1, filelock.Shared)
		c.putMessage(tableKey+"/other", &filelockpb.Queue{FormatVersion: 2})
		require.ErrorIs(t, c.peers[0].tryLock(t, lock), errkind.Unsupported)
		c.putMessage(tableKey+"/other", &filelockpb.Queue{FormatVersion: 1, Waiters: []*filelockpb.Waiter{{}}})
		require.ErrorIs(t, c.peers[0].tryLock(t, lock), errkind.Corrupt)
		c.putMessage(tableKey, &filelockpb.LockTable{FormatVersion: 2})
		require.ErrorIs(t, c.peers[0].tryLock(t, lock), errkind.Unsupported)
		c.writeRecord(pointer.RecordWrite{Key: tableKey, Value: []byte{0xff}})
		require.ErrorIs(t, c.peers[0].tryLock(t, lock), errkind.Corrupt)

		// The failed calls leave nothing behind that keeps reading the records.
		time.Sleep(2 * time.Minute)
		readCount := c.readCount.Load()
		time.Sleep(time.Minute)
		require.Equal(t, readCount, c.readCount.Load())
	})
}

func TestInvalidLockIsRefused(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		require.ErrorIs(t, c.peers[0].tryLock(t, newRangeLock(1, filelock.Unlock, 0, 1)), errkind.Invalid)
		require.ErrorIs(t, c.peers[0].tryLock(t, newRangeLock(1, filelock.Shared, 2, 1)), errkind.Invalid)
	})
}

func TestLockLimitCountsOnlyLivePeersAndGivesENOLCK(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		const maxLockCount = 512
		table := &filelockpb.LockTable{FormatVersion: 1}
		for index := range maxLockCount {
			table.Locks = append(table.Locks, &filelockpb.Lock{Session: strconv.Itoa(index), Uid: new(uint32(0))})
		}
		c.putMessage(tableKey, table)
		for owner := range uint64(maxLockCount) {
			c.peers[0].requireLock(t, file, newRangeLock(owner, filelock.Shared, 0, 0))
		}
		require.Equal(t, syscall.ENOLCK, errkind.Of(c.peers[1].tryLock(t, newRangeLock(1, filelock.Shared, 0, 0))).Errno())
		c.peers[0].requireLock(t, file, newRangeLock(1, filelock.Shared, 0, 1))
	})
}

func TestLockLimitsApplyToEachUser(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		client := c.peers[0]
		tryLock := func(uid uint32, fileIndex int, owner uint64) error {
			_, err := client.TryLock(t.Context(), id.Identity{1, byte(fileIndex)}, filelock.Lock{UID: uid, Owner: owner, Type: filelock.Shared})
			return err
		}
		for fileIndex := range 32 {
			var group errgroup.Group
			for owner := range uint64(512) {
				group.Go(func() error { return tryLock(1000, fileIndex, owner) })
			}
			require.NoError(t, group.Wait())
			require.ErrorIs(t, tryLock(1000, fileIndex, 512), errkind.TooManyLocks)
			require.NoError(t, tryLock(0, fileIndex, 513))
		}
		require.ErrorContains(t, tryLock(1000, 32, 0), "holds 16384 locks")
		require.NoError(t, tryLock(1001, 32, 0))
	})
}

func TestHolderOfAnEarlierReleaseExcludesAndIsPolled(t *testing.T) {
	runOnCluster(t, 1, 2, func(t *testing.T, c *cluster) {
		c.writeRecord(pointer.RecordWrite{Key: "lock-session/old"})
		c.putEarlierReleaseLock()
		require.ErrorIs(t, c.peers[0].tryLock(t, newFlock(1, filelock.Shared)), errkind.WouldBlock)
		first := c.peers[0].startWait(t, file, newFlock(1, filelock.Exclusive))
		second := c.peers[1].startWait(t, file, newFlock(1, filelock.Exclusive))
		require.False(t, first.isDoneWithin(7*time.Second))

		c.writeRecord(pointer.RecordWrite{Action: pointer.DeleteRecord, Key: tableKey})
		first.requireResult(t, 200*time.Millisecond, nil)
		require.NoError(t, c.peers[0].Unlock(t.Context(), file, newFlock(1, filelock.Unlock)))
		second.requireResult(t, settleTime, nil)
	})
}

func TestTakeoverYieldsToASessionThatAnEarlierReleaseRevives(t *testing.T) {
	runOnCluster(t, 1, 1, func(t *testing.T, c *cluster) {
		c.putEarlierReleaseLock()
		c.editTransaction = func(transaction *pointer.Transaction) {
			if slices.ContainsFunc(transaction.RecordWrites, func(write pointer.RecordWrite) bool { return strings.HasPrefix(write.Key, tableKey) }) {
				c.writeRecord(pointer.RecordWrite{Key: "lock-session/old"})
			}
		}
		require.ErrorIs(t, c.peers[0].tryLock(t, newFlock(1, filelock.Shared)), errkind.WouldBlock)
	})
}
