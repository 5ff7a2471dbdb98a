package namespace

import (
	"context"
	"errors"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
)

// findEndOfLineage returns the last file that had name in directory, among those with the lineage of the one that had it at
// firstIndex. It returns zero if that file has inherited none. A lineage leaves a name for good, so this bisects the commits.
func (e *pastEvaluation) findEndOfLineage(ctx context.Context, directory id.Identity, name string, firstIndex id.CommitIndex) (id.Identity, error) {
	last, err := e.lookupAt(ctx, firstIndex, directory, name)
	if err != nil || !last.Exists() {
		return id.Identity{}, err
	}
	lineage, isInherited := last.Root.GetLineage()
	if !isInherited {
		return id.Identity{}, nil
	}
	newestIndex := e.lastKnownIndex
	if e.current != nil { // The evaluation depends on the directory's current version, so no later commit has changed the name.
		current, err := e.load(ctx, []id.Identity{directory})
		if err != nil {
			return id.Identity{}, err
		}
		newestIndex = current[0].Pointer.Index
	}
	// The lineage has the name at low, and not at high. It usually still has it, so the newest tree is tried first.
	for low, high, probed := firstIndex, newestIndex+1, newestIndex; high > low+1; probed = low + (high-low)/2 {
		holder, err := e.lookupAt(ctx, probed, directory, name)
		if err != nil {
			return id.Identity{}, err
		}
		if hasLineage(holder, lineage) {
			low, last = probed, holder
		} else {
			high = probed
		}
	}
	return last.Identity, nil
}

func hasLineage(node tree.Node, expected id.Identity) bool {
	if !node.Exists() {
		return false
	}
	lineage, _ := node.Root.GetLineage()
	return lineage == expected
}

// lookupAt returns what name was in directory at index. The result does not exist if that tree has expired or is unknown.
func (e *pastEvaluation) lookupAt(ctx context.Context, index id.CommitIndex, directory id.Identity, name string) (tree.Node, error) {
	snapshot := e.Tree.At(index)
	node, err := snapshot.Load(ctx, directory)
	if err == nil {
		node, err = snapshot.Lookup(ctx, node, name)
	}
	if errors.Is(err, errkind.Expired) || errors.Is(err, errkind.NotFound) {
		return tree.Node{}, nil
	}
	return node, err
}
