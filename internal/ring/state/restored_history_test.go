package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

func TestRestoredHistoryOmitsPinnedAndLaterVersions(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	commit := func(transaction *pointer.Transaction) {
		transaction.Epoch = id.Epoch(s.metadata.Epoch)
		require.Empty(t, s.applyBatch(s.newBatch(transaction)).Refusals)
	}
	saveVersion := func(number byte) {
		commit(&pointer.Transaction{Swaps: []pointer.Swap{{Identity: id.Identity{1}, Expected: id.Version{number - 1}, New: id.Version{number}}}})
	}
	listRestoredHistory := func() []id.Version {
		_, packed, _, err := s.ScanRetained(0, 1, nil)
		require.NoError(t, err)
		versions, err := ringpb.UnpackVersions(packed)
		require.NoError(t, err)
		return versions
	}
	saveVersion(1)
	saveVersion(2)
	commit(&pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: "snapshot", PinnedIndex: id.CommitIndex(s.metadata.CommitIndex)}}})
	saveVersion(3)
	saveVersion(4)
	require.Empty(t, listRestoredHistory())

	require.NoError(t, s.Reassign(t.Context(), &ringpb.Membership{}, time.Time{}))
	saveVersion(5)
	saveVersion(6)
	require.Len(t, s.scanRetained(), 6)
	require.ElementsMatch(t, []id.Version{{1}, {3}}, listRestoredHistory())
}
