package delta

import (
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// maxBaseCount limits the local blocks that are read for one block.
const maxBaseCount = 8

// Builder assembles one block. It is not safe for concurrent use.
type Builder struct {
	block     []byte // nil until GetBlock, since a chunk list without a match needs none
	blockSize int
	chunks    []pendingChunk
}

type pendingChunk struct {
	chunk
	// missing is the part that has no bytes yet. Until the chunk is verified, the bytes around it are a guess.
	missing    Range
	isVerified bool
}

// NewBuilder returns a builder for the block that encodedChunkList describes.
func NewBuilder(encodedChunkList []byte) (*Builder, error) {
	chunks, blockSize, err := decodeChunkList(encodedChunkList)
	if err != nil {
		return nil, err
	}
	b := &Builder{blockSize: blockSize, chunks: make([]pendingChunk, len(chunks))}
	for index, c := range chunks {
		b.chunks[index] = pendingChunk{chunk: c, missing: c.Range}
	}
	return b, nil
}

// CopyFromBases copies what the blocks of index share with this one. readBlock returns nil for a block that is gone.
func (b *Builder) CopyFromBases(index *Index, readBlock func(id.Hash) []byte) {
	bases := map[id.Hash][]byte{}
	for chunkIndex := range b.chunks {
		c := &b.chunks[chunkIndex]
		if c.isVerified {
			continue
		}
		hash, offset, isFound := index.findChunk(c.id)
		if _, isRead := bases[hash]; isFound && !isRead && len(bases) < maxBaseCount {
			bases[hash] = readBlock(hash)
		}
		base, shift := bases[hash], offset-c.Start
		if c.End+shift > len(base) || !b.copyChunk(chunkIndex, base, shift) {
			continue
		}
		for _, step := range []int{-1, 1} {
			for next := chunkIndex + step; next >= 0 && next < len(b.chunks) && b.copyChunk(next, base, shift); {
				next += step
			}
		}
	}
}

// copyChunk reports whether it has found all of a chunk in base, shift bytes from its own offset. Of a chunk that crosses
// an end of base, it copies the part inside as a guess.
func (b *Builder) copyChunk(index int, base []byte, shift int) bool {
	c := &b.chunks[index]
	start, end := max(c.Start, -shift), min(c.End, len(base)-shift)
	if c.isVerified || start >= end {
		return false
	}
	data, isWhole := base[start+shift:end+shift], end-start == c.id.getSize()
	if isWhole && newChunkID(data) != c.id {
		return false
	}
	if copy(b.GetBlock()[start:], data); start == c.Start {
		c.missing.Start = max(c.missing.Start, end)
	} else {
		c.missing.End = min(c.missing.End, start)
	}
	if c.isVerified = isWhole; !isWhole && c.missing.Start >= c.missing.End {
		b.verifyChunk(c)
	}
	return isWhole
}

// verifyChunk discards the bytes of c, which has no missing part, unless they match its ID.
func (b *Builder) verifyChunk(c *pendingChunk) {
	c.isVerified, c.missing = newChunkID(b.block[c.Start:c.End]) == c.id, c.Range
}

// ListMissing returns the ranges that Fill takes. There is none once the block is complete.
func (b *Builder) ListMissing() (ranges []Range) {
	for _, c := range b.chunks {
		switch last := len(ranges) - 1; {
		case c.isVerified:
		case last >= 0 && ranges[last].End == c.missing.Start:
			ranges[last].End = c.missing.End
		default:
			ranges = append(ranges, c.missing)
		}
	}
	return ranges
}

// CountMissingBytes returns the total size of ListMissing.
func (b *Builder) CountMissingBytes() (byteCount int) {
	for _, r := range b.ListMissing() {
		byteCount += r.End - r.Start
	}
	return byteCount
}

// HasMatch reports whether fewer bytes than the whole block are missing.
func (b *Builder) HasMatch() bool { return b.CountMissingBytes() < b.blockSize }

// Fill adds data, the bytes of ListMissing. A chunk that was in part a wrong guess is then missing as a whole.
func (b *Builder) Fill(data []byte) error {
	if expected := b.CountMissingBytes(); len(data) != expected {
		return errkind.Invalid.Errorf("received %d bytes for ranges of %d", len(data), expected)
	}
	for index := range b.chunks {
		if c := &b.chunks[index]; !c.isVerified {
			data = data[copy(b.GetBlock()[c.missing.Start:c.missing.End], data):]
			b.verifyChunk(c)
		}
	}
	return nil
}

// GetBlock returns the block, whose missing ranges have arbitrary bytes.
func (b *Builder) GetBlock() []byte {
	if b.block == nil {
		b.block = make([]byte, b.blockSize)
	}
	return b.block
}
