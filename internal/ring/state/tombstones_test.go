package state

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

func TestTombstonesHideAnIdentityAndItsVersions(t *testing.T) {
	s := newTestStore(t)
	commit := func(transaction pointer.Transaction) (isCommitted bool) {
		return len(s.applyBatch(s.newBatch(&transaction)).Refusals) == 0
	}
	commitWrite := func(write pointer.RecordWrite) bool {
		return commit(pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
	}
	purged, kept, purgedVersion, keptVersion := id.Identity{1}, id.Identity{2}, id.Version{3}, id.Version{4}
	tombstones := pointer.RecordWrite{
		Key: pointer.TombstoneKeyPrefix + "1", Value: pointer.EncodeTombstones([]pointer.Tombstone{pointer.GetVersionTombstone(purgedVersion), pointer.Tombstone(purged)}),
	}
	require.True(t, commit(pointer.Transaction{Swaps: []pointer.Swap{{Identity: purged, New: purgedVersion}, {Identity: kept, New: keptVersion}}}))
	index := s.GetSummary().CommitIndex
	require.True(t, commitWrite(pointer.RecordWrite{Key: "earlier", PinnedIndex: index, PinnedVersions: []id.Version{purgedVersion}}))
	require.False(t, commitWrite(tombstones), "the identity has a current version")
	require.True(t, commit(pointer.Transaction{Swaps: []pointer.Swap{{Identity: purged, Expected: purgedVersion}}}))
	require.False(t, commitWrite(pointer.RecordWrite{Key: tombstones.Key, Value: tombstones.Value[:20]}), "the value is cut short")
	require.True(t, commitWrite(tombstones))
	require.True(t, commitWrite(pointer.RecordWrite{Key: "later", PinnedVersions: []id.Version{purgedVersion}}))

	for range 2 {
		require.False(t, commitWrite(pointer.RecordWrite{Action: pointer.DeleteRecord, Key: tombstones.Key, ExpectedRevision: pointer.AnyRevision}))
		require.False(t, commit(pointer.Transaction{SourceIdentities: []id.Identity{kept, purged}}))
		require.True(t, commit(pointer.Transaction{SourceIdentities: []id.Identity{kept}}))
		packed, err := s.ReadAt(index, []id.Identity{purged, kept})
		require.NoError(t, err)
		pointers, err := ringpb.UnpackPointers(packed)
		require.NoError(t, err)
		require.Equal(t, pointer.Purged, pointers[0])
		require.Equal(t, keptVersion, pointers[1].Version)
		packed, err = s.ReadHistory(purged, index, 10)
		require.NoError(t, err)
		require.Empty(t, packed)
		require.Equal(t, []id.Version{keptVersion}, s.scanRetained())
		s.reopen()
	}
	require.NoError(t, s.Close())
}
