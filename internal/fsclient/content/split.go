package content

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
)

// A version names whole chunks, so a change to one byte uploads and retains its chunk again. A program that
// changes a few bytes of a large file, such as a database, does so repeatedly. So that chunk is replaced with small ones.

const (
	splitChunkSize = 256 << 10
	// minSplitFileSize keeps frames in whole chunks.
	minSplitFileSize = 32 << 20
	// maxSplitChunkCount bounds the chunks that splits add to a file, since every commit lists them all.
	maxSplitChunkCount = 2048
)

// recordOverwrite precedes a write of length bytes at offset within s.
func (s *segment) recordOverwrite(offset, length int64) {
	if s.committed != nil {
		s.overwrittenSize = 0
	} else if s.overwrittenSize == 0 {
		return
	}
	s.overwrittenSize += length
	if offset+length > s.length { // The end of a growing file changes in every commit.
		s.overwrittenSize = s.length + length
	}
}

// splitOverwrittenSegments precedes the uploads of a commit.
func (b *Buffer) splitOverwrittenSegments(ctx context.Context) error {
	if !b.isRewritten || b.size < minSplitFileSize {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	maxCount := min(b.size/core.MaxChunkSize+maxSplitChunkCount, core.MaxChunkCount/2)
	for index := len(b.segments) - 1; index >= 0 && int64(len(b.segments)) < maxCount; index-- {
		current := b.segments[index]
		if current.committed == nil && current.upload == nil && current.length > splitChunkSize && current.overwrittenSize > 0 && current.overwrittenSize <= splitChunkSize/4 {
			if err := b.splitSegment(ctx, index); err != nil {
				return err
			}
		}
	}
	return nil
}

// splitSegment replaces a segment with pieces that end at multiples of splitChunkSize. After an error it is unchanged.
func (b *Buffer) splitSegment(ctx context.Context, index int) error {
	source := b.segments[index]
	data := make([]byte, source.length)
	if err := b.readSegment(ctx, source, data, 0); err != nil {
		return err
	}
	var pieces []*segment
	for offset := source.offset; offset < source.getEnd(); offset = pieces[len(pieces)-1].getEnd() {
		end := min((offset/splitChunkSize+1)*splitChunkSize, source.getEnd())
		piece := &segment{offset: offset, length: end - offset}
		pieces = append(pieces, piece)
		if err := b.local.writeSegment(piece, data[offset-source.offset:end-source.offset], 0); err != nil {
			for _, written := range pieces {
				b.local.releaseSegment(written)
			}
			return err
		}
	}
	b.removeSegments(index, index+1)
	b.segments = slices.Insert(b.segments, index, pieces...)
	return nil
}
