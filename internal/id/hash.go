// Package id defines the identifiers that all layers share. Each has its own type, so that the compiler rejects a
// block hash where a version ID or an identity is expected.
package id

import (
	"encoding/hex"
	"math/bits"
	"slices"

	"lukechampine.com/blake3"
	"lukechampine.com/blake3/guts"

	"github.com/pumalo/pumalo/internal/errkind"
)

// Hash names a block: the BLAKE3 hash of its bytes.
type Hash [32]byte

// groupSize is the most that one call hashes with vector instructions.
const groupSize = guts.MaxSIMD * guts.ChunkSize

// HashBlock returns the name of the block that contains data. It runs on the calling goroutine, whereas blake3.Sum256
// starts up to six others for one block (journal/cpu-per-byte.md).
func HashBlock(data []byte) Hash {
	if len(data) <= groupSize {
		return blake3.Sum256(data)
	}
	root := hashSubtree(data, 0)
	root.Flags |= guts.FlagRoot
	output := guts.WordsToBytes(guts.CompressNode(root))
	return Hash(output[:len(Hash{})])
}

// hashSubtree returns the root node of the BLAKE3 subtree over data, which starts at byte offset of the input.
func hashSubtree(data []byte, offset int) guts.Node {
	if len(data) <= groupSize {
		// With spare capacity the library would read, and ignore, bytes that another goroutine may be writing.
		return guts.CompressSlice(slices.Clip(data), &guts.IV, uint64(offset/guts.ChunkSize), 0)
	}
	leftSize := 1 << (bits.Len(uint(len(data)-1)) - 1)
	left, right := hashSubtree(data[:leftSize], offset), hashSubtree(data[leftSize:], offset+leftSize)
	return guts.ParentNode(guts.ChainingValue(left), guts.ChainingValue(right), &guts.IV, 0)
}

// IsZero reports whether h is the zero value, which names no block.
func (h Hash) IsZero() bool { return h == Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// HashFromBytes converts a wire field to a Hash.
func HashFromBytes(data []byte) (Hash, error) {
	if len(data) != len(Hash{}) {
		return Hash{}, errkind.Invalid.Errorf("hash has %d bytes, expected %d", len(data), len(Hash{}))
	}
	return Hash(data), nil
}

// Version is a version ID: the hash of the version's root block. The zero value means "no version".
type Version Hash

// IsZero reports whether v names no version.
func (v Version) IsZero() bool { return v == Version{} }

func (v Version) String() string { return Hash(v).String() }

// ParseVersion parses the hexadecimal form that String returns.
func ParseVersion(text string) (Version, error) {
	data, err := hex.DecodeString(text)
	if err != nil || len(data) != len(Version{}) {
		return Version{}, errkind.Invalid.Errorf("%q is not a version ID: expected 64 hexadecimal digits", text)
	}
	return Version(data), nil
}

// CommitIndex numbers the ring's committed transactions in order, from 1. Zero precedes every commit.
type CommitIndex uint64

// Epoch is a garbage collection epoch. The ring holds the current one, and holders stamp blocks with it.
type Epoch uint32
