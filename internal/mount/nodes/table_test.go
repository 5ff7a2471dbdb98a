package nodes

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTable() (table *Table[struct{}], root *Inode[struct{}]) {
	table, root = new(Table[struct{}]), &Inode[struct{}]{Kind: CurrentDirectory}
	table.Initialize(root)
	return table, root
}

func TestInodeLastsUntilItsLastLookupIsForgotten(t *testing.T) {
	table, root := newTable()
	directory := table.Get(table.AttachSynthetic(root.NewEntry("a"), ControlDirectory, PastView{}))
	for index := range 3 * shardCount {
		child := table.Get(table.AttachSynthetic(directory.NewEntry(fmt.Sprint(index)), VersionsDirectory, PastView{}))
		require.Equal(t, fmt.Sprint("/a/", index), table.GetPath(child))
		require.True(t, table.Retain(child))
	}
	children := table.List(func(known *Inode[struct{}]) bool { return known.Kind == VersionsDirectory })
	require.Len(t, children, 3*shardCount)
	for _, child := range children {
		require.False(t, table.ForgetLocked(child, 1))
		require.Same(t, child, table.Get(child.ID))
		require.True(t, table.ForgetLocked(child, 1))
		require.Nil(t, table.Get(child.ID))
		require.False(t, table.Retain(child))
	}
	require.False(t, directory.HasChildrenLocked())
	require.False(t, table.ForgetLocked(root, 1))
}

func TestHandleTableForgetsRemovedHandles(t *testing.T) {
	var table HandleTable[int]
	for index := range 3 * shardCount {
		require.EqualValues(t, index+1, table.Add(&index))
	}
	for index := range 3 * shardCount {
		require.Equal(t, index, *table.Remove(uint64(index + 1)))
		require.Nil(t, table.Get(uint64(index+1)))
	}
}

// BenchmarkTablesOfAnOpen makes the calls of OPEN, FLUSH and RELEASE.
func BenchmarkTablesOfAnOpen(b *testing.B) {
	const inodeCount = 2000
	table, root := newTable()
	for index := range inodeCount {
		table.AttachSynthetic(root.NewEntry(fmt.Sprint(index)), VersionsDirectory, PastView{})
	}
	var handles HandleTable[Inode[struct{}]]
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			nodeID := 1 + rand.Uint64N(inodeCount)
			handleID := handles.Add(table.Get(nodeID))
			if table.Get(nodeID) != handles.Get(handleID) || table.Get(nodeID) != handles.Remove(handleID) {
				b.Error("a handle has another inode")
			}
		}
	})
}
