package namespace

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/tree"
)

// RecordNames completes what files from an earlier format level record about their directories, in versions that differ in
// nothing else. names has entries that each file is thought to have; a file is skipped unless they are all of its entries.
func (n *Namespace) RecordNames(ctx context.Context, names map[id.Identity][]Entry) error {
	for attempt := 0; n.Tree.RecordsLinks(); attempt++ {
		if err := n.tryRecordNames(ctx, names); !errors.Is(err, errkind.Stale) {
			return err
		}
		if err := tree.WaitBeforeRetry(ctx, attempt); err != nil {
			return err
		}
	}
	return nil
}

// tryRecordNames needs no condition on a directory, because each change of a name makes a new version of its file.
func (n *Namespace) tryRecordNames(ctx context.Context, names map[id.Identity][]Entry) error {
	snapshot, err := n.Tree.Pin(ctx)
	if err != nil {
		return err
	}
	files, err := snapshot.LoadMany(ctx, slices.Collect(maps.Keys(names)))
	if err != nil {
		return err
	}
	_, _, err = n.Tree.Update(ctx, func(change *tree.Change) error {
		for _, file := range files {
			if !file.Exists() || location.IsComplete(file.Root) {
				continue
			}
			directories, err := n.confirmEntries(ctx, snapshot, file.Identity, names[file.Identity])
			if err != nil {
				return err
			}
			if len(directories) == int(file.Root.LinkCount) && len(directories) <= location.MaxLinkCount {
				root := change.Modify(file)
				root.ChangeTime, root.Author, root.Host = file.Root.ChangeTime, file.Root.Author, file.Root.Host
				location.SetNames(root, directories)
			}
		}
		return nil
	})
	return err
}

// confirmEntries returns the directory of each of entries that names file.
func (n *Namespace) confirmEntries(ctx context.Context, snapshot *tree.Snapshot, file id.Identity, entries []Entry) ([]id.Identity, error) {
	var directories []id.Identity
	for _, entry := range entries {
		node, err := snapshot.Load(ctx, entry.Directory)
		if err == nil && node.IsDirectory() {
			node, err = snapshot.Lookup(ctx, node, entry.Name)
		}
		if err != nil {
			return nil, err
		}
		if node.Identity == file {
			directories = append(directories, entry.Directory)
		}
	}
	return directories, nil
}

// PrepareLink records the only name of a file that records none, so that quotas apply to it through the next link as well.
func (n *Namespace) PrepareLink(ctx context.Context, file tree.Node, entry Entry) error {
	if !n.Policy.IsInUse() || file.Pointer.Version.IsZero() || file.Root.LinkCount != 1 || location.IsComplete(file.Root) {
		return nil
	}
	return n.RecordNames(ctx, map[id.Identity][]Entry{file.Identity: {entry}})
}
