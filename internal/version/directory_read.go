package version

import (
	"context"
	"math"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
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
	n, err := content.getTopDirectoryNode()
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
	return s.appendEntries(ctx, nil, top, after, limit)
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

// diffItem is an entry (parentLevel 0) or an unexpanded subtree, of which entry has only the first name.
type diffItem struct {
	entry       Entry
	subtree     *directoryReference
	parentLevel uint8
}

// diffCursor is a stack of the unvisited items of a directory, with the first name on top.
type diffCursor []diffItem

func (c *diffCursor) pushItems(n *directoryNode) {
	for _, entry := range slices.Backward(n.entries) {
		*c = append(*c, diffItem{entry: entry})
	}
	for index, child := range slices.Backward(n.children) {
		*c = append(*c, diffItem{entry: Entry{Name: child.firstName}, subtree: &n.children[index], parentLevel: n.level})
	}
}

// popItem removes the first item, and returns it if it is an entry. A subtree is replaced by its items instead.
func (c *diffCursor) popItem(ctx context.Context, s *Store) (Entry, error) {
	item := (*c)[len(*c)-1]
	*c = (*c)[:len(*c)-1]
	if item.subtree == nil {
		return item.entry, nil
	}
	n, err := s.loadDirectoryChild(ctx, item.subtree, item.parentLevel)
	if err == nil {
		c.pushItems(n)
	}
	return Entry{}, err
}

// DiffEntries calls visit, in name order, for each name whose entry differs between two directories. The side that
// lacks the name is the zero Entry. Subtrees that the directories share are not fetched.
func (s *Store) DiffEntries(ctx context.Context, from, to Content, visit func(before, after Entry) error) error {
	var cursors [2]diffCursor
	for side, content := range [...]Content{from, to} {
		top, err := content.getTopDirectoryNode()
		if err != nil {
			return err
		}
		cursors[side].pushItems(top)
	}
	for len(cursors[0])+len(cursors[1]) > 0 {
		// Advance the side with the lower name, or with the taller subtree at one name; both sides on a tie.
		shouldAdvance := [2]bool{len(cursors[0]) > 0, len(cursors[1]) > 0}
		if shouldAdvance[0] && shouldAdvance[1] {
			left, right := cursors[0][len(cursors[0])-1], cursors[1][len(cursors[1])-1]
			switch {
			case left.entry.Name != right.entry.Name:
				shouldAdvance = [2]bool{left.entry.Name < right.entry.Name, right.entry.Name < left.entry.Name}
			case left.subtree != nil && right.subtree != nil && left.subtree.hash == right.subtree.hash:
				cursors[0], cursors[1] = cursors[0][:len(cursors[0])-1], cursors[1][:len(cursors[1])-1]
				continue
			default:
				shouldAdvance = [2]bool{left.parentLevel >= right.parentLevel, right.parentLevel >= left.parentLevel}
			}
		}
		var entries [2]Entry
		for side := range cursors {
			if shouldAdvance[side] {
				var err error
				if entries[side], err = cursors[side].popItem(ctx, s); err != nil {
					return err
				}
			}
		}
		if entries[0] != entries[1] {
			if err := visit(entries[0], entries[1]); err != nil {
				return err
			}
		}
	}
	return nil
}
