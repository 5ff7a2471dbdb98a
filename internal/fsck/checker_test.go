package fsck_test

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/fsck"
	"github.com/pumalo/pumalo/internal/fsck/fsckpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/overlay/overlaypb"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/replication/replicationtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// fixture is a cluster with the directory /shot, and one file with the names /shot/scene and /link.
type fixture struct {
	*namespacetest.Cluster
	t               *testing.T
	tree            *tree.Tree
	directory, file id.Identity
	dataHash        id.Hash
	checker         *fsck.Checker
}

func newFixture(t *testing.T) *fixture {
	return newFixtureWithOptions(t, namespacetest.Options{PeerCount: 3})
}

func newFixtureWithOptions(t *testing.T, options namespacetest.Options) *fixture {
	f := &fixture{Cluster: namespacetest.Start(t, options), t: t}
	ctx, writer, credentials := t.Context(), f.Namespaces[0], &namespace.Credentials{}
	f.tree = writer.Tree
	upload := f.tree.NewUpload()
	defer upload.Close()
	editor := f.tree.Versions.NewFileEditor(version.Content{}, upload)
	require.NoError(t, editor.WriteAt(ctx, []byte("data"), 1<<30))
	content, err := editor.Flush(ctx)
	require.NoError(t, err)
	directory, err := writer.Create(ctx, credentials, namespace.Entry{Directory: id.RootIdentity, Name: "shot"}, namespace.NewNode{Kind: version.KindDirectory})
	require.NoError(t, err)
	file, err := writer.Create(ctx, credentials, namespace.Entry{Directory: directory.Identity, Name: "scene"},
		namespace.NewNode{Kind: version.KindFile, Content: content, Upload: upload})
	require.NoError(t, err)
	_, err = writer.Link(ctx, credentials, namespace.Entry{Directory: id.RootIdentity, Name: "link"}, file.Identity)
	require.NoError(t, err)
	f.directory, f.file = directory.Identity, file.Identity
	require.NoError(t, f.tree.Versions.WalkBlocks(ctx, file.Pointer.Version, func(hash id.Hash, _ bool) bool {
		f.dataHash = hash
		return true
	}))
	return f
}

func (f *fixture) changeNode(identity id.Identity, edit func(*tree.Change, tree.Node)) {
	_, _, err := f.tree.Update(f.t.Context(), func(change *tree.Change) error {
		node, err := change.Load(f.t.Context(), identity)
		edit(change, node)
		return err
	})
	require.NoError(f.t, err)
}

func (f *fixture) setPointer(identity id.Identity, hash id.Hash) {
	pointers, _, err := f.tree.Ring.Read(f.t.Context(), []id.Identity{identity})
	require.NoError(f.t, err)
	_, err = f.tree.Ring.Commit(f.t.Context(), &pointer.Transaction{Swaps: []pointer.Swap{{Identity: identity, Expected: pointers[0].Version, New: id.Version(hash)}}})
	require.NoError(f.t, err)
}

func (f *fixture) deleteBlock(hash id.Hash) {
	for _, peer := range f.Peers {
		_, err := peer.Store.Delete(f.t.Context(), []id.Hash{hash}, nil)
		require.NoError(f.t, err)
	}
}

// createSparseFile creates the file /name with one block of each byte of blocks at its offset.
func (f *fixture) createSparseFile(name string, blocks map[int64]byte) tree.Node {
	ctx, upload := f.t.Context(), f.tree.NewUpload()
	defer upload.Close()
	editor := f.tree.Versions.NewFileEditor(version.Content{}, upload)
	for offset, value := range blocks {
		require.NoError(f.t, editor.WriteAt(ctx, bytes.Repeat([]byte{value}, version.BlockSize), offset))
	}
	content, err := editor.Flush(ctx)
	require.NoError(f.t, err)
	file, err := f.Namespaces[0].Create(ctx, &namespace.Credentials{}, namespace.Entry{Directory: id.RootIdentity, Name: name},
		namespace.NewNode{Kind: version.KindFile, Content: content, Upload: upload})
	require.NoError(f.t, err)
	return file
}

