package blockslice

import (
	"encoding/binary"
	"math/bits"

	"lukechampine.com/blake3/guts"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	chainingValueSize = 32
	// groupSize is the most that one call hashes with vector instructions.
	groupSize = guts.MaxSIMD * guts.ChunkSize
)

type chainingValue = [8]uint32

func appendChainingValue(buffer []byte, value chainingValue) []byte {
	for _, word := range value {
		buffer = binary.LittleEndian.AppendUint32(buffer, word)
	}
	return buffer
}

func decodeChainingValue(encoded []byte) (value chainingValue) {
	for index := range value {
		value[index] = binary.LittleEndian.Uint32(encoded[4*index:])
	}
	return value
}

// subtree is a node of a block's hash tree, named by the bytes below it.
type subtree struct{ offset, size int }

func (t subtree) getLeaves() LeafSet { return GetLeaves(t.offset, t.size) }

// split returns the children of t. The left one has the largest power of two below t.size.
func (t subtree) split() (left, right subtree) {
	leftSize := 1 << (bits.Len(uint(t.size-1)) - 1)
	return subtree{t.offset, leftSize}, subtree{t.offset + leftSize, t.size - leftSize}
}

// countProofValues returns the chaining values below t in the proof for leaves.
func (t subtree) countProofValues(leaves LeafSet) int {
	switch t.getLeaves() & leaves {
	case 0:
		return 1
	case t.getLeaves():
		return 0
	}
	left, right := t.split()
	return left.countProofValues(leaves) + right.countProofValues(leaves)
}

// hashGroup returns the chaining value of t, which has at most groupSize bytes and is not the root.
func (t subtree) hashGroup(data []byte) chainingValue {
	// With spare capacity the library would read, and ignore, bytes that another goroutine may be writing.
	return guts.ChainingValue(guts.CompressSlice(data[:t.size:t.size], &guts.IV, uint64(t.offset/guts.ChunkSize), 0))
}

func hashParent(left, right chainingValue, flags uint32) chainingValue {
	return guts.ChainingValue(guts.ParentNode(left, right, &guts.IV, flags))
}

// treeWalker hashes a well-formed slice of a block with several leaves. It consumes Data and Proof.
type treeWalker struct {
	Slice
	cutLeaves LeafSet // a subset of Leaves
	cutProof  []byte  // the proof for cutLeaves
}

func (w *treeWalker) hashRoot() (hash id.Hash) {
	appendChainingValue(hash[:0], w.hashChildren(subtree{size: w.BlockSize}, guts.FlagRoot))
	return hash
}

func (w *treeWalker) hashChildren(parent subtree, flags uint32) chainingValue {
	var values [2]chainingValue
	left, right := parent.split()
	for index, child := range [2]subtree{left, right} {
		values[index] = w.hashSubtree(child)
		if parent.getLeaves()&w.cutLeaves != 0 && child.getLeaves()&w.cutLeaves == 0 {
			w.cutProof = appendChainingValue(w.cutProof, values[index])
		}
	}
	return hashParent(values[0], values[1], flags)
}

func (w *treeWalker) hashSubtree(t subtree) (value chainingValue) {
	switch leaves := t.getLeaves(); {
	case leaves&w.Leaves == 0:
		value, w.Proof = decodeChainingValue(w.Proof), w.Proof[chainingValueSize:]
	case t.size <= groupSize && w.Leaves.Contains(leaves) && (leaves&w.cutLeaves == 0 || w.cutLeaves.Contains(leaves)):
		value, w.Data = t.hashGroup(w.Data), w.Data[t.size:]
	default:
		value = w.hashChildren(t, 0)
	}
	return value
}

// proofMerger computes the proof for the union of two slices, without hashing. It consumes their proofs.
type proofMerger struct {
	slices [2]Slice
	proof  []byte
}

// visit handles t. A slice is active if it has a leaf below the parent of t.
func (m *proofMerger) visit(t subtree, isActive [2]bool) {
	var value []byte
	isDivided := false
	for index := range m.slices {
		switch s := &m.slices[index]; {
		case !isActive[index]:
		case s.Leaves&t.getLeaves() == 0:
			value, s.Proof, isActive[index] = s.Proof[:chainingValueSize], s.Proof[chainingValueSize:], false
		case !s.Leaves.Contains(t.getLeaves()):
			isDivided = true
		}
	}
	if isDivided {
		left, right := t.split()
		m.visit(left, isActive)
		m.visit(right, isActive)
	} else if isActive == [2]bool{} {
		m.proof = append(m.proof, value...)
	}
}
