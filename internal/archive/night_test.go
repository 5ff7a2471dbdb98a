package archive_test

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/rpc"
)

var (
	nightPeerCount     = flag.Int("night-peers", 24, "number of peers in the tests of two failures at night")
	nightAlwaysOnCount = flag.Int("night-always-on", 12, "how many of those are always on")
)

// hasNightFragments reports whether the running always-on peers, less any two, have enough distinct fragments of each block.
func (f *fixture) hasNightFragments(hashes []id.Hash) bool {
	requiredCount := f.getStatus().Code.DataCount
	return !slices.ContainsFunc(hashes, func(hash id.Hash) bool {
		var counts []int
		indexes := map[uint8]bool{}
		for peer, attached := range f.archives {
			if fragments := attached.GetLocalFragments(hash); peer.Service.IsAlwaysOn() {
				counts = append(counts, len(fragments))
				for _, stored := range fragments {
					indexes[stored.Index] = true
				}
			}
		}
		slices.Sort(counts)
		return len(indexes)-counts[len(counts)-1]-counts[len(counts)-2] < requiredCount
	})
}

// TestTwoAlwaysOnPeersCanFailAtNight marks the peers after the data was archived.
func TestTwoAlwaysOnPeersCanFailAtNight(t *testing.T) {
	runWithFixture(t, options{peerCount: *nightPeerCount}, func(t *testing.T, f *fixture) {
		hashes := f.archiveBlocks(200, largeSize)
		f.alwaysOnCount = *nightAlwaysOnCount
		f.setIntercept("archive.Add", func(*rpc.Method, rpc.Message, func() error) error { return errkind.Unavailable })
		for _, peer := range f.Peers[:f.alwaysOnCount] {
			time.Sleep(5 * time.Second) // the holder syncs
			f.killPeers(peer)
			f.startPeers(peer)
		}
		time.Sleep(5 * time.Minute)
		require.Positive(t, f.getStatus().WithoutAlwaysOnFragmentsBucketCount)
		f.intercept.Store(nil)
		f.waitUntil("enough fragments on always-on peers", 5*time.Minute, func() bool {
			status := f.getStatus()
			return status.WithoutAlwaysOnFragmentsBucketCount == 0 && status.UnarchivedBytes == 0
		})

		garbage := f.archiveBlocks(50, largeSize)
		f.sweepBlocks(garbage, 2)
		f.waitForFragmentCount(garbage, 0, 5*time.Minute)
		sentBytes := f.getSentBytes("archive.Add", "archive.Remove")
		time.Sleep(2 * time.Minute)
		require.Equal(t, sentBytes, f.getSentBytes("archive.Add", "archive.Remove"), "fragments keep moving")

		require.True(t, f.hasNightFragments(hashes))
		f.killPeers(f.Peers[f.alwaysOnCount:]...)
		time.Sleep(time.Minute)
		f.killPeers(f.listHolders(hashes[0])[:2]...)
		_, err := f.getLastPeer().Service.GetMany(t.Context(), hashes)
		require.NoError(t, err)
		f.waitUntil("two whole copies of each block", 5*time.Minute, func() bool {
			return !slices.ContainsFunc(hashes, func(hash id.Hash) bool { return len(f.listHolders(hash)) < 2 })
		})
	})
}

func TestMirrorsMoveWithADrainAndEndWithTheirPurpose(t *testing.T) {
	const width = 24
	runWithFixture(t, options{peerCount: 25, alwaysOnCount: 13}, func(t *testing.T, f *fixture) {
		time.Sleep(time.Minute)
		hashes := f.archiveBlocks(100, largeSize)
		require.NoError(t, f.archives[f.Peers[0]].Drain(t.Context()))
		f.killPeers(f.Peers[0])
		f.waitUntil("enough fragments on always-on peers, besides those of all slots", 5*time.Minute, func() bool {
			leastCount, _ := f.countFragments(hashes...)
			return leastCount > width && f.hasNightFragments(hashes)
		})

		f.alwaysOnCount = 20
		for _, peer := range f.Peers[13:20] {
			f.killPeers(peer)
			f.startPeers(peer)
		}
		f.waitForFragmentCount(hashes, width, 5*time.Minute)
		require.True(t, f.hasNightFragments(hashes))
	})
}

func TestFewAlwaysOnPeersLeaveTheEncodingToTheOthers(t *testing.T) {
	runWithFixture(t, options{peerCount: 12, alwaysOnCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Minute)
		f.waitForFragmentCount(f.archiveBlocks(200, largeSize), 12, time.Minute)
		for _, peer := range f.Peers[:f.alwaysOnCount] {
			require.Zero(t, peer.Endpoint.GetTrafficByMethod()["archive.Add"].SentBytes/largeSize)
		}
	})
}

// TestNightSpaceAndTraffic counts what always-on peers store, and what a read at night moves with and without whole copies.
func TestNightSpaceAndTraffic(t *testing.T) {
	const blockCount, blockSize = 128, 256 << 10
	runWithFixture(t, options{peerCount: *nightPeerCount, alwaysOnCount: *nightAlwaysOnCount}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Minute)
		hashes := f.archiveBlocks(blockCount, blockSize)
		f.killPeers(f.Peers[f.alwaysOnCount:]...)
		time.Sleep(2 * time.Minute)
		var copyBytes int64
		for _, peer := range f.ListRunning() {
			copyBytes += peer.Store.GetUsage().LiveBytes
		}
		copyFactor, fragmentFactor := float64(copyBytes)/blockCount/blockSize, float64(f.getStatus().FragmentBytes)/blockCount/blockSize
		t.Logf("for each byte, always-on peers store %.2f in copies and %.2f in fragments", copyFactor, fragmentFactor)

		reader := f.getLastPeer()
		countTraffic := func(method string, read func()) (requestCount uint64, byteFactor float64) {
			before := reader.Endpoint.GetTrafficByMethod()[method]
			read()
			time.Sleep(time.Second) // late answers arrive
			after := reader.Endpoint.GetTrafficByMethod()[method]
			return after.SentMessages - before.SentMessages, float64(after.ReceivedBytes-before.ReceivedBytes) / blockCount / blockSize
		}
		copyRequestCount, copyByteFactor := countTraffic("replication.Fetch", func() {
			for _, hash := range hashes {
				_, err := reader.Service.Get(t.Context(), hash)
				require.NoError(t, err)
			}
		})
		reconstructedCount := 0
		fragmentRequestCount, fragmentByteFactor := countTraffic("archive.Fetch", func() {
			for index := range hashes {
				reconstructedCount += f.countReconstructed(hashes[index : index+1])
			}
		})
		t.Logf("%d blocks take %d requests and %.2f times their bytes from copies; %d take %d requests and %.2f times from fragments",
			blockCount, copyRequestCount, copyByteFactor, reconstructedCount, fragmentRequestCount, fragmentByteFactor)
		require.LessOrEqual(t, copyRequestCount, uint64(blockCount), "a read at night needs no fragment, and no second request")
		require.InDelta(t, 2, copyFactor, 0.5)
	})
}
