package replication_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
)

func TestSavedLocationsSpareTheNextProcessItsLookups(t *testing.T) {
	const peerCount, path = 12, "replication/locations"
	for name, test := range map[string]struct {
		downtime    time.Duration
		replacement string
		isRestored  bool
	}{
		"reload":    {isRestored: true},
		"old":       {downtime: 2 * time.Minute},
		"truncated": {replacement: `{"save_time":`},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(_ int, config *replicationtest.PeerConfig) { config.Replication.PreloadLocations = true }
			runCluster(t, options{PeerCount: peerCount, Configure: configure}, func(t *testing.T, c *cluster) {
				hashes := uploadBlocks(t, c.Peers[0], 100, 100)
				waitUntilSettled(t, c, 10*time.Minute, hashes)
				reader := c.Peers[peerCount-1]
				uploadBlocks(t, reader, 100, 100)
				time.Sleep(time.Minute)

				require.NoError(t, reader.Service.SaveLocations())
				fileSystem := reader.FS // Kill would discard the unsynced file.
				reader.Kill()
				if reader.FS = fileSystem; test.replacement != "" {
					require.NoError(t, atomicfile.WriteUnsynced(fileSystem, path, []byte(test.replacement)))
				}
				time.Sleep(test.downtime)
				reader.Start()

				requireReadable(t, reader, hashes)
				time.Sleep(5 * time.Second)
				locatedCount := sumMetric(t, "located_buckets_total", reader)
				require.Equal(t, test.isRestored, locatedCount < float64(int(1)<<reader.Service.GetBucketBits()), "%v buckets were located", locatedCount)
				requireReadable(t, c.Peers[1], uploadBlocks(t, reader, 20, 100))
				_, err := fileSystem.Stat(path)
				require.Error(t, err, "the file is used once")
			})
		})
	}
}
