package version

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"
)

// The merge policy trades stored bytes against the fetches of a read; see journal/small-writes.md.
const (
	// maxPatchSources limits the stored blocks that a read of one block of a file needs, besides its base.
	maxPatchSources = 4
	// maxTailPatchSources replaces maxPatchSources for the last block of a file, which appends change most often.
	maxTailPatchSources = 8
	// A block is folded if its new patch would have 1/foldRatio of the bytes that folding stores.
	foldRatio = 2
)

const (
	// maxConcurrentMerges limits the blocks that all editors of a Store assemble at once.
	maxConcurrentMerges = 64
	// backgroundTimeout limits work that no caller's context covers.
	backgroundTimeout = time.Minute
)

// blockWrite stores the writes to one block, either as a patch or by folding the block into a new base.
type blockWrite struct {
	previous   storedBlock
	written    []extent
	blockSize  int64
	maxSources int
	mustFold   bool
}

// selectMerged returns the sources of patches whose bytes go into the new patch block, and the size of that block.
// The zero source stands for the written bytes. At maxSources it merges the smallest source, and then each one that is
// no larger than the merged bytes, so sizes grow geometrically and a byte is copied only a few times.
func (w blockWrite) selectMerged(patches []extent) (merged []fileReference, mergedBytes int64) {
	liveBytes := map[fileReference]int64{}
	for _, x := range patches {
		liveBytes[x.source] += x.length
	}
	merged, mergedBytes = []fileReference{{}}, liveBytes[fileReference{}]
	sources, _ := listSources(patches)
	if len(sources) < w.maxSources {
		return merged, mergedBytes
	}
	slices.SortStableFunc(sources, func(a, b fileReference) int { return cmp.Compare(liveBytes[a], liveBytes[b]) })
	for len(sources) >= w.maxSources || (len(sources) > 0 && liveBytes[sources[0]] <= mergedBytes) {
		merged, mergedBytes, sources = append(merged, sources[0]), mergedBytes+liveBytes[sources[0]], sources[1:]
	}
	return merged, mergedBytes
}

// storeBlockWrite returns the block that results from w. It takes ownership of the written bytes.
func (s *Store) storeBlockWrite(ctx context.Context, putter Putter, w blockWrite) (storedBlock, error) {
	block := storedBlock{w.previous.base, overlayExtents(w.previous.patches, w.written)}
	if !w.mustFold && len(block.patches) <= maxPatchExtents {
		// A new base also changes the nodes of the file tree, which take up to about a sixteenth of a block.
		if merged, mergedBytes := w.selectMerged(block.patches); foldRatio*mergedBytes < block.getLength()+w.blockSize/16 {
			patches, err := s.storePatch(ctx, putter, block.patches, merged)
			return storedBlock{block.base, patches}, err
		}
	}
	extents := block.listExtents()
	if len(extents) != 1 || extents[0].offset != 0 {
		extents = appendRange(nil, extents, 0, block.getLength())
	}
	base, err := s.putExtents(ctx, putter, extents, trimZeros)
	return storedBlock{base: base}, err
}

// storePatch stores the extents of patches whose source is in merged as one block, and returns the resulting patches.
func (s *Store) storePatch(ctx context.Context, putter Putter, patches []extent, merged []fileReference) ([]extent, error) {
	isKept := func(x extent) bool { return !slices.Contains(merged, x.source) }
	source, err := s.putExtents(ctx, putter, slices.DeleteFunc(slices.Clone(patches), isKept), func(data []byte) []byte { return data })
	var result []extent
	var sourceOffset int64
	for position, x := range patches {
		switch {
		case isKept(x):
			result = append(result, x)
			continue
		case position > 0 && !isKept(patches[position-1]) && patches[position-1].getEnd() == x.offset:
			result[len(result)-1].length += x.length
		default:
			result = append(result, extent{offset: x.offset, length: x.length, source: source, sourceOffset: sourceOffset})
		}
		sourceOffset += x.length
	}
	return result, err
}

// putExtents stores what trim leaves of the concatenated bytes of extents as a data block.
func (s *Store) putExtents(ctx context.Context, putter Putter, extents []extent, trim func([]byte) []byte) (fileReference, error) {
	if len(extents) == 1 && extents[0].data != nil {
		return putDataBlock(ctx, putter, trim(extents[0].data))
	}
	ctx, cancel := context.WithTimeout(ctx, backgroundTimeout)
	defer cancel()
	if err := s.merges.Acquire(ctx, 1); err != nil {
		return fileReference{}, err
	}
	defer s.merges.Release(1)
	data, err := s.joinExtents(ctx, extents)
	if err != nil {
		return fileReference{}, err
	}
	return putDataBlock(ctx, putter, trim(data))
}

// trimZeros returns data without its trailing zero bytes.
func trimZeros(data []byte) []byte {
	const stride = 512
	for len(data) >= stride && bytes.Equal(data[len(data)-stride:], zeroBlock[:stride]) {
		data = data[:len(data)-stride]
	}
	return bytes.TrimRight(data, "\x00")
}

// putDataBlock stores data, unless it is empty.
func putDataBlock(ctx context.Context, putter Putter, data []byte) (fileReference, error) {
	dataBytes := int64(len(data))
	switch {
	case dataBytes == 0:
		return fileReference{}, nil
	case bytes.HasPrefix(data, []byte(magicPrefix)):
		data = slices.Concat(appendHeader(nil, escapedDataMagic), data)
	case len(data) < cap(data)/2:
		data = cloneBlock(data) // the Putter accounts for its memory by length
	}
	hash, err := putter.Put(ctx, data)
	return fileReference{hash: hash, dataBytes: dataBytes}, err
}

// cloneBlock returns a copy without spare capacity. Unlike make and copy, it does not zero the memory first.
func cloneBlock(data []byte) []byte { return slices.Clip(bytes.Clone(data)) }
