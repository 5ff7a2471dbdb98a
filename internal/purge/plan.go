package purge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/audit"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/purge/purgepb"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/tree"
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
	removals   []location.Name
	tombstones []pointer.Tombstone
	// purgedVersions has the identity of each covered version.
	purgedVersions map[id.Version]id.Identity
	isCovered      map[id.Identity]bool
	subtree        *subtree
	// successors has, for each conflict that is spared although its file is covered, the kept file that replaced that.
	successors map[id.Version]id.Identity
	// isJudged has the conflicts that the plan has either covered or spared.
	isJudged map[id.Version]bool
	// watched has hashes of the files' blocks and inline contents, up to gc.MaxWatchedCount.
	watched []id.Hash
	// keepsDeletedMember is set if something stays that only the purges of all its former paths together can remove.
	keepsDeletedMember bool
	earlierPurges      []audit.Event
}

// planner builds a plan.
type planner struct {
	*Purger
	plan
	snapshot      *tree.Snapshot
	reader        *retention.HistoryReader
	now           time.Time
	snapshots     []history.Snapshot
	permanent     []id.Identity
	pinnedIndexes []id.CommitIndex

	isWatched               map[id.Hash]bool
	lineages                map[id.Identity]*lineage
	keptPaths, outsidePaths []string
}

func (p *Purger) pinTree(ctx context.Context) (*tree.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	return p.tree.Pin(ctx)
}

func (p *Purger) buildPlan(ctx context.Context, snapshot *tree.Snapshot, found targets) (_ *plan, err error) {
	b := &planner{
		plan: plan{targets: found, report: &purgepb.Report{CommitIndex: uint64(snapshot.GetIndex())},
			purgedVersions: map[id.Version]id.Identity{}, isCovered: map[id.Identity]bool{}, isJudged: map[id.Version]bool{}},
		Purger: p, snapshot: snapshot, isWatched: map[id.Hash]bool{}, lineages: map[id.Identity]*lineage{},
	}
	for _, step := range []func(context.Context) error{b.readClusterState, b.addFiles, b.addSubtree, b.addRelatedPaths, b.addConflicts} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	b.report.KeptPaths, b.report.OutsidePaths = listTopmostPaths(b.keptPaths), listTopmostPaths(b.outsidePaths)
	b.report.Paths, b.report.RelatedPaths = sortPaths(b.report.Paths), sortPaths(b.report.RelatedPaths)
	b.report.CurrentCount = int64(len(b.removals))
	return &b.plan, b.listChangedSnapshots(ctx)
}

func (b *planner) listChangedSnapshots(ctx context.Context) error {
	identities := slices.Collect(maps.Keys(b.isCovered))
	for _, snapshot := range b.snapshots {
		retained, err := history.New(history.Config{Namespace: b.Namespace}).SelectRetained(ctx, snapshot, identities)
		if err != nil {
			return err
		}
		for chunk := range slices.Chunk(retained, 16*entriesPerChunk) {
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
	b.reader = retention.NewHistoryReader(b.tree.Ring, b.Fetch, b.snapshot.GetIndex())
	if b.now, err = b.tree.Ring.GetClock(ctx); err != nil {
		return err
	}
	if b.snapshots, err = history.New(history.Config{Namespace: b.Namespace}).ListSnapshots(ctx, ""); err != nil {
		return err
	}
	if b.pinnedIndexes, err = b.listPinnedIndexes(ctx); err != nil {
		return err
	}
	if b.earlierPurges, err = audit.ListEvents(ctx, b.tree.Ring); err != nil {
		return err
	}
	b.earlierPurges = slices.DeleteFunc(b.earlierPurges, func(event audit.Event) bool { return event.Action != audit.Purge })
	b.permanent, err = b.Quotas.ListDirectories(ctx)
	return err
}

// addFiles covers each file that has had the path or one of its backup names, under all of its names.
func (b *planner) addFiles(ctx context.Context) error {
	isDirectory := map[id.Identity]bool{}
	for identity := range b.targets.filePaths {
		isDirectory[identity] = false
	}
	if err := b.loadLineages(ctx, isDirectory); err != nil {
		return err
	}
	var alive []id.Identity
	for identity, formerPath := range b.targets.filePaths {
		if b.addLineage(b.lineages[identity], formerPath); b.lineages[identity].isAlive() {
			alive = append(alive, identity)
		}
	}
	files, err := b.snapshot.LoadMany(ctx, alive)
	if err != nil {
		return err
	}
	b.removals, err = location.FindNames(ctx, b.snapshot, files, cmp.Or(b.targets.parent, id.RootIdentity))
	for _, found := range b.removals {
		b.report.Paths = append(b.report.Paths, []byte(found.Path))
	}
	return err
}

// addLineage covers an identity.
func (b *planner) addLineage(l *lineage, formerPath string) {
	if b.isCovered[l.identity] || len(l.revisions) == 0 {
		return
	}
	b.isCovered[l.identity] = true
	report := b.report
	if l.isDirectory {
		report.DirectoryCount++
	} else if report.FileCount++; len(report.Paths) < maxListedPaths {
		report.Paths = append(report.Paths, []byte(formerPath))
	}
	for _, revision := range l.revisions {
		b.purgedVersions[revision.Version], b.tombstones = l.identity, append(b.tombstones, pointer.GetVersionTombstone(revision.Version))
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
