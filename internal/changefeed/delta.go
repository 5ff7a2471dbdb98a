package changefeed

import (
	"context"
	"maps"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// maxDeltaSize bounds the identities of a Delta, and so its memory at about 100 MB.
const maxDeltaSize = 1 << 21

// Delta says where two trees can differ. It applies no permissions.
type Delta struct {
	swapped map[id.Identity]bool
	// containing has each directory with a swapped identity at or below it. It is nil if those are not all known.
	containing map[id.Identity]bool
}

// IsSwapped reports whether the identity can have different versions in the two trees.
func (d *Delta) IsSwapped(identity id.Identity) bool { return d.swapped[identity] }

// ContainsChange reports whether anything at or below directory, which both trees have, can differ.
func (d *Delta) ContainsChange(directory id.Identity) bool {
	return d.containing == nil || d.containing[directory]
}

// ListContaining returns the directories for which ContainsChange holds, or false if it holds for all.
func (d *Delta) ListContaining() (directories []id.Identity, isKnown bool) {
	return slices.Collect(maps.Keys(d.containing)), d.containing != nil
}

// ReadDelta reads the commits after from, up to and including to. Its errors are those of pointer.Feed.ReadFeed, and
// errkind.TooLarge. After any of them, only a walk can compare the trees.
func ReadDelta(ctx context.Context, source *tree.Tree, from, to id.CommitIndex) (*Delta, error) {
	delta, directories := &Delta{swapped: map[id.Identity]bool{}}, map[id.Identity]bool{}
	for from < to {
		page, err := source.Ring.ReadFeed(ctx, pointer.FeedQuery{After: from, Until: to, OmitsVersions: true})
		if err != nil {
			return nil, err
		}
		for _, commit := range page.Commits {
			for _, swap := range commit.Swaps {
				delta.swapped[swap.Identity] = true
			}
			if len(commit.Directories) == 0 {
				directories = nil
			}
			for position := 0; position < len(commit.Directories) && directories != nil; position++ {
				directories[commit.Directories[position]] = true
			}
		}
		if from = page.LastIndex; len(delta.swapped) > maxDeltaSize {
			return nil, errkind.TooLarge.Errorf("the commits up to @%d have changed more than %d files and directories", from, maxDeltaSize)
		}
	}
	// The highest difference below a directory has the same ancestors in both trees, so those of one tree suffice.
	for pending := slices.Collect(maps.Keys(directories)); len(pending) > 0; {
		count := min(len(pending), swapsPerLoad)
		nodes, err := source.At(to).LoadMany(ctx, pending[:count])
		if err != nil {
			return nil, err
		}
		pending = pending[count:]
		for _, node := range nodes {
			if node.Exists() && !directories[node.Root.ParentDirectory] {
				directories[node.Root.ParentDirectory], pending = true, append(pending, node.Root.ParentDirectory)
			}
		}
	}
	delta.containing = directories
	return delta, nil
}
