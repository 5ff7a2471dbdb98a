package mount

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/version"
)

func listRandomEntries(s *statahead, count int) []id.Identity {
	random, identities := rand.NewChaCha8([32]byte{byte(count)}), make([]id.Identity, count)
	for index := range identities {
		_, _ = random.Read(identities[index][:])
		s.recordPage([]version.Entry{{Identity: identities[index]}})
	}
	return identities
}

func TestStataheadLoadsEachBatchOnceInInodeOrder(t *testing.T) {
	var s statahead
	for _, count := range []int{100_000, minStataheadEntryCount} {
		identities := listRandomEntries(&s, count)
		slices.SortFunc(identities, compareInodeNumbers)
		var loaded []id.Identity
		batchCount := 0
		for index, identity := range identities {
			for range 2 { // as a stat and an unlink
				if predicted := s.recordLookup(identity); len(predicted) > 0 {
					loaded, batchCount = append(loaded, predicted...), batchCount+1
				}
			}
			if aheadCount := minOrderedLookupCount + len(loaded) - 1 - index; aheadCount > maxStataheadWindow || aheadCount < 0 {
				t.Fatalf("the loads are %d entries ahead of lookup %d", aheadCount, index)
			}
		}
		require.True(t, slices.Equal(identities[minOrderedLookupCount:], loaded))
		require.Less(t, batchCount, 50+count/500)
	}
}

func TestStataheadLoadsNothingForAnotherOrder(t *testing.T) {
	var s statahead
	for _, identity := range listRandomEntries(&s, 2*minStataheadEntryCount) {
		require.Empty(t, s.recordLookup(identity))
	}
}
