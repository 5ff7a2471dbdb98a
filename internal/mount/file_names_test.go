package mount

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// The lookup of the temporary name began before the rename, and is answered after that of the target.
func TestLateLookupOfATemporaryNameChangesNoOtherThreadsName(t *testing.T) {
	const openerID, pollerID = 1, 2
	var table inodeTable
	root := &inode{Kind: nodes.CurrentDirectory}
	table.initialize(root)
	file := table.AddLocked(&inode{Kind: nodes.CurrentFile})
	answerLookup := func(threadID uint32, name string, sequence uint64) {
		table.AttachLocked(root.NewEntry(name), file)
		table.recordFileLookup(threadID, root.NewEntry(name), file, tree.Node{Root: &version.Root{LinkCount: 1, Sequence: sequence}})
	}
	answerLookup(openerID, "notes", 2)
	answerLookup(pollerID, "notes.tmp", 1)
	opened := new(table.findUsedNameLocked(openerID, file, false))
	require.Equal(t, "notes", opened.Name)

	file.State.openedNames = []*fileName{opened}
	answerLookup(pollerID, "notes.tmp", 1)
	require.Equal(t, "notes", opened.Name)
	answerLookup(pollerID, "renamed elsewhere", 3)
	require.Equal(t, "renamed elsewhere", opened.Name)
}
