package namespace_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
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

// startWriters keeps the directory busy until stop is called. The writers look no name up.
func (d *busyDirectory) startWriters(t *testing.T, peers []*namespace.Namespace) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for peerIndex, peer := range slices.Repeat(peers, 2) {
		writers.Go(func() {
			for serial := 0; ctx.Err() == nil; serial++ {
				_, err := peer.Create(t.Context(), superuser, d.getEntry(fmt.Sprint("other.", peerIndex, ".", serial)), newFile)
				assert.NoError(t, err)
			}
		})
	}
	return func() { cancel(); writers.Wait() }
}

// The creator has only its own entry, and makes no lookup that would fetch a later version before the other peer's change.
func TestCreatorSeesAnotherPeersChangeOfItsNewName(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		defer d.startWriters(t, d.origins[2:])()
		creator, other := d.origins[0], d.origins[1]
		for serial := range 10 {
			entry := d.getEntry(fmt.Sprint("frame.", serial))
			created, err := creator.Create(t.Context(), superuser, entry, newFile)
			require.NoError(t, err)
			var expected id.Identity
			if serial%2 == 0 {
				_, err = other.Rename(t.Context(), superuser, entry, d.getEntry(entry.Name+".moved"), namespace.RenameNoReplace)
			} else if _, err = other.Unlink(t.Context(), superuser, entry); err == nil {
				var replacement tree.Node
				replacement, err = other.Create(t.Context(), superuser, entry, newFile)
				expected = replacement.Identity
			}
			require.NoError(t, err)
			require.NoError(t, creator.Tree.Read(t.Context(), func(snapshot *tree.Snapshot) error { // An outdated pointer of the file would repeat the lookup.
				_, err := snapshot.Load(t.Context(), created.Identity)
				return err
			}))
			node, err := lookUp(t.Context(), creator, d.identity, entry.Name)
			require.NoError(t, err)
			require.Equal(t, expected, node.Identity, entry.Name)
		}
	})
}

// Another change of an entry follows each change of the mode, so the leader knows both the reader's version and the current one.
func TestContendedLookupsFollowAChangeOfMode(t *testing.T) {
	runInBusyDirectory(t, func(t *testing.T, _ *namespacetest.Cluster, d *busyDirectory) {
		defer d.startWriters(t, d.origins[2:])()
		for serial, mode := range slices.Repeat([]uint32{0o700, 0o755}, 4) {
			_, err := d.origins[1].EditAttributes(t.Context(), superuser, d.identity, namespace.Attributes{Mode: &mode}.Apply)
			require.NoError(t, err)
			d.createOnEach(t, d.origins[1:2], fmt.Sprint("mode", serial))
			_, err = d.origins[0].Resolve(t.Context(), &namespace.Credentials{UID: 1000, GID: 1000}, "frames/unused", false)
			require.Equal(t, mode == 0o700, errkind.Of(err) == errkind.AccessDenied, "mode %o: %v", mode, err)
		}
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
					assert.NoError(t, saveFrame(t.Context(), peer, d.identity, fmt.Sprintf("beauty.%04d.%04d.exr", peerIndex, index), func(string) {}))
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
