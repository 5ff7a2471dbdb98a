package replication_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication"
)

func TestDelegatedBlocksHaveThreeStampedCopies(t *testing.T) {
	const epoch, blockCount = 7, 100
	runCluster(t, options{PeerCount: 12}, func(t *testing.T, c *cluster) {
		writer, delegate := c.Peers[0], c.Peers[1]
		uploadThroughDelegate := func() {
			upload := writer.Service.NewUpload(epoch)
			defer upload.Close()
			upload.SetDelegate(delegate.Overlay.Self())
			hashes := make([]id.Hash, blockCount)
			for index := range hashes {
				var err error
				hashes[index], err = upload.Put(t.Context(), newRandomBlock(300))
				require.NoError(t, err)
			}
			require.NoError(t, upload.Wait(t.Context()))
			for _, hash := range hashes {
				holders := listHolders(c, hash)
				require.GreaterOrEqual(t, len(holders), replication.CopyCount)
				for _, holder := range holders {
					if entry, isStored := holder.Store.Stat(hash); isStored {
						require.EqualValues(t, epoch, entry.Epoch)
					}
				}
			}
		}
		uploadThroughDelegate()
		require.EqualValues(t, blockCount*300, sumMetric(t, "uploaded_bytes_total", delegate))
		for _, setFault := range holderFaults {
			setFault(c, delegate, true)
			uploadThroughDelegate()
			setFault(c, delegate, false)
		}
	})
}
