package content

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
)

// A log is committed every few seconds while it grows. The methods in this file keep the
// bytes that each commit uploads near those that were added, and the number of chunks low.

// ExpectGrowth makes the bytes that follow each commit go into new chunks, until a write changes the existing bytes.
func (b *Buffer) ExpectGrowth() { b.isGrowing = true }

// recordChangeAt precedes a change to the bytes from offset on.
func (b *Buffer) recordChangeAt(offset int64) { b.isGrowing = b.isGrowing && offset >= b.suffixOffset }

// CompactSegments precedes a commit of the whole file. It merges adjacent segments until each is at
// least twice as long as the next, so a byte is uploaded a logarithmic number of times.
func (b *Buffer) CompactSegments(ctx context.Context) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for end := len(b.segments); end > 0; {
		first, endOffset := end-1, b.segments[end-1].getEnd()
		for ; first > 0; first-- {
			previous, offset := b.segments[first-1], b.segments[first].offset
			if previous.getEnd() != offset || previous.offset/core.MaxChunkSize != (endOffset-1)/core.MaxChunkSize || previous.length >= 2*(endOffset-offset) {
				break
			}
		}
		if first < end-1 {
			if err := b.mergeSegments(ctx, b.segments[first].offset, endOffset); err != nil {
				return err
			}
		}
		end = first
	}
	return nil
}

// mergeSegments replaces the segments of a range, which none of them crosses, with a single one.
func (b *Buffer) mergeSegments(ctx context.Context, start, end int64) error {
	data, merged := make([]byte, end-start), &segment{offset: start}
	if _, err := b.readRange(ctx, data, start); err != nil {
		return err
	}
	if err := b.local.writeSegment(merged, data, 0); err != nil {
		return err
	}
	first := b.findSegment(start)
	b.removeSegments(first, b.findSegment(end))
	b.segments = slices.Insert(b.segments, first, merged)
	return nil
}

// AdoptChunks takes the chunks of source, which has the same bytes. Both buffers must be committed.
func (b *Buffer) AdoptChunks(source *Buffer) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.removeSegments(0, len(b.segments))
	b.segments, source.segments = source.segments, nil
}
