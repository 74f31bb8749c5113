// Package stripe divides a chunk into Reed-Solomon fragments, and restores ranges of it. It does no I/O.
//
// A stripe of k+m has k data fragments, which are consecutive runs of the chunk's bytes, and m
// parity fragments of the same size. Any k restore the chunk. The zero Layout is the simplest
// code, whole copies, and the zero Fragment is such a copy.
//
// A fragment's bytes depend only on the chunk's content, the layout and the index. Its checksum
// table ends in a digest of all three, so it verifies as a member of no other stripe.
package stripe

import (
	"fmt"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// MinChunkLength keeps fragments at 32 KiB or more, since each costs a write and is padded to 4 KiB.
	MinChunkLength = 256 << 10

	parityCount = 2
	// minDataCount is the first that takes less space than whole copies.
	minDataCount = 3
	// maxDataCount bounds the reads of a reconstruction. It divides a full chunk at block boundaries.
	maxDataCount = 8
)

// Layout is the shape of a stripe.
type Layout struct {
	DataCount, ParityCount uint8
}

// ChooseLayout returns the layout of a site. It leaves one of machineCount free for saves and repair during an outage.
func ChooseLayout(machineCount int) Layout {
	dataCount := min(machineCount-1-parityCount, maxDataCount)
	if dataCount < minDataCount {
		return Layout{}
	}
	return Layout{uint8(dataCount), parityCount}
}

// ForChunk returns the layout of a chunk of chunkLength bytes at a site whose layout is l.
func (l Layout) ForChunk(chunkLength int) Layout {
	if chunkLength < MinChunkLength {
		return Layout{}
	}
	return l
}

// IsCoded is false for whole copies.
func (l Layout) IsCoded() bool { return l != Layout{} }

// GetWidth returns the number of machines that a chunk occupies.
func (l Layout) GetWidth() int {
	if !l.IsCoded() {
		return core.SiteCopyCount
	}
	return int(l.DataCount) + int(l.ParityCount)
}

// GetRequiredCount returns the number of different fragments that restore a chunk.
func (l Layout) GetRequiredCount() int { return max(int(l.DataCount), 1) }

// GetOverhead returns the stored bytes per byte of a chunk.
func (l Layout) GetOverhead() float64 { return float64(l.GetWidth()) / float64(l.GetRequiredCount()) }

// GetFragmentLength returns the size of each fragment of a chunk of chunkLength bytes.
func (l Layout) GetFragmentLength(chunkLength int) int {
	return (chunkLength + l.GetRequiredCount() - 1) / l.GetRequiredCount()
}

// GetFragment returns the fragment at index. Whole copies are all the same fragment.
func (l Layout) GetFragment(index int) Fragment {
	if !l.IsCoded() {
		return Fragment{}
	}
	return Fragment{l, uint8(index)}
}

// LocateBlock returns the data fragment in which the chunk's block at offset
// starts, and the length of the run of blocks from there on that start in it too.
func (l Layout) LocateBlock(chunkLength, offset int) (fragment Fragment, runLength int) {
	fragmentLength := l.GetFragmentLength(chunkLength)
	index := offset / fragmentLength
	_, end := AlignRange(offset, (index+1)*fragmentLength, chunkLength)
	return l.GetFragment(index), end - offset
}

// AlignRange extends the range from start to end to whole blocks of totalLength bytes.
func AlignRange(start, end, totalLength int) (alignedStart, alignedEnd int) {
	return start / core.BlockSize * core.BlockSize, min((end+core.BlockSize-1)/core.BlockSize*core.BlockSize, totalLength)
}

func (l Layout) String() string {
	if !l.IsCoded() {
		return "whole copies"
	}
	return fmt.Sprintf("%d+%d", l.DataCount, l.ParityCount)
}

// Fragment identifies what one volume stores of a chunk.
type Fragment struct {
	Layout
	Index uint8
}

// Pack returns the wire form of f, which is 0 for a whole copy.
func (f Fragment) Pack() uint32 {
	return uint32(f.DataCount)<<16 | uint32(f.ParityCount)<<8 | uint32(f.Index)
}

// ParseFragment is the inverse of Pack. It fails with KindInvalid.
func ParseFragment(packed uint32) (Fragment, error) {
	f := Fragment{Layout{uint8(packed >> 16), uint8(packed >> 8)}, uint8(packed)}
	if f.Pack() != packed || !f.IsValid() {
		return Fragment{}, core.Errorf(core.KindInvalid, "%#x is not a fragment of a supported layout", packed)
	}
	return f, nil
}

// IsValid reports whether f belongs to a layout that ChooseLayout can return.
func (f Fragment) IsValid() bool {
	return f == Fragment{} || f.IsCoded() && f.Layout == ChooseLayout(f.GetWidth()+1) && int(f.Index) < f.GetWidth()
}

func (f Fragment) String() string {
	if !f.IsCoded() {
		return "copy"
	}
	return fmt.Sprintf("fragment %d (%v)", f.Index, f.Layout)
}
