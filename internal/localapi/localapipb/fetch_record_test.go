package localapipb

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
)

// A base that is later than a file's fetch would let a publish replace a save that its author never saw.
func TestFetchRecordNeverOverstatesAFetch(t *testing.T) {
	directories := []id.Identity{id.NewIdentity(), id.NewIdentity(), id.NewIdentity()}
	rapid.Check(t, func(t *rapid.T) {
		type fileKey struct{ directory, name int }
		record, fetchIndexes := &FetchRecord{}, map[fileKey]uint64{}
		newBase := func(directory int, index uint64) *FetchBase {
			return NewFetchBase(directories[directory], fmt.Sprint(directory), id.CommitIndex(index))
		}
		for range rapid.IntRange(1, 12).Draw(t, "fetch count") {
			directory, index := rapid.IntRange(0, 2).Draw(t, "directory"), rapid.Uint64Range(1, math.MaxInt64).Draw(t, "index")
			base, kind := newBase(directory, index), rapid.SampledFrom([]string{"get", "killed export", "export"}).Draw(t, "kind")
			if kind != "get" {
				record.BeginFetch(base, false)
			}
			firstName := rapid.IntRange(0, 100).Draw(t, "first name")
			for name := range rapid.IntRange(1, 100).Draw(t, "name count") {
				if fetchIndexes[fileKey{directory, firstName + name}] = index; kind == "get" {
					record.SetBase(base.WithName(fmt.Sprint(firstName + name)))
					require.Equal(t, index, record.FindBase(base.WithName(fmt.Sprint(firstName+name))).CommitIndex)
				}
				record.AddOwnCommit(math.MaxInt64)
			}
			if kind == "export" {
				record.SetBase(base)
				for key := range fetchIndexes {
					if key.directory == directory {
						fetchIndexes[key] = index
					}
				}
			}
			for key, fetchIndex := range fetchIndexes {
				found := record.FindBase(newBase(key.directory, 0).WithName(fmt.Sprint(key.name)))
				require.NotNil(t, found)
				require.LessOrEqual(t, found.CommitIndex, fetchIndex)
			}
			require.Less(t, record.SizeVT(), 3900)
		}
	})
}
