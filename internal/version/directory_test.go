package version

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// formatLongName returns names of up to MaxNameLength bytes, so that a few thousand give a tree of three levels.
func formatLongName(index int) string {
	return fmt.Sprintf("%05d", index) + strings.Repeat("\xff", min(index*37%500, MaxNameLength-5))
}

func drawEdits(t *rapid.T) (edits []Entry) {
	for range rapid.IntRange(1, 3).Draw(t, "runCount") {
		first := rapid.IntRange(0, 30).Draw(t, "first") * 97
		count := rapid.SampledFrom([]int{1, 10, 100, 1000, 3000}).Draw(t, "count")
		stride := rapid.IntRange(1, 3).Draw(t, "stride")
		identity := id.Identity{rapid.ByteRange(0, 2).Draw(t, "identity")}
		for index := first; index < first+count; index += stride {
			edits = append(edits, Entry{Name: formatLongName(index), Identity: identity, Kind: KindFile})
		}
	}
	return edits
}

// checkBalance checks the size and first name of every node below n, and returns the first name of n.
func checkBalance(t *rapid.T, store *Store, n *directoryNode) string {
	require.LessOrEqual(t, n.getEncodedSize(), maxDirectoryNodeSize)
	if n.level == 0 {
		return n.entries[0].Name
	}
	for _, reference := range n.children {
		child, err := store.loadDirectoryChild(t.Context(), &reference, n.level)
		require.NoError(t, err)
		require.GreaterOrEqual(t, child.getEncodedSize(), minDirectoryNodeSize)
		require.Equal(t, reference.firstName, checkBalance(t, store, child))
	}
	return n.children[0].firstName
}

func checkListing(t *rapid.T, store *Store, content Content, model map[string]Entry, after string, limit int) {
	var expected []Entry
	for _, name := range slices.Sorted(maps.Keys(model)) {
		if name > after && (limit == 0 || len(expected) < limit) {
			expected = append(expected, model[name])
		}
	}
	entries, err := store.ListEntries(t.Context(), content, after, limit)
	require.NoError(t, err)
	require.True(t, slices.Equal(expected, entries), "the %d entries after %q differ from the model", limit, after)
}

func checkDiff(t *rapid.T, store *Store, from, to Content, fromModel, toModel map[string]Entry) {
	patched, previousName := maps.Clone(fromModel), ""
	require.NoError(t, store.DiffEntries(t.Context(), from, to, func(before, after Entry) error {
		name := max(before.Name, after.Name)
		require.True(t, name > previousName && before == patched[name] && before != after)
		if patched[name], previousName = after, name; after.Name == "" {
			delete(patched, name)
		}
		return nil
	}))
	require.True(t, maps.Equal(toModel, patched))
}

func TestDirectoryMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		store, blocks := newTestStore()
		content, model := Content{}, map[string]Entry{}
		for range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			edits, previousContent, previousModel := drawEdits(t), content, maps.Clone(model)
			for _, edit := range edits {
				if model[edit.Name] = edit; edit.Identity.IsZero() {
					delete(model, edit.Name)
				}
			}
			var err error
			content, err = store.EditEntries(t.Context(), blocks, content, edits)
			require.NoError(t, err)
			require.EqualValues(t, len(model), content.Size)
			checkDiff(t, store, previousContent, content, previousModel, model)

			copiedStore, _, copied := copyVersion(t, store, blocks, KindDirectory, content)
			if len(model) > 0 {
				checkBalance(t, copiedStore, copied.directory)
			}
			checkListing(t, copiedStore, copied, model, "", 0)
			checkListing(t, copiedStore, copied, model, formatLongName(rapid.IntRange(0, 6000).Draw(t, "after")), rapid.IntRange(1, 2000).Draw(t, "limit"))
			for _, edit := range edits {
				entry, isFound, err := copiedStore.LookupEntry(t.Context(), copied, edit.Name)
				if err != nil || entry != model[edit.Name] || isFound != (entry.Name != "") {
					t.Fatalf("lookup of %q returned %v, %t, %v; expected %v", edit.Name, entry, isFound, err, model[edit.Name])
				}
			}
		}
	})
}

func newFrameEntry(index int) Entry {
	return Entry{Name: fmt.Sprintf("beauty.%07d.exr", index), Identity: id.NewIdentity(), Kind: KindFile}
}

func buildDirectory(t require.TestingT, store *Store, putter Putter, entryCount int) Content {
	entries := make([]Entry, entryCount)
	for index := range entries {
		entries[index] = newFrameEntry(index)
	}
	content, err := store.EditEntries(context.Background(), putter, Content{}, entries)
	require.NoError(t, err)
	return content
}

func TestLargeDirectoryOperationsTouchOnePath(t *testing.T) {
	store, blocks := newTestStore()
	store, blocks, content := copyVersion(t, store, blocks, KindDirectory, buildDirectory(t, store, blocks, 500_000))

	entries, err := store.ListEntries(t.Context(), content, "", 10)
	require.NoError(t, err)
	require.Len(t, entries, 10)
	require.Equal(t, 2, blocks.getCount)

	edited, err := store.EditEntries(t.Context(), blocks, content, []Entry{newFrameEntry(250_000)})
	require.NoError(t, err)
	require.Equal(t, 2, blocks.putCount)

	blocks.getCount = 0
	require.NoError(t, NewStore(blocks, 1<<20).DiffEntries(t.Context(), content, edited, func(_, _ Entry) error { return nil }))
	require.Equal(t, 4, blocks.getCount)
}

func TestEditEntriesRefusesInvalidNames(t *testing.T) {
	store, blocks := newTestStore()
	for name, expected := range map[string]errkind.Kind{"": errkind.Invalid, ".": errkind.Invalid, "..": errkind.Invalid,
		"a/b": errkind.Invalid, "a\x00": errkind.Invalid, strings.Repeat("a", MaxNameLength+1): errkind.NameTooLong} {
		_, err := store.EditEntries(t.Context(), blocks, Content{}, []Entry{{Name: name, Identity: id.RootIdentity, Kind: KindFile}})
		require.ErrorIs(t, err, expected)
	}
}

func TestEvictReplacedKeepsExactlyTheNodesOfTheNextVersion(t *testing.T) {
	store, blocks := newTestStore()
	var entries []Entry
	for index := range 3000 {
		entries = append(entries, Entry{Name: formatLongName(index), Identity: id.Identity{1}, Kind: KindFile})
	}
	previous, err := store.EditEntries(t.Context(), blocks, Content{}, entries)
	require.NoError(t, err)
	require.EqualValues(t, 2, previous.directory.level)
	nodeCount := store.cache.EstimatedSize()

	next, err := store.EditEntries(t.Context(), blocks, previous, []Entry{{Name: formatLongName(1500), Identity: id.Identity{2}, Kind: KindFile}})
	require.NoError(t, err)
	store.EvictReplaced(id.Version{}, previous, next)
	require.Equal(t, nodeCount, store.cache.EstimatedSize())
	_, err = store.ListEntries(t.Context(), next, "", 0)
	require.NoError(t, err)
	require.Zero(t, blocks.getCount)
}
