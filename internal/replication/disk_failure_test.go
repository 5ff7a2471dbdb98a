package replication_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
)

// faultyDisk is the block store's disk of the peer with index 0.
type faultyDisk struct {
	vfs.FS
	isFailing atomic.Pointer[func(errorfs.Op) bool]
	isFull    atomic.Bool
}

func (d *faultyDisk) configure(index int, config *peerConfig) {
	if index == 0 {
		d.FS = errorfs.Wrap(config.Store.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if isFailing := d.isFailing.Load(); isFailing != nil && (*isFailing)(op) {
				return syscall.EIO
			}
			return nil
		}))
		config.Store.FS = d
	}
}

func (d *faultyDisk) failOperations(isFailing func(errorfs.Op) bool) { d.isFailing.Store(&isFailing) }

func (d *faultyDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}

func isFirstSegmentRead(op errorfs.Op) bool {
	return op.Kind == errorfs.OpFileReadAt && strings.Contains(op.Path, "0000000001-")
}

func haveThreeConfirmedCopies(t *testing.T, c *cluster, hashes []id.Hash) bool {
	holders, err := c.Peers[1].Service.FindHolders(t.Context(), hashes)
	require.NoError(t, err)
	for _, found := range holders {
		if len(found) < replication.CopyCount {
			return false
		}
	}
	return true
}

func TestIdlePeerWithAFailedDiskIsReportedAndReplaced(t *testing.T) {
	var disk faultyDisk
	runCluster(t, options{PeerCount: 5, Configure: disk.configure}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[1], 200, 1000)
		waitUntilSettled(t, c, 10*time.Minute, hashes)
		disk.failOperations(func(errorfs.Op) bool { return true })
		waitUntil(t, 30*time.Second, "status names the disk", func() bool { return getStatus(t, c).Peers[0].DiskError != "" })
		waitUntil(t, 3*time.Minute, "the copies are replaced", func() bool { return haveThreeConfirmedCopies(t, c, hashes) })
		require.Zero(t, getStatus(t, c).Peers[0].BucketCount)

		disk.isFailing.Store(nil)
		waitUntil(t, 10*time.Minute, "the peer takes buckets again", func() bool { return getStatus(t, c).Peers[0].BucketCount > 0 })
		waitUntilSettled(t, c, 10*time.Minute, hashes)
	})
}

func TestBucketsOutlastAFailureOfEveryDisk(t *testing.T) {
	var disks [3]faultyDisk
	runCluster(t, options{PeerCount: 3, Configure: func(index int, config *peerConfig) { disks[index].configure(0, config) }}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[1], 20, 1000)
		for index := range disks {
			disks[index].failOperations(func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileSyncData })
		}
		time.Sleep(5 * time.Minute)
		for index := range disks {
			disks[index].isFailing.Store(nil)
		}
		waitUntilSettled(t, c, 5*time.Minute, hashes)
		require.Zero(t, countUnprovenBuckets(t, c))
	})
}

func TestPeerWhoseSegmentWritesFailIsReplaced(t *testing.T) {
	var disk faultyDisk
	runCluster(t, options{PeerCount: 5, Configure: disk.configure}, func(t *testing.T, c *cluster) {
		disk.failOperations(func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileWriteAt && strings.HasSuffix(op.Path, ".segment")
		})
		hashes := uploadBlocks(t, c.Peers[1], 200, 1000)
		waitUntil(t, time.Minute, "status names the disk", func() bool { return getStatus(t, c).Peers[0].DiskError != "" })
		waitUntilSettled(t, c, 4*time.Minute, hashes)
	})
}

func TestUnreadableCopiesAreReplaced(t *testing.T) {
	var disk faultyDisk
	runCluster(t, options{PeerCount: 3, Configure: disk.configure}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[1], 50, 1000)
		store := c.Peers[0].Store
		disk.failOperations(isFirstSegmentRead)
		require.ErrorIs(t, store.Verify(hashes[0]), errkind.Unavailable)
		require.False(t, haveThreeConfirmedCopies(t, c, hashes[:1]))
		time.Sleep(2 * time.Minute)
		for _, hash := range hashes {
			require.NoError(t, store.Verify(hash))
		}
	})
}

func TestUnreadableLastCopyIsKeptAndNotDenied(t *testing.T) {
	var disk faultyDisk
	runCluster(t, options{PeerCount: 3, Configure: disk.configure}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[1], 1, 1000)
		disk.failOperations(isFirstSegmentRead)
		for _, peer := range c.Peers[1:] {
			_, err := peer.Store.Delete(t.Context(), hashes, nil)
			require.NoError(t, err)
			require.NoError(t, peer.Service.ClearCache(t.Context()))
		}
		time.Sleep(time.Hour)
		_, err := c.Peers[2].Service.Get(t.Context(), hashes[0])
		require.ErrorIs(t, err, errkind.Unavailable)
		require.Equal(t, 1, getStatus(t, c).CorruptBlockCount)

		disk.isFailing.Store(nil)
		waitUntilSettled(t, c, 5*time.Minute, hashes)
		require.Zero(t, getStatus(t, c).CorruptBlockCount)
	})
}

func TestFullMemberThatLacksBlocksIsNoCopy(t *testing.T) {
	var disk faultyDisk
	runCluster(t, options{PeerCount: 4, Configure: disk.configure}, func(t *testing.T, c *cluster) {
		time.Sleep(time.Hour) // rebalancing is then rare
		disk.isFull.Store(true)
		time.Sleep(time.Second)
		hashes := uploadBlocks(t, c.Peers[1], 200, 40<<10)
		c.Peers[3].Kill()
		time.Sleep(5 * time.Minute)
		lacking := slices.DeleteFunc(slices.Clone(hashes), func(hash id.Hash) bool { return len(listHolders(c, hash)) >= replication.CopyCount })
		require.NotEmpty(t, lacking)
		lackingBuckets := map[byte]bool{}
		for _, hash := range lacking {
			lackingBuckets[hash[0]>>(8-c.Peers[0].Service.GetBucketBits())] = true
		}
		require.GreaterOrEqual(t, getStatus(t, c).UnderReplicatedBucketCount, len(lackingBuckets))

		c.AddPeer()
		waitUntilSettled(t, c, 5*time.Minute, hashes)
	})
}
