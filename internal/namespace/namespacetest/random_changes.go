package namespacetest

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// ListTree returns the node at each absolute path of the tree at index.
func ListTree(t testing.TB, n *namespace.Namespace, index id.CommitIndex) map[string]tree.Node {
	snapshot := n.Tree.At(index)
	root, err := snapshot.Load(t.Context(), id.RootIdentity)
	require.NoError(t, err)
	nodes := map[string]tree.Node{"/": root}
	for pending := []string{"/"}; len(pending) > 0; pending = pending[1:] {
		children, err := snapshot.List(t.Context(), nodes[pending[0]], "", 0)
		require.NoError(t, err)
		for _, child := range children {
			childPath := path.Join(pending[0], child.Name)
			if nodes[childPath] = child.Node; child.IsDirectory() {
				pending = append(pending, childPath)
			}
		}
	}
	return nodes
}

// CommitRandomChange commits up to maxCount random mutations of nodes, which is from ListTree, as root. Its names are "a" to "c",
// so they often collide. It returns zero if every mutation was refused.
func CommitRandomChange(t testing.TB, n *namespace.Namespace, random *rand.Rand, nodes map[string]tree.Node, maxCount int) id.CommitIndex {
	var directories []id.Identity
	for _, nodePath := range slices.Sorted(maps.Keys(nodes)) {
		if nodes[nodePath].IsDirectory() {
			directories = append(directories, nodes[nodePath].Identity)
		}
	}
	seed := random.Uint64()
	_, commit, err := n.Update(t.Context(), &namespace.Credentials{User: "root"}, func(change *namespace.Change) error {
		random := rand.New(rand.NewPCG(seed, 0)) // the same for each attempt
		for range 1 + random.IntN(maxCount) {
			_ = draftRandomMutation(t.Context(), change, random, directories) // A refused one drafts nothing.
		}
		return nil
	})
	require.NoError(t, err)
	return commit.Index
}

func draftRandomMutation(ctx context.Context, change *namespace.Change, random *rand.Rand, directories []id.Identity) error {
	var locations [2]namespace.Location
	for position := range locations {
		var err error
		entry := namespace.Entry{Directory: directories[random.IntN(len(directories))], Name: string(rune('a' + random.IntN(3)))}
		if locations[position], err = change.LookupEntry(ctx, entry); err != nil {
			return err
		}
	}
	source, target, content := locations[0], locations[1], version.NewInlineContent(fmt.Append(nil, random.Uint64()))
	var err error
	switch choice := random.IntN(12); {
	case choice < 2 && !target.Node.Exists():
		_, err = change.Create(ctx, target, &version.Root{Identity: id.NewIdentity(), Kind: version.KindDirectory, Mode: 0o755}, nil)
	case choice < 4:
		_, err = change.Create(ctx, target, &version.Root{Identity: id.NewIdentity(), Kind: version.KindFile, Mode: 0o644, Content: content}, nil)
	case choice < 6:
		err = change.Remove(ctx, source, source.Node.IsDirectory(), namespace.Base{})
	case choice < 8:
		err = change.Rename(ctx, source, target, namespace.Base{}, namespace.Base{}, namespace.RenameMode(random.IntN(3)))
	case choice < 9 && !target.Node.Exists():
		err = change.Link(ctx, target, source.Node)
	case source.Node.Exists():
		err = change.Modify(ctx, source.Node, func(_ *namespace.Credentials, root *version.Root) error {
			if choice == 11 || source.Node.IsDirectory() {
				root.Mode ^= 0o020
			} else {
				root.Content = content
			}
			return nil
		})
	}
	return err
}
