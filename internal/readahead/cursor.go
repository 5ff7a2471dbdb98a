package readahead

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/sliceutil"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	// One batch loads the roots among the first pending entries, which are also the content of small files.
	minLoadWindow, loadWindow = 8, 128
	// A directory is listed in pages. Further directories are listed early while fewer than maxPendingCount entries wait.
	pageSize        = 256
	maxPendingCount = 4096
)

// cursor enumerates files depth first and in name order. It begins after a file, continues with the earlier entries of
// that directory, and then does the same one level higher.
type cursor struct {
	Location // Positions has the levels that it has not begun
	pending  []pendingEntry
	// child is the directory of the previous level.
	child id.Identity
	// parent is the directory of Positions[0], once that is loaded.
	parent                  tree.Node
	loadedCount, loadWindow int
}

// pendingEntry is a file, or the entries of a directory whose names are between after and before.
type pendingEntry struct {
	version.Entry
	node          tree.Node
	after, before string // before is empty for no limit
}

func (e *pendingEntry) isLoadedFile() bool { return e.node.Exists() && !e.node.IsDirectory() }

func newCursor(start Location) *cursor { return &cursor{Location: start} }

// ascend begins the next level if the task has used several of its entries, or if it has no other. It reports whether
// loadBatch has work.
func (c *cursor) ascend(isShared func(directory, child id.Identity) bool) bool {
	for ; len(c.Positions) > 0; c.leaveLevel() {
		switch position := c.Positions[0]; {
		case isShared(position.Directory, c.child):
			directory := version.Entry{Identity: position.Directory, Kind: version.KindDirectory}
			c.pending = []pendingEntry{{Entry: directory, after: position.Name}, {Entry: directory, before: position.Name}}
			c.leaveLevel()
			return true
		case !c.parent.Exists():
			return true
		case c.parent.Root.Content.Size > 1:
			return false
		}
	}
	return false
}

func (c *cursor) leaveLevel() {
	c.child, c.Positions, c.parent = c.Positions[0].Directory, c.Positions[1:], tree.Node{}
}

// needsLoad reports whether half of the window has been used, so that the next roots arrive before they are needed.
func (c *cursor) needsLoad() bool {
	return slices.ContainsFunc(c.pending[:min(len(c.pending), c.loadWindow/2)], func(e pendingEntry) bool { return !e.node.Exists() })
}

// loadBatch loads the next roots at once, and replaces the directories among them by their entries. It omits what fails.
func (c *cursor) loadBatch(ctx context.Context, source Source) {
	if len(c.pending) == 0 {
		if nodes, _ := source.Preload(ctx, c.Index, []id.Identity{c.Positions[0].Directory}); len(nodes) > 0 && nodes[0].Exists() {
			c.parent = nodes[0]
		} else {
			c.Positions = nil
		}
		return
	}
	window, rest := c.pending[:min(len(c.pending), c.loadWindow)], c.pending[min(len(c.pending), c.loadWindow):]
	unloaded := sliceutil.Filter(window, func(e pendingEntry) bool { return !e.node.Exists() })
	nodes, err := source.Preload(ctx, c.Index, sliceutil.Map(unloaded, func(e pendingEntry) id.Identity { return e.Identity }))
	if err != nil {
		*c = cursor{}
		return
	}
	c.loadedCount += len(nodes)
	var expanded []pendingEntry
	for _, entry := range window {
		if !entry.node.Exists() {
			entry.node, nodes = nodes[0], nodes[1:]
		}
		switch {
		case !entry.node.Exists():
		case entry.node.IsDirectory() && (len(expanded) == 0 || len(expanded) < c.loadWindow && len(rest) < maxPendingCount):
			expanded = appendPage(ctx, source, expanded, entry)
		case entry.node.IsDirectory() || entry.node.Root.Kind == version.KindFile:
			expanded = append(expanded, entry)
		}
	}
	c.pending = slices.Concat(expanded, rest)
}

func appendPage(ctx context.Context, source Source, pending []pendingEntry, directory pendingEntry) []pendingEntry {
	entries, _ := source.ListEntries(ctx, directory.node.Root.Content, directory.after, pageSize)
	for _, entry := range entries {
		if directory.before != "" && entry.Name >= directory.before {
			return pending
		}
		pending, directory.after = append(pending, pendingEntry{Entry: entry}), entry.Name
	}
	if len(entries) == pageSize {
		return append(pending, directory)
	}
	return pending
}
