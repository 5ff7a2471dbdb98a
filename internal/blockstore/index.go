package blockstore

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	maxLeafLength = 128
	// leafGrowth is the number of entries by which a full leaf grows. It bounds the unused memory of each leaf.
	leafGrowth = 16
)

var lastHash = id.Hash(bytes.Repeat([]byte{0xff}, len(id.Hash{})))

// indexEntry locates a block. It contains no pointer, so Go's garbage collector does not scan the leaves.
type indexEntry struct {
	Entry
	segment, offset uint32
	stampSegment    uint32 // the segment with the stamp record that set Epoch; zero if the block's own record did
}

// index is an ordered map from hash to indexEntry, sharded by the first byte of the hash. A peer stores few hash
// prefixes, so the keys are not uniform, and each shard is a two-level B-tree rather than a radix table.
type index struct {
	shards [256]indexShard
}

type indexShard struct {
	sync.RWMutex
	// leaves are sorted and never empty. leaves[i] has the keys from bounds[i] up to bounds[i+1]; bounds[0] is unused.
	leaves [][]indexEntry
	bounds []id.Hash
}

func isLess(a, b *id.Hash) bool {
	if x, y := binary.BigEndian.Uint64(a[:]), binary.BigEndian.Uint64(b[:]); x != y {
		return x < y
	}
	return bytes.Compare(a[8:], b[8:]) < 0
}

// find returns the position at which hash is or would be inserted. The searches are written out because
// slices.BinarySearchFunc copies both operands for each comparison, and this loop dominates a restart.
func (s *indexShard) find(hash *id.Hash) (leafIndex, entryIndex int, isFound bool) {
	if len(s.leaves) == 0 {
		return 0, 0, false
	}
	for end := len(s.bounds); end-leafIndex > 1; {
		if middle := (leafIndex + end) / 2; isLess(hash, &s.bounds[middle]) {
			end = middle
		} else {
			leafIndex = middle
		}
	}
	leaf := s.leaves[leafIndex]
	for end := len(leaf); entryIndex < end; {
		if middle := (entryIndex + end) / 2; isLess(&leaf[middle].Hash, hash) {
			entryIndex = middle + 1
		} else {
			end = middle
		}
	}
	return leafIndex, entryIndex, entryIndex < len(leaf) && leaf[entryIndex].Hash == *hash
}

func (x *index) get(hash id.Hash) (indexEntry, bool) {
	shard := &x.shards[hash[0]]
	shard.RLock()
	defer shard.RUnlock()
	if leafIndex, entryIndex, isFound := shard.find(&hash); isFound {
		return shard.leaves[leafIndex][entryIndex], true
	}
	return indexEntry{}, false
}

// apply performs r, a record of the given segment. It returns the block's entry before and after the change; an
// entry whose segment is zero means that the block is absent.
func (x *index) apply(r *record, segment uint32) (before, after indexEntry) {
	shard := &x.shards[r.hash[0]]
	shard.Lock()
	defer shard.Unlock()
	leafIndex, entryIndex, isFound := shard.find(&r.hash)
	if isFound {
		before = shard.leaves[leafIndex][entryIndex]
	}
	after = before
	switch {
	case r.kind == blockRecord:
		after = indexEntry{Entry: Entry{Hash: r.hash, Size: r.argument, Epoch: r.epoch}, segment: segment, offset: r.offset}
	case !isFound:
		return before, after
	case r.kind == stampRecord && r.epoch >= before.Epoch:
		after.Epoch, after.stampSegment = r.epoch, segment
	case r.kind == deletionRecord && before.segment <= r.argument:
		shard.remove(leafIndex, entryIndex)
		return before, indexEntry{}
	}
	if isFound {
		shard.leaves[leafIndex][entryIndex] = after
	} else {
		shard.insert(leafIndex, entryIndex, after)
	}
	return before, after
}

func (s *indexShard) insert(leafIndex, entryIndex int, entry indexEntry) {
	if len(s.leaves) == 0 {
		s.leaves, s.bounds = [][]indexEntry{{entry}}, []id.Hash{{}}
		return
	}
	leaf := s.leaves[leafIndex]
	if len(leaf) == cap(leaf) {
		leaf = copyLeaf(leaf)
	}
	leaf = slices.Insert(leaf, entryIndex, entry)
	if len(leaf) >= maxLeafLength {
		upperHalf := copyLeaf(leaf[len(leaf)/2:])
		leaf = copyLeaf(leaf[:len(leaf)/2])
		s.leaves = slices.Insert(s.leaves, leafIndex+1, upperHalf)
		s.bounds = slices.Insert(s.bounds, leafIndex+1, upperHalf[0].Hash)
	}
	s.leaves[leafIndex] = leaf
}

func (s *indexShard) remove(leafIndex, entryIndex int) {
	leaf := slices.Delete(s.leaves[leafIndex], entryIndex, entryIndex+1)
	if cap(leaf)-len(leaf) > 2*leafGrowth {
		leaf = copyLeaf(leaf)
	}
	s.leaves[leafIndex] = leaf
	if len(leaf) == 0 {
		s.leaves = slices.Delete(s.leaves, leafIndex, leafIndex+1)
		s.bounds = slices.Delete(s.bounds, leafIndex, leafIndex+1)
	}
}

func copyLeaf(leaf []indexEntry) []indexEntry {
	return append(make([]indexEntry, 0, len(leaf)+min(len(leaf), leafGrowth)), leaf...)
}

// iterateRange yields the entries from first to last inclusive. It holds no lock while it yields.
func (x *index) iterateRange(first, last id.Hash) iter.Seq[indexEntry] {
	return func(yield func(indexEntry) bool) {
		var page []indexEntry
		for shardIndex := int(first[0]); shardIndex <= int(last[0]); shardIndex++ {
			for cursor, hasMore := first, true; hasMore; {
				page, cursor, hasMore = x.shards[shardIndex].readPage(cursor, page[:0])
				for i := range page {
					if isLess(&last, &page[i].Hash) || !yield(page[i]) {
						return
					}
				}
			}
		}
	}
}

// readPage appends the entries of one leaf, starting at cursor, to page.
func (s *indexShard) readPage(cursor id.Hash, page []indexEntry) (entries []indexEntry, next id.Hash, hasMore bool) {
	s.RLock()
	defer s.RUnlock()
	if len(s.leaves) == 0 {
		return page, next, false
	}
	leafIndex, entryIndex, _ := s.find(&cursor)
	if hasMore = leafIndex+1 < len(s.leaves); hasMore {
		next = s.bounds[leafIndex+1]
	}
	return append(page, s.leaves[leafIndex][entryIndex:]...), next, hasMore
}
