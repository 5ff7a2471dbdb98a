package purge

import (
	"context"
	"fmt"
	"path"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

// planLateConflicts returns the tombstones of the conflicts that were listed after found was built, and before its tombstones committed.
func (p *Purger) planLateConflicts(ctx context.Context, found *plan) ([]pointer.Tombstone, error) {
	b := &planner{Purger: p, plan: *found, snapshot: p.tree.At(id.CommitIndex(found.report.CommitIndex))}
	b.tombstones = nil
	err := b.addConflicts(ctx)
	return b.tombstones, err
}

// addConflicts covers the conflicts that are based on a covered version, and those whose file or directory is now at the path.
func (b *planner) addConflicts(ctx context.Context) error {
	listContext, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	conflicts, err := b.Namespace.ListAllConflicts(listContext)
	if err != nil {
		return err
	}
	locator := conflictLocator{planner: b, lastPaths: map[id.Identity]string{}}
	for _, conflict := range conflicts {
		if b.isJudged[conflict.Version] {
			continue
		}
		if b.isJudged[conflict.Version] = true; !b.isPurged[conflict.Root.Parent] {
			if isCovered, err := locator.isAtPurgedPath(ctx, conflict); err != nil {
				return fmt.Errorf("find the file of the conflict at %q: %w", conflict.Path, err)
			} else if !isCovered {
				continue
			}
		}
		b.tombstones = append(b.tombstones, pointer.GetVersionTombstone(conflict.Version), pointer.Tombstone(conflict.Root.Identity))
		b.report.ByteCount += conflict.Root.Content.GetStoredBytes()
		if b.report.ConflictCount++; b.isRecent(conflict.Time) {
			b.report.RecentVersionCount++
		}
	}
	return nil
}

// conflictLocator follows the path of a conflict, which is the one of its time, through later renames.
type conflictLocator struct {
	*planner
	lastPaths map[id.Identity]string
}

func (l conflictLocator) isAtPurgedPath(ctx context.Context, conflict namespace.StoredConflict) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	// The file is that of the winner or of the base, if their root blocks are still known.
	for _, related := range []id.Version{conflict.Root.Replaced, conflict.Root.Parent} {
		if related.IsZero() {
			continue
		}
		if root, err := l.tree.Versions.LoadRoot(ctx, related); err == nil {
			if isCovered, isKnown, err := l.locateIdentity(ctx, root.Identity, ""); isKnown || err != nil {
				return isCovered, err
			}
		}
	}
	past := l.tree.At(min(conflict.Index, l.snapshot.GetIndex()))
	for prefix, rest := path.Clean("/"+conflict.Path), ""; prefix != "/"; prefix, rest = path.Dir(prefix), path.Join(path.Base(prefix), rest) {
		found, err := l.Namespace.ResolveAt(ctx, past, superuser, prefix, rest != "")
		if kind := errkind.Of(err); kind == errkind.Unavailable || kind == errkind.Canceled {
			return false, err
		} else if !found.Node.Exists() {
			continue
		}
		if isCovered, isKnown, err := l.locateIdentity(ctx, found.Node.Identity, rest); isKnown || err != nil {
			return isCovered, err
		}
	}
	return l.targets.covers(conflict.Path), nil
}

// locateIdentity reports whether the purge covers the path rest below identity, wherever that is now or was last.
func (l conflictLocator) locateIdentity(ctx context.Context, identity id.Identity, rest string) (isCovered, isKnown bool, err error) {
	if l.isCovered[identity] {
		return true, true, nil
	}
	lastPath, isCached := l.lastPaths[identity]
	if !isCached {
		if lastPath = l.findLastPath(ctx, l.snapshot, identity); ctx.Err() != nil {
			return false, false, ctx.Err()
		}
		l.lastPaths[identity] = lastPath
	}
	if lastPath != "" {
		return l.targets.covers(path.Join(lastPath, rest)), true, nil
	}
	// A file with several names has no one path. If it exists and is not covered, one of them is outside.
	current, err := l.snapshot.Load(ctx, identity)
	return false, current.Exists() && !current.IsDirectory() && current.Root.LinkCount > 1, err
}
