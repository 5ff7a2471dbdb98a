package quota

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	countConcurrency = 16
	entriesPerChunk  = 1024
	filesPerTask     = 64
)

// counter adds every retained version up to one commit index to a ledger. A version belongs to the directory that it
// records, and to its author.
type counter struct {
	ledger *ledger
	reader *retention.HistoryReader
	tasks  *errgroup.Group
	// horizon is the start of the retention period. snapshotIndexes are ascending.
	horizon         time.Time
	snapshotIndexes []id.CommitIndex
	// countedVersions has those that record no parent, and that another directory may lead to as well.
	countedVersions sync.Map
}

func (s *Service) countTree(ctx context.Context, target *ledger) error {
	c := &counter{ledger: target, reader: retention.NewHistoryReader(s.ring, s.Fetch, target.index)}
	if err := c.readRetention(ctx, s); err != nil {
		return err
	}
	c.tasks, ctx = errgroup.WithContext(ctx)
	c.tasks.SetLimit(countConcurrency)
	c.tasks.Go(func() error {
		pointers, err := c.reader.ReadPointers(ctx, []id.Identity{id.RootIdentity})
		if err != nil {
			return err
		}
		return c.countDirectory(ctx, id.RootIdentity, pointers[0])
	})
	return c.tasks.Wait()
}

func (c *counter) readRetention(ctx context.Context, s *Service) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	period, err := s.Namespace.GetRetention(ctx)
	if err != nil {
		return err
	}
	now, err := s.ring.GetClock(ctx)
	if err != nil {
		return err
	}
	snapshots, err := history.New(history.Config{Namespace: s.Namespace}).ListSnapshots(ctx, "")
	for _, snapshot := range snapshots {
		c.snapshotIndexes = append(c.snapshotIndexes, snapshot.Index)
	}
	slices.Sort(c.snapshotIndexes)
	c.horizon = now.Add(-period)
	return err
}

// runTask calls task on another goroutine if one is free, and otherwise on this one.
func (c *counter) runTask(task func() error) error {
	if c.tasks.TryGo(task) {
		return nil
	}
	return task()
}

// countDirectory skips what a lost block hides.
func (c *counter) countDirectory(ctx context.Context, directory id.Identity, current pointer.Pointer) error {
	entries, err := c.reader.ListPastEntries(ctx, directory, current, nil)
	if err != nil && !retention.IsUnreadable(err) {
		return err
	}
	for chunk := range slices.Chunk(entries, entriesPerChunk) {
		identities := make([]id.Identity, len(chunk))
		for index, entry := range chunk {
			identities[index] = entry.Identity
		}
		pointers, err := c.reader.ReadPointers(ctx, identities)
		if err != nil {
			return err
		}
		roots, err := c.reader.LoadRoots(ctx, pointers)
		for first := 0; err == nil && first < len(chunk); first += filesPerTask {
			err = c.runTask(func() (err error) {
				for index := first; err == nil && index < min(first+filesPerTask, len(chunk)); index++ {
					err = c.countEntry(ctx, directory, chunk[index], pointers[index], roots[index])
				}
				return err
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// countEntry takes the entry's current pointer, and its root if it has one.
func (c *counter) countEntry(ctx context.Context, directory id.Identity, entry retention.PastEntry, current pointer.Pointer, root *version.Root) (err error) {
	switch {
	case current == pointer.Purged:
		return nil
	case entry.Kind == version.KindDirectory:
		if root == nil {
			root, err = c.reader.ReadNewestRoot(ctx, entry.Identity)
		}
		if root == nil || root.ParentDirectory != directory {
			return err
		}
		c.ledger.setParent(entry.Identity, directory, c.ledger.index)
		return c.runTask(func() error { return c.countDirectory(ctx, entry.Identity, current) })
	}
	var newer version.Content
	visit := func(revision retention.Revision) (err error) {
		if revision.Root == nil {
			return nil
		}
		if c.claimRevision(directory, entry, revision) {
			err = c.countRevision(ctx, directory, revision, newer)
		}
		newer = revision.Root.Content
		return err
	}
	if root != nil && (root.Sequence == 1 || c.predatesHistory(current)) {
		return visit(retention.Revision{Pointer: current, Root: root, IsCurrent: true})
	}
	return c.reader.VisitRevisions(ctx, entry.Identity, current, visit)
}

// predatesHistory reports whether no version before current is retained, which saves most files a request.
func (c *counter) predatesHistory(current pointer.Pointer) bool {
	return time.Unix(0, current.UnixNano).Before(c.horizon) && (len(c.snapshotIndexes) == 0 || current.Index <= c.snapshotIndexes[0])
}

// claimRevision reports whether revision counts in directory.
func (c *counter) claimRevision(directory id.Identity, entry retention.PastEntry, revision retention.Revision) bool {
	switch parent := revision.Root.ParentDirectory; {
	case !parent.IsZero():
		return parent == directory
	case revision.IsCurrent && (len(entry.CurrentNames) == 0 || revision.Root.LinkCount == 1):
		return len(entry.CurrentNames) > 0
	}
	_, isCounted := c.countedVersions.LoadOrStore(revision.Version, nil)
	return !isCounted
}

func (c *counter) countRevision(ctx context.Context, directory id.Identity, revision retention.Revision, newer version.Content) error {
	var counts byteCounts
	if revision.IsCurrent {
		counts.current = policy.GetFileBytes(revision.Root)
	} else {
		byteCount, err := c.reader.Versions.CountUnsharedBytes(ctx, revision.Root.Content, newer)
		if err != nil && !retention.IsUnreadable(err) {
			return err
		}
		if counts.history = byteCount; c.isOnlyInSnapshot(revision) {
			counts = byteCounts{snapshot: byteCount}
		}
	}
	c.ledger.addUsage(directory, revision.Root.Author, counts)
	return nil
}

func (c *counter) isOnlyInSnapshot(revision retention.Revision) bool {
	position, _ := slices.BinarySearch(c.snapshotIndexes, revision.Index)
	return time.Unix(0, revision.Successor.UnixNano).Before(c.horizon) && position < len(c.snapshotIndexes) &&
		(revision.Successor.Index == 0 || c.snapshotIndexes[position] < revision.Successor.Index)
}
