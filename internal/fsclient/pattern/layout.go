package pattern

import (
	"sort"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Range is a run of bytes.
type Range = content.Range

func getLength(r Range) int64 { return r.End - r.Start }

// maxHoleLength is what a hole counts as. A read of an extent includes the following hole,
// so a few small extents are as much evidence of a sequential reader as a long one.
const maxHoleLength = minRunLengthFromStart / 2

// Layout maps the offsets of a file to positions, in which holes are short. A reader that
// seeks over holes is sequential in positions, and a window covers data instead of holes.
type Layout struct {
	extents []extent
	// Size is the position of the end of the file.
	Size int64
}

// extent is a run of chunks without a hole.
type extent struct {
	Range
	startPosition, endPosition int64 // The latter is after the following hole.
}

// NewLayout returns the layout of version.
func NewLayout(version *pb.Version) (layout Layout) {
	for _, chunk := range version.GetChunks() {
		start, length := int64(chunk.GetOffset()), int64(chunk.GetLength())
		if count := len(layout.extents); count == 0 || layout.extents[count-1].End < start {
			if count > 0 {
				layout.Size += min(start-layout.extents[count-1].End, maxHoleLength)
				layout.extents[count-1].endPosition = layout.Size
			}
			layout.extents = append(layout.extents, extent{Range: Range{Start: start}, startPosition: layout.Size})
		}
		layout.Size += length
		last := &layout.extents[len(layout.extents)-1]
		last.End, last.endPosition = start+length, layout.Size
	}
	return layout
}

func (l Layout) getPosition(offset int64) int64 {
	index := sort.Search(len(l.extents), func(index int) bool { return l.extents[index].End > offset })
	if index == len(l.extents) {
		return l.Size
	}
	return l.extents[index].startPosition + max(offset-l.extents[index].Start, 0)
}

func (l Layout) getOffset(position int64) int64 {
	if len(l.extents) == 0 {
		return 0
	}
	found := l.extents[sort.Search(len(l.extents)-1, func(index int) bool { return l.extents[index].endPosition > position })]
	return min(found.Start+position-found.startPosition, found.End)
}

// ConvertToPositions returns an empty range for offsets that are all in one hole.
func (l Layout) ConvertToPositions(offsets Range) Range {
	return Range{Start: l.getPosition(offsets.Start), End: l.getPosition(offsets.End)}
}

// ConvertToOffsets is the inverse of ConvertToPositions.
func (l Layout) ConvertToOffsets(positions Range) Range {
	return Range{Start: l.getOffset(positions.Start), End: l.getOffset(positions.End)}
}
