package purge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// interval is the commit indexes from first up to, but without, end. The ring forgets the changes between two retained
// indexes, so an interval is exact only at those.
type interval struct{ first, end id.CommitIndex }

func (i interval) intersect(other interval) (shared interval, isOverlapping bool) {
	shared = interval{max(i.first, other.first), min(i.end, other.end)}
	return shared, shared.first < shared.end
}

// pastEntry is an entry that a directory had throughout an interval.
type pastEntry struct {
	version.Entry
	interval
}

// revision is a retained version without its root block, which for all of them could take gigabytes.
type revision struct {
	retention.Revision
	nameCount int
}

// lineage is the retained history of one identity.
type lineage struct {
	identity    id.Identity
	isDirectory bool
	current     pointer.Pointer
	revisions   []revision // newest first

	// entries and permissions are for a directory.
	entries     []pastEntry
	permissions history.PurgedDirectory

	// The rest is for a file. directories are those that its versions record.
	directories []id.Identity
	byteCount   int64
	hashes      []id.Hash
}

func (l *lineage) isAlive() bool { return !l.current.Version.IsZero() }

// getAllIndexes returns the interval that ends with the plan's index.
func (b *planner) getAllIndexes() interval { return interval{1, b.reader.Index + 1} }

// loadLineages adds to b.lineages those that it lacks. isDirectory has the identities.
func (b *planner) loadLineages(ctx context.Context, isDirectory map[id.Identity]bool) error {
	missing := slices.DeleteFunc(slices.Collect(maps.Keys(isDirectory)), func(identity id.Identity) bool { return b.lineages[identity] != nil })
	for identities := range slices.Chunk(missing, entriesPerChunk) {
		pointers, err := b.reader.ReadPointers(ctx, identities)
		if err != nil {
			return err
		}
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(readConcurrency)
		for index, identity := range identities {
			l := &lineage{identity: identity, isDirectory: isDirectory[identity], current: pointers[index]}
			if b.lineages[identity] = l; l.isDirectory {
				group.Go(func() error { return b.readDirectoryLineage(ctx, l) })
			} else {
				group.Go(func() error { return b.readFileLineage(ctx, l) })
			}
		}
		if err := group.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// visitRoots adds each revision to l, and calls visit for those whose root block is readable.
func (b *planner) visitRoots(ctx context.Context, l *lineage, visit func(id.CommitIndex, *version.Root) error) error {
	return b.reader.VisitRevisions(ctx, l.identity, l.current, func(visited retention.Revision) error {
		root, nameCount := visited.Root, 1
		if root != nil && !l.isDirectory {
			nameCount = int(root.LinkCount)
		}
		visited.Root = nil
		if l.revisions = append(l.revisions, revision{visited, nameCount}); root == nil {
			return nil
		}
		return visit(visited.Index, root)
	})
}

func (b *planner) readDirectoryLineage(ctx context.Context, l *lineage) error {
	var newer version.Content
	newerIndex, positions := b.getAllIndexes().end, map[string]int{} // of the entries of newer
	err := b.visitRoots(ctx, l, func(index id.CommitIndex, root *version.Root) error {
		defer func() { newer, newerIndex = root.Content, index }()
		l.permissions.AddEarlierVersion(l.revisions[len(l.revisions)-1].Pointer, root)
		return b.reader.Versions.DiffEntries(ctx, newer, root.Content, func(added, older version.Entry) error {
			if !added.Identity.IsZero() {
				l.entries[positions[added.Name]].first = newerIndex
			}
			if !older.Identity.IsZero() {
				positions[older.Name], l.entries = len(l.entries), append(l.entries, pastEntry{older, interval{end: newerIndex}})
			}
			return nil
		})
	})
	for position := range l.entries {
		l.entries[position].first = cmp.Or(l.entries[position].first, newerIndex)
	}
	return err
}

// readFileLineage skips the blocks that are unreadable.
func (b *planner) readFileLineage(ctx context.Context, l *lineage) error {
	var newer version.Content
	isVisited, isRecorded := map[id.Hash]bool{}, map[id.Identity]bool{}
	visitBlock := func(hash id.Hash, _ bool) bool {
		if isVisited[hash] || len(l.hashes) >= gc.MaxWatchedCount {
			return false
		}
		isVisited[hash], l.hashes = true, append(l.hashes, hash)
		return true
	}
	return b.visitRoots(ctx, l, func(_ id.CommitIndex, root *version.Root) error {
		for _, directory := range location.GetDirectories(root) {
			if !isRecorded[directory] {
				isRecorded[directory], l.directories = true, append(l.directories, directory)
			}
		}
		if root.Kind != version.KindFile {
			return nil
		}
		byteCount, _ := b.reader.Versions.CountUnsharedBytes(ctx, root.Content, newer)
		l.byteCount, newer = l.byteCount+byteCount, root.Content
		if data, _ := root.Content.GetInline(); len(data) > 0 {
			visitBlock(id.HashBlock(data), true)
		}
		visitor := version.Visitor{VisitBlock: visitBlock, HandleError: func(id.Hash, error) error { return ctx.Err() }}
		return b.reader.Versions.WalkContent(ctx, root.Content, visitor)
	})
}
