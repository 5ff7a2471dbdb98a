package changefeed

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var rootUser = &namespace.Credentials{User: "root"}

func getCurrentIndex(t *testing.T, n *namespace.Namespace) id.CommitIndex {
	_, index, err := n.Tree.Ring.Read(t.Context(), nil)
	require.NoError(t, err)
	return index
}

func readChanges(t *testing.T, n *namespace.Namespace, credentials *namespace.Credentials, path string, after Cursor) (all []Change, err error) {
	current := getCurrentIndex(t, n)
	request := Request{Credentials: credentials, Path: path, After: after, Until: current, Newest: current, StepTimeout: time.Minute}
	err = Read(t.Context(), n, request, func(changes []Change, _ Cursor) error {
		all = append(all, changes...)
		return nil
	})
	return all, err
}

// follower collects the changes of one path until its test ends.
type follower struct {
	mutex   sync.Mutex
	changes []Change
}

func startFollower(t *testing.T, n *namespace.Namespace, credentials *namespace.Credentials, path string) *follower {
	_, err := n.Tree.Ring.AdvanceClock(t.Context()) // The feed of a new ring starts with its first entry.
	require.NoError(t, err)
	f, current, done := &follower{}, getCurrentIndex(t, n), make(chan error)
	go func() {
		request := Request{Credentials: credentials, Path: path, After: Cursor{Index: current}, Follows: true, Newest: current, StepTimeout: time.Minute}
		done <- Read(t.Context(), n, request, func(changes []Change, _ Cursor) error {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.changes = append(f.changes, changes...)
			return nil
		})
	}()
	t.Cleanup(func() { require.ErrorIs(t, <-done, context.Canceled) })
	return f
}

func (f *follower) getChanges() []Change {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.changes)
}

// checkReplay applies the changes of one commit to the listing before it, and expects the listing after it.
func checkReplay(t *testing.T, before, after map[string]tree.Node, changes []Change) {
	describe := func(node tree.Node) string {
		if node.IsDirectory() {
			return fmt.Sprint(node.Identity, node.Root.Mode)
		}
		return fmt.Sprint(node.Identity, node.Root.Mode, node.Root.ContentSequence)
	}
	movedPaths, isRemoved := map[string]string{}, map[string]bool{}
	for _, change := range changes {
		if change.Kind == Renamed {
			movedPaths[change.OldPath] = change.Path
			require.Equal(t, change.Identity, before[change.OldPath].Identity)
		} else if isRemoved[change.Path] = isRemoved[change.Path] || change.Kind == Removed; change.Kind == Removed {
			require.Equal(t, change.Identity, before[change.Path].Identity)
		}
	}
	replayed, expected := map[string]string{}, map[string]string{}
	for oldPath, node := range before {
		newPath, prefixLength := oldPath, 0
		for source, target := range movedPaths {
			if isWithin(oldPath, source) && len(source) > prefixLength {
				newPath, prefixLength = target+strings.TrimPrefix(oldPath, source), len(source)
			}
		}
		if !isRemoved[oldPath] {
			replayed[newPath] = describe(node)
		}
	}
	for _, change := range changes {
		if change.Kind != Removed {
			require.Equal(t, change.Identity, after[change.Path].Identity, "%+v", change)
			require.True(t, change.Kind == Renamed || replayed[change.Path] != describe(after[change.Path]), "%+v is no change", change)
			replayed[change.Path] = describe(after[change.Path])
		}
	}
	for path, node := range after {
		expected[path] = describe(node)
	}
	require.Equal(t, expected, replayed, "%+v", changes)
}

// selectPath is the model of a request for path, given all changes.
func selectPath(all []Change, path string) (selected []Change) {
	for _, change := range all {
		isAncestor := change.Kind == Renamed && change.FileKind == version.KindDirectory && (isWithin(path, change.Path) || isWithin(path, change.OldPath))
		if isAncestor || isWithin(change.Path, path) || isWithin(change.OldPath, path) {
			if len(selected) > 0 {
				selected[len(selected)-1].IsLastInCommit = selected[len(selected)-1].Index != change.Index
			}
			change.IsLastInCommit = true
			selected = append(selected, change)
		}
	}
	return selected
}

func TestChangesMatchTheTreesOfRandomCommits(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				peers, random := namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces, rand.New(rand.NewPCG(seed, 0))
				followers := map[string]*follower{}
				for position, path := range []string{"/", "/a", "/b", "/a/b", "/c/c", "/b/a/c"} {
					followers[path] = startFollower(t, peers[1], &namespace.Credentials{UID: uint32(position % 2)}, path)
				}
				trees := map[id.CommitIndex]map[string]tree.Node{0: namespacetest.ListTree(t, peers[0], 0)}
				for last := id.CommitIndex(0); len(trees) < 250; time.Sleep(time.Duration(random.IntN(3)*random.IntN(40)) * time.Millisecond) {
					if index := namespacetest.CommitRandomChange(t, peers[0], random, trees[last], 1+int(seed)); index != 0 {
						trees[index], last = namespacetest.ListTree(t, peers[0], index), index
					}
				}
				time.Sleep(100 * time.Millisecond)
				all, err := readChanges(t, peers[2], rootUser, "/", Cursor{})
				require.NoError(t, err)
				for index := id.CommitIndex(1); trees[index] != nil; index++ {
					checkReplay(t, trees[index-1], trees[index], slices.DeleteFunc(slices.Clone(all), func(change Change) bool { return change.Index != index }))
				}
				for path, f := range followers {
					expected := selectPath(all, path)
					require.Equal(t, expected, f.getChanges(), "the follower of %s", path)
					for position := 0; position < len(expected)-1; position += 1 + len(expected)/8 {
						cursor, err := ParseCursor(expected[position].GetCursor().String())
						require.NoError(t, err)
						rest, err := readChanges(t, peers[2], rootUser, path, cursor)
						require.NoError(t, err)
						require.Equal(t, expected[position+1:], rest, "%s after %s", path, cursor)
					}
				}
			})
		})
	}
}
