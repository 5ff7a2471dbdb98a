package location_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The cluster passes through the format levels, so the records are missing, partial and complete. The model is a listing of every path.
func TestAnswersAgreeWithAListingAtEveryCommitIndex(t *testing.T) {
	const stepsPerLevel = 300
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				var formatLevel atomic.Int32
				cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 3, FormatLevel: &formatLevel})
				random, peer := rand.New(rand.NewPCG(seed, 0)), cluster.Namespaces[0]
				var snapshots []*tree.Snapshot
				for step := range 3 * stepsPerLevel {
					formatLevel.Store(max(int32(1+step/stepsPerLevel), int32(seed)))
					changeTree(t, random, cluster.Namespaces[random.IntN(3)])
					if step%10 == 0 {
						snapshot, err := peer.Tree.Pin(t.Context())
						require.NoError(t, err)
						snapshots = append(snapshots, snapshot)
					}
				}
				linkCount := 0
				for _, snapshot := range snapshots {
					linkCount += checkSnapshot(t, snapshot, seed == 3)
				}
				require.Greater(t, linkCount, 50)
			})
		})
	}
}

// changeTree ignores the errors of operations that do not fit the tree.
func changeTree(t *testing.T, random *rand.Rand, peer *namespace.Namespace) {
	ctx, superuser := t.Context(), &namespace.Credentials{}
	drawEntry := func() (namespace.Entry, tree.Node) {
		var found namespace.Location
		for drawn, depth := "", 1+random.IntN(3); depth > 0 && (drawn == "" || found.Node.IsDirectory()); depth-- {
			drawn += fmt.Sprint("/", random.IntN(4))
			found, _ = peer.Resolve(ctx, superuser, drawn, false)
		}
		return namespace.Entry{Directory: found.Parent.Identity, Name: found.Name}, found.Node
	}
	entry, node := drawEntry()
	target, _ := drawEntry()
	switch action := random.IntN(10); {
	case !node.Exists() && action < 4:
		_, _ = peer.Create(ctx, superuser, entry, namespace.NewNode{Kind: version.KindDirectory, Mode: 0o777})
	case !node.Exists():
		_, _ = peer.Create(ctx, superuser, entry, namespace.NewNode{Kind: version.KindFile, Mode: 0o666})
	case action < 3:
		_, _ = peer.Rename(ctx, superuser, entry, target, namespace.RenameMode(action))
	case action < 6:
		_, _ = peer.Unlink(ctx, superuser, entry)
	default:
		_, _ = peer.Link(ctx, superuser, target, node.Identity)
	}
}

func listPaths(t *testing.T, snapshot *tree.Snapshot, nodePath string, node tree.Node) map[string]tree.Node {
	nodes := map[string]tree.Node{nodePath: node}
	if node.IsDirectory() {
		children, err := snapshot.List(t.Context(), node, "", 100)
		require.NoError(t, err)
		for _, child := range children {
			maps.Copy(nodes, listPaths(t, snapshot, path.Join(nodePath, child.Name), child.Node))
		}
	}
	return nodes
}

// checkSnapshot returns the number of names of files that have several.
func checkSnapshot(t *testing.T, snapshot *tree.Snapshot, expectsCompleteRecords bool) (linkCount int) {
	root, err := snapshot.Load(t.Context(), id.RootIdentity)
	require.NoError(t, err)
	nodes := listPaths(t, snapshot, "/", root)
	var files []tree.Node
	var names []location.Name
	directories := map[id.Identity][]id.Identity{}
	for nodePath, node := range nodes {
		if parent := nodes[path.Dir(nodePath)].Identity; !node.IsDirectory() {
			files, names = append(files, node), append(names, location.Name{File: node.Identity, Directory: parent, Path: nodePath})
			directories[node.Identity] = append(directories[node.Identity], parent)
		}
	}
	for _, file := range files {
		require.Subset(t, directories[file.Identity], location.GetDirectories(file.Root))
		if expectsCompleteRecords || location.IsComplete(file.Root) {
			require.True(t, location.IsComplete(file.Root))
			require.Subset(t, location.GetDirectories(file.Root), directories[file.Identity])
		}
		linkCount += min(int(file.Root.LinkCount)-1, 1)
	}
	found, err := location.FindNames(t.Context(), snapshot, files)
	require.NoError(t, err)
	require.ElementsMatch(t, names, found)
	for directoryPath, directory := range nodes {
		if !directory.IsDirectory() {
			continue
		}
		expectedCounts := map[id.Identity]location.NameCounts{}
		for _, name := range names {
			counts := expectedCounts[name.File]
			if directoryPath == "/" || strings.HasPrefix(name.Path, directoryPath+"/") {
				counts.Inside++
			} else {
				counts.Outside++
			}
			expectedCounts[name.File] = counts
		}
		counts, err := location.CountNames(t.Context(), snapshot, files, directory.Identity)
		require.NoError(t, err)
		require.Equal(t, expectedCounts, counts)
	}
	return linkCount
}
