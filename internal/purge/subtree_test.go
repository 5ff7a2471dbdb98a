package purge_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/purge"
	"github.com/pumalo/pumalo/internal/quota"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const retention = time.Minute

var superuser = &namespace.Credentials{User: "root"}

// listing has the identity of each path of one tree.
type listing map[string]id.Identity

type fixture struct {
	t      *testing.T
	peer   *namespace.Namespace
	purger *purge.Purger
	random *rand.Rand
	// listings has the tree after each change, and current the last of them.
	listings map[id.CommitIndex]listing
	current  listing
}

func newFixture(t *testing.T, seed uint64) *fixture {
	cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 3, Retention: retention})
	f := &fixture{t: t, peer: cluster.Namespaces[0], random: rand.New(rand.NewPCG(seed, 0)), listings: map[id.CommitIndex]listing{}}
	for index, peer := range cluster.Peers {
		space := cluster.Namespaces[index]
		collector := gc.New(gc.Config{
			Ring: space.Tree.Ring, GetRetention: space.GetRetention, Transport: peer.Endpoint, Overlay: peer.Overlay, Blocks: peer.Service,
			Store: peer.Store, FS: peer.FS, MarkPath: "mark", Archive: archivetest.Attach(t, peer, nil).Service, ForgetPurged: space.Tree.ForgetPurged,
		})
		quotas := quota.New(quota.Config{Namespace: space, Fetch: peer.Service.FetchUncached})
		t.Cleanup(func() { require.NoError(t, errors.Join(collector.Close(), quotas.Close())) })
		if index == 0 {
			f.purger = purge.New(purge.Config{Namespace: space, Collector: collector, Fetch: peer.Service.FetchUncached, Quotas: quotas})
		}
	}
	return f
}

func (f *fixture) listTree(snapshot *tree.Snapshot, directory id.Identity, directoryPath string, paths listing) listing {
	node, err := snapshot.Load(f.t.Context(), directory)
	require.NoError(f.t, err)
	children, err := snapshot.List(f.t.Context(), node, "", 1000)
	require.NoError(f.t, err)
	for _, child := range children {
		if paths[path.Join(directoryPath, child.Name)] = child.Identity; child.IsDirectory() {
			f.listTree(snapshot, child.Identity, path.Join(directoryPath, child.Name), paths)
		}
	}
	return paths
}

func (f *fixture) getEntry(treePath string) namespace.Entry {
	if path.Dir(treePath) == "/" {
		return namespace.Entry{Directory: id.RootIdentity, Name: path.Base(treePath)}
	}
	return namespace.Entry{Directory: f.current[path.Dir(treePath)], Name: path.Base(treePath)}
}

// choosePaths returns an existing path, and one whose parent exists. A directory's name is a, b or c, and a file's x or y.
func (f *fixture) choosePaths() (existing, parent string) {
	paths := slices.Sorted(maps.Keys(f.current))
	directories := append(slices.DeleteFunc(slices.Clone(paths), isFilePath), "/")
	if parent = directories[f.random.IntN(len(directories))]; len(paths) == 0 {
		return "/a", parent
	}
	return paths[f.random.IntN(len(paths))], parent
}

func isFilePath(treePath string) bool { return path.Base(treePath) >= "x" }

