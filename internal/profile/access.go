package profile

import (
	"slices"
	"strings"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/profile/profilepb"
	"github.com/pumalo/pumalo/internal/readahead"
)

const (
	pageSize      = 4096
	maxPathLength = 4096
	// maxAccessCount bounds a task's trace, a profile and a message.
	maxAccessCount = 1 << 17
	// The rest of a file that is read beyond these limits is left to readahead.
	maxRangesPerFile = 256
	maxBytesPerFile  = 4 << 20
	maxOffset        = 1 << 62
	// Smaller files keep their ranges, which a view's filler reads.
	minWholeFileSize = 1 << 20
	// maxDecodedPathBytes bounds what the shared prefixes of one message expand to.
	maxDecodedPathBytes = 32 << 20
)

// Range is whole pages of a file.
type Range = readahead.Range

// Access is a name that a task looked up.
type Access struct {
	// Path is from the tree's root.
	Path string
	// Identity is what the name was, or zero if it was unused. It may be outdated.
	Identity    id.Identity
	IsDirectory bool
	// IsWhole is set, in place of Ranges, for a file above minWholeFileSize that the task has read whole.
	IsWhole bool
	Ranges  []Range
	// VaryingBytes is set in what a profile offers. The last task has read them in tiles that the profile did not have.
	VaryingBytes int64
}

// addRange reports whether added was new, and within the limits.
func (a *Access) addRange(added Range) bool {
	if len(a.Ranges) >= maxRangesPerFile || a.countBytes()+added.Length > maxBytesPerFile || slices.Contains(a.Ranges, added) {
		return false
	}
	a.Ranges = append(a.Ranges, added)
	return true
}

func (a *Access) countBytes() (byteCount int64) {
	for _, r := range a.Ranges {
		byteCount += r.Length
	}
	return byteCount
}

// countNewTileBytes returns the bytes of those ranges that are not in known, and do not continue the start of the file.
func countNewTileBytes(ranges, known []Range) (byteCount int64) {
	var prefixLength int64
	if merged := readahead.MergeRanges(ranges); len(merged) > 0 && merged[0].Offset == 0 {
		prefixLength = merged[0].Length
	}
	for _, r := range ranges {
		if r.Offset >= prefixLength && !slices.Contains(known, r) {
			byteCount += r.Length
		}
	}
	return byteCount
}

// mergeRanges joins adjacent ranges, because a block that arrives in slices is hashed and copied again.
func mergeRanges(ranges []Range) []Range {
	merged := readahead.MergeRanges(ranges)
	if len(merged) > 0 {
		merged[0] = readahead.ExtendToBlock(merged[0])
	}
	return merged
}

// splitPath returns the directory of path, which is empty for the root, and the last name.
func splitPath(path string) (directory, name string) {
	index := strings.LastIndexByte(path, '/')
	return path[:max(index, 0)], path[index+1:]
}

// isWithin reports whether path is directory or below it.
func isWithin(path, directory string) bool {
	return strings.HasPrefix(path, directory) && (len(path) == len(directory) || path[len(directory)] == '/')
}

func encodeAccesses(accesses []Access) []*profilepb.Access {
	encoded, messages, previous := make([]*profilepb.Access, len(accesses)), make([]profilepb.Access, len(accesses)), ""
	for index := range accesses {
		access, message := &accesses[index], &messages[index]
		sharedLength := 0
		for sharedLength < min(len(previous), len(access.Path)) && previous[sharedLength] == access.Path[sharedLength] {
			sharedLength++
		}
		message.SharedLength, message.Suffix, message.IsDirectory = uint32(sharedLength), []byte(access.Path[sharedLength:]), access.IsDirectory
		message.VaryingPages = uint32(access.VaryingBytes / pageSize)
		if message.IsWhole = access.IsWhole; !access.Identity.IsZero() {
			message.Identity = access.Identity[:]
		}
		for _, r := range access.Ranges {
			message.Ranges = append(message.Ranges, uint64(r.Offset/pageSize), uint64(r.Length/pageSize))
		}
		encoded[index], previous = message, access.Path
	}
	return encoded
}

// decodeAccesses returns accesses that do not alias messages. It drops the ranges that exceed a file's limits.
func decodeAccesses(messages []*profilepb.Access) ([]Access, error) {
	if len(messages) > maxAccessCount {
		return nil, errkind.TooLarge.Errorf("a profile has %d accesses; the limit is %d", len(messages), maxAccessCount)
	}
	accesses, previous, pathBytes := make([]Access, len(messages)), "", 0
	for index, message := range messages {
		access := &accesses[index]
		if int(message.SharedLength) > len(previous) || len(message.Ranges)%2 != 0 || (len(message.Identity) != 0 && len(message.Identity) != len(access.Identity)) {
			return nil, errkind.Invalid.Errorf("access %d of a profile has a wrong shared length, identity or number of range values", index)
		}
		access.Path, access.IsDirectory = previous[:message.SharedLength]+string(message.Suffix), message.IsDirectory
		if pathBytes += len(access.Path); !strings.HasPrefix(access.Path, "/") || len(access.Path) > maxPathLength || pathBytes > maxDecodedPathBytes {
			return nil, errkind.Invalid.Errorf("the path of access %d of a profile is not absolute, or is too long", index)
		}
		copy(access.Identity[:], message.Identity)
		access.IsWhole, access.VaryingBytes = message.IsWhole, min(int64(message.VaryingPages)*pageSize, maxBytesPerFile)
		for pair := range slices.Chunk(message.Ranges[:min(len(message.Ranges), 2*maxRangesPerFile)], 2) {
			if pair[0] < maxOffset/pageSize && pair[1] > 0 && pair[1] <= maxBytesPerFile/pageSize {
				access.addRange(Range{Offset: int64(pair[0]) * pageSize, Length: int64(pair[1]) * pageSize})
			}
		}
		previous = access.Path
	}
	return accesses, nil
}
