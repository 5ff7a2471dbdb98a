package replication

import (
	"bytes"
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
)

// bucket is a hash prefix, as a number.
type bucket uint32

// bucketState is a peer's relation to a bucket. The numbers are stored, sent and published: never renumber.
type bucketState byte

const (
	stateNone     bucketState = iota
	statePartial              // has some blocks, which it hands over to the members
	stateJoining              // a member that has not caught up since it was recruited or restarted
	stateComplete             // a member that has caught up
	stateLeaving              // a complete member that becomes partial once it is replaced
	stateCount
)

func (s bucketState) isMember() bool   { return s >= stateJoining }
func (s bucketState) isComplete() bool { return s >= stateComplete }

func (s bucketState) String() string {
	return [stateCount]string{"none", "partial", "joining", "complete", "leaving"}[s]
}

// bucketLayout divides the hash space into buckets.
type bucketLayout struct {
	bits, count int
}

func newBucketLayout(bits int) bucketLayout { return bucketLayout{bits: bits, count: 1 << bits} }

func (l bucketLayout) getBucket(hash id.Hash) bucket {
	return bucket(binary.BigEndian.Uint32(hash[:]) >> (32 - l.bits))
}

func (l bucketLayout) getRange(b bucket) hashRange {
	return hashRange{prefix: uint64(b) << (64 - l.bits), bits: l.bits}
}

func (l bucketLayout) listBuckets() []bucket {
	buckets := make([]bucket, l.count)
	for index := range buckets {
		buckets[index] = bucket(index)
	}
	return buckets
}

func (l bucketLayout) decodeBuckets(numbers []uint32) ([]bucket, error) {
	buckets := make([]bucket, len(numbers))
	for index, number := range numbers {
		if number >= uint32(l.count) {
			return nil, errkind.Invalid.Errorf("bucket %d is out of range: this peer has %d bucket bits", number, l.bits)
		}
		buckets[index] = bucket(number)
	}
	return buckets, nil
}

func encodeBuckets(buckets []bucket) []uint32 {
	return mapSlice(buckets, func(b bucket) uint32 { return uint32(b) })
}

// getKey returns the overlay key under which the holders of b publish it.
func (b bucket) getKey() overlay.ID {
	return overlay.HashID(binary.BigEndian.AppendUint32([]byte("bucket"), uint32(b)))
}

// hashRange is the hashes whose first bits bits equal those of prefix. The other bits of prefix are zero.
type hashRange struct {
	prefix uint64
	bits   int
}

func (r hashRange) getBounds() (first, last id.Hash) {
	last = id.Hash(bytes.Repeat([]byte{0xff}, hashSize))
	binary.BigEndian.PutUint64(first[:], r.prefix)
	binary.BigEndian.PutUint64(last[:], r.prefix|^uint64(0)>>r.bits)
	return first, last
}

// getFingerprint returns the term that hash adds to the digest of a range, which is the XOR of its blocks' terms.
func getFingerprint(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[hashSize-8:]) }
