package namespace_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	oneWayDelay = time.Millisecond
	// commitStepCount is the number of one-way messages in sequence that a transaction takes at most.
	commitStepCount = 6
)

// crashes each stop one part of a commit by the first peer.
var crashes = map[string]func(cluster *namespacetest.Cluster, leader *ringtest.Member){
	"writer": func(cluster *namespacetest.Cluster, _ *ringtest.Member) { cluster.Isolate(0) },
	"holder": func(cluster *namespacetest.Cluster, _ *ringtest.Member) { cluster.Isolate(3) },
	"leader": func(_ *namespacetest.Cluster, leader *ringtest.Member) { leader.Kill() },
}

func findLeader(t *testing.T, cluster *namespacetest.Cluster) *ringtest.Member {
	status, err := cluster.Namespaces[0].Tree.Ring.(*ringclient.Client).GetStatus(t.Context())
	require.NoError(t, err)
	return cluster.Ring.Members[slices.IndexFunc(cluster.Ring.Members, func(member *ringtest.Member) bool { return member.Name == status.Leader })]
}

func countCopies(cluster *namespacetest.Cluster, stored id.Version) int {
	return len(slices.DeleteFunc(slices.Clone(cluster.Peers), func(peer *replicationtest.Peer) bool {
		_, isStored := peer.Store.Stat(id.Hash(stored))
		return !isStored
	}))
}

// watchCopies requires three copies of each version of identities from the moment that the ring shows it, until ctx ends.
func watchCopies(ctx context.Context, t *testing.T, cluster *namespacetest.Cluster, identities ...id.Identity) {
	for ; ctx.Err() == nil; time.Sleep(oneWayDelay) {
		pointers, _, _ := cluster.Namespaces[1].Tree.Ring.Read(ctx, identities)
		for _, current := range pointers {
			if !current.Version.IsZero() {
				assert.GreaterOrEqual(t, countCopies(cluster, current.Version), 3)
			}
		}
	}
}

func TestNewFileIsWholeOrAbsentAfterACrashAtEachStep(t *testing.T) {
	for victim := range crashes {
		for step := range commitStepCount + 1 {
			t.Run(fmt.Sprint(victim, " at step ", step), func(t *testing.T) {
				t.Parallel()
				runOnCluster(t, 4, func(t *testing.T, cluster *namespacetest.Cluster) { crashDuringCommit(t, cluster, step, victim) })
			})
		}
	}
}

func crashDuringCommit(t *testing.T, cluster *namespacetest.Cluster, step int, victim string) {
	writer, reader := cluster.Namespaces[0], cluster.Namespaces[1]
	time.Sleep(time.Minute)
	require.NoError(t, cluster.Peers[0].Service.LoadLocations(t.Context()))
	directory, err := writer.Create(t.Context(), superuser, newRootEntry("unpacked"), newDirectory)
	require.NoError(t, err)
	entry := namespace.Entry{Directory: directory.Identity, Name: "file"}
	leader := findLeader(t, cluster)
	cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: oneWayDelay, MaximumDelay: oneWayDelay})
	file := namespace.DeferredFile{Root: *writer.PrepareFile(superuser, directory, entry.Name, 0o644, 0).Root}
	file.Root.Content = version.NewInlineContent([]byte("whole"))

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	isWatched := make(chan struct{})
	go func() { watchCopies(ctx, t, cluster, entry.Directory, file.Root.Identity); close(isWatched) }()
	time.AfterFunc(time.Duration(step)*oneWayDelay+oneWayDelay/2, func() { crashes[victim](cluster, leader) })
	_, err = writer.CommitFile(ctx, superuser, entry, file)
	time.Sleep(50 * oneWayDelay)
	cancel()
	<-isWatched

	if victim != "writer" {
		require.NoError(t, err)
	}
	found := resolveNode(t, reader, "/unpacked/file")
	require.True(t, found.Exists() == (err == nil) || errkind.Of(err) == errkind.OutcomeUnknown, "the file exists: %v; the commit returned %v", found.Exists(), err)
	if found.Exists() {
		require.Equal(t, []any{uint64(1), file.Root.Content}, []any{found.Root.Sequence, found.Root.Content})
	}
}
