package openfile

import (
	"math"
	"slices"
	"sort"
)

const (
	endOfFile = math.MaxInt64
	// maxRangeCount bounds the memory of the ranges that one writer has changed.
	maxRangeCount = 1 << 18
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