// findLastBlock returns the last data block of file, or its last tree node.
func (f *fixture) findLastBlock(file tree.Node, isLeafExpected bool) (last id.Hash) {
	require.NoError(f.t, f.tree.Versions.WalkBlocks(f.t.Context(), file.Pointer.Version, func(hash id.Hash, isLeaf bool) bool {
		if isLeaf == isLeafExpected {
			last = hash
		}
		return true
	}))
	return last
}

// moveToAbsentSubstitute stops the fourth peer when it has the only stored copy of a block, and is no member of its bucket.
func (f *fixture) moveToAbsentSubstitute(hash id.Hash) *replicationtest.Peer {
	ctx, substitute := f.t.Context(), f.Peers[3]
	require.NoError(f.t, substitute.Service.Drain(ctx))
	data, err := f.Peers[0].Store.Get(hash)
	require.NoError(f.t, err)
	f.deleteBlock(hash)
	require.NoError(f.t, substitute.Store.Put(ctx, []blockstore.Block{{Hash: hash, Data: data, Epoch: 1}}))
	substitute.Kill()
	return substitute
}

func (f *fixture) getChecker() *fsck.Checker {
	if peer := f.Peers[1]; f.checker == nil {
		f.checker = fsck.New(fsck.Config{Ring: f.Namespaces[1].Tree.Ring, Transport: peer.Endpoint, Overlay: peer.Overlay, Blocks: peer.Service,
			Store: peer.Store, Archive: archivetest.Attach(f.t, peer, nil).Service})
	}
	return f.checker
}

func (f *fixture) runCheck() (report *fsckpb.Report, problems map[string]bool) {
	report, err := f.getChecker().Check(f.t.Context(), fsck.Options{})
	require.NoError(f.t, err)
	problems = map[string]bool{}
	for _, problem := range report.Problems {
		problems[problem.Kind+":"+string(problem.Path)] = true
	}
	return report, problems
}

func TestCheckReportsEachKindOfDamage(t *testing.T) {
	addEntry := func(f *fixture, entry version.Entry) {
		f.changeNode(f.directory, func(change *tree.Change, node tree.Node) { change.SetEntry(node, entry) })
	}
	for name, test := range map[string]struct {
		damage   func(*fixture)
		expected []string
	}{
		"none": {func(*fixture) {}, nil},
		"dangling entry": {func(f *fixture) {
			f.changeNode(f.file, (*tree.Change).Delete)
		}, []string{"dangling_entry:/link", "dangling_entry:/shot/scene"}},
		"orphan": {func(f *fixture) {
			f.changeNode(id.NewIdentity(), func(change *tree.Change, node tree.Node) {
				change.Create(&version.Root{Identity: node.Identity, Kind: version.KindFile, LinkCount: 1})
			})
		}, []string{"unreachable:"}},
		"file link count": {func(f *fixture) { addEntry(f, version.Entry{Name: "scene"}) }, []string{"wrong_link_count:/link"}},
		"directory link count": {func(f *fixture) {
			f.changeNode(f.directory, func(change *tree.Change, node tree.Node) { change.Modify(node).LinkCount++ })
		}, []string{"wrong_link_count:/shot"}},
		"parent directory": {func(f *fixture) {
			f.changeNode(f.directory, func(change *tree.Change, node tree.Node) { change.Modify(node).ParentDirectory = f.directory })
		}, []string{"wrong_parent:/shot"}},
		"directory cycle": {func(f *fixture) {
			addEntry(f, version.Entry{Name: "cycle", Identity: f.directory, Kind: version.KindDirectory})
		}, []string{"wrong_link_count:/shot"}},
		"entry kind": {func(f *fixture) {
			addEntry(f, version.Entry{Name: "scene", Identity: f.file, Kind: version.KindSymlink})
		}, []string{"wrong_kind:/shot/scene"}},
		"lost data block": {func(f *fixture) { f.deleteBlock(f.dataHash) }, []string{"missing_block:/shot/scene"}},
		"lost directory": {func(f *fixture) {
			f.setPointer(f.directory, id.Hash{1})
		}, []string{"missing_block:", "unreadable_entry:/shot", "wrong_link_count:/link"}},
		"pointer to a data block": {func(f *fixture) {
			f.setPointer(f.directory, f.dataHash)
		}, []string{"malformed_block:", "unreadable_entry:/shot", "wrong_link_count:/link"}},
		"stopped holder": {func(f *fixture) {
			f.Peers[2].Kill()
		}, []string{"under_replicated:/", "under_replicated:/shot", "under_replicated:/shot/scene"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				test.damage(f)
				_, problems := f.runCheck()
				require.ElementsMatch(t, test.expected, slices.Collect(maps.Keys(problems)))
			})
		})
	}
}

