package state

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

func TestTableAgreesWithAMap(t *testing.T) {
	for _, keyCount := range []int{7, 100, 100_000} { // the last makes the shard leave the heap
		var table pointerTable
		expected, random := map[id.Identity]pointer.Pointer{}, rand.New(rand.NewPCG(1, 1))
		for step := range 300_000 {
			key := random.IntN(keyCount)
			identity := id.Identity{255, byte(key), byte(key >> 8), byte(key >> 16)}
			if actual := table.get(identity); actual != expected[identity] {
				t.Fatalf("step %d of %d keys: got %+v, expected %+v", step, keyCount, actual, expected[identity])
			} else if actual.Index != 0 && random.IntN(2) == 0 {
				table.remove(identity)
				delete(expected, identity)
			} else {
				expected[identity] = pointer.Pointer{Index: id.CommitIndex(step + 1)}
				table.put(historyRow{identity, expected[identity]})
			}
		}
		require.Equal(t, len(expected), table.countRows())
		require.Equal(t, keyCount == 100_000, table[255].mapping != nil)
		table.release()
	}
}

func TestClosedStoreAnswersNoRead(t *testing.T) {
	s := newTestStore(t)
	require.NoError(t, s.Close())
	_, _, err := s.Read([]id.Identity{{}})
	require.ErrorIs(t, err, errkind.Unavailable)
}
