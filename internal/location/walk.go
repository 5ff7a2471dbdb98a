package location

import (
	"context"

	"github.com/pumalo/pumalo/internal/tree"
)

const walkPageSize = 4096

// Lister is a tree.Snapshot or a tree.Change.
type Lister interface {
	List(ctx context.Context, directory tree.Node, after string, limit int) ([]tree.Child, error)
}

// VisitFiles calls visit for node if that is a file, and otherwise for each name of a file below it.
func VisitFiles(ctx context.Context, source Lister, node tree.Node, visit func(file tree.Node) error) error {
	if node.Exists() && !node.IsDirectory() {
		return visit(node)
	}
	for after, hasMore := "", node.Exists(); hasMore; {
		children, err := source.List(ctx, node, after, walkPageSize)
		for index := 0; err == nil && index < len(children); index++ {
			err, after = VisitFiles(ctx, source, children[index].Node, visit), children[index].Name
		}
		if err != nil {
			return err
		}
		hasMore = len(children) == walkPageSize
	}
	return nil
}
