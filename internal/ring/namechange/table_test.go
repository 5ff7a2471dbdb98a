package namechange

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

var directory = id.Identity{7}

func recordSwap(table *Table, parent, child byte, changes ...pointer.EntryChange) {
	swaps := []pointer.Swap{{Identity: id.Identity{8}, New: id.Version{99}}, {Identity: directory, Expected: id.Version{parent}, New: id.Version{child}}}
	table.Record(&ringpb.Batch{Transactions: []*ringpb.Transaction{ringpb.EncodeTransaction(&pointer.Transaction{Swaps: swaps, EntryChanges: changes})}})
}

func newChange(name string) pointer.EntryChange {
	return pointer.EntryChange{Directory: directory, Classes: []pointer.NameClass{pointer.GetNameClass(name)}, NameHashes: []pointer.NameHash{pointer.HashName(name)}}
}

func isUnchanged(table *Table, name string, known, current byte) bool {
	version := id.Version{known}
	check := &ringpb.NameCheck{Version: version[:], NameHashes: ringpb.PackNameHashes([]pointer.NameHash{pointer.HashName(name)})}
	return table.IsUnchanged(directory, id.Version{current}, []*ringpb.NameCheck{check})
}

func TestNameIsUnchangedOnlyAfterItsLastChange(t *testing.T) {
	var table Table
	require.False(t, isUnchanged(&table, "a", 1, 1))
	recordSwap(&table, 1, 2, newChange("a"))
	recordSwap(&table, 2, 9, newChange("refused"))
	recordSwap(&table, 2, 3, newChange("b"))
	recordSwap(&table, 1, 2, newChange("a")) // a repetition
	require.False(t, isUnchanged(&table, "a", 1, 3))
	require.True(t, isUnchanged(&table, "a", 2, 3))
	require.False(t, isUnchanged(&table, "b", 2, 3))
	require.True(t, isUnchanged(&table, "c", 1, 3))
}

func TestUnlistedChangeConfirmsNoEarlierVersion(t *testing.T) {
	classesOnly := newChange("b")
	classesOnly.NameHashes = nil
	for _, changes := range [][]pointer.EntryChange{nil, {classesOnly}} {
		var table Table
		recordSwap(&table, 1, 2, newChange("a"))
		recordSwap(&table, 2, 3, changes...)
		require.False(t, isUnchanged(&table, "c", 2, 3))
		recordSwap(&table, 3, 4, newChange("a"))
		require.False(t, isUnchanged(&table, "c", 2, 4))
		require.True(t, isUnchanged(&table, "c", 3, 4))
	}
}
