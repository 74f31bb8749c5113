package content

import (
	"slices"
	"sort"
)

// Range is the bytes from Start up to, but excluding, End.
type Range struct{ Start, End int64 }

// RangeSet is an ordered list of non-empty ranges that neither overlap nor touch.
type RangeSet []Range

// findOverlap returns the indexes of the ranges that overlap r.
func (s RangeSet) findOverlap(r Range) (first, end int) {
	first = sort.Search(len(s), func(index int) bool { return s[index].End > r.Start })
	return first, max(first, sort.Search(len(s), func(index int) bool { return s[index].Start >= r.End }))
}

// Intersect returns the parts of s inside r.
func (s RangeSet) Intersect(r Range) (parts RangeSet) {
	first, end := s.findOverlap(r)
	for _, overlapping := range s[first:end] {
		parts = parts.Add(Range{max(overlapping.Start, r.Start), min(overlapping.End, r.End)})
	}
	return parts
}

// Contains reports whether s has every byte of r.
func (s RangeSet) Contains(r Range) bool { return len(s.ListGaps(r)) == 0 }

// ListGaps returns the parts of r outside s.
func (s RangeSet) ListGaps(r Range) RangeSet {
	gaps := RangeSet{}.Add(r)
	for _, part := range s.Intersect(r) {
		gaps = gaps.Remove(part)
	}
	return gaps
}

// Add returns s with r. Like append, it may modify s.
func (s RangeSet) Add(r Range) RangeSet {
	if r.Start >= r.End {
		return s
	}
	first := sort.Search(len(s), func(index int) bool { return s[index].End >= r.Start })
	end := first
	for ; end < len(s) && s[end].Start <= r.End; end++ {
		r = Range{min(r.Start, s[end].Start), max(r.End, s[end].End)}
	}
	return slices.Replace(s, first, end, r)
}

// Remove returns s without r. Like append, it may modify s.
func (s RangeSet) Remove(r Range) RangeSet {
	first, end := s.findOverlap(r)
	if first == end {
		return s
	}
	before, after := Range{s[first].Start, r.Start}, Range{r.End, s[end-1].End}
	return slices.Delete(s, first, end).Add(before).Add(after)
}
