package version

import (
	"context"
	"slices"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
)

// extent places bytes within one block of a file. They are a range of the stored block source, or else data.
// A list of extents is in offset order and has no overlaps; its gaps are zeros.
type extent struct {
	offset, length int64
	source         fileReference
	sourceOffset   int64
	data           []byte
}

func newDataExtent(offset int64, data []byte) extent {
	return extent{offset: offset, length: int64(len(data)), data: data}
}

func (x extent) getEnd() int64 { return x.offset + x.length }

// clip returns the part of x from offset up to end. Its length is not positive if there is none.
func (x extent) clip(offset, end int64) extent {
	skipped := max(offset-x.offset, 0)
	x.offset, x.length = x.offset+skipped, min(x.getEnd(), end)-x.offset-skipped
	if x.data == nil {
		x.sourceOffset += skipped
	} else if x.length > 0 {
		x.data = x.data[skipped : skipped+x.length]
	}
	return x
}

func getExtentsEnd(extents []extent) int64 {
	if len(extents) == 0 {
		return 0
	}
	return extents[len(extents)-1].getEnd()
}

func sumExtentLengths(extents []extent) (total int64) {
	for index := range extents {
		total += extents[index].length
	}
	return total
}

// overlayExtents returns upper, and the parts of lower that it does not cover. The result may alias either list.
func overlayExtents(lower, upper []extent) []extent {
	if len(lower) == 0 {
		return upper
	} else if len(upper) == 0 {
		return lower
	}
	result := make([]extent, 0, len(lower)+2*len(upper))
	for _, x := range lower {
		for len(upper) > 0 && upper[0].offset < x.getEnd() {
			if visible := x.clip(getExtentsEnd(result), upper[0].offset); visible.length > 0 {
				result = append(result, visible)
			}
			result, upper = append(result, upper[0]), upper[1:]
		}
		if visible := x.clip(getExtentsEnd(result), x.getEnd()); visible.length > 0 {
			result = append(result, visible)
		}
	}
	return append(result, upper...)
}

// appendRange appends the extents that cover all of a range of one block, with zeros for the gaps.
func appendRange(result, extents []extent, offset, end int64) []extent {
	for _, x := range extents {
		if x = x.clip(offset, end); x.length <= 0 {
			continue
		}
		if offset < x.offset {
			result = append(result, newDataExtent(offset, zeroBlock[:x.offset-offset]))
		}
		result, offset = append(result, x), x.getEnd()
	}
	if offset < end {
		result = append(result, newDataExtent(offset, zeroBlock[:end-offset]))
	}
	return result
}

// listSources returns the distinct stored blocks of extents, and the index among them of each extent's source.
func listSources(extents []extent) (sources []fileReference, sourceIndexes []int) {
	sourceIndexes = make([]int, len(extents))
	indexBySource := map[fileReference]int{}
	for position, x := range extents {
		index, isListed := indexBySource[x.source]
		if !isListed && x.data == nil {
			index, sources = len(sources), append(sources, x.source)
			indexBySource[x.source] = index
		}
		sourceIndexes[position] = index
	}
	return sources, sourceIndexes
}

// listRequests is listSources, with the leaves of each source that extents use.
func listRequests(extents []extent) (requests []blockslice.Request, requestIndexes []int) {
	sources, requestIndexes := listSources(extents)
	requests = make([]blockslice.Request, len(sources))
	for position, x := range extents {
		if x.data == nil {
			request := &requests[requestIndexes[position]]
			request.Hash, request.BlockSize = x.source.hash, int(x.source.dataBytes)
			request.Leaves |= blockslice.GetLeaves(int(x.sourceOffset), int(x.length))
		}
	}
	return requests, requestIndexes
}

// readExtents returns the bytes of each extent, which are shared and valid for the duration of scope. It fetches their
// leaves in parallel.
func (s *Store) readExtents(ctx context.Context, extents []extent, scope *blockbuffer.Scope) ([][]byte, error) {
	requests, requestIndexes := listRequests(extents)
	sources, err := s.getter.GetSlices(ctx, requests, scope)
	if err != nil {
		return nil, classifyChildError(err)
	}
	data := make([][]byte, len(extents))
	for position, x := range extents {
		if data[position] = x.data; x.data != nil {
			continue
		}
		// An escaped block is longer than requested, so it arrives whole.
		source := sources[requestIndexes[position]]
		if source.IsWhole() && hasMagic(source.Data, escapedDataMagic) {
			source = blockslice.NewWhole(source.Data[headerSize:])
		}
		if int64(source.BlockSize) != x.source.dataBytes {
			return nil, errkind.Corrupt.Errorf("data block %s has %d bytes, expected %d", x.source.hash, source.BlockSize, x.source.dataBytes)
		}
		data[position] = source.GetBytes(int(x.sourceOffset), int(x.length))
	}
	return data, nil
}

// joinExtents returns the bytes of extents in one new buffer.
func (s *Store) joinExtents(ctx context.Context, extents []extent) ([]byte, error) {
	var scope blockbuffer.Scope
	defer scope.Close()
	data, err := s.readExtents(ctx, extents, &scope)
	return slices.Concat(data...), err
}
