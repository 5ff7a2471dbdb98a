package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

func TestUploadSurvivesPowerLossOnAllPeers(t *testing.T) {
	runCluster(t, options{PeerCount: 8}, func(t *testing.T, c *cluster) {
		hashes := append(uploadBlocks(t, c.Peers[1], 300, 1000), uploadBlocks(t, c.Peers[2], 40, 256<<10)...)
		_, err := c.Peers[3].Service.Get(t.Context(), id.Hash{1})
		require.ErrorIs(t, err, errkind.NotFound)
		for _, peer := range c.Peers {
			peer.Kill()
		}
		for _, peer := range c.Peers {
			peer.Start()
		}
		for _, hash := range hashes {
			require.Len(t, listHolders(c, hash), 3)
		}
		requireReadable(t, c.Peers[5], hashes)
		c.Peers[0].Kill()
		c.Peers[1].Kill()
		requireReadable(t, c.Peers[6], append(hashes, uploadBlocks(t, c.Peers[2], 100, 100)...))
	})
}
