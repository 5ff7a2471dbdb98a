package version

import (
	"context"
	"math"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

var emptyDirectoryNode = &directoryNode{}

func (c Content) getTopDirectoryNode() (*directoryNode, error) {
	switch {
	case c.directory != nil:
		return c.directory, nil
	case c.Size == 0:
		return emptyDirectoryNode, nil
	}
	return nil, errkind.NotDirectory.Errorf("the content of a file has no directory entries")
}

// LookupEntry returns the entry of a directory with the given name. With cached nodes it does not allocate.
func (s *Store) LookupEntry(ctx context.Context, content Content, name string) (Entry, bool, error) {
	if index, isLogged := content.log.findItem(name); isLogged {
		entry := content.log[index].getEntry()
		return entry, !entry.Identity.IsZero(), nil
	}
	top, err := content.getTopDirectoryNode()
	if err != nil {
		return Entry{}, false, err
	}
	return s.lookUpInTree(ctx, top, name)
}

// lookUpInTree is LookupEntry below n, without a log.
func (s *Store) lookUpInTree(ctx context.Context, n *directoryNode, name string) (_ Entry, isFound bool, err error) {
	for err == nil && n.level > 0 {
		n, err = s.loadDirectoryChild(ctx, &n.children[n.findChild(name)], n.level)
	}
	if err != nil {
		return Entry{}, false, err
	}
	if index, isFound := n.findEntry(name); isFound {
		return n.entries[index], true, nil
	}
	return Entry{}, false, nil
}

// PreloadEntries fetches the nodes that LookupEntry needs for names, all of one level at once.
func (s *Store) PreloadEntries(ctx context.Context, content Content, names []string) error {
	if content.directory == nil {
		return nil
	}
	nodes := slices.Repeat([]*directoryNode{content.directory}, len(names))
	for level := content.directory.level; level > 0; level-- {
		var references []directoryReference
		indexes, indexByHash := make([]int, len(names)), make(map[id.Hash]int, len(names))
		for nameIndex, name := range names {
			reference := &nodes[nameIndex].children[nodes[nameIndex].findChild(name)]
			if _, isListed := indexByHash[reference.hash]; !isListed {
				indexByHash[reference.hash], references = len(references), append(references, *reference)
			}
			indexes[nameIndex] = indexByHash[reference.hash]
		}
		children, err := s.loadDirectoryChildren(ctx, references, level)
		if err != nil {
			return err
		}
		for nameIndex, childIndex := range indexes {
			nodes[nameIndex] = children[childIndex]
		}
	}
	return nil
}

// LookupCachedEntry is LookupEntry without I/O. The entry is zero if the name is unused or a node is not cached.
func (s *Store) LookupCachedEntry(ctx context.Context, content Content, name string) Entry {
	entry, _, _ := s.cachedView.LookupEntry(ctx, content, name)
	return entry
}

// ListEntries returns, in name order, up to limit entries whose names sort after the name after. A limit that is
// not positive returns them all. The caller owns the slice.
func (s *Store) ListEntries(ctx context.Context, content Content, after string, limit int) ([]Entry, error) {
	top, err := content.getTopDirectoryNode()
	if err != nil {
		return nil, err
	}
	if limit <= 0 {
		limit = math.MaxInt
	}
	log := content.log.skipThrough(after)
	removedCount := log.countAction(actionRemove)
	entries, err := s.appendEntries(ctx, nil, top, after, min(limit, math.MaxInt-removedCount)+removedCount)
	if err != nil || len(log) == 0 {
		return entries, err
	}
	entries = newLeafNode(entries).editLeaf(log.listEdits()).entries
	return entries[:min(len(entries), limit)], nil
}

// appendEntries appends the entries below n that follow after, until there are limit entries.
func (s *Store) appendEntries(ctx context.Context, entries []Entry, n *directoryNode, after string, limit int) ([]Entry, error) {
	if n.level == 0 {
		first, isFound := n.findEntry(after)
		if isFound {
			first++
		}
		return append(entries, n.entries[first:first+min(len(n.entries)-first, limit-len(entries))]...), nil
	}
	// The entry counts tell which children the page needs, so they are fetched together.
	first := n.findChild(after)
	end := first
	for missingCount := int64(limit - len(entries)); end < len(n.children) && missingCount > 0; end++ {
		if n.children[end].firstName > after {
			missingCount -= n.children[end].entryCount
		}
	}
	children, err := s.loadDirectoryChildren(ctx, n.children[first:end], n.level)
	for index := 0; err == nil && index < len(children) && len(entries) < limit; index++ {
		entries, err = s.appendEntries(ctx, entries, children[index], after, limit)
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}
