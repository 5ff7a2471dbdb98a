package prefetch

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryKeepsTheNewestEntriesOfEachUser(t *testing.T) {
	var history History
	history.addEntries(0, []historyEntry{{1, 10}, {2, 10}}, 30)
	history.addEntries(0, []historyEntry{{3, 10}}, 30)
	history.addEntries(1, []historyEntry{{1, 10}, {5, 20}}, 30)
	history.addEntries(0, []historyEntry{{2, 10}, {4, 10}}, 30)
	require.Equal(t, map[historyKey]bool{2: true, 3: true, 4: true}, history.getKeys(0))
	require.Equal(t, map[historyKey]bool{1: true, 5: true}, history.getKeys(1))
}

func TestHistoryIsBounded(t *testing.T) {
	var history History
	history.addEntries(0, make([]historyEntry, maxHistoryEntryCount+1), 1)
	require.Len(t, history.users[0].entries, maxHistoryEntryCount)
	for index := range uint32(maxHistoryUserCount) {
		history.addEntries(index+1, []historyEntry{{1, 1}}, 1)
	}
	require.Empty(t, history.getKeys(0))
	require.Len(t, history.getKeys(1), 1)
}
