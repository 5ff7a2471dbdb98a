package state

import (
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// swapKeys moves the first keyCount keys from the preceding variant to variant, with one transaction for each.
func (s *testStore) swapKeys(keyCount int, variant uint32) {
	transactions := make([]*pointer.Transaction, keyCount)
	for key := range transactions {
		transactions[key] = &pointer.Transaction{Swaps: []pointer.Swap{deriveSwap(key, variant)}}
	}
	require.Empty(s.t, s.applyBatch(s.newBatch(transactions...)).Refusals)
}

func (s *testStore) pinCurrentIndex() id.CommitIndex {
	index := s.GetSummary().CommitIndex
	require.Empty(s.t, s.applyBatch(s.newBatch(&pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: "pin", PinnedIndex: index}}})).Refusals)
	return index
}

func (s *testStore) checkVariant(key int, index id.CommitIndex, expectedVariant uint32) bool {
	packed, err := s.ReadAt(index, []id.Identity{deriveIdentity(key)})
	pointers, _ := ringpb.UnpackPointers(packed)
	return assert.NoError(s.t, err) && assert.Equal(s.t, id.Version(derivePseudorandom(key, expectedVariant)), pointers[0].Version, "key %d at index %d", key, index)
}

func TestPruneTakesSeveralSteps(t *testing.T) {
	const keyCount = maxStepKeptRows/2 + 100
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	s.swapKeys(keyCount, 1)
	s.pinCurrentIndex()
	s.swapKeys(keyCount, 2)
	s.expireHistory()
	s.reopen()
	s.swapKeys(keyCount, 3)
	s.expireHistory()
	expected := s.scanRetained()
	require.Equal(t, 2*keyCount, len(expected))

	rowCount, err := s.Prune(t.Context())
	require.NoError(t, err)
	require.Equal(t, keyCount, rowCount)
	s.reopen()
	require.Len(t, s.generations.all, 2, "expected the base and an empty generation")
	require.True(t, slices.Equal(expected, s.scanRetained()))
}

func TestReadsSeeTheBaseWhileItIsReplaced(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	s.swapKeys(1, 1)
	pinnedIndex := s.pinCurrentIndex()
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	defer readers.Wait()
	defer isStopped.Store(true)
	for range 2 {
		readers.Go(func() {
			for isCorrect := true; isCorrect && !isStopped.Load(); {
				isCorrect = s.checkVariant(0, pinnedIndex, 1)
			}
		})
	}
	for round := range uint32(100) {
		s.swapKeys(1, round+2)
		s.expireHistory()
		_, err := s.Prune(t.Context())
		require.NoError(t, err)
	}
}

func TestFormatVersion1Opens(t *testing.T) {
	s := newTestStore(t)
	defer func() { require.NoError(t, s.Close()) }()
	identity := deriveIdentity(0)
	for index := uint64(1); index <= 3; index++ {
		version := derivePseudorandom(0, uint32(index))
		key := binary.BigEndian.AppendUint64(append([]byte("h"), identity[:]...), ^index)
		require.NoError(t, s.database.Set(key, append(binary.BigEndian.AppendUint64(nil, index), version[:]...), pebble.NoSync))
	}
	s.metadata.FormatVersion, s.metadata.CommitIndex = 1, 3
	require.NoError(t, s.database.Set([]byte("m"), encodeMessage(s.metadata), pebble.NoSync))
	s.reopen()

	s.swapKeys(1, 4)
	for variant := range uint32(5) {
		s.checkVariant(0, id.CommitIndex(variant), variant)
	}
	s.expireHistory()
	rowCount, err := s.Prune(t.Context())
	require.NoError(t, err)
	require.Equal(t, 3, rowCount)
	s.reopen()
	s.checkVariant(0, 4, 4)
}

func FuzzDecodeRow(f *testing.F) {
	seed := &linkedRow{historyRow{Pointer: pointer.Pointer{Version: id.Version{1}, Index: 3}}, 2}
	for _, encoded := range []generation{baseGeneration, 1} {
		f.Add(encoded.appendKey(nil, seed.getKey()), encoded.appendValue(nil, seed))
	}
	f.Fuzz(func(t *testing.T, key, value []byte) {
		var row linkedRow
		if row.decode(key, value) == nil {
			require.Less(t, row.previousIndex, row.Index, "following the links would not end")
		}
	})
}
