package replication_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func waitForAlwaysOnMembers(t *testing.T, c *cluster) time.Duration {
	t.Helper()
	return waitUntil(t, 10*time.Minute, "each bucket has two always-on members, and none is moving", func() bool {
		status := getStatus(t, c)
		return status.WithoutAlwaysOnBucketCount+status.OneAlwaysOnBucketCount+status.MovingBucketCount == 0
	})
}

func restartPeers(peers []*testPeer) {
	for _, peer := range peers {
		peer.Kill()
		peer.Start()
	}
}

// TestAnyAlwaysOnPeerCanFailAtNight marks the peers after the data was placed. They are all in one zone.
func TestAnyAlwaysOnPeerCanFailAtNight(t *testing.T) {
	const peerCount = 20
	for _, alwaysOnCount := range []int{2, 3, 4, 12} {
		t.Run(fmt.Sprint(alwaysOnCount), func(t *testing.T) {
			isMarked := false
			runCluster(t, options{PeerCount: peerCount, Configure: func(index int, config *peerConfig) {
				config.Replication.AlwaysOn = new(isMarked && index < alwaysOnCount)
				if config.Overlay.Self.Zone = fmt.Sprint("zone-", index%3); index < alwaysOnCount {
					config.Overlay.Self.Zone = "zone-0"
				}
			}}, func(t *testing.T, c *cluster) {
				servers, workstations, writer := c.Peers[:alwaysOnCount], c.Peers[alwaysOnCount:], c.Peers[peerCount-1]
				time.Sleep(2 * time.Minute)
				hashes := uploadBlocks(t, writer, 500, 1000)
				isMarked = true
				restartPeers(servers)
				require.Positive(t, getStatus(t, c).OneAlwaysOnBucketCount+getStatus(t, c).WithoutAlwaysOnBucketCount)
				waitForAlwaysOnMembers(t, c)
				waitUntilSettled(t, c, time.Minute, hashes)
				for _, hash := range hashes {
					zones := sliceutil.Map(listHolders(c, hash), func(peer *testPeer) string { return peer.Overlay.Self().Zone })
					require.Greater(t, len(slices.Compact(zones)), 1, "block %s is in one zone", hash)
				}

				installArchive(c).expectsAbsentPeers.Store(true)
				hashes = append(hashes, uploadBlocks(t, writer, 200, 1000)...) // its cached locations are from before the moves
				switchOff(c, workstations)
				requireAlwaysOnCopies(t, c, hashes)
				if time.Sleep(2 * time.Minute); alwaysOnCount > 2 {
					hashes = append(hashes, uploadBlocks(t, servers[1], 200, 1000)...)
					requireAlwaysOnCopies(t, c, hashes)
				}
				switchOff(c, servers[1:2])
				requireReadable(t, servers[0], hashes)
			})
		})
	}
}

func TestLastCopyIsRepairedAtOnceAtNight(t *testing.T) {
	runCluster(t, declareAlwaysOn(16, 5), func(t *testing.T, c *cluster) {
		archive, survivors, victim := installArchive(c), c.Peers[:4], c.Peers[4]
		time.Sleep(time.Minute) // the peers save their memberships
		waitForAlwaysOnMembers(t, c)
		hashes := uploadBlocks(t, c.Peers[15], 2000, 1000)
		archive.expectsAbsentPeers.Store(true)
		switchOff(c, c.Peers[5:])
		time.Sleep(10 * time.Minute)
		initialBytes, victimBytes := sumCopiedBytes(t, survivors), victim.Store.GetUsage().LiveBytes
		switchOff(c, []*testPeer{victim})
		waitUntil(t, 20*time.Second, "each block has two copies, well within the grace period", func() bool {
			fewestCount, _ := getCopyCountRange(c, hashes)
			return fewestCount >= 2
		})
		time.Sleep(10 * time.Minute)
		require.LessOrEqual(t, sumCopiedBytes(t, survivors)-initialBytes, float64(victimBytes), "the third copies wait for the morning")

		for _, peer := range c.Peers[4:] {
			setIsolated(c, peer, false)
			peer.Start()
		}
		waitUntilSettled(t, c, 10*time.Minute, hashes)
		requireAlwaysOnCopies(t, c, hashes)
	})
}

// A surplus member stays for a day, unless that would keep its bucket from an always-on peer.
func TestSurplusMembersDoNotDelayTheMoveToAlwaysOnPeers(t *testing.T) {
	alwaysOnCount := 0
	runCluster(t, options{PeerCount: 8, Configure: func(index int, config *peerConfig) {
		config.Replication.BucketBits, config.Replication.AlwaysOn = 2, new(index < alwaysOnCount)
	}}, func(t *testing.T, c *cluster) {
		hashes := uploadBlocks(t, c.Peers[0], 128, 64<<10)
		for _, peer := range c.Peers[2:] {
			peer.Kill()
			time.Sleep(2 * time.Minute)
			peer.Start()
			time.Sleep(10 * time.Second)
		}
		_, mostCount := getCopyCountRange(c, hashes)
		require.Greater(t, mostCount, 3)
		alwaysOnCount = 2
		restartPeers(c.Peers[:alwaysOnCount])
		waitForAlwaysOnMembers(t, c)
		requireAlwaysOnCopies(t, c, hashes)
	})
}

func TestFullAlwaysOnPeersGiveUpSecondCopiesFirst(t *testing.T) {
	runCluster(t, options{PeerCount: 12, Configure: func(index int, config *peerConfig) {
		if config.Replication.AlwaysOn = new(index < 2); index < 2 {
			config.Store.Capacity = 32 << 20
		}
	}}, func(t *testing.T, c *cluster) {
		waitForAlwaysOnMembers(t, c)
		var hashes []id.Hash
		for range 15 {
			hashes = append(hashes, uploadBlocks(t, c.Peers[11], 32, 64<<10)...)
			time.Sleep(time.Minute)
		}
		time.Sleep(15 * time.Minute)
		waitUntilSettled(t, c, 10*time.Minute, hashes)
		status := getStatus(t, c)
		require.Positive(t, status.OneAlwaysOnBucketCount)
		require.Zero(t, status.WithoutAlwaysOnBucketCount)
	})
}
