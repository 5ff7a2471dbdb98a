package history_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/changefeed"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/version"
)

func runWithSeeds(t *testing.T, test func(t *testing.T, peer *namespace.Namespace, commit func() id.CommitIndex, random *rand.Rand)) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				peer, random := namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0], rand.New(rand.NewPCG(seed, 0))
				test(t, peer, func() (index id.CommitIndex) {
					for index == 0 {
						index = namespacetest.CommitRandomChange(t, peer, random, namespacetest.ListTree(t, peer, peer.Tree.Ring.GetObservedIndex()), 1+int(seed))
					}
					return index
				}, random)
			})
		})
	}
}

func newRootRequest(path string) history.Request {
	return history.Request{Credentials: &namespace.Credentials{User: "root"}, Path: path, StepTimeout: time.Minute}
}

func TestDiffWithTheFeedEqualsTheWalk(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, peer *namespace.Namespace, commit func() id.CommitIndex, random *rand.Rand) {
		var visitCounts [2]int
		for range 200 {
			to := commit()
			from, request := to-min(to, id.CommitIndex(1+random.IntN(6))), newRootRequest("/")
			request.Credentials.UID = uint32(random.IntN(2))
			delta, err := changefeed.ReadDelta(t.Context(), peer.Tree, from, to)
			require.NoError(t, err)
			if random.IntN(2) == 0 {
				from, to = to, from
			}
			var differences [2][]string
			for position, used := range []*changefeed.Delta{nil, delta} {
				require.NoError(t, history.New(history.Config{Namespace: peer}).Diff(t.Context(), request, from, to, history.Visitor{
					GetDelta: func() *changefeed.Delta { return used },
					Enter: func(pair *history.Pair) error {
						if visitCounts[position]++; pair.From.Pointer.Version != pair.To.Pointer.Version || !request.Credentials.IsRoot() {
							differences[position] = append(differences[position], fmt.Sprint(pair.Path, pair.From.Pointer.Version, pair.To.Pointer.Version))
						}
						return nil
					}}))
			}
			require.Equal(t, differences[0], differences[1])
		}
		require.Less(t, visitCounts[1], visitCounts[0])
	})
}

// describeTree returns the mode and content at each path.
func describeTree(t *testing.T, peer *namespace.Namespace, index id.CommitIndex) map[string]string {
	descriptions := map[string]string{}
	for path, node := range namespacetest.ListTree(t, peer, index) {
		var content []byte
		if !node.IsDirectory() {
			content, _ = node.Root.Content.GetInline()
		}
		descriptions[path] = fmt.Sprintf("%d %o %s", node.Root.Kind, node.Root.Mode, content)
	}
	return descriptions
}

func TestRevertsInReverseOrderRestoreEachTree(t *testing.T) {
	runWithSeeds(t, func(t *testing.T, peer *namespace.Namespace, commit func() id.CommitIndex, random *rand.Rand) {
		for range 100 {
			commit()
			indexes := []id.CommitIndex{commit()}
			if random.IntN(2) == 0 {
				indexes = []id.CommitIndex{commit(), indexes[0]}
			}
			for position, index := range indexes {
				_, _, err := history.New(history.Config{Namespace: peer}).Revert(t.Context(), newRootRequest(""), index, peer.Tree.Ring.GetObservedIndex())
				if position > 0 && errkind.Of(err) == errkind.Stale { // The first revert can give a directory a new identity.
					continue
				} else if errkind.Of(err) != errkind.NotFound {
					require.NoError(t, err, "@%d", index)
				}
				require.Equal(t, describeTree(t, peer, index-1), describeTree(t, peer, peer.Tree.Ring.GetObservedIndex()), "@%d", index)
			}
		}
	})
}

func TestRevertRefusesACommitWithHiddenChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, peer := t.Context(), namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0]
		request := newRootRequest("")
		var entries []namespace.Entry
		for _, mode := range []uint32{0o777, 0o733} {
			directory, err := peer.Create(ctx, request.Credentials, namespace.Entry{Directory: id.RootIdentity, Name: fmt.Sprintf("%o", mode)},
				namespace.NewNode{Kind: version.KindDirectory, Mode: mode})
			require.NoError(t, err)
			entries = append(entries, namespace.Entry{Directory: directory.Identity, Name: "file"})
		}
		created, err := peer.Create(ctx, request.Credentials, entries[1], namespace.NewNode{Kind: version.KindFile, Mode: 0o666})
		require.NoError(t, err)
		moved, err := peer.Rename(ctx, request.Credentials, entries[1], entries[0], namespace.RenameReplace)
		require.NoError(t, err)

		request.Credentials = &namespace.Credentials{UID: 1000, GID: 1000}
		for index, expectedErr := range map[id.CommitIndex]error{created.Pointer.Index: errkind.NotFound, moved.Node.Pointer.Index: errkind.AccessDenied} {
			_, _, err = history.New(history.Config{Namespace: peer}).Revert(ctx, request, index, moved.Node.Pointer.Index)
			require.ErrorIs(t, err, expectedErr)
			require.NotContains(t, err.Error(), "733")
		}
	})
}
