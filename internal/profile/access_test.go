package profile

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/profile/profilepb"
)

var GetKey = getKey

// IsEstablished reports whether a task has reported to the profile of directory.
func (r *Recorder) IsEstablished(directory string) bool {
	first, _, err := r.service.findProfile(directory)
	return err == nil && first.isEstablished
}

// Prefetch loads accesses as if an established profile offered them.
func (r *Recorder) Prefetch(accesses []Access) { r.newPrefetcher(0).start(accesses, true) }

func drawAccesses(t *rapid.T) []Access {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Access {
		access := Access{Path: "/" + rapid.StringMatching(`[ab/\xff]{0,4}`).Draw(t, "path"), IsDirectory: rapid.Bool().Draw(t, "isDirectory"), Identity: id.Identity{rapid.Byte().Draw(t, "identity")}}
		access.IsWhole = rapid.Bool().Draw(t, "isWhole")
		access.VaryingBytes = pageSize * rapid.Int64Range(0, 5).Draw(t, "varyingPageCount")
		for _, page := range rapid.SliceOfN(rapid.Int64Range(0, 5), 0, 4).Draw(t, "pages") {
			access.addRange(Range{Offset: page * pageSize, Length: pageSize})
		}
		return access
	}), 1, 20).Draw(t, "accesses")
}

func TestAccessesSurviveEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		accesses := drawAccesses(t)
		decoded, err := decodeAccesses(encodeAccesses(accesses))
		require.NoError(t, err)
		require.Equal(t, accesses, decoded)
	})
}

// Whatever a profile has held, a few equal reports make it offer exactly their names.
func TestProfileConvergesToRepeatedReports(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var stored storedProfile
		for count := range rapid.IntRange(0, 6).Draw(t, "count") {
			if rapid.Bool().Draw(t, "isLive") {
				stored.addLive(drawAccesses(t), uint32(count))
			} else {
				stored.addReport(drawAccesses(t), rapid.Bool().Draw(t, "isComplete"))
			}
		}
		repeated, expected, actual := drawAccesses(t), map[string]bool{}, map[string]bool{}
		for range maxScore - 1 {
			stored.addReport(repeated, true)
		}
		for _, access := range repeated {
			expected[access.Path] = true
		}
		size := accessOverheadBytes
		for _, entry := range stored.entries {
			size += entry.getSize()
		}
		for _, access := range stored.getPage(0).accesses {
			actual[access.Path] = true
		}
		require.Equal(t, expected, actual)
		require.Equal(t, size, stored.getSize())
	})
}

func FuzzDecodeAccesses(f *testing.F) {
	seed, err := (&profilepb.ReportRequest{Accesses: encodeAccesses([]Access{{Path: "/a/b", Ranges: []Range{{Length: pageSize}}}, {Path: "/a/c"}})}).MarshalVT()
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var request profilepb.ReportRequest
		if request.UnmarshalVT(data) != nil {
			return
		}
		accesses, _ := decodeAccesses(request.Accesses)
		for _, access := range accesses {
			require.True(t, strings.HasPrefix(access.Path, "/") && access.countBytes() <= maxBytesPerFile)
			for _, r := range access.Ranges {
				require.True(t, r.Offset >= 0 && r.Length > 0 && r.Offset+r.Length > 0)
			}
		}
	})
}

func TestProfileOffersTheBytesOfTilesThatVary(t *testing.T) {
	var p storedProfile
	header, secondHeader := Range{Offset: 0, Length: pageSize}, Range{Offset: pageSize, Length: pageSize}
	newTile := func(page int64) Range { return Range{Offset: page * pageSize, Length: 2 * pageSize} }
	for index, step := range []struct {
		ranges            []Range
		expectedPageCount int64
	}{
		{[]Range{header, secondHeader, newTile(10), newTile(20)}, 4},
		{[]Range{header, newTile(10), newTile(30)}, 2},
		{[]Range{header, newTile(10), newTile(30)}, 0},
	} {
		p.addReport([]Access{{Path: "/texture", Ranges: step.ranges}}, true)
		require.Equal(t, step.expectedPageCount*pageSize, p.getPage(0).accesses[0].VaryingBytes, "report %d", index)
	}
}

func TestWholeFilesThatVaryBetweenTasksAreOfferedOnlyByName(t *testing.T) {
	var p storedProfile
	for index, step := range []struct{ readNames, expectedWholeNames string }{
		{"sabc", "sabc"},
		{"sabc", "sabc"},
		{"sade", "sa"},
		{"sde", "s"},
		{"sde", "sade"},
		{"sde", "sde"},
		{"sdef", "sde"},
		{"sdef", "sdef"},
	} {
		var accesses []Access
		for _, name := range step.readNames {
			accesses = append(accesses, Access{Path: string(name), IsWhole: true})
		}
		p.addReport(accesses, true)
		wholeNames := ""
		for _, access := range p.getPage(0).accesses {
			if access.IsWhole {
				wholeNames += access.Path
			}
		}
		require.Equal(t, step.expectedWholeNames, wholeNames, "report %d", index)
	}
}
