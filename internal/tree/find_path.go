package tree

import (
	"context"
	"path"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

const entryPageSize = 4096

// VisitEntries calls visit for each entry of directory, in name order.
func (s *Snapshot) VisitEntries(ctx context.Context, directory Node, visit func(version.Entry) error) error {
	for after := ""; ; {
		entries, err := s.tree.Versions.ListEntries(ctx, directory.Root.Content, after, entryPageSize)
		for index := 0; err == nil && index < len(entries); index++ {
			err, after = visit(entries[index]), entries[index].Name
		}
		if err != nil || len(entries) < entryPageSize {
			return ClassifyBlockError(err)
		}
	}
}

// FindPath returns the path of a directory, or of a file that records its parent, and otherwise fails with
// errkind.NotFound. It reads every entry of each ancestor. s must be from At or Pin.
func (s *Snapshot) FindPath(ctx context.Context, identity id.Identity) (string, error) {
	var names []string
	node, err := s.Load(ctx, identity)
	for err == nil && node.Identity != id.RootIdentity {
		child, name := node.Identity, ""
		if node.Exists() && !node.Root.ParentDirectory.IsZero() {
			if node, err = s.Load(ctx, node.Root.ParentDirectory); node.IsDirectory() {
				err = s.VisitEntries(ctx, node, func(entry version.Entry) error {
					if entry.Identity == child {
						name = entry.Name
					}
					return nil
				})
			}
		}
		if names = append(names, name); err == nil && name == "" {
			err = errkind.NotFound.Errorf("identity %s has no recorded directory at @%d", child, s.index)
		}
	}
	slices.Reverse(names)
	return "/" + path.Join(names...), err
}
