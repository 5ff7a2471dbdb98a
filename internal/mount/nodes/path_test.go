package nodes

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCachedPathFollowsChangesOfEveryAncestor(t *testing.T) {
	table, root := newTable()
	addDirectory := func(parent *Inode[struct{}], name string) *Inode[struct{}] {
		return table.Get(table.AttachSynthetic(parent.NewEntry(name), ControlDirectory, PastView{}))
	}
	top, other := addDirectory(root, "top"), addDirectory(root, "other")
	middle := addDirectory(top, "middle")
	file := addDirectory(middle, "bottom").NewEntry("file")
	require.Equal(t, "/", table.GetPath(root))
	require.Equal(t, "/top/middle/bottom/file", table.GetEntryPath(file))

	other.NewEntry("moved").LinkLocked(top)
	require.Equal(t, "/other/moved/middle/bottom/file", table.GetEntryPath(file))
	other.NewEntry("moved").UnlinkLocked(top)
	require.Equal(t, "/top/middle/bottom/file", table.GetEntryPath(file))

	middle.NewEntry("cycle").LinkLocked(top)
	require.Contains(t, table.GetEntryPath(file), "/cycle/middle/cycle/middle/bottom/file")
	middle.NewEntry("cycle").UnlinkLocked(top)
	require.Equal(t, "/top/middle/bottom/file", table.GetEntryPath(file))
}
