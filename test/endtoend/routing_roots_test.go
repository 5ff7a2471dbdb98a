package endtoend

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/replication"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

func loadOverlayIDs(t *testing.T, cluster *testcluster.Cluster) map[string]overlay.ID {
	overlayIDs := map[string]overlay.ID{}
	for _, peer := range cluster.GetPeers() {
		config, err := node.LoadConfig(peer.ConfigPath)
		require.NoError(t, err)
		credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
		require.NoError(t, err)
		overlayIDs[peer.Name] = overlay.HashID(credentials.GetPublicKey())
	}
	return overlayIDs
}

// computeRoots returns the three routing roots of the bucket of hash, from the definition of surrogate routing.
func computeRoots(overlayIDs map[string]overlay.ID, hash client.BlockHash) (roots []string) {
	bucket := binary.BigEndian.Uint32(hash[:]) >> (32 - replication.DefaultBucketBits)
	key := overlay.HashID(binary.BigEndian.AppendUint32([]byte("bucket"), bucket))
	candidates := maps.Clone(overlayIDs)
	for salt := range byte(3) {
		computeDistance := func(name string) (digits []byte) {
			for index, nodeByte := range overlayIDs[name] {
				keyByte := key[index] + 0x55*salt
				digits = append(digits, (nodeByte>>4-keyByte>>4)&0xf, (nodeByte-keyByte)&0xf)
			}
			return digits
		}
		root := slices.MinFunc(slices.Collect(maps.Keys(candidates)), func(a, b string) int { return bytes.Compare(computeDistance(a), computeDistance(b)) })
		roots = append(roots, root)
		delete(candidates, root)
	}
	return roots
}

// chooseVictims returns two holders and the roots of one block, such that every block keeps a holder.
func chooseVictims(overlayIDs map[string]overlay.ID, blocks []client.BlockLocation) []string {
	for _, block := range blocks {
		victims := append(computeRoots(overlayIDs, block.Hash), block.Holders[:2]...)
		isSurvivor := func(name string) bool { return !slices.Contains(victims, name) }
		if !slices.ContainsFunc(blocks, func(other client.BlockLocation) bool { return !slices.ContainsFunc(other.Holders, isSurvivor) }) {
			return slices.Compact(slices.Sorted(slices.Values(victims)))
		}
	}
	return nil
}

func TestEveryVersionIsReadableAfterTwoHoldersAndTheRootsAreKilled(t *testing.T) {
	cluster, sh := testshell.StartCluster(t, testcluster.Options{Peers: 16})
	sh.MustRun(`for size in 0 100 5000 20000 300000 3000000; do
			head -c $size /dev/urandom >content
			version=$(pumalo put content /f ${version:+--replaces $version})
			mv content $version
		done`)
	var blocks []client.BlockLocation
	for _, saved := range testshell.DecodeOutput[[]versionJSON](sh, `pumalo log /f --json`) {
		_, located, err := cluster.Connect("peer1").Locate(t.Context(), "/f", client.At(fmt.Sprint("@", saved.CommitIndex)))
		require.NoError(t, err)
		blocks = append(blocks, located...)
	}
	victims := chooseVictims(loadOverlayIDs(t, cluster), blocks)
	require.NotEmpty(t, victims)
	cluster.Kill(victims...)

	const readEveryVersion = `for version in *; do pumalo get --version $version | cmp $version; done; ls | wc -l`
	for _, peer := range cluster.GetPeers()[1:] {
		if !slices.Contains(victims, peer.Name) {
			sh.WithSocket(peer.Socket).AssertOutput(readEveryVersion, "6")
		}
	}
	sh.WithSocket(cluster.AddPeer().Socket).AssertOutput(readEveryVersion, "6")
}
