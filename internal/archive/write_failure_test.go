package archive_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive"
	"github.com/pumalo/pumalo/internal/archive/archivetest"
)

// fullDisk fails the archive's writes with ENOSPC while isFull is set.
type fullDisk struct {
	isFull       atomic.Bool
	failureCount atomic.Int64
}

func (f *fixture) startArchiveOnFullDisk(peer *testPeer) *fullDisk {
	disk := new(fullDisk)
	f.archives[peer] = archivetest.Attach(f.t, peer, func(config *archive.Config) {
		config.Delay, config.RepairGracePeriod = testDelay, testGracePeriod
		config.FS = errorfs.Wrap(peer.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
			if !isWrite || !disk.isFull.Load() {
				return nil
			}
			disk.failureCount.Add(1)
			return syscall.ENOSPC
		}))
	})
	f.archives[peer].Start()
	return disk
}

func TestArchivingResumesSoonAfterABriefWriteFailure(t *testing.T) {
	runWithFixture(t, options{peerCount: 6, oldPeerCount: 1}, func(_ *testing.T, f *fixture) {
		disk := f.startArchiveOnFullDisk(f.Peers[0])
		f.waitForFragmentCount(f.archiveBlocks(20, largeSize), 6, 5*time.Minute)
		for range 6 { // The failures do not add up.
			disk.failureCount.Store(0)
			disk.isFull.Store(true)
			hashes := f.upload(f.newBlocks(20, largeSize), 1)
			f.waitUntil("a failed write", 2*time.Minute, func() bool { return disk.failureCount.Load() > 0 })
			disk.isFull.Store(false)
			f.waitForFragmentCount(hashes, 6, 2*time.Minute)
		}
	})
}

func TestWritesToAFailingDiskBecomeRare(t *testing.T) {
	runWithFixture(t, options{peerCount: 6, oldPeerCount: 1}, func(t *testing.T, f *fixture) {
		disk := f.startArchiveOnFullDisk(f.Peers[0])
		f.waitForFragmentCount(f.archiveBlocks(20, largeSize), 6, 5*time.Minute)
		disk.isFull.Store(true)
		f.upload(f.newBlocks(20, largeSize), 1)
		time.Sleep(15 * time.Minute)
		failingSampleCount := 0
		for range 20 {
			disk.failureCount.Store(0)
			if time.Sleep(time.Minute); disk.failureCount.Load() > 0 {
				failingSampleCount++
			}
		}
		require.LessOrEqual(t, failingSampleCount, 8, "minutes with a write, of 20")
	})
}
