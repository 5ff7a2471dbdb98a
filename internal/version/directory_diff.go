package version

import (
	"context"
	"slices"
)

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
	logs := [2]directoryLog{from.log, to.log}
	// visitName applies the logs' first items, if they have name, to the trees' entries of name.
	visitName := func(name string, entries [2]Entry) error {
		for side, log := range logs {
			if len(log) > 0 && log[0].Name == name {
				entries[side], logs[side] = log[0].getEntry(), log[1:]
			}
		}
		if entries[0] == entries[1] {
			return nil
		}
		return visit(entries[0], entries[1])
	}
	// visitLogsBefore visits the logged names before end, or all if that is empty. Both trees have the same entries for them.
	visitLogsBefore := func(end string) (err error) {
		for err == nil && len(logs[0])+len(logs[1]) > 0 {
			side := 0
			if len(logs[0]) == 0 || len(logs[1]) > 0 && logs[1][0].Name < logs[0][0].Name {
				side = 1
			}
			item, other, shared := logs[side][0], logs[1-side], Entry{}
			if end != "" && item.Name >= end {
				break
			}
			if item.isInTree && (len(other) == 0 || other[0].Name != item.Name) {
				shared, _, err = s.lookUpInTree(ctx, [...]Content{from, to}[side].directory, item.Name)
			}
			if err == nil {
				err = visitName(item.Name, [2]Entry{shared, shared})
			}
		}
		return err
	}
	err := s.diffTrees(ctx, from, to, func(before, after Entry) error {
		name := max(before.Name, after.Name)
		if err := visitLogsBefore(name); err != nil {
			return err
		}
		return visitName(name, [2]Entry{before, after})
	})
	if err != nil {
		return err
	}
	return visitLogsBefore("")
}

// diffTrees is DiffEntries without the logs.
func (s *Store) diffTrees(ctx context.Context, from, to Content, visit func(before, after Entry) error) error {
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
