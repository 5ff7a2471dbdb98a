package checkout

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	maxParentlessCount = 100_000
	listingPageSize    = 4096
)

// listParentlessFiles adds to the user's checkouts of paths the files whose versions record no parent directory: hard
// links, and files from before format level 2. A save of one does not show that it is below the path.
func (r *Registry) listParentlessFiles(ctx context.Context, uid uint32, paths []string) error {
	snapshot, err := r.namespace.Tree.Pin(ctx)
	if err != nil {
		return err
	}
	filesByPath := map[string]map[id.Identity]bool{}
	for _, path := range paths {
		location, err := r.namespace.ResolveAt(ctx, snapshot, &namespace.Credentials{}, path, false)
		if filesByPath[path] = map[id.Identity]bool{}; err == nil {
			err = collectParentlessFiles(ctx, snapshot, location.Node, filesByPath[path])
		}
		if err != nil && !errors.Is(err, errkind.NotFound) {
			return err
		}
	}
	return r.namespace.Policy.Update(ctx, func(table *policy.Table, edit *policy.Edit) error {
		for path, files := range filesByPath {
			held := table.GetCheckout(path)
			if held == nil || held.Uid != uid || len(files) == 0 {
				continue
			}
			for listed := range slices.Chunk(held.ParentlessFiles, len(id.Identity{})) {
				files[id.Identity(listed)] = true
			}
			held = proto.CloneOf(held)
			held.ParentlessFiles = nil
			for file := range files {
				held.ParentlessFiles = append(held.ParentlessFiles, file[:]...)
			}
			edit.SetCheckout(path, held)
		}
		return nil
	})
}

func collectParentlessFiles(ctx context.Context, snapshot *tree.Snapshot, node tree.Node, files map[id.Identity]bool) error {
	if node.Exists() && !node.IsDirectory() && node.Root.ParentDirectory.IsZero() {
		if files[node.Identity] = true; len(files) > maxParentlessCount {
			return errkind.TooLarge.Errorf("the directory has more than %d files that are hard links or were named by an earlier release; check out its subdirectories", maxParentlessCount)
		}
	}
	for after, hasMore := "", node.IsDirectory(); hasMore; {
		children, err := snapshot.List(ctx, node, after, listingPageSize)
		for index := 0; err == nil && index < len(children); index++ {
			err, after = collectParentlessFiles(ctx, snapshot, children[index].Node, files), children[index].Name
		}
		if err != nil {
			return err
		}
		hasMore = len(children) == listingPageSize
	}
	return nil
}
