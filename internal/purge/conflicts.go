package purge

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

// planLateConflicts returns a plan for the conflicts that were listed after found was built, and before its tombstones committed.
func (p *Purger) planLateConflicts(ctx context.Context, found *plan) (*plan, error) {
	b := &planner{Purger: p, plan: *found, snapshot: p.tree.At(id.CommitIndex(found.report.CommitIndex))}
	b.tombstones = nil
	err := b.addConflicts(ctx)
	return &b.plan, err
}

// addConflicts covers the conflicts of the covered files, and those without a file whose directory is now at the path. Their
// tombstones come first, because a repeated purge cannot find the file of a conflict once that is purged.
func (b *planner) addConflicts(ctx context.Context) error {
	listContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	conflicts, err := b.Namespace.ListAllConflicts(listContext)
	if err != nil {
		return err
	}
	locator := conflictLocator{planner: b, lastPaths: map[id.Identity]string{}}
	if locator.recordedSuccessors, err = b.Namespace.ReadConflictSuccessors(listContext); err != nil {
		return err
	}
	var tombstones []pointer.Tombstone
	b.successors = map[id.Version]id.Identity{}
	for _, conflict := range conflicts {
		if b.isJudged[conflict.Version] {
			continue
		}
		b.isJudged[conflict.Version] = true
		if isCovered, err := locator.coversConflict(ctx, conflict); err != nil {
			return fmt.Errorf("find the file of the conflict at %q: %w", conflict.Path, err)
		} else if !isCovered {
			continue
		}
		tombstones = append(tombstones, pointer.GetVersionTombstone(conflict.Version), pointer.Tombstone(conflict.Root.Identity))
		b.report.ByteCount += conflict.Root.Content.GetStoredBytes()
		if b.report.ConflictCount++; b.isRecent(conflict.Time) {
			b.report.RecentVersionCount++
		}
	}
	b.tombstones, b.report.KeptConflictPaths = append(tombstones, b.tombstones...), sortPaths(b.report.KeptConflictPaths)
	return nil
}

// conflictLocator follows the path of a conflict, which is the one of its time, through later renames.
type conflictLocator struct {
	*planner
	lastPaths          map[id.Identity]string
	recordedSuccessors map[string]id.Identity
}

func (l conflictLocator) coversConflict(ctx context.Context, conflict namespace.StoredConflict) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	files := []id.Identity{l.findIdentity(ctx, conflict.Root.Replaced), l.findIdentity(ctx, conflict.Root.Parent)}
	if successor := l.recordedSuccessors[conflict.Version.String()]; !successor.IsZero() {
		if conflict.Path == l.targets.path { // The plan that recorded it has listed this path.
			return true, nil
		}
		files = append(files, successor)
	}
	if isCovered, isKnown, err := l.judgeFiles(ctx, conflict, files...); isKnown || err != nil {
		return isCovered, err
	}
	past := l.tree.At(min(conflict.Index, l.snapshot.GetIndex()))
	for prefix, rest := path.Clean("/"+conflict.Path), ""; prefix != "/"; prefix, rest = path.Dir(prefix), path.Join(path.Base(prefix), rest) {
		found, err := l.Namespace.ResolveAt(ctx, past, superuser, prefix, rest != "")
		if kind := errkind.Of(err); kind == errkind.Unavailable || kind == errkind.Canceled {
			return false, err
		}
		var isCovered, isKnown bool
		switch {
		case found.Node.IsDirectory():
			isCovered, isKnown, err = l.locateDirectory(ctx, found.Node.Identity, rest)
		case found.Node.Exists():
			isCovered, isKnown, err = l.judgeFiles(ctx, conflict, found.Node.Identity)
		default:
			continue
		}
		if isKnown || err != nil {
			return isCovered, err
		}
	}
	return l.targets.covers(conflict.Path), nil
}

// findIdentity returns the file of a version, or zero if its root block is no longer known.
func (l conflictLocator) findIdentity(ctx context.Context, related id.Version) id.Identity {
	if identity, isPurged := l.purgedVersions[related]; isPurged || related.IsZero() {
		return identity
	}
	root, err := l.tree.Versions.LoadRoot(ctx, related)
	if err != nil {
		return id.Identity{}
	}
	return root.Identity
}

// judgeFiles spares conflict if the purge keeps one of files, or a successor of one. isKnown is false if none of them is retained.
func (l conflictLocator) judgeFiles(ctx context.Context, conflict namespace.StoredConflict, files ...id.Identity) (isCovered, isKnown bool, err error) {
	for _, file := range files {
		if file.IsZero() || l.isCovered[file] {
			continue
		}
		pointers, err := l.tree.Ring.ReadHistory(ctx, file, max(conflict.Index, l.snapshot.GetIndex()), 2)
		if err != nil && !errors.Is(err, errkind.Expired) {
			return false, false, err
		}
		if slices.ContainsFunc(pointers, func(retained pointer.Pointer) bool { return !retained.Version.IsZero() }) {
			isRecordedInside := file == l.recordedSuccessors[conflict.Version.String()] && l.targets.covers(conflict.Path)
			if isRecordedInside || slices.ContainsFunc(files, func(other id.Identity) bool { return l.isCovered[other] }) {
				l.keepForSuccessor(conflict, file)
			}
			return false, true, nil
		}
	}
	for _, file := range files {
		if !l.isCovered[file] {
			continue
		}
		if successor := l.subtree.findKeptSuccessor(file, conflict); !successor.IsZero() {
			l.keepForSuccessor(conflict, successor)
			return false, true, nil
		}
		isCovered = true
	}
	return isCovered, isCovered, nil
}

// keepForSuccessor lists conflict in the report, because it may have bytes of a covered file.
func (l conflictLocator) keepForSuccessor(conflict namespace.StoredConflict, successor id.Identity) {
	l.successors[conflict.Version] = successor
	l.report.KeptConflictPaths = append(l.report.KeptConflictPaths, []byte(conflict.Path))
}

// locateDirectory reports whether the purge covers the path rest below directory, wherever that is now or was last.
func (l conflictLocator) locateDirectory(ctx context.Context, directory id.Identity, rest string) (isCovered, isKnown bool, err error) {
	if l.isCovered[directory] {
		return true, true, nil
	}
	lastPath, isCached := l.lastPaths[directory]
	if !isCached {
		if lastPath = l.findLastPath(ctx, l.snapshot, directory); ctx.Err() != nil {
			return false, false, ctx.Err()
		}
		l.lastPaths[directory] = lastPath
	}
	return lastPath != "" && l.targets.covers(path.Join(lastPath, rest)), lastPath != "", nil
}
