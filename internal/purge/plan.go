package purge

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// guaranteedPeriod is that of promise P4.
	guaranteedPeriod = 24 * time.Hour
	maxListedPaths   = 1000
	entriesPerChunk  = 1024
	readConcurrency  = 16
)

// plan is what a purge removes, as of one commit index.
type plan struct {
	targets targets
	report  *purgepb.Report
	// In removals and tombstones, a directory follows its entries.
	removals   []name
	tombstones []pointer.Tombstone
	// watched has hashes of the files' blocks and inline contents, up to gc.MaxWatchedCount.
	watched []id.Hash
}

// planner builds a plan.
type planner struct {
	*Purger
	plan
	snapshot  *tree.Snapshot
	reader    *retention.HistoryReader
	now       time.Time
	snapshots []history.Snapshot
	permanent []id.Identity

	isCovered   map[id.Identity]bool
	isPurged    map[id.Version]bool
	isWatched   map[id.Hash]bool
	keptPaths   map[id.Identity]string
	linkedNames map[id.Identity]int // how many current names were found
}

func (p *Purger) pinTree(ctx context.Context) (*tree.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	return p.tree.Pin(ctx)
}

func (p *Purger) buildPlan(ctx context.Context, found targets) (_ *plan, err error) {
	b := &planner{
		Purger: p, plan: plan{targets: found, report: &purgepb.Report{}}, isCovered: map[id.Identity]bool{}, isPurged: map[id.Version]bool{},
		isWatched: map[id.Hash]bool{}, keptPaths: map[id.Identity]string{}, linkedNames: map[id.Identity]int{},
	}
	if err := b.readClusterState(ctx); err != nil {
		return nil, err
	}
	if err := b.addTargets(ctx); err != nil {
		return nil, err
	}
	if err := b.addConflicts(ctx); err != nil {
		return nil, err
	}
	for identity, keptPath := range b.keptPaths {
		if !b.isCovered[identity] && len(b.report.KeptPaths) < maxListedPaths {
			b.report.KeptPaths = append(b.report.KeptPaths, []byte(keptPath))
		}
	}
	slices.SortFunc(b.report.KeptPaths, bytes.Compare)
	slices.SortFunc(b.report.Paths, bytes.Compare)
	b.report.Paths = slices.CompactFunc(b.report.Paths, bytes.Equal)
	b.report.CurrentCount = int64(len(b.removals))
	return &b.plan, b.listChangedSnapshots(ctx)
}

func (b *planner) listChangedSnapshots(ctx context.Context) error {
	identities := slices.Collect(maps.Keys(b.isCovered))
	for _, snapshot := range b.snapshots {
		for chunk := range slices.Chunk(identities, 16*entriesPerChunk) {
			pointers, err := b.tree.Ring.ReadAt(ctx, snapshot.Index, chunk)
			if err != nil && !errors.Is(err, errkind.Expired) { // The snapshot may have been deleted meanwhile.
				return err
			}
			if slices.ContainsFunc(pointers, func(past pointer.Pointer) bool { return !past.Version.IsZero() }) {
				b.report.Snapshots = append(b.report.Snapshots, snapshot.Name)
				break
			}
		}
	}
	return nil
}

func (b *planner) readClusterState(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	if b.snapshot, err = b.tree.Pin(ctx); err != nil {
		return err
	}
	b.reader = retention.NewHistoryReader(b.tree.Ring, b.Fetch, b.snapshot.GetIndex())
	if b.now, err = b.tree.Ring.GetClock(ctx); err != nil {
		return err
	}
	if b.snapshots, err = history.New(history.Config{Namespace: b.Namespace}).ListSnapshots(ctx, ""); err != nil {
		return err
	}
	b.permanent, err = b.Quotas.ListDirectories(ctx)
	return err
}

// lineage is the retained history of one identity.
type lineage struct {
	identity id.Identity
	current  pointer.Pointer
	newest   *version.Root // nil if no root block is readable
	// revisions have no Root, which could take gigabytes.
	revisions []retention.Revision
	entries   []retention.PastEntry // of a directory
	byteCount int64
	hashes    []id.Hash
}

