package pattern

import (
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// maxPartCount bounds the ranges of a footprint. A reader with more is no reader of a few parts.
const maxPartCount = 64

// Footprint is what one open of a file has read. It is safe for concurrent use.
type Footprint struct {
	size int64

	mutex     sync.Mutex
	ranges    content.RangeSet
	readBytes int64
	isClosed  bool
}

// NewFootprint returns the empty footprint of a file of size bytes.
func NewFootprint(size int64) *Footprint { return &Footprint{size: size} }

// GetSize returns the size of the file.
func (f *Footprint) GetSize() int64 { return f.size }

// RecordRead reports whether read has made the footprint whole.
func (f *Footprint) RecordRead(read Range) (hasBecomeWhole bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	wasWhole := f.isWholeLocked()
	f.readBytes += getLength(read)
	if len(f.ranges) < maxPartCount {
		f.ranges = f.ranges.Add(read)
	}
	return !wasWhole && f.isWholeLocked()
}

// RecordClose ends the footprint.
func (f *Footprint) RecordClose() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.isClosed = true
}

func (f *Footprint) isWholeLocked() bool { return f.readBytes >= f.size-f.size/4 }

// GetState reports whether at least three quarters of the file were read, and whether it is closed.
func (f *Footprint) GetState() (isWhole, isClosed bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.isWholeLocked(), f.isClosed
}

func (f *Footprint) listRanges() content.RangeSet {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.Clone(f.ranges)
}

// anchor is how a part moves with the size of its file.
type anchor int

const (
	anchorStart  anchor = iota // A header.
	anchorEnd                  // An index or a trailer.
	anchorScaled               // Some scan lines of a compressed image.
	anchorCount
)

type part struct {
	Range
	anchor   anchor
	fileSize int64
}

// scaledPaddingDivisor widens a scaled part on each side, since compression is uneven.
const scaledPaddingDivisor = 8

func (p part) locateIn(size int64) Range {
	start, end := p.Start, p.End
	switch p.anchor {
	case anchorEnd:
		start, end = start+size-p.fileSize, end+size-p.fileSize
	case anchorScaled:
		scale, padding := float64(size)/float64(p.fileSize), getLength(p.Range)/scaledPaddingDivisor
		start, end = int64(float64(start)*scale)-padding, int64(float64(end)*scale)+padding
	default:
	}
	return Range{Start: min(max(start, 0), size), End: min(max(end, 0), size)}
}

// Parts are the ranges that a reader takes from each file.
type Parts []part

// CountBytes returns the total length of ranges.
func CountBytes(ranges []Range) (byteCount int64) {
	for _, r := range ranges {
		byteCount += getLength(r)
	}
	return byteCount
}

// FindCommonParts returns the ranges of later of which at least half was also read in earlier, under some anchor.
func FindCommonParts(earlier, later *Footprint) (parts Parts) {
	earlierRanges := earlier.listRanges()
	for _, read := range later.listRanges() {
		var best part
		var bestOverlap int64
		for kind := range anchorCount {
			candidate := part{Range: read, anchor: kind, fileSize: later.size}
			// The margin keeps the kernel's rounding to pages from selecting a padded part.
			if overlap := CountBytes(earlierRanges.Intersect(candidate.locateIn(earlier.size))); overlap > bestOverlap+bestOverlap/16 {
				best, bestOverlap = candidate, overlap
			}
		}
		if 2*bestOverlap >= getLength(read) {
			parts = append(parts, best)
		}
	}
	return parts
}

// ListRanges returns the parts of a file of size bytes.
func (p Parts) ListRanges(size int64) (ranges content.RangeSet) {
	for _, listed := range p {
		ranges = ranges.Add(listed.locateIn(size))
	}
	return ranges
}

// ResemblesParts reports whether, in a file of size bytes, p and other have at least half of the bytes of each in common.
func (p Parts) ResemblesParts(other Parts, size int64) bool {
	ranges, otherRanges := p.ListRanges(size), other.ListRanges(size)
	var overlap int64
	for _, r := range otherRanges {
		overlap += CountBytes(ranges.Intersect(r))
	}
	return 2*overlap >= max(CountBytes(ranges), CountBytes(otherRanges))
}
