package namespace_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	superuser    = &namespace.Credentials{User: "root"}
	newFile      = namespace.NewNode{Kind: version.KindFile, Mode: 0o644}
	newDirectory = namespace.NewNode{Kind: version.KindDirectory, Mode: 0o755}
)

// runOnCluster runs test on a fake clock, with a network delay that lets operations overlap.
func runOnCluster(t *testing.T, peerCount int, test func(*testing.T, *namespacetest.Cluster)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: peerCount})
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: time.Millisecond})
		test(t, cluster)
	})
}

func newRootEntry(name string) namespace.Entry {
	return namespace.Entry{Directory: id.RootIdentity, Name: name}
}

func createNode(t *testing.T, peer *namespace.Namespace, name string, node namespace.NewNode) tree.Node {
	created, err := peer.Create(t.Context(), superuser, newRootEntry(name), node)
	require.NoError(t, err)
	return created
}

func resolveNode(t require.TestingT, peer *namespace.Namespace, path string) tree.Node {
	location, err := peer.Resolve(context.Background(), superuser, path, false)
	require.NoError(t, err)
	return location.Node
}