func (l *lineage) isAlive() bool { return !l.current.Version.IsZero() }

// readLineages reads the histories of identities, of which isDirectory selects the directories.
func (b *planner) readLineages(ctx context.Context, identities []id.Identity, isDirectory func(index int) bool) ([]lineage, error) {
	pointers, err := b.reader.ReadPointers(ctx, identities)
	if err != nil {
		return nil, err
	}
	lineages := make([]lineage, len(identities))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for index, identity := range identities {
		l := &lineages[index]
		l.identity, l.current = identity, pointers[index]
		group.Go(func() (err error) {
			visit := b.newRevisionVisitor(ctx, l)
			if !isDirectory(index) {
				return b.reader.VisitRevisions(ctx, identity, l.current, visit)
			}
			l.entries, err = b.reader.ListPastEntries(ctx, identity, l.current, visit)
			return err
		})
	}
	return lineages, group.Wait()
}

// newRevisionVisitor returns a function that adds each revision to l. It skips the blocks that are unreadable.
func (b *planner) newRevisionVisitor(ctx context.Context, l *lineage) func(retention.Revision) error {
	var newer version.Content
	isVisited := map[id.Hash]bool{}
	return func(revision retention.Revision) error {
		root := revision.Root
		revision.Root = nil
		if l.revisions = append(l.revisions, revision); l.newest == nil {
			l.newest = root
		}
		if root == nil || root.Kind != version.KindFile {
			return nil
		}
		byteCount, _ := b.reader.Versions.CountUnsharedBytes(ctx, root.Content, newer)
		l.byteCount, newer = l.byteCount+byteCount, root.Content
		visitBlock := func(hash id.Hash, _ bool) bool {
			if isVisited[hash] || len(l.hashes) >= gc.MaxWatchedCount {
				return false
			}
			isVisited[hash], l.hashes = true, append(l.hashes, hash)
			return true
		}
		if data, _ := root.Content.GetInline(); len(data) > 0 {
			visitBlock(id.HashBlock(data), true)
		}
		return b.reader.Versions.WalkContent(ctx, root.Content, version.Visitor{VisitBlock: visitBlock, HandleError: func(id.Hash, error) error { return ctx.Err() }})
	}
}

// addTargets covers each file under all of its names, and each directory unless it now has another path.
func (b *planner) addTargets(ctx context.Context) error {
	var files []tree.Node
	for identities := range slices.Chunk(slices.Collect(maps.Keys(b.targets.formerPaths)), entriesPerChunk) {
		lineages, err := b.readLineages(ctx, identities, func(index int) bool { return b.targets.isDirectory[identities[index]] })
		if err != nil {
			return err
		}
		for _, l := range lineages {
			formerPath := b.targets.formerPaths[l.identity]
			if b.targets.isDirectory[l.identity] {
				if err := b.addTargetDirectory(ctx, &l, formerPath); err != nil {
					return err
				}
			} else if b.addLineage(&l, formerPath); l.isAlive() && l.newest != nil {
				files = append(files, tree.Node{Identity: l.identity, Pointer: l.current, Root: l.newest})
			}
		}
	}
	names, err := b.findNames(ctx, b.snapshot, files, path.Dir(b.targets.path))
	for _, found := range names {
		if !slices.Contains(b.removals, found) {
			b.removals, b.report.Paths = slices.Insert(b.removals, 0, found), append(b.report.Paths, []byte(found.path))
		}
	}
	return err
}

func (b *planner) addTargetDirectory(ctx context.Context, l *lineage, formerPath string) error {
	if l.isAlive() {
		currentPath, err := b.snapshot.FindPath(ctx, l.identity)
		if err != nil || currentPath != formerPath {
			b.keptPaths[l.identity] = formerPath
			return err
		}
	}
	isKept, err := b.addDirectory(ctx, l, formerPath)
	if !isKept && l.isAlive() && l.newest != nil {
		b.report.Paths = append(b.report.Paths, []byte(formerPath))
		b.removals = append(b.removals, name{l.newest.ParentDirectory, l.identity, formerPath})
	}
	return err
}

