package version

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
)

// drawFewEdits returns edits that often repeat a name of an earlier call.
func drawFewEdits(t *rapid.T) (edits []Entry) {
	for range rapid.IntRange(1, 12).Draw(t, "editCount") {
		index := rapid.IntRange(0, 40).Draw(t, "index") * rapid.SampledFrom([]int{1, 97}).Draw(t, "stride")
		edits = append(edits, Entry{Name: formatLongName(index), Identity: id.Identity{rapid.ByteRange(0, 2).Draw(t, "identity")}, Kind: KindFile})
	}
	return edits
}

func TestLoggedDirectoryMatchesModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		store, blocks := newTestStore()
		content, model := Content{}, map[string]Entry{}
		var merge *LogMerge
		contents, models := []Content{content}, []map[string]Entry{nil}
		for step := range rapid.IntRange(1, 40).Draw(t, "stepCount") {
			var edits []Entry
			var err error
			switch action := rapid.IntRange(0, 9).Draw(t, "action"); {
			case action == 0 || step == 0:
				edits = drawEdits(t)
			case action <= 2 && content.log != nil:
				merge, err = store.PrepareMerge(t.Context(), blocks, content, formatLongName(rapid.IntRange(0, 60).Draw(t, "mergeStart")))
			case action <= 4 && merge != nil && merge.AppliesTo(content):
				content, err = store.ApplyMerge(t.Context(), blocks, content, merge)
			default:
				edits = drawFewEdits(t)
			}
			require.NoError(t, err)
			for _, edit := range edits {
				if model[edit.Name] = edit; edit.Identity.IsZero() {
					delete(model, edit.Name)
				}
			}
			content, err = store.LogEntries(t.Context(), blocks, content, edits, rapid.IntRange(0, 3).Draw(t, "mode") > 0)
			require.NoError(t, err)
			require.EqualValues(t, len(model), content.Size)
			require.LessOrEqual(t, content.log.getEncodedSize(), maxLogSize)

			copiedStore, _, copied := copyVersion(t, store, blocks, KindDirectory, content)
			require.True(t, copied.Equal(content))
			earlier := rapid.IntRange(0, step).Draw(t, "earlier")
			contents, models = append(contents, content), append(models, maps.Clone(model))
			checkDiff(t, store, content, contents[earlier], model, models[earlier])
			checkDiff(t, store, contents[step], content, maps.Collect(maps.All(models[step])), model)
			checkListing(t, copiedStore, copied, model, formatLongName(rapid.IntRange(0, 100).Draw(t, "after")), rapid.IntRange(0, 30).Draw(t, "limit"))
			for index := range 41 {
				name := formatLongName(index)
				if entry, isFound, err := copiedStore.LookupEntry(t.Context(), copied, name); err != nil || entry != model[name] || isFound != (entry.Name != "") {
					t.Fatalf("lookup of %q returned %v, %t, %v; expected %v", name, entry, isFound, err, model[name])
				}
			}
		}
	})
}

func TestLoggedEditsStoreFewNodes(t *testing.T) {
	const editCount = 1000
	store, blocks := newTestStore()
	store, blocks, content := copyVersion(t, store, blocks, KindDirectory, buildDirectory(t, store, blocks, 100_000))
	for index := range editCount {
		var err error
		content, err = store.LogEntries(t.Context(), blocks, content, []Entry{newFrameEntry(100_000 + index)}, false)
		require.NoError(t, err)
		require.LessOrEqual(t, content.log.getEncodedSize(), shortLogSize)
	}
	require.Less(t, blocks.putCount, editCount/10, "without a log each edit stores two nodes")
}

// 500 writers add about 4,000 names a second, and a merge that waits for a paused holder can take two seconds.
func TestOwnerStoresNoNodeUntilItsLogIsFull(t *testing.T) {
	const batchSize = 500
	store, blocks := newTestStore()
	store, blocks, content := copyVersion(t, store, blocks, KindDirectory, buildDirectory(t, store, blocks, 1000))
	nameCount := 0
	for ; blocks.putCount == 0; nameCount += batchSize {
		require.LessOrEqual(t, content.log.getEncodedSize(), maxLogSize)
		edits := make([]Entry, batchSize)
		for index := range edits {
			edits[index] = newFrameEntry(1000 + nameCount + index)
		}
		var err error
		content, err = store.LogEntries(t.Context(), blocks, content, edits, true)
		require.NoError(t, err)
	}
	require.Greater(t, nameCount, 12_000)
	require.Empty(t, content.log)
	require.EqualValues(t, 1000+nameCount, content.Size)
}

func TestRemovingEveryEntryThroughTheLogEmptiesTheDirectory(t *testing.T) {
	store, blocks := newTestStore()
	content := buildDirectory(t, store, blocks, 1000)
	for index := range 1000 {
		var err error
		content, err = store.LogEntries(t.Context(), blocks, content, []Entry{{Name: newFrameEntry(index).Name}}, true)
		require.NoError(t, err)
	}
	require.Equal(t, Content{}, content)
}