func TestCheckOfLargeDirectoryCountsEveryProblemAndListsSome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 5000
		f := newFixture(t)
		f.changeNode(f.directory, func(change *tree.Change, directory tree.Node) {
			for serial := range uint32(fileCount) {
				file := change.Create(&version.Root{Identity: id.NewIdentity(), Kind: version.KindFile, LinkCount: 1 + serial%2})
				change.SetEntry(directory, version.Entry{Name: fmt.Sprint(serial), Identity: file.Identity, Kind: version.KindFile})
				change.Modify(file).ParentDirectory = directory.Identity
			}
		})
		report, _ := f.runCheck()
		require.EqualValues(t, fileCount+1, report.FileCount)
		require.EqualValues(t, 2, report.DirectoryCount)
		require.EqualValues(t, fileCount/2, report.ProblemCount)
		require.Len(t, report.Problems, 200)
	})
}

func TestCheckSearchesForLostRootsInBatches(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount = 300
		f, lost := newFixture(t), &pointer.Transaction{}
		f.changeNode(f.directory, func(change *tree.Change, directory tree.Node) {
			for serial := range fileCount {
				name, identity := fmt.Sprint(serial), id.NewIdentity()
				change.SetEntry(directory, version.Entry{Name: name, Identity: identity, Kind: version.KindFile})
				lost.Swaps = append(lost.Swaps, pointer.Swap{Identity: identity, New: id.Version(id.HashBlock([]byte(name)))})
			}
		})
		_, err := f.tree.Ring.Commit(t.Context(), lost)
		require.NoError(t, err)
		start := time.Now()
		report, problems := f.runCheck()
		require.Less(t, time.Since(start), 10*time.Second)
		require.EqualValues(t, 2*fileCount, report.ProblemCount)
		require.Contains(t, problems, "unreadable_entry:/shot/0")
	})
}

func TestCheckReportsEveryFileThatSharesALostBlock(t *testing.T) {
	for name, isLeafLost := range map[string]bool{"data block": true, "tree node": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t)
				original := f.createSparseFile("original", map[int64]byte{0: 1, 1 << 30: 2})
				f.createSparseFile("copy", map[int64]byte{0: 1, 1 << 30: 2})
				f.createSparseFile("longer", map[int64]byte{0: 1, 1 << 30: 2, 1 << 40: 3})
				f.createSparseFile("shifted", map[int64]byte{1<<30 + version.BlockSize: 2}) // It shares no tree node.
				f.createSparseFile("intact", map[int64]byte{0: 1, 1 << 30: 3})              // It shares only an intact subtree.
				expected := []string{"missing_block:/original", "missing_block:/copy", "missing_block:/longer"}
				if f.deleteBlock(f.findLastBlock(original, isLeafLost)); isLeafLost {
					expected = append(expected, "missing_block:/shifted")
				}
				_, problems := f.runCheck()
				require.ElementsMatch(t, expected, slices.Collect(maps.Keys(problems)))
			})
		})
	}
}