// changeTree ignores the failures of impossible changes.
func (f *fixture) changeTree(step int) {
	ctx := f.t.Context()
	existing, parent := f.choosePaths()
	directory, file := path.Join(parent, string(rune('a'+f.random.IntN(3)))), path.Join(parent, string(rune('x'+f.random.IntN(2))))
	switch choice := f.random.IntN(20); {
	case choice < 4 || step < 4:
		_, _ = f.peer.Create(ctx, superuser, f.getEntry(directory), namespace.NewNode{Kind: version.KindDirectory, Mode: 0o755})
	case choice < 9:
		content := version.NewInlineContent(fmt.Append(nil, step))
		_, _ = f.peer.Create(ctx, superuser, f.getEntry(file), namespace.NewNode{Kind: version.KindFile, Content: content})
	case choice < 11 && isFilePath(existing):
		_, _ = f.peer.Link(ctx, superuser, f.getEntry(file), f.current[existing])
	case choice < 15 && isFilePath(existing):
		_, _ = f.peer.Rename(ctx, superuser, f.getEntry(existing), f.getEntry(file), 0)
	case choice < 12:
		_, _ = f.peer.Rename(ctx, superuser, f.getEntry(existing), f.getEntry(directory), 0)
	case choice < 18 && isFilePath(existing):
		_, _ = f.peer.Unlink(ctx, superuser, f.getEntry(existing))
	case choice < 18:
		_, _ = f.peer.RemoveDirectory(ctx, superuser, f.getEntry(existing))
	}
	snapshot, err := f.peer.Tree.Pin(ctx)
	require.NoError(f.t, err)
	f.current = f.listTree(snapshot, id.RootIdentity, "/", listing{})
	if f.listings[snapshot.GetIndex()] = f.current; f.random.IntN(15) == 0 {
		_, err := history.New(history.Config{Namespace: f.peer}).CreateSnapshot(ctx, superuser, fmt.Sprint("step-", step), snapshot.GetIndex())
		require.NoError(f.t, err)
	}
}

func (f *fixture) dropExpiredListings() {
	maps.DeleteFunc(f.listings, func(index id.CommitIndex, _ listing) bool {
		_, err := f.peer.Tree.Ring.ReadAt(f.t.Context(), index, []id.Identity{id.RootIdentity})
		return errors.Is(err, errkind.Expired)
	})
}

func (f *fixture) purgePath(treePath string) {
	_, err := f.purger.Purge(f.t.Context(), purge.Request{Credentials: superuser, Path: treePath, AcceptsDataLoss: true})
	require.True(f.t, err == nil || errors.Is(err, errkind.NotFound), "purge %s: %v", treePath, err)
}

func (f *fixture) isPurged(index id.CommitIndex, identity id.Identity) bool {
	pointers, err := f.peer.Tree.Ring.ReadAt(f.t.Context(), index, []id.Identity{identity})
	require.NoError(f.t, err)
	return pointers[0] == pointer.Purged
}

func isInside(treePath string) bool { return strings.HasPrefix(treePath+"/", "/a/") }

// findKeptIdentities returns those with a path outside /a, and those below a directory that had one later.
func (f *fixture) findKeptIdentities() map[id.Identity]bool {
	lastOutsideIndexes, isKept := map[id.Identity]id.CommitIndex{}, map[id.Identity]bool{}
	for index, paths := range f.listings {
		for treePath, identity := range paths {
			if !isInside(treePath) {
				lastOutsideIndexes[identity], isKept[identity] = max(lastOutsideIndexes[identity], index), true
			}
		}
	}
	for index, paths := range f.listings {
		for treePath, identity := range paths {
			for ancestor := path.Dir(treePath); ancestor != "/"; ancestor = path.Dir(ancestor) {
				isKept[identity] = isKept[identity] || lastOutsideIndexes[paths[ancestor]] > index
			}
		}
	}
	return isKept
}

// With an odd seed, the first half of the changes has expired, except in snapshots.
func TestDirectoryPurgeAgreesWithAModelOfPaths(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, seed)
				for step := range 160 {
					if f.changeTree(step); step == 80 && seed%2 == 1 {
						time.Sleep(retention * 3 / 2)
					}
				}
				f.dropExpiredListings()
				isKept := f.findKeptIdentities()
				f.purgePath("/a")
				for index, paths := range f.listings {
					remaining := f.listTree(f.peer.Tree.At(index), id.RootIdentity, "/", listing{})
					for treePath, identity := range paths {
						require.Equal(t, !isKept[identity], f.isPurged(index, identity), "%s at @%d", treePath, index)
						require.True(t, isInside(treePath) || remaining[treePath] == identity, "%s at @%d", treePath, index)
					}
				}
				_, err := f.peer.Resolve(t.Context(), superuser, "/a/.", false)
				require.ErrorIs(t, err, errkind.NotFound)

				for _, treePath := range []string{"/b", "/c", "/x", "/y", "/a", "/b", "/c"} {
					f.purgePath(treePath)
				}
				for index, paths := range f.listings {
					for treePath, identity := range paths {
						require.True(t, f.isPurged(index, identity), "%s at @%d has survived the purges of all its paths", treePath, index)
					}
				}
			})
		})
	}
}
