package quota

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"

	"github.com/pumalo/pumalo/internal/acl"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/retention"
	"github.com/pumalo/pumalo/internal/version"
)

// A version that only snapshots retain counts if the creator of one of them can read its directory. Otherwise any user could
// fill the quota of a directory whose owners cannot delete that snapshot.

// snapshotTable has the snapshots at the start of a count. It is safe for concurrent use.
type snapshotTable struct {
	snapshots []history.Snapshot // in ascending order of Index
	// permissions has a *version.Root for each directory that was needed, which is nil if it has no retained version.
	permissions sync.Map
}

// listCandidates returns the snapshots between the commits of revision and of its next retained version. t may be nil.
func (t *snapshotTable) listCandidates(revision retention.Revision) []history.Snapshot {
	if t == nil {
		return nil
	}
	findPosition := func(index id.CommitIndex) int {
		return sort.Search(len(t.snapshots), func(position int) bool { return t.snapshots[position].Index >= index })
	}
	if revision.Successor.Index == 0 {
		return t.snapshots[findPosition(revision.Index):]
	}
	return t.snapshots[findPosition(revision.Index):findPosition(revision.Successor.Index)]
}

// isCharged takes the result of listCandidates, and the directories that have the names of revision.
func (t *snapshotTable) isCharged(ctx context.Context, reader *retention.HistoryReader, revision retention.Revision,
	candidates []history.Snapshot, directories []id.Identity,
) (bool, error) {
	var readable []history.Snapshot
	for _, directory := range directories {
		path, err := t.loadAncestors(ctx, reader, directory)
		if err != nil {
			return false, err
		}
		for _, snapshot := range candidates {
			if canCreatorList(snapshot, path) {
				readable = append(readable, snapshot)
			}
		}
	}
	if len(readable) == len(candidates)*len(directories) {
		return true, nil
	}
	// A candidate may be of another path, or from after a deletion or a version that the ring has forgotten.
	for _, snapshot := range readable {
		pointers, err := reader.ReadPointersAt(ctx, snapshot.Index, []id.Identity{revision.Root.Identity})
		if !errors.Is(err, errkind.Expired) && (err != nil || pointers[0].Version == revision.Version) {
			return true, err
		}
	}
	return false, nil
}

// loadAncestors returns the current or last permissions of directory, and of those above it that are known.
func (t *snapshotTable) loadAncestors(ctx context.Context, reader *retention.HistoryReader, directory id.Identity) (path []*version.Root, err error) {
	for isRepeated := false; !isRepeated; { // The root is its own parent.
		cached, isCached := t.permissions.Load(directory)
		if !isCached {
			root, err := reader.ReadNewestRoot(ctx, directory)
			if err != nil {
				return nil, err
			} else if root != nil {
				permissions := acl.GetPermissions(root)
				root = &version.Root{Identity: directory, Kind: root.Kind, ParentDirectory: root.ParentDirectory}
				permissions.ApplyTo(root)
			}
			cached, _ = t.permissions.LoadOrStore(directory, root)
		}
		root := cached.(*version.Root)
		if root == nil {
			break
		}
		path, directory = append(path, root), root.ParentDirectory
		isRepeated = slices.ContainsFunc(path, func(visited *version.Root) bool { return visited.Identity == directory })
	}
	return path, nil
}

// canCreatorList takes a result of loadAncestors. An owner cannot escape a quota by a chmod.
func canCreatorList(snapshot history.Snapshot, path []*version.Root) bool {
	access := listAccess
	for _, directory := range path {
		creator := snapshot.Creator
		if creator == nil { // An earlier release has recorded no groups.
			creator = &namespace.Credentials{UID: snapshot.UID, GID: directory.GID}
		}
		if !creator.IsOwnerOrRoot(directory) && creator.CheckAccess(directory, access) != nil {
			return false
		}
		access = namespace.AccessExecute
	}
	return true
}