func TestCheckListsDamagedCurrentVersionsBesideALongDamagedHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fileCount, changeCount = 20, 30
		f := newFixture(t)
		var identities []id.Identity
		var lost id.Hash
		for serial := range fileCount {
			file := f.createSparseFile(fmt.Sprint(serial), map[int64]byte{1 << 30: 1})
			identities, lost = append(identities, file.Identity), f.findLastBlock(file, true)
		}
		for serial := range uint32(changeCount) {
			for _, identity := range identities {
				f.changeNode(identity, func(change *tree.Change, node tree.Node) { change.Modify(node).UID = serial + 1 })
			}
		}
		f.deleteBlock(lost)
		report, _ := f.runCheck()
		require.EqualValues(t, fileCount*(1+changeCount), report.ProblemCount)
		require.Len(t, report.Problems, fileCount+200)
		pointers, _, err := f.tree.Ring.Read(t.Context(), identities)
		require.NoError(t, err)
		for _, current := range pointers {
			require.True(t, slices.ContainsFunc(report.Problems, func(problem *fsckpb.Problem) bool {
				return id.Version(problem.Version) == current.Version && len(problem.Path) > 0
			}), "version %s is not listed", current.Version)
		}
	})
}

func TestBlockOnAbsentSubstitutesIsUnavailableUntilItsLossIsAccepted(t *testing.T) {
	for name, isRoot := range map[string]bool{"data block": false, "root block": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixtureWithOptions(t, namespacetest.Options{PeerCount: 4})
				hash, path := f.dataHash, "/shot/scene"
				if isRoot {
					pointers, _, err := f.tree.Ring.Read(t.Context(), []id.Identity{f.file})
					require.NoError(t, err)
					hash, path = id.Hash(pointers[0].Version), ""
					// The walk can read a root from the writer's cache, which gets it with the holders' answers. Those may follow the commit.
					time.Sleep(time.Second)
					require.NoError(t, f.Peers[0].Service.ClearCache(t.Context()))
				}
				substitute := f.moveToAbsentSubstitute(hash)
				_, problems := f.runCheck()
				require.Contains(t, problems, "unavailable_block:"+path)
				require.NotContains(t, problems, "missing_block:"+path)
				require.ErrorContains(t, f.getChecker().CheckBlocksAreReadable(t.Context()), substitute.Name)

				require.NoError(t, f.Peers[0].Service.AcceptLoss(t.Context()))
				_, problems = f.runCheck()
				require.Contains(t, problems, "missing_block:"+path)
				require.NotContains(t, problems, "unavailable_block:"+path)
			})
		})
	}
}

// searchHook calls beforeSearch before it sends each message of a search for blocks.
type searchHook struct {
	rpc.Transport
	beforeSearch func()
}

func (h *searchHook) Call(ctx context.Context, address string, method *rpc.Method, request, response rpc.Message) error {
	if multicast, _ := request.(*overlaypb.MulticastRequest); multicast.GetTopic() == replicationpb.SearchTopic {
		h.beforeSearch()
	}
	return h.Transport.Call(ctx, address, method, request, response)
}

func TestBlockThatReturnsDuringACheckIsNotMissing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hook := searchHook{beforeSearch: func() {}}
		f := newFixtureWithOptions(t, namespacetest.Options{PeerCount: 4, Configure: func(index int, config *replicationtest.PeerConfig) {
			if index == 1 {
				hook.Transport, config.Overlay.Transport = config.Overlay.Transport, &hook
			}
		}})
		substitute := f.moveToAbsentSubstitute(f.dataHash)
		var isStarted atomic.Bool
		hook.beforeSearch = func() { // The first search follows the walk.
			if !isStarted.Swap(true) {
				substitute.Start()
			}
			time.Sleep(time.Second)
		}
		report, problems := f.runCheck()
		require.Contains(t, problems, "unavailable_block:/shot/scene")
		require.Contains(t, report.Problems[0].Detail, "returned during the check")
	})
}
