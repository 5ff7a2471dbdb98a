package fragmentstore_test

import (
	"math/rand/v2"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/atomicfile/disktest"
)

func (f *fixture) injectError(op errorfs.Op) error {
	if onOperation := f.onOperation.Load(); onOperation != nil {
		(*onOperation)()
	}
	if op.Kind == errorfs.OpFileSyncData && f.failSyncs.Load() || op.Kind == errorfs.OpFileReadAt && f.failReads.Load() {
		return syscall.EIO
	}
	return nil
}

func TestFragmentsWhoseSealFailedAreNotListed(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(20)
		time.Sleep(time.Minute)
		f.failSyncs.Store(true)
		for f.GetDiskBytes() < 48<<10 { // a segment has 32 KiB
			f.addFragments(1)
		}
		f.failSyncs.Store(false)
		time.Sleep(time.Minute)
		listed := f.listHeaders()
		require.NotZero(t, f.GetLossCount())
		f.crashAndOpen(0)
		require.Subset(t, f.listHeaders(), listed)
	})
}

func TestFailedSyncDuringCompactionLosesNoFragment(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(100)
		require.NoError(t, f.Close())
		f.open()
		f.removeFragments(50)
		f.failSyncs.Store(true)
		time.Sleep(time.Minute)
		f.failSyncs.Store(false)
		time.Sleep(time.Minute)
		f.requireModel()
		f.crashAndOpen(100)
		f.requireModel()
	})
}

func TestOnlyLastingReadErrorsDropFragments(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(300) // in a sealed and an active segment
		failReadsFor := func(duration time.Duration) {
			f.failReads.Store(true)
			_, corruptCount, err := f.Verify(t.Context())
			require.NoError(t, err)
			require.NotZero(t, corruptCount)
			time.Sleep(duration)
			f.failReads.Store(false)
			time.Sleep(time.Hour)
		}
		for range 2 {
			failReadsFor(time.Minute)
			f.requireModel()
		}
		failReadsFor(time.Hour)
		require.Empty(t, f.listHeaders())
	})
}

func TestReadErrorAtStartKeepsTheSegment(t *testing.T) {
	runWithFixture(t, 1, func(t *testing.T, f *fixture) {
		f.addFragments(100)
		for _, failReads := range []bool{true, false} {
			require.NoError(t, f.Close())
			f.failReads.Store(failReads)
			f.open()
			time.Sleep(time.Minute)
		}
		f.requireModel()
	})
}

func TestFragmentWhoseSyncFailedIsNotRecoveredFromThePageCache(t *testing.T) {
	disk := disktest.Mount(t)
	config := fragmentstore.Config{FS: vfs.Default, Directory: disk.Directory, BucketBits: bucketBits}
	unwritten := newFragment(rand.New(rand.NewPCG(1, 0)), 64<<10)
	file, err := os.Create(disk.Directory + "/0000000001.fragments")
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	disk.RunWithFailingWrites(func() { // as a process that is killed after its sync has failed
		_, err := file.Write(unwritten.Encoded)
		require.NoError(t, err)
		require.Error(t, file.Sync())
	})
	require.NoError(t, file.Close())

	store, err := fragmentstore.Open(config)
	require.NoError(t, err)
	defer store.Close()
	var listed []fragment.Header
	require.NoError(t, store.VisitHeaders(func(h fragment.Header) { listed = append(listed, h) }))
	require.Empty(t, listed)
}
