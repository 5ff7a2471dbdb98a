package version

import (
	"context"
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// BlockSize is the data block size of new files. Each file records its own.
	BlockSize = 1 << defaultBlockShift

	defaultBlockShift = 18
	minBlockShift     = 12
	maxBlockShift     = 22

	fanoutShift  = 8
	fanout       = 1 << fanoutShift
	maxFileLevel = (63 - minBlockShift - 1) / fanoutShift
)

// fileTree is a radix tree over block indexes, with the least height that covers the file's size. A data block is
// stored without its trailing zero bytes, and a block or subtree of zeros is a hole, so equal bytes give equal trees
// and extending a file stores no data.
//
// Patches override ranges of those blocks. With them, top may have one more level, which moves the former top node out
// of the root, and the tree depends on the history of the writes.
type fileTree struct {
	blockShift uint8
	top        *fileNode
	patches    *patchNode // the top node; nil without patches
}

// fileNode is immutable. Its children are data blocks at level 0, and nodes of the next lower level otherwise.
type fileNode struct {
	level    uint8
	children []fileReference // indexed by slot, without trailing holes
}

// fileReference names a data block or a subtree. The zero value is a hole.
type fileReference struct {
	hash      id.Hash
	dataBytes int64 // the total length of the data blocks
}

func (r fileReference) isHole() bool { return r.dataBytes == 0 }

// blockRange is the block indexes from first up to, but not including, end.
type blockRange struct{ first, end int64 }

func (r blockRange) contains(index int64) bool { return r.first <= index && index < r.end }

func (r blockRange) overlaps(other blockRange) bool {
	return max(r.first, other.first) < min(r.end, other.end)
}

func (t *fileTree) getBlockSize() int64 { return 1 << t.blockShift }

// getBlockRange returns the blocks that contain the bytes from offset up to end, for offset < end.
func (t *fileTree) getBlockRange(offset, end int64) blockRange {
	return blockRange{offset >> t.blockShift, (end-1)>>t.blockShift + 1}
}

// getTopLevel returns the level of the top node of a file that has size bytes.
func getTopLevel(size int64, blockShift uint8) uint8 {
	lastBlock := uint64(max(size-1, 0) >> blockShift)
	return uint8((bits.Len64(lastBlock|1) - 1) / fanoutShift)
}

// getChildSpan returns the number of block indexes that each child covers.
func (n *fileNode) getChildSpan() int64 { return 1 << (fanoutShift * n.level) }

// getChild returns the reference in slot, which is a hole past the last child.
func (n *fileNode) getChild(slot int) fileReference {
	if slot >= len(n.children) {
		return fileReference{}
	}
	return n.children[slot]
}

func (n *fileNode) getDataBytes() int64 {
	var total int64
	for _, child := range n.children {
		total += child.dataBytes
	}
	return total
}

func (n *fileNode) getSizeEstimate() int {
	return len(n.children) * int(unsafe.Sizeof(fileReference{}))
}

// appendTo encodes n, leaving out the holes:
//
//	level | child count | (slot | data bytes | hash (32))...          (uvarints; slots ascend)
func (n *fileNode) appendTo(buffer []byte) []byte {
	var childCount uint64
	for _, child := range n.children {
		if !child.isHole() {
			childCount++
		}
	}
	buffer = binary.AppendUvarint(append(buffer, n.level), childCount)
	for slot, child := range n.children {
		if !child.isHole() {
			buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(slot)), uint64(child.dataBytes))
			buffer = append(buffer, child.hash[:]...)
		}
	}
	return buffer
}

func (d *decoder) readFileNode() *fileNode {
	n := &fileNode{level: uint8(d.readUvarint("file node level", maxFileLevel))}
	childCount := d.readUvarint("child count", fanout)
	n.children = make([]fileReference, 0, childCount)
	remainingBytes := uint64(math.MaxInt64)
	for range childCount {
		slot := int(d.readUvarint("slot", fanout-1))
		child := fileReference{dataBytes: int64(d.readUvarint("data bytes", remainingBytes))}
		d.readInto(child.hash[:])
		if slot < len(n.children) || child.isHole() {
			d.fail("child in slot %d is out of order or empty", slot)
			break
		}
		remainingBytes -= uint64(child.dataBytes)
		n.children = append(append(n.children, make([]fileReference, slot-len(n.children))...), child)
	}
	return n
}

func (d *decoder) readFileTree(size int64, hasPatches bool) *fileTree {
	t := &fileTree{blockShift: uint8(d.readInteger("block shift", minBlockShift, maxBlockShift)), top: d.readFileNode()}
	lastIndex, level := (size-1)>>t.blockShift, getTopLevel(size, t.blockShift)
	if (t.top.level != level && (!hasPatches || t.top.level != level+1)) || int64(len(t.top.children)-1)*t.top.getChildSpan() > lastIndex {
		d.fail("top node of level %d with %d slots does not match size %d", t.top.level, len(t.top.children), size)
	}
	if hasPatches {
		t.patches = d.readPatchNode(lastIndex + 1)
	}
	return t
}

// decodeFileNode decodes a node below the top: "PMLF" | format version (1) | node.
func decodeFileNode(block []byte) (*fileNode, error) {
	d := newDecoder(block, fileNodeMagic, "file node", formatVersion)
	n := d.readFileNode()
	if len(n.children) == 0 {
		d.fail("node has no children")
	}
	return n, d.finish()
}

// putFileNode stores n, unless it is a hole.
func (s *Store) putFileNode(ctx context.Context, putter Putter, n *fileNode) (fileReference, error) {
	if len(n.children) == 0 {
		return fileReference{}, nil
	}
	block := n.appendTo(appendHeader(make([]byte, 0, 2*headerSize+n.getSizeEstimate()), fileNodeMagic))
	hash, err := putBlock(ctx, s, putter, block, decodeFileNode)
	return fileReference{hash: hash, dataBytes: n.getDataBytes()}, err
}

// loadFileChild returns the node in a slot of parent, whose level is not 0. A hole gives an empty node.
func (s *Store) loadFileChild(ctx context.Context, parent *fileNode, slot int) (*fileNode, error) {
	if parent.getChild(slot).isHole() {
		return &fileNode{level: parent.level - 1}, nil
	}
	hash := parent.children[slot].hash
	n, err := loadBlock(ctx, s, hash, decodeFileNode)
	if err == nil && n.level != parent.level-1 {
		return nil, errkind.Corrupt.Errorf("file node %s has level %d, expected %d", hash, n.level, parent.level-1)
	}
	return n, classifyChildError(err)
}

// visitDataBlocks calls visit, in order, for each data block in blocks below n, whose first block index is base.
// It skips holes, and stops at the first error.
func (s *Store) visitDataBlocks(ctx context.Context, n *fileNode, base int64, blocks blockRange, visit func(index int64, block fileReference) error) error {
	span := n.getChildSpan()
	for slot := max(blocks.first-base, 0) / span; slot < int64(len(n.children)) && base+slot*span < blocks.end; slot++ {
		var err error
		switch {
		case n.children[slot].isHole():
		case n.level == 0:
			err = visit(base+slot, n.children[slot])
		default:
			var child *fileNode
			if child, err = s.loadFileChild(ctx, n, int(slot)); err == nil {
				err = s.visitDataBlocks(ctx, child, base+slot*span, blocks, visit)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
