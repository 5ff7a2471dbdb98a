package archive_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) countDialedLinks() (count int) {
	for range f.dialedLinks.Range {
		count++
	}
	return count
}

func TestEncodersDialOnlyAfterLargeCalls(t *testing.T) {
	runWithFixture(t, options{peerCount: 120}, func(t *testing.T, f *fixture) {
		archiveAndRestore := func(count, size int) {
			hashes := f.archiveBlocks(count, size)
			f.waitForFragmentCount(hashes, 60, time.Minute)
			f.deleteCopies(hashes)
			f.waitForWholeCopies(hashes, 5*time.Minute)
		}
		archiveAndRestore(20, largeSize)
		require.Zero(t, f.countDialedLinks())

		// The 60 large additions of one batch admit one holder, which the restoration then calls directly. That may be an
		// overlay backpointer, which is not counted.
		archiveAndRestore(1, 2<<20)
		require.LessOrEqual(t, f.countDialedLinks(), 1)
	})
}

func (f *fixture) countSentBytes(methodName string) (byteCount uint64) {
	for _, peer := range f.Peers {
		byteCount += peer.Endpoint.GetTrafficByMethod()[methodName].SentBytes
	}
	return byteCount
}

func TestEncodersUseConnectionsOfReadsInsteadOfRelays(t *testing.T) {
	runWithFixture(t, options{peerCount: 80}, func(t *testing.T, f *fixture) {
		// measureRelayedShare archives new blocks, and returns the relayed bytes for each byte that reached a holder.
		measureRelayedShare := func() float64 {
			relayedBytes, addedBytes := f.countSentBytes("overlay.Relay"), f.countSentBytes("archive.Add")
			f.waitForFragmentCount(f.archiveBlocks(20, 512<<10), 60, time.Minute)
			return float64(f.countSentBytes("overlay.Relay")-relayedBytes) / float64(f.countSentBytes("archive.Add")-addedBytes)
		}
		shareWithoutReads := measureRelayedShare()
		hashes := f.archiveBlocks(200, 100)
		for _, peer := range f.Peers {
			for _, hash := range hashes {
				_, err := peer.Service.Get(t.Context(), hash)
				require.NoError(t, err)
			}
		}
		shareAfterReads := measureRelayedShare()
		t.Logf("relayed share: %.2f without reads, %.2f after them", shareWithoutReads, shareAfterReads)
		require.Less(t, shareAfterReads, 0.85*shareWithoutReads)
	})
}
