package namespace

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/location"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// orphansKeyPrefix and an identity name the record of a directory that was removed with unknown entries.
	orphansKeyPrefix = "orphans/"
	orphanPageSize   = 2048
)

// orphanSearch compares the names in one tree with the identities that exist.
type orphanSearch struct {
	*Namespace
	snapshot *tree.Snapshot
	isNamed  map[id.Identity]bool
	// linkedFiles has the directory of each name of the files that should have several.
	linkedFiles map[id.Identity][]id.Identity
}

// RemoveOrphans finishes each Change.RemoveUnlistable: it deletes what has no name left, and corrects the link counts of the
// rest. If there is such a removal it reads the whole tree. It does nothing while another directory is unlistable.
func (n *Namespace) RemoveOrphans(ctx context.Context) error {
	records, err := n.Tree.Ring.ListRecords(ctx, orphansKeyPrefix, false)
	if err != nil || len(records) == 0 {
		return err
	}
	s := &orphanSearch{Namespace: n, isNamed: map[id.Identity]bool{id.RootIdentity: true}, linkedFiles: map[id.Identity][]id.Identity{}}
	if s.snapshot, err = n.Tree.Pin(ctx); err != nil {
		return err
	}
	root, err := s.snapshot.Load(ctx, id.RootIdentity)
	if err == nil {
		err = s.markNames(ctx, root)
	}
	if errors.Is(err, version.ErrLost) {
		return nil
	}
	for _, step := range []func(context.Context) error{s.deleteUnnamed, s.correctLinkCounts} {
		if err == nil {
			err = step(ctx)
		}
	}
	for index := 0; err == nil && index < len(records); index++ {
		deletion := pointer.RecordWrite{Key: records[index].Key, Action: pointer.DeleteRecord, ExpectedRevision: records[index].Revision}
		_, err = n.Tree.CommitRecords(ctx, deletion)
	}
	if _, isConflict := errors.AsType[*pointer.ConflictError](err); err == nil || isConflict { // The next call reads a newer tree.
		return nil
	}
	return fmt.Errorf("delete the files of a removed directory that had lost blocks: %w", err)
}

func (s *orphanSearch) markNames(ctx context.Context, directory tree.Node) error {
	for after, hasMore := "", true; hasMore; {
		children, err := s.snapshot.List(ctx, directory, after, orphanPageSize)
		for index := 0; err == nil && index < len(children); index++ {
			child := children[index]
			if after, s.isNamed[child.Identity] = child.Name, true; child.IsDirectory() {
				err = s.markNames(ctx, child.Node)
			} else if child.Root.LinkCount > 1 {
				s.linkedFiles[child.Identity] = append(s.linkedFiles[child.Identity], directory.Identity)
			}
		}
		if hasMore = len(children) == orphanPageSize; err != nil {
			return err
		}
	}
	return nil
}

// findUnnamed returns the orphans, without a Root where that is lost.
func (s *orphanSearch) findUnnamed(ctx context.Context) (map[id.Identity]tree.Node, error) {
	orphans := map[id.Identity]tree.Node{}
	for cursor, hasMore := []byte(nil), true; hasMore; hasMore = cursor != nil {
		identities, next, err := s.Tree.Ring.ScanIdentities(ctx, s.snapshot.GetIndex(), cursor)
		if cursor = next; err != nil {
			return nil, err
		}
		nodes, err := s.snapshot.LoadSurviving(ctx, slices.DeleteFunc(identities, func(identity id.Identity) bool { return s.isNamed[identity] }))
		if err != nil {
			return nil, err
		}
		for _, node := range nodes {
			if !node.Pointer.Version.IsZero() {
				orphans[node.Identity] = node
			}
		}
	}
	return orphans, nil
}

// deleteUnnamed deletes each directory before its entries. A program whose working directory is an orphan can still move a
// subtree out of it. That changes the subtree's top, so its deletion conflicts before anything below it is deleted.
func (s *orphanSearch) deleteUnnamed(ctx context.Context) error {
	orphans, err := s.findUnnamed(ctx)
	var levels [maxDirectoryDepth + 1][]pointer.Swap
	for _, node := range orphans {
		depth := maxDirectoryDepth
		if node.IsDirectory() {
			depth = 0
			for parent := orphans[node.Root.ParentDirectory]; parent.Exists() && depth < maxDirectoryDepth; depth++ {
				parent = orphans[parent.Root.ParentDirectory]
			}
		}
		levels[depth] = append(levels[depth], pointer.Swap{Identity: node.Identity, Expected: node.Pointer.Version})
	}
	for swaps := range slices.Chunk(slices.Concat(levels[:]...), orphanPageSize) {
		if err == nil {
			_, err = s.Tree.Ring.Commit(ctx, &pointer.Transaction{Swaps: swaps, Epoch: s.Tree.Ring.GetEpoch()})
		}
	}
	return err
}

func (s *orphanSearch) correctLinkCounts(ctx context.Context) error {
	for identity, directories := range s.linkedFiles {
		file, err := s.snapshot.Load(ctx, identity)
		if err == nil && int(file.Root.LinkCount) != len(directories) {
			_, _, err = s.Tree.Update(ctx, func(change *tree.Change) error {
				change.Author = tree.Author{User: file.Root.Author, Host: file.Root.Host}
				root := change.Modify(file) // It conflicts if the file has changed since the snapshot.
				root.LinkCount, root.ParentDirectory, root.Links = 0, id.Identity{}, nil
				for _, directory := range directories {
					root.LinkCount++
					location.AddName(s.Tree, root, directory)
				}
				return nil
			})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
