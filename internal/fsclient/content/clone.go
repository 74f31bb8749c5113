package content

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/shotfs/proto/pb"
)

// maxCommitCloneCount bounds the concurrent clones of one commit.
const maxCommitCloneCount = 1024

// Source is a file from which a Buffer borrows chunks. They must stay pinned until that buffer is closed.
type Source interface {
	// ReadChunk fills buffer from offset within chunk.
	ReadChunk(ctx context.Context, chunk *pb.Chunk, buffer []byte, offset int) error
	// CloneChunk returns a new chunk with the content of chunk, stored for target, or nil if the bytes must be uploaded.
	CloneChunk(ctx context.Context, target Target, chunk *pb.Chunk) *pb.Chunk
}

// borrowedChunk is a chunk of another file that has the bytes of a segment.
type borrowedChunk struct {
	source Source
	chunk  *pb.Chunk
}

// Extent is a run of a file that is one segment or one hole.
type Extent struct {
	Range
	IsHole bool
	Chunk  *pb.Chunk // The committed chunk that has its bytes, if any does.
}

// GetExtent returns the extent that contains offset. A hole starts at offset.
func (b *Buffer) GetExtent(offset int64) Extent {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	index := b.findSegment(offset)
	if index == len(b.segments) {
		return Extent{Range: Range{Start: offset, End: b.size}, IsHole: true}
	}
	next := b.segments[index]
	if next.offset > offset {
		return Extent{Range: Range{Start: offset, End: next.offset}, IsHole: true}
	}
	return Extent{Range: Range{Start: next.offset, End: next.getEnd()}, Chunk: next.committed}
}

// SplitsSegment reports whether an end of r is strictly inside a segment.
func (b *Buffer) SplitsSegment(r Range) bool {
	return slices.ContainsFunc([]int64{r.Start, r.End}, func(offset int64) bool { return b.GetExtent(offset).Start < offset })
}

// TryBorrowChunk gives the range at offset the bytes of chunk without reading them. It does
// nothing, and returns false, unless all of that range is a hole inside the file.
func (b *Buffer) TryBorrowChunk(source Source, chunk *pb.Chunk, offset int64) bool {
	added := &segment{offset: offset, length: int64(chunk.GetLength()), borrowed: &borrowedChunk{source, chunk}}
	if hole := b.GetExtent(offset); !hole.IsHole || hole.End < added.getEnd() {
		return false
	}
	b.recordChangeAt(offset)
	b.segments, b.isRewritten = slices.Insert(b.segments, b.findSegment(offset), added), true
	return true
}

// cloneBorrowedChunks stops at the first failure, which leaves the remaining segments to startRemainingUploads.
func (b *Buffer) cloneBorrowedChunks(ctx context.Context, target Target) {
	var clones sync.WaitGroup
	var hasFailed atomic.Bool
	slots := make(chan struct{}, maxCommitCloneCount)
	for _, current := range b.getCommitSegments() {
		if current.borrowed == nil || current.upload.isUsable(target) || hasFailed.Load() {
			continue
		}
		slots <- struct{}{}
		clones.Go(func() {
			if chunk := current.borrowed.source.CloneChunk(ctx, target, current.borrowed.chunk); chunk != nil {
				b.adoptClone(current, target, chunk)
			} else {
				hasFailed.Store(true)
			}
			<-slots
		})
	}
	clones.Wait()
}

// adoptClone records chunk as the finished upload of cloned.
func (b *Buffer) adoptClone(cloned *segment, target Target, chunk *pb.Chunk) {
	b.store.RecordProgress()
	b.mutex.Lock()
	defer b.mutex.Unlock()
	borrowed := cloned.borrowed
	b.detachChunks(cloned)
	chunk.Offset = uint64(cloned.offset)
	cloned.borrowed, cloned.upload = borrowed, &upload{target: target, cancel: func() {}, done: make(chan struct{}), chunk: chunk}
	close(cloned.upload.done)
}