// addDirectory covers what the directory has or had, except for what has moved out of it or has a name elsewhere.
// isKept reports that the directory itself stays.
func (b *planner) addDirectory(ctx context.Context, directory *lineage, directoryPath string) (isKept bool, err error) {
	isKept = slices.Contains(b.permanent, directory.identity)
	for entries := range slices.Chunk(directory.entries, entriesPerChunk) {
		identities := make([]id.Identity, len(entries))
		for index, entry := range entries {
			identities[index] = entry.Identity
		}
		lineages, err := b.readLineages(ctx, identities, func(index int) bool { return entries[index].Kind == version.KindDirectory })
		if err != nil {
			return false, err
		}
		for index, entry := range entries {
			isChildKept, err := b.addEntry(ctx, directory.identity, directoryPath, entry, &lineages[index])
			if err != nil {
				return false, err
			}
			isKept = isKept || isChildKept
		}
	}
	if !isKept {
		b.addLineage(directory, "")
	}
	return isKept, nil
}

// addEntry reports whether the entry is a directory that stays.
func (b *planner) addEntry(ctx context.Context, directory id.Identity, directoryPath string, entry retention.PastEntry, l *lineage) (isKept bool, err error) {
	entryPath := path.Join(directoryPath, entry.Name)
	if l.isAlive() {
		b.linkedNames[l.identity] += len(entry.CurrentNames)
	}
	switch root := l.newest; {
	case root != nil && !root.ParentDirectory.IsZero() && root.ParentDirectory != directory:
		b.keptPaths[l.identity] = entryPath
	case entry.Kind == version.KindDirectory:
		isKept, err = b.addDirectory(ctx, l, entryPath)
	case l.isAlive() && root != nil && b.linkedNames[l.identity] < int(root.LinkCount):
		b.keptPaths[l.identity] = entryPath
	default:
		b.addLineage(l, entryPath)
	}
	for index := 0; index < len(entry.CurrentNames) && !isKept; index++ {
		b.removals = append(b.removals, name{directory, l.identity, path.Join(directoryPath, entry.CurrentNames[index])})
	}
	return isKept, err
}

// addLineage covers an identity. filePath is empty for a directory.
func (b *planner) addLineage(l *lineage, filePath string) {
	if b.isCovered[l.identity] || len(l.revisions) == 0 {
		return
	}
	b.isCovered[l.identity] = true
	report := b.report
	if filePath == "" {
		report.DirectoryCount++
	} else if report.FileCount++; len(report.Paths) < maxListedPaths {
		report.Paths = append(report.Paths, []byte(filePath))
	}
	for _, revision := range l.revisions {
		b.isPurged[revision.Version], b.tombstones = true, append(b.tombstones, pointer.GetVersionTombstone(revision.Version))
		if report.VersionCount++; revision.IsCurrent || b.isRecent(time.Unix(0, revision.Successor.UnixNano)) {
			report.RecentVersionCount++
		}
	}
	b.tombstones, report.ByteCount = append(b.tombstones, pointer.Tombstone(l.identity)), report.ByteCount+l.byteCount
	for _, hash := range l.hashes {
		if !b.isWatched[hash] && len(b.watched) < gc.MaxWatchedCount {
			b.isWatched[hash], b.watched = true, append(b.watched, hash)
		}
	}
}

func (b *planner) isRecent(replacementTime time.Time) bool {
	return b.now.Sub(replacementTime) < guaranteedPeriod
}

// addConflicts covers the conflicts at the path, and those that are based on a covered version.
func (b *planner) addConflicts(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	conflicts, err := b.Namespace.ListAllConflicts(ctx)
	for _, conflict := range conflicts {
		if !b.targets.covers(conflict.Path) && !b.isPurged[conflict.Root.Parent] {
			continue
		}
		b.tombstones = append(b.tombstones, pointer.GetVersionTombstone(conflict.Version), pointer.Tombstone(conflict.Root.Identity))
		b.report.ByteCount += conflict.Root.Content.GetStoredBytes()
		if b.report.ConflictCount++; b.isRecent(conflict.Time) {
			b.report.RecentVersionCount++
		}
	}
	return err
}
