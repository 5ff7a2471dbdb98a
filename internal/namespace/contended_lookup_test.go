package namespace_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
)

// Each writer has its own names, and makes every change of one on another peer than the last.
func TestContendedLookupsFollowEveryAcknowledgedChange(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		var writers sync.WaitGroup
		for writerIndex := range 12 {
			writers.Go(func() {
				peers := cluster.Namespaces
				check := func(name string, expected id.Identity) {
					for _, peer := range peers {
						node, err := lookUp(t.Context(), peer, d.identity, name)
						assert.NoError(t, err)
						assert.Equal(t, expected, node.Identity, name)
					}
				}
				for serial := range 10 {
					source, target := d.getEntry(fmt.Sprint(writerIndex, ".tmp")), d.getEntry(fmt.Sprint(writerIndex, ".", serial%3))
					created, err := peers[(writerIndex+serial)%len(peers)].Create(t.Context(), superuser, source, newFile)
					assert.NoError(t, err)
					check(source.Name, created.Identity)
					_, err = peers[(writerIndex+serial+1)%len(peers)].Rename(t.Context(), superuser, source, target, namespace.RenameReplace)
					assert.NoError(t, err)
					check(source.Name, id.Identity{})
					check(target.Name, created.Identity)
				}
			})
		}
		writers.Wait()
	})
}

func TestFramesFetchNoDirectoryAndRevokeNoLease(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, cluster *namespacetest.Cluster, d *busyDirectory) {
		const framesPerWriter = 40
		startCounts := countCalls(cluster)
		var writers sync.WaitGroup
		for peerIndex, peer := range cluster.Namespaces {
			writers.Go(func() {
				for index := range framesPerWriter {
					assert.NoError(t, saveFrame(t.Context(), peer, d.identity, fmt.Sprintf("beauty.%04d.%04d.exr", peerIndex, index)))
				}
			})
		}
		writers.Wait()
		counts, frameCount := countCalls(cluster), uint64(framesPerWriter*len(cluster.Namespaces))
		for _, method := range []string{"replication.Fetch", "ring.Revoke"} {
			require.Less(t, counts[method]-startCounts[method], frameCount/2, method)
		}
		require.Less(t, counts["ring.Read"]-startCounts["ring.Read"], 5*frameCount, "a frame has four lookups")
		entries, err := d.origins[0].Tree.Versions.ListEntries(t.Context(), resolveNode(t, d.origins[0], "frames").Root.Content, "", 2*int(frameCount))
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("beauty.%04d.%04d.exr.json", len(cluster.Namespaces)-1, framesPerWriter-1), entries[len(entries)-1].Name)
	})
}
