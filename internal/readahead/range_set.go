package readahead

import (
	"slices"
	"sort"
)

// Range is bytes of a file.
type Range struct{ Offset, Length int64 }

func newRange(start, end int64) Range { return Range{start, max(end-start, 0)} }

func (r Range) getEnd() int64 { return r.Offset + r.Length }

// rangeSet is ranges in ascending order that neither overlap nor touch.
type rangeSet []Range

// findTouching returns the indexes of the ranges that overlap or touch r, and the bytes of r that they cover.
func (s rangeSet) findTouching(r Range) (first, end int, coveredBytes int64) {
	first = sort.Search(len(s), func(index int) bool { return s[index].getEnd() >= r.Offset })
	for end = first; end < len(s) && s[end].Offset <= r.getEnd(); end++ {
		coveredBytes += min(s[end].getEnd(), r.getEnd()) - max(s[end].Offset, r.Offset)
	}
	return first, end, coveredBytes
}

// countCovered returns the bytes of r that are in the set.
func (s rangeSet) countCovered(r Range) int64 {
	_, _, coveredBytes := s.findTouching(r)
	return coveredBytes
}

// addRange returns the bytes of added that were not in the set.
func (s *rangeSet) addRange(added Range) int64 {
	first, end, coveredBytes := s.findTouching(added)
	if coveredBytes == added.Length {
		return 0
	}
	merged := added
	if first < end {
		merged = newRange(min(added.Offset, (*s)[first].Offset), max(added.getEnd(), (*s)[end-1].getEnd()))
	}
	*s = slices.Replace(*s, first, end, merged)
	return added.Length - coveredBytes
}

// removeRange returns the bytes of removed that were in the set.
func (s *rangeSet) removeRange(removed Range) int64 {
	first, end, coveredBytes := s.findTouching(removed)
	if coveredBytes > 0 {
		remainders := []Range{newRange((*s)[first].Offset, removed.Offset), newRange(removed.getEnd(), (*s)[end-1].getEnd())}
		*s = slices.Replace(*s, first, end, slices.DeleteFunc(remainders, func(r Range) bool { return r.Length == 0 })...)
	}
	return coveredBytes
}

// MergeRanges returns the bytes of ranges in ascending order, with adjacent ones joined.
func MergeRanges(ranges []Range) []Range {
	var merged rangeSet
	for _, r := range ranges {
		merged.addRange(r)
	}
	return merged
}
