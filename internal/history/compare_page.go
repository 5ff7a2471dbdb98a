package history

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

const (
	comparisonPageSize = 512
	// deltaPageSize is the number of names that are listed at once if most of them need no pointer.
	deltaPageSize = 4096
)

// comparisonRow is one name with its node on each side.
type comparisonRow struct {
	name        string
	nodes       [2]tree.Node
	isDirectory [2]bool
}

// listRows returns one page of the names in two directories, without the files whose versions are equal. Those cost
// a pointer read and no block fetch.
func (c *comparison) listRows(ctx context.Context, directories [2]tree.Node, after string) (rows []comparisonRow, lastName string, err error) {
	var entries [2][]version.Entry
	pageSize, isSkipped := comparisonPageSize, func(version.Entry) bool { return false }
	if delta := c.getDelta(); delta != nil && directories[0].Identity == directories[1].Identity {
		pageSize, isSkipped = deltaPageSize, func(entry version.Entry) bool { return c.isEntryUnchanged(delta, entry) }
	}
	for side, directory := range directories {
		if directory.Exists() {
			if entries[side], err = c.tree.Versions.ListEntries(ctx, directory.Root.Content, after, pageSize); err != nil {
				return nil, "", err
			}
		}
	}
	rows, lastName = mergeEntries(entries, pageSize, isSkipped)
	for side := range directories {
		if err := c.readPointers(ctx, rows, side); err != nil {
			return nil, "", err
		}
	}
	rows = slices.DeleteFunc(rows, func(row comparisonRow) bool {
		return row.nodes[0].Pointer.Version == row.nodes[1].Pointer.Version && (row.isDirectory == [2]bool{} && !c.IncludesUnchanged || row.nodes[0].Identity.IsZero())
	})
	return rows, lastName, c.loadRoots(ctx, rows)
}

// mergeEntries merges the first pageSize names of two sorted lists, without the equal entries for which isSkipped holds. lastName is
// empty if it has reached the end of both directories. It returns at most comparisonPageSize rows.
func mergeEntries(entries [2][]version.Entry, pageSize int, isSkipped func(version.Entry) bool) (rows []comparisonRow, lastName string) {
	for count := 0; count < pageSize && len(rows) < comparisonPageSize; count++ {
		if len(entries[0])+len(entries[1]) == 0 {
			return rows, ""
		}
		if len(entries[0]) > 0 && len(entries[1]) > 0 && entries[0][0] == entries[1][0] && isSkipped(entries[0][0]) {
			lastName, entries[0], entries[1] = entries[0][0].Name, entries[0][1:], entries[1][1:]
			continue
		}
		var row comparisonRow
		for _, list := range entries {
			if len(list) > 0 && (row.name == "" || list[0].Name < row.name) {
				row.name = list[0].Name
			}
		}
		for side, list := range entries {
			if len(list) > 0 && list[0].Name == row.name {
				row.nodes[side].Identity, entries[side] = list[0].Identity, list[1:]
				row.isDirectory[side] = list[0].Kind == version.KindDirectory
			}
		}
		rows, lastName = append(rows, row), row.name
	}
	return rows, lastName
}

// collectNodes returns the nodes of rows that exist on the given sides.
func collectNodes(rows []comparisonRow, sides ...int) (nodes []*tree.Node) {
	for index := range rows {
		for _, side := range sides {
			if node := &rows[index].nodes[side]; !node.Identity.IsZero() {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

func (c *comparison) readPointers(ctx context.Context, rows []comparisonRow, side int) error {
	nodes := collectNodes(rows, side)
	if len(nodes) == 0 {
		return nil
	}
	identities := make([]id.Identity, len(nodes))
	for index, node := range nodes {
		identities[index] = node.Identity
	}
	pointers, err := c.tree.Ring.ReadAt(ctx, c.indexes[side], identities)
	if err != nil {
		return err
	}
	for index, node := range nodes {
		if node.Pointer = pointers[index]; node.IsPurged() {
			*node = tree.Node{}
		} else if node.Pointer.Version.IsZero() {
			return errkind.Corrupt.Errorf("a directory entry names identity %s, which has no version at @%d", node.Identity, c.indexes[side])
		}
	}
	return nil
}

func (c *comparison) loadRoots(ctx context.Context, rows []comparisonRow) error {
	nodes := collectNodes(rows, 0, 1)
	versions := make([]id.Version, len(nodes))
	for index, node := range nodes {
		versions[index] = node.Pointer.Version
	}
	roots, err := c.tree.LoadSurvivingRoots(ctx, versions)
	for index, root := range roots {
		nodes[index].Root = root.GetPastRoot()
	}
	for index := range rows {
		for side := range rows[index].nodes {
			if node := &rows[index].nodes[side]; !node.Identity.IsZero() && !node.Exists() {
				node.Root = version.NewPlaceholder(node.Identity, rows[index].isDirectory[side], id.Identity{})
			}
		}
	}
	return err
}
