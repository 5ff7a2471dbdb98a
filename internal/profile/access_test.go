package profile

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/profile/profilepb"
	"github.com/pumalo/pumalo/internal/version"
)

var GetKey = getKey

func drawAccesses(t *rapid.T) []Access {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Access {
		access := Access{Path: "/" + rapid.StringMatching(`[ab/\xff]{0,4}`).Draw(t, "path"), IsDirectory: rapid.Bool().Draw(t, "isDirectory"), Identity: id.Identity{rapid.Byte().Draw(t, "identity")}}
		access.IsWhole = rapid.Bool().Draw(t, "isWhole")
		for _, page := range rapid.SliceOfN(rapid.Int64Range(0, 5), 0, 4).Draw(t, "pages") {
			access.addRange(Range{page * pageSize, pageSize})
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
	seed, err := (&profilepb.ReportRequest{Accesses: encodeAccesses([]Access{{Path: "/a/b", Ranges: []Range{{0, pageSize}}}, {Path: "/a/c"}})}).MarshalVT()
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

func TestWholeFileIsOfferedWithoutRangesUntilATaskReadsParts(t *testing.T) {
	var stored storedProfile
	whole := Access{Path: "/a", Identity: id.Identity{1}, IsWhole: true}
	parts := Access{Path: "/a", Identity: id.Identity{1}, Ranges: []Range{{0, pageSize}}}
	for index, step := range []struct{ reported, expected Access }{
		{parts, parts},
		{whole, whole},
		{Access{Path: "/a", Identity: id.Identity{1}}, whole}, // The kernel had cached the file.
		{parts, parts},
	} {
		stored.addReport([]Access{step.reported}, true)
		require.Equal(t, []Access{step.expected}, stored.getPage(0).accesses, "report %d", index)
	}
}

func TestRecorderMarksOnlyLargeFilesAsWhole(t *testing.T) {
	for _, c := range []struct {
		size, readBytes int64
		isWhole         bool
	}{{version.BlockSize, version.BlockSize, false}, {1 << 20, 1 << 20, true}, {64 << 20, 56 << 20, true}, {64 << 20, 32 << 20, false}} {
		access := &tracedAccess{trace: &trace{}, size: c.size}
		recorder := &Recorder{files: map[id.Identity]*tracedAccess{{1}: access}}
		for offset := int64(0); offset < c.readBytes; offset += 128 << 10 {
			recorder.RecordRead(id.Identity{1}, offset, 128<<10)
		}
		require.Equal(t, c.isWhole, access.IsWhole, "%+v", c)
		require.Equal(t, c.isWhole, len(access.Ranges) == 0, "%+v", c)
	}
}

func TestTaskFollowsOnlyAProfileThatBeginsInItsSubdirectory(t *testing.T) {
	var scan page
	for index := range 3 * windowFileCount {
		scan.accesses = append(scan.accesses, Access{Path: fmt.Sprintf("/shots/sh%d0/%d", index/windowFileCount, index)})
	}
	for entered, expected := range map[string]bool{
		"": true, "/library /library/trees": true, "/shots/sh00": true, "/shots/sh20 /shots/sh00": true,
		"/shots/sh20": false, "/shots/sh0": false, "/shots/new /shots/new/sh00": false,
	} {
		task := &trace{firstIndexes: map[string]int{"": 0, "/shots": 0}}
		for directory := range strings.FieldsSeq(entered) {
			task.firstIndexes[directory] = 0
		}
		require.Equal(t, expected, task.mayFollow("/shots", scan), "entered %q", entered)
	}
}

func TestSequentialRangesMergeIntoWholeBlocks(t *testing.T) {
	const half, block = version.BlockSize / 2, version.BlockSize
	for name, c := range map[string]struct{ ranges, expected []Range }{
		"reordered halves":   {[]Range{{block + half, half}, {block, half}}, []Range{{block, block}}},
		"unfinished reader":  {[]Range{{0, half}, {half, half}, {block, half}}, []Range{{0, 2 * block}}},
		"overlapping ranges": {[]Range{{block, half}, {block + pageSize, pageSize}}, []Range{{block, half}}},
		"header and tile":    {[]Range{{half, pageSize}, {0, pageSize}}, []Range{{0, pageSize}, {half, pageSize}}},
	} {
		require.Equal(t, c.expected, mergeRanges(c.ranges), name)
	}
}
