package bucket

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
)

func TestEachHashIsInOneChildOfItsBucket(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		layout := NewLayout(rapid.IntRange(1, MaxBits).Draw(t, "bits"))
		hash := id.Hash(rapid.SliceOfN(rapid.Byte(), 32, 32).Draw(t, "hash"))
		containingCount := 0
		for index := range ChildCount {
			first, last := layout.GetRange(layout.GetBucket(hash)).GetChild(index).GetBounds()
			if bytes.Compare(first[:], hash[:]) <= 0 && bytes.Compare(hash[:], last[:]) <= 0 {
				containingCount++
			}
		}
		require.Equal(t, 1, containingCount)
	})
}
