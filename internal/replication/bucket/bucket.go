// Package bucket divides the hash space into buckets, the unit of placement and location.
package bucket

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const (
	// CopyCount is the number of distinct peers that store each block.
	CopyCount = 3
	// AlwaysOnCopyCount of them are always on, as far as such peers exist and have space.
	AlwaysOnCopyCount = 2

	// DefaultBits is the default length of the hash prefix that selects a bucket.
	DefaultBits = 12
	// MaxBits limits that length.
	MaxBits = 16
)

// Number is the hash prefix of a bucket.
type Number uint32

// State is a peer's relation to a bucket. The numbers are stored, sent and published: never renumber.
type State byte

// The states.
const (
	None     State = iota
	Partial        // has some blocks, which it hands over to the members
	Joining        // a member that has not caught up since it was recruited or restarted
	Complete       // a member that has caught up
	Leaving        // a complete member that becomes partial once it is replaced
	StateCount
)

// IsMember reports whether the holder is responsible for all blocks of the bucket.
func (s State) IsMember() bool { return s >= Joining }

// IsComplete reports whether the holder is a member that has caught up.
func (s State) IsComplete() bool { return s >= Complete }

func (s State) String() string {
	return [StateCount]string{"none", "partial", "joining", "complete", "leaving"}[s]
}

// Layout divides the hash space into buckets.
type Layout struct {
	Bits, Count int
}

// NewLayout returns the layout whose prefixes have the given length.
func NewLayout(bits int) Layout { return Layout{Bits: bits, Count: 1 << bits} }

// GetBucket returns the bucket of hash.
func (l Layout) GetBucket(hash id.Hash) Number {
	return Number(binary.BigEndian.Uint32(hash[:]) >> (32 - l.Bits))
}

// GetRange returns the hashes of b.
func (l Layout) GetRange(b Number) Range {
	return Range{Prefix: uint64(b) << (64 - l.Bits), Bits: l.Bits}
}

// ListBuckets returns every bucket in ascending order.
func (l Layout) ListBuckets() []Number {
	buckets := make([]Number, l.Count)
	for index := range buckets {
		buckets[index] = Number(index)
	}
	return buckets
}

// DecodeNumbers checks bucket numbers from another peer.
func (l Layout) DecodeNumbers(numbers []uint32) ([]Number, error) {
	buckets := make([]Number, len(numbers))
	for index, number := range numbers {
		if number >= uint32(l.Count) {
			return nil, errkind.Invalid.Errorf("bucket %d is out of range: this peer has %d bucket bits", number, l.Bits)
		}
		buckets[index] = Number(number)
	}
	return buckets, nil
}

// EncodeNumbers converts buckets for a message.
func EncodeNumbers(buckets []Number) []uint32 {
	return sliceutil.Map(buckets, func(b Number) uint32 { return uint32(b) })
}

// GetKey returns the overlay key under which the holders of b publish it.
func (b Number) GetKey() overlay.ID {
	return overlay.HashID(binary.BigEndian.AppendUint32([]byte("bucket"), uint32(b)))
}

// Range is the hashes whose first Bits bits equal those of Prefix. The other bits of Prefix are zero.
type Range struct {
	Prefix uint64
	Bits   int
}

// GetBounds returns the lowest and the highest hash of r.
func (r Range) GetBounds() (first, last id.Hash) {
	last = id.Hash(bytes.Repeat([]byte{0xff}, len(id.Hash{})))
	binary.BigEndian.PutUint64(first[:], r.Prefix)
	binary.BigEndian.PutUint64(last[:], r.Prefix|^uint64(0)>>r.Bits)
	return first, last
}

// GetFingerprint returns the term that hash adds to the digest of a range, which is the XOR of its blocks' terms.
func GetFingerprint(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[len(id.Hash{})-8:]) }

// ListDistinctBuckets returns the buckets of hashes in ascending order.
func (l Layout) ListDistinctBuckets(hashes []id.Hash) []Number {
	buckets := sliceutil.Map(hashes, l.GetBucket)
	slices.Sort(buckets)
	return slices.Compact(buckets)
}

// A Range is split into ChildCount children.
const (
	childBits  = 4
	ChildCount = 1 << childBits
	// MaxSplitBits is the longest prefix of a range that can be split.
	MaxSplitBits = 64 - childBits
)

// GetChild returns the child of r with the given index.
func (r Range) GetChild(index int) Range {
	return Range{Prefix: r.Prefix | uint64(index)<<(MaxSplitBits-r.Bits), Bits: r.Bits + childBits}
}

// GetChildIndex returns the index of the child of r that contains hash.
func (r Range) GetChildIndex(hash id.Hash) int {
	return int(binary.BigEndian.Uint64(hash[:]) << r.Bits >> MaxSplitBits)
}
