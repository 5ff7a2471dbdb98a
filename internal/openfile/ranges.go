package openfile

import (
	"math"
	"slices"
	"sort"
)

const (
	endOfFile = math.MaxInt64
	// maxRangeCount is the number of ranges beyond which those of a file's only writer are joined.
	maxRangeCount = 1 << 18
	// maxTotalRangeCount bounds the memory of all change sets. Beyond it, one with more than minRangeAllowance fails.
	maxTotalRangeCount = 1 << 22
	minRangeAllowance  = 1 << 10
)

// byteRange is the bytes from start up to, but not including, end.
type byteRange struct{ start, end int64 }

// rangeSet is sorted, and its ranges neither overlap nor touch.
type rangeSet []byteRange

// findOverlap returns the indexes that delimit the ranges which share a byte with the given one.
func (s rangeSet) findOverlap(start, end int64) (first, limit int) {
	first = sort.Search(len(s), func(index int) bool { return s[index].end > start })
	return first, first + sort.Search(len(s)-first, func(index int) bool { return s[first+index].start >= end })
}

func (s *rangeSet) add(start, end int64) {
	if start >= end {
		return
	}
	first, limit := s.findOverlap(start-1, min(end, endOfFile-1)+1)
	if first < limit {
		start, end = min(start, (*s)[first].start), max(end, (*s)[limit-1].end)
	}
	*s = slices.Replace(*s, first, limit, byteRange{start, end})
}

func (s *rangeSet) remove(start, end int64) {
	first, limit := s.findOverlap(start, end)
	if first == limit || start >= end {
		return
	}
	remainders := []byteRange{{(*s)[first].start, start}, {end, (*s)[limit-1].end}}
	*s = slices.Replace(*s, first, limit, slices.DeleteFunc(remainders, func(r byteRange) bool { return r.start >= r.end })...)
}

func (s rangeSet) contains(start, end int64) bool {
	first, limit := s.findOverlap(start, end)
	return start >= end || (first < limit && s[first].start <= start && end <= s[first].end)
}

// containsAll reports whether s has every byte of other below size.
func (s rangeSet) containsAll(other rangeSet, size int64) bool {
	return !slices.ContainsFunc(other, func(r byteRange) bool { return !s.contains(r.start, min(r.end, size)) })
}

func (s rangeSet) intersect(other rangeSet) (common rangeSet) {
	for _, r := range other {
		first, limit := s.findOverlap(r.start, r.end)
		for _, own := range s[first:limit] {
			common = append(common, byteRange{max(own.start, r.start), min(own.end, r.end)})
		}
	}
	return common
}

// subtract returns the bytes of s that other does not have.
func (s rangeSet) subtract(other rangeSet) (remainder rangeSet) {
	for _, r := range s {
		first, limit := other.findOverlap(r.start, r.end)
		for _, removed := range other[first:limit] {
			remainder.add(r.start, removed.start)
			r.start = removed.end
		}
		remainder.add(r.start, r.end)
	}
	return remainder
}

type sequencedRange struct {
	byteRange
	sequence uint64
}

// sequenceMap gives each byte a sequence number, which is zero by default. It is sorted, and its ranges do not overlap.
type sequenceMap []sequencedRange

// findOverlap is that of rangeSet.
func (m sequenceMap) findOverlap(start, end int64) (first, limit int) {
	first = sort.Search(len(m), func(index int) bool { return m[index].end > start })
	return first, first + sort.Search(len(m)-first, func(index int) bool { return m[first+index].start >= end })
}

func (m sequenceMap) get(offset int64) uint64 {
	if first, limit := m.findOverlap(offset, offset+1); first < limit {
		return m[first].sequence
	}
	return 0
}

func (m *sequenceMap) set(r byteRange, sequence uint64) {
	if r.start >= r.end {
		return
	}
	first, limit := m.findOverlap(r.start-1, min(r.end, endOfFile-1)+1)
	parts := []sequencedRange{{r, sequence}}
	if first < limit {
		if last := (*m)[limit-1]; last.sequence == sequence {
			parts[0].end = max(r.end, last.end)
		} else if last.end > r.end {
			parts = append(parts, sequencedRange{byteRange{r.end, last.end}, last.sequence})
		}
		if head := (*m)[first]; head.sequence == sequence {
			parts[0].start = min(r.start, head.start)
		} else if head.start < r.start {
			parts = slices.Insert(parts, 0, sequencedRange{byteRange{head.start, r.start}, head.sequence})
		}
	}
	*m = slices.Replace(*m, first, limit, parts...)
}

// findLater returns the bytes that have a higher sequence number in m than in other.
func (m sequenceMap) findLater(other sequenceMap) (later rangeSet) {
	for _, r := range m {
		first, limit := other.findOverlap(r.start, r.end)
		for _, rival := range other[first:limit] {
			if rival.sequence >= r.sequence {
				later.add(r.start, rival.start)
				r.start = rival.end
			}
		}
		later.add(r.start, r.end)
	}
	return later
}
