package version

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"unsafe"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	maxPatchLevel = 32
	// maxBlockCount is the number of blocks of the largest file with the smallest blocks.
	maxBlockCount = 1 << (63 - minBlockShift)
	// maxPatchExtents limits the extents of one blockPatch. It is part of the stored format.
	maxPatchExtents = 64
)

// patchNode is an immutable node of the B+ tree that lists a file's patched blocks in index order. It has at least one
// item: patches at level 0, and children otherwise.
type patchNode struct {
	level    uint8
	patches  []blockPatch
	children []patchReference
}

// blockPatch has the extents that override the data block at index.
type blockPatch struct {
	index   int64
	extents []extent
}

// patchReference names a subtree, with its first and last patched block and the total length of its extents.
type patchReference struct {
	blocks    blockRange
	dataBytes int64
	hash      id.Hash
}

func (n *patchNode) getItemCount() int { return len(n.patches) + len(n.children) }

// summarize returns the reference to n, without the hash.
func (n *patchNode) summarize() (reference patchReference) {
	for _, patch := range n.patches {
		reference.blocks = blockRange{n.patches[0].index, patch.index + 1}
		reference.dataBytes += sumExtentLengths(patch.extents)
	}
	for _, child := range n.children {
		reference.blocks = blockRange{n.children[0].blocks.first, child.blocks.end}
		reference.dataBytes += child.dataBytes
	}
	return reference
}

func (n *patchNode) getSizeEstimate() int {
	size := len(n.children) * int(unsafe.Sizeof(patchReference{}))
	for _, patch := range n.patches {
		size += int(unsafe.Sizeof(patch)) + len(patch.extents)*int(unsafe.Sizeof(extent{}))
	}
	return size
}

// appendTo encodes n. A gap is the distance from the end of the previous item or extent, or from 0.
//
//	level 0 | item count | (gap | extent count | (gap | length | source | source offset)...)...
//	level   | item count | (gap | block count | data bytes | hash (32))...                        (uvarints)
//
// The sources of one item are numbered in the order of their first use, which adds the length and hash to the number.
func (n *patchNode) appendTo(buffer []byte) []byte {
	buffer = appendUvarints(buffer, int64(n.level), int64(n.getItemCount()))
	var nextIndex int64
	for _, patch := range n.patches {
		buffer = appendExtents(appendUvarints(buffer, patch.index-nextIndex), patch.extents)
		nextIndex = patch.index + 1
	}
	for _, child := range n.children {
		buffer = appendUvarints(buffer, child.blocks.first-nextIndex, child.blocks.end-child.blocks.first, child.dataBytes)
		buffer, nextIndex = append(buffer, child.hash[:]...), child.blocks.end
	}
	return buffer
}

func appendUvarints(buffer []byte, values ...int64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, uint64(value))
	}
	return buffer
}

func appendExtents(buffer []byte, extents []extent) []byte {
	buffer = appendUvarints(buffer, int64(len(extents)))
	_, sourceIndexes := listSources(extents)
	sourceCount := 0
	for position, x := range extents {
		buffer = appendUvarints(buffer, x.offset-getExtentsEnd(extents[:position]), x.length, int64(sourceIndexes[position]))
		if sourceIndexes[position] == sourceCount {
			buffer = append(appendUvarints(buffer, x.source.dataBytes), x.source.hash[:]...)
			sourceCount++
		}
		buffer = appendUvarints(buffer, x.sourceOffset)
	}
	return buffer
}

// readInteger reads a uvarint that is at least minimum and at most maximum.
func (d *decoder) readInteger(field string, minimum, maximum int64) int64 {
	value := int64(d.readUvarint(field, math.MaxInt64))
	if value < minimum || value > maximum {
		d.fail("%s is %d, expected %d to %d", field, value, minimum, maximum)
		return 0
	}
	return value
}

// readPatchNode reads a node whose patches are all below block index endIndex.
func (d *decoder) readPatchNode(endIndex int64) *patchNode {
	n := &patchNode{level: uint8(d.readUvarint("patch node level", maxPatchLevel))}
	nextIndex, remainingBytes := int64(0), int64(math.MaxInt64)
	for itemCount := d.readInteger("item count", 1, int64(len(d.block))); itemCount > 0 && d.err == nil; itemCount-- {
		first := nextIndex + d.readInteger("block gap", 0, endIndex-nextIndex-1)
		if n.level == 0 {
			n.patches, nextIndex = append(n.patches, blockPatch{first, d.readExtents()}), first+1
			continue
		}
		nextIndex = first + d.readInteger("block count", 1, endIndex-first)
		child := patchReference{blocks: blockRange{first, nextIndex}, dataBytes: d.readInteger("data bytes", 1, remainingBytes)}
		d.readInto(child.hash[:])
		n.children, remainingBytes = append(n.children, child), remainingBytes-child.dataBytes
	}
	return n
}

func (d *decoder) readExtents() []extent {
	const maxBlockSize = 1 << maxBlockShift
	extents := make([]extent, d.readInteger("extent count", 1, maxPatchExtents))
	var sources []fileReference
	for position := range extents {
		x, previousEnd := &extents[position], getExtentsEnd(extents[:position])
		x.offset = previousEnd + d.readInteger("extent gap", 0, maxBlockSize)
		x.length = d.readInteger("extent length", 1, maxBlockSize-x.offset)
		sourceIndex := int(d.readUvarint("source number", uint64(len(sources))))
		if sourceIndex == len(sources) {
			source := fileReference{dataBytes: d.readInteger("source length", 1, maxBlockSize)}
			if d.readInto(source.hash[:]); slices.Contains(sources, source) {
				d.fail("source %s is listed twice", source.hash)
			}
			sources = append(sources, source)
		}
		x.source = sources[sourceIndex]
		x.sourceOffset = d.readInteger("source offset", 0, x.source.dataBytes-x.length)
	}
	return extents
}

// decodePatchNode decodes a node below the top: "PMLP" | format version (2) | node.
func decodePatchNode(block []byte) (*patchNode, error) {
	d := newDecoder(block, patchNodeMagic, "patch node", patchFormatVersion)
	n := d.readPatchNode(maxBlockCount)
	return n, d.finish()
}

func (n *patchNode) encode() []byte {
	return n.appendTo(append([]byte(patchNodeMagic), patchFormatVersion))
}

func (s *Store) putPatchNode(ctx context.Context, putter Putter, n *patchNode) (reference patchReference, err error) {
	reference = n.summarize()
	reference.hash, err = putBlock(ctx, s, putter, n.encode(), decodePatchNode)
	return reference, err
}

// loadPatchNodes returns the children that references name, in a node of parentLevel. It fetches them in parallel.
func (s *Store) loadPatchNodes(ctx context.Context, parentLevel uint8, references ...patchReference) ([]*patchNode, error) {
	hashes := make([]id.Hash, len(references))
	for index, reference := range references {
		hashes[index] = reference.hash
	}
	nodes, err := loadBlocks(ctx, s, hashes, decodePatchNode)
	for index, n := range nodes {
		summary := n.summarize()
		if summary.hash = hashes[index]; n.level != parentLevel-1 || summary != references[index] {
			return nil, errkind.Corrupt.Errorf("patch node %s of level %d does not match its reference in a node of level %d", hashes[index], n.level, parentLevel)
		}
	}
	return nodes, classifyChildError(err)
}
