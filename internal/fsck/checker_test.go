package fsck_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/fsck"
	"github.com/pumalo/pumalo/internal/fsck/fsckpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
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
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Cluster: namespacetest.Start(t, namespacetest.Options{PeerCount: 3}), t: t}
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

func (f *fixture) runCheck() (report *fsckpb.Report, problems map[string]bool) {
	peer := f.Peers[1]
	checker := fsck.New(fsck.Config{Ring: f.Namespaces[1].Tree.Ring, Transport: peer.Endpoint, Overlay: peer.Overlay, Blocks: peer.Service, Store: peer.Store,
		Archive: archivetest.Attach(f.t, peer, nil).Service})
	report, err := checker.Check(f.t.Context(), fsck.Options{})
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
		"lost data block": {func(f *fixture) {
			for _, peer := range f.Peers {
				_, err := peer.Store.Delete(f.t.Context(), []id.Hash{f.dataHash}, nil)
				require.NoError(f.t, err)
			}
		}, []string{"missing_block:/shot/scene"}},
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
				change.SetFileParent(file, directory)
			}
		})
		report, _ := f.runCheck()
		require.EqualValues(t, fileCount+1, report.FileCount)
		require.EqualValues(t, 2, report.DirectoryCount)
		require.EqualValues(t, fileCount/2, report.ProblemCount)
		require.Len(t, report.Problems, 200)
	})
}
