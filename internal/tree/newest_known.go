package tree

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
)

// LoadNewestKnown returns, for each identity, the newer of its node at index and the one that this peer saw last. With
// index zero it needs no ring. The nodes are neither confirmed nor of one moment, and an unknown one does not exist.
func (t *Tree) LoadNewestKnown(ctx context.Context, index id.CommitIndex, identities []id.Identity) ([]Node, error) {
	snapshot, nodes, positions := t.AtCurrent(index), make([]Node, len(identities)), make([]int, len(identities))
	for position, identity := range identities {
		nodes[position].Identity, positions[position] = identity, position
	}
	if index != 0 {
		for chunk := range slices.Chunk(positions, maxPointersPerRequest) {
			if err := snapshot.fetchPointers(ctx, nodes, chunk); err != nil {
				return nil, err
			}
		}
	}
	for position, identity := range identities {
		if hint, hasHint := t.hints.GetIfPresent(identity); hasHint && hint.Index > nodes[position].Pointer.Index {
			nodes[position].Pointer = hint
		}
	}
	return nodes, snapshot.fetchRoots(ctx, nodes, positions)
}
