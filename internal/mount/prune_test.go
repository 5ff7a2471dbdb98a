package mount

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWalkPrunesItsOwnInodesAndKeepsThoseOfAShot(t *testing.T) {
	var table inodeTable
	table.initialize(new(inode))
	isKnown := func(file *inode) bool { return table.Get(file.ID) != nil }
	addFiles := func(count int, opens bool) (files []*inode) {
		for range count {
			file := table.AddLocked(new(inode))
			file.State.wasOpened.Store(opens)
			files = append(files, file)
			for _, nodeID := range table.addPrunableLocked(file) {
				table.ForgetLocked(table.Get(nodeID), 0)
			}
		}
		return files
	}
	countKnown := func() int { return len(table.List(func(known *inode) bool { return !known.IsRoot() })) }

	shot := addFiles(65_000, true)
	addFiles(200_000, false)
	require.InDelta(t, len(shot)+maxUnopenedCount, countKnown(), pruneBatchSize)
	require.True(t, isKnown(shot[0]))

	shot[0].State.wasOpened.Store(true)
	addFiles(maxOpenedCount, true)
	require.LessOrEqual(t, countKnown(), maxOpenedCount+maxUnopenedCount)
	require.True(t, isKnown(shot[0]), "a file that is opened again has lost its pages")
	require.False(t, isKnown(shot[1]))
}
