package quota

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"
	"unique"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	countConcurrency  = 16
	entriesPerChunk   = 1024
	filesPerTask      = 64
	filesPerRecording = 256
)

// retentionState says why a past version is retained.
type retentionState struct {
	// horizon is the start of the retention period. snapshots is nil without a count.
	horizon   time.Time
	snapshots *snapshotTable
}

// counter adds every retained version up to one commit index to a ledger. A version belongs to the directories that it
// records, and to its author.
type counter struct {
	ledger *ledger
	reader *retention.HistoryReader
	tasks  *errgroup.Group
	// countedFiles has those with a retained version that several directories may lead to.
	countedFiles sync.Map

	mu sync.Mutex
	// sharedRevisions enter the ledger last, when it has the parents of all their directories.
	sharedRevisions []countedRevision
	// unrecordedNames has the current names of the hard links whose record is incomplete.
	unrecordedNames map[id.Identity][]namespace.Entry
}

type countedRevision struct {
	charge
	origin        version.Origin
	replacedIndex id.CommitIndex
	// unrecordedFile is not zero if the directories are to come from counter.unrecordedNames.
	unrecordedFile id.Identity
}

// countTree also records the hard links from before format level 3. hasFoundLinks states that it has found some.
func (s *Service) countTree(ctx context.Context, target *ledger) (hasFoundLinks bool, err error) {
	c := &counter{ledger: target, reader: retention.NewHistoryReader(s.ring, s.Fetch, target.index)}
	c.unrecordedNames = map[id.Identity][]namespace.Entry{}
	if target.retention, err = s.readRetention(ctx); err != nil {
		return false, err
	}
	var walkContext context.Context
	c.tasks, walkContext = errgroup.WithContext(ctx)
	c.tasks.SetLimit(countConcurrency)
	c.tasks.Go(func() error {
		pointers, err := c.reader.ReadPointers(walkContext, []id.Identity{id.RootIdentity})
		if err != nil {
			return err
		}
		return c.countDirectory(walkContext, id.RootIdentity, pointers[0])
	})
	if err := c.tasks.Wait(); err != nil {
		return false, err
	}
	for _, counted := range c.sharedRevisions {
		if names := c.unrecordedNames[counted.unrecordedFile]; names != nil {
			counted.directories = listDirectories(names)
		}
		target.addCharge(counted.charge, counted.origin, counted.replacedIndex)
	}
	s.recordNames(ctx, c.unrecordedNames)
	return len(c.unrecordedNames) > 0, s.resolveOrigins(ctx, target)
}

func listDirectories(names []namespace.Entry) []id.Identity {
	directories := map[id.Identity]bool{}
	for _, name := range names {
		directories[name.Directory] = true
	}
	return slices.Collect(maps.Keys(directories))
}

// recordNames leaves what fails to the next count.
func (s *Service) recordNames(ctx context.Context, names map[id.Identity][]namespace.Entry) {
	for files := range slices.Chunk(slices.Collect(maps.Keys(names)), filesPerRecording) {
		chunk := make(map[id.Identity][]namespace.Entry, len(files))
		for _, file := range files {
			chunk[file] = names[file]
		}
		commitContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
		err := s.Namespace.RecordNames(commitContext, chunk)
		if cancel(); err != nil {
			s.Logger.Debug("recording the directories of hard links failed", "error", err)
			return
		}
	}
}

func (s *Service) readRetention(ctx context.Context) (state retentionState, err error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	period, err := s.Namespace.GetRetention(ctx)
	if err != nil {
		return state, err
	}
	now, err := s.ring.GetClock(ctx)
	if err != nil {
		return state, err
	}
	snapshots, err := history.New(history.Config{Namespace: s.Namespace}).ListSnapshots(ctx, "")
	slices.SortFunc(snapshots, func(a, b history.Snapshot) int { return cmp.Compare(a.Index, b.Index) })
	state.horizon, state.snapshots = now.Add(-period), &snapshotTable{snapshots: snapshots}
	return state, err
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
	return c.countFile(ctx, directory, entry, current, root)
}

