package gc_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/id"
)

func (f *fixture) startArchives() {
	for _, attached := range f.archives {
		attached.Start()
	}
}

func (f *fixture) countReconstructed(hashes []id.Hash) int {
	return len(slices.DeleteFunc(f.archives[0].Reconstruct(f.t.Context(), hashes), func(block []byte) bool { return block == nil }))
}

func (f *fixture) deleteCopies(hashes []id.Hash) {
	for _, peer := range f.Peers {
		_, err := peer.Store.Delete(f.t.Context(), hashes, nil)
		require.NoError(f.t, err)
	}
}

func TestCycleRemovesTheFragmentsOfGarbage(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startArchives()
		garbage, current := f.saveGarbageAndCurrent()
		require.Equal(t, len(garbage.hashes), f.countReconstructed(garbage.hashes))
		f.collectGarbage()
		require.Zero(t, f.countReconstructed(garbage.hashes))
		require.Equal(t, len(current.hashes), f.countReconstructed(current.hashes))
		time.Sleep(5 * archivetest.Delay)
		f.requireDeleted(garbage.hashes)
	})
}

func TestCycleKeepsVersionsThatAreOnlyInTheArchive(t *testing.T) {
	runWithFixture(t, func(_ *testing.T, f *fixture) {
		f.startArchives()
		garbage, current := f.saveGarbageAndCurrent()
		f.deleteCopies(current.hashes)
		f.collectGarbage()
		time.Sleep(5 * archivetest.Delay)
		f.requireStored(current.hashes)
		f.requireDeleted(garbage.hashes)
	})
}

// The holder returns when the last mark no longer covers the buckets that the sweep emptied.
func TestLaterCycleRemovesTheFragmentsOfAHolderThatMissedTheSweep(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.startArchives()
		f.saveGarbageAndCurrent()
		setReachable := func(isReachable bool) {
			for _, peer := range f.Peers[:5] {
				f.Network.SetReachable(peer.Name, f.Peers[5].Name, isReachable)
				f.Network.SetReachable(f.Peers[5].Name, peer.Name, isReachable)
			}
		}
		getLiveBytes := func(peerIndex int) int64 {
			verifiedBytes, _, err := f.archives[peerIndex].VerifyFragments(t.Context())
			require.NoError(t, err)
			return verifiedBytes
		}
		setReachable(false)
		f.collectGarbage()
		f.collectGarbage()
		require.Greater(t, getLiveBytes(5), getLiveBytes(0))
		fullBytes := getLiveBytes(5)
		setReachable(true)
		time.Sleep(2 * time.Minute)
		f.collectGarbage()
		require.Equal(t, getLiveBytes(0), getLiveBytes(5))
		require.InEpsilon(t, fullBytes/2, getLiveBytes(5), 0.02)
	})
}