// countFile counts the versions of a file that are in directory, or all of them if one is a hard link or records no directory.
func (c *counter) countFile(ctx context.Context, directory id.Identity, entry retention.PastEntry, current pointer.Pointer,
	root *version.Root,
) error {
	if root != nil && !location.IsComplete(root) {
		if len(entry.CurrentNames) == 0 { // A directory that has it now counts it.
			return nil
		} else if root.LinkCount > 1 {
			c.addUnrecordedNames(directory, entry)
		}
	}
	if _, isCounted := c.countedFiles.Load(entry.Identity); isCounted {
		return nil
	}
	revisions, isEachInOneDirectory, err := c.readRevisions(ctx, directory, entry.Identity, current, root)
	if err != nil {
		return err
	}
	switch {
	case isEachInOneDirectory:
		revisions = slices.DeleteFunc(revisions, func(counted countedRevision) bool { return counted.directories[0] != directory })
	case root != nil && root.LinkCount == 1 && !location.IsComplete(root): // No other directory gets here.
	default:
		if _, isCounted := c.countedFiles.LoadOrStore(entry.Identity, nil); isCounted {
			return nil
		}
	}
	for _, counted := range revisions {
		if len(counted.directories) == 1 && counted.unrecordedFile.IsZero() {
			c.ledger.addCharge(counted.charge, counted.origin, counted.replacedIndex)
			continue
		}
		c.mu.Lock()
		c.sharedRevisions = append(c.sharedRevisions, counted)
		c.mu.Unlock()
	}
	return nil
}

func hasUnrecordedLinks(root *version.Root) bool {
	return root != nil && root.LinkCount > 1 && !location.IsComplete(root)
}

func (c *counter) addUnrecordedNames(directory id.Identity, entry retention.PastEntry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range entry.CurrentNames {
		c.unrecordedNames[entry.Identity] = append(c.unrecordedNames[entry.Identity], namespace.Entry{Directory: directory, Name: name})
	}
}

// readRevisions returns those that count. One that records no directory is in those of its successor, or else in directory.
func (c *counter) readRevisions(ctx context.Context, directory, file id.Identity, current pointer.Pointer, root *version.Root,
) (revisions []countedRevision, isEachInOneDirectory bool, err error) {
	var newer version.Content
	directories, isEachInOneDirectory := []id.Identity{directory}, true
	visit := func(revision retention.Revision) (err error) {
		if revision.Root == nil {
			return nil
		}
		if recorded := location.GetDirectories(revision.Root); len(recorded) > 0 {
			directories = recorded
		}
		counted := countedRevision{origin: revision.Root.Origin, replacedIndex: revision.Successor.Index}
		if hasUnrecordedLinks(root) && hasUnrecordedLinks(revision.Root) {
			counted.unrecordedFile = file
		}
		if counted.charge, err = c.ledger.retention.computeCharge(ctx, c.reader, revision, newer, directories); !counted.isZero() {
			revisions = append(revisions, counted)
		}
		if counted.directories != nil { // An older version counts the bytes that it shares with one that counts nowhere.
			newer = revision.Root.Content
		}
		isEachInOneDirectory = isEachInOneDirectory && !revision.Root.ParentDirectory.IsZero()
		return err
	}
	if root != nil && (root.Sequence == 1 || c.ledger.retention.predatesHistory(current)) {
		err = visit(retention.Revision{Pointer: current, Root: root, IsCurrent: true})
	} else {
		err = c.reader.VisitRevisions(ctx, file, current, visit)
	}
	return revisions, isEachInOneDirectory, err
}

// predatesHistory reports whether no version before current is retained, which saves most files a request.
func (s *retentionState) predatesHistory(current pointer.Pointer) bool {
	snapshots := s.snapshots.snapshots
	return time.Unix(0, current.UnixNano).Before(s.horizon) && (len(snapshots) == 0 || current.Index <= snapshots[0].Index)
}

// computeCharge takes the content of the next retained version as newer. A version that counts nowhere gets no directories.
func (s *retentionState) computeCharge(ctx context.Context, reader *retention.HistoryReader, revision retention.Revision,
	newer version.Content, directories []id.Identity,
) (charge, error) {
	var counts byteCounts
	if revision.IsCurrent {
		counts.current = policy.GetFileBytes(revision.Root)
	} else {
		byteCount, err := policy.CountHistoryBytes(ctx, reader.Versions, revision.Root.Content, newer)
		if err != nil && !retention.IsUnreadable(err) {
			return charge{}, err
		}
		counts.history = byteCount
		if candidates := s.snapshots.listCandidates(revision); len(candidates) > 0 && time.Unix(0, revision.Successor.UnixNano).Before(s.horizon) {
			if isCharged, err := s.snapshots.isCharged(ctx, reader, revision, candidates, directories); !isCharged || err != nil {
				return charge{}, err
			}
			counts = byteCounts{snapshot: byteCount}
		}
	}
	return charge{directories, userUsage{unique.Make(revision.Root.Author), counts}}, nil
}
