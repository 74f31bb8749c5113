// Package content holds the bytes of an open file: the chunks of the version that
// it started from, overlaid with uncommitted writes. It bounds their memory by
// spilling to disk, and uploads full chunks while the application still writes.
package content

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// MaxConcurrentReadCount bounds the chunks that one read requests at once.
const MaxConcurrentReadCount = 1024

// Target determines where and under which lease new chunks are stored.
type Target struct {
	Lease              core.LeaseID
	Allowed, Preferred core.LocationSet
	SiteOnly           bool

	MayDeferOffSiteCopy bool
	// IsLight is set only for Store.SaveChunk, if the chunk's flow has few bytes in progress.
	IsLight bool
}

// Store reads and writes the chunks of one file.
type Store interface {
	// ReadChunk fills buffer from offset within chunk.
	ReadChunk(ctx context.Context, chunk *pb.Chunk, buffer []byte, offset int) error
	// GetTarget returns the Target of chunks that are uploaded before the commit.
	GetTarget(ctx context.Context) (Target, error)
	// SaveChunk makes a chunk durable, and may give it another ID. It takes bounded time after the last call of
	// onProgress, which means that the chunk is in a queue that moves. Calls run concurrently.
	// data has no Table. To read it after the return, the store retains its Buffer.
	SaveChunk(ctx context.Context, target Target, chunk *pb.Chunk, data core.Blocks, onProgress func()) (core.LocationSet, error)
	// GetFlow returns the ID of the group of files that are queued as one, or zero.
	GetFlow() uint64
	// RecordProgress is called when an upload of the file advances, or one that it waits for.
	RecordProgress()
	// DiscardChunks deletes saved chunks that no commit names, without blocking.
	DiscardChunks(lease core.LeaseID, chunks []*pb.Chunk)
}

// segment is the range of the file that one chunk holds or will hold.
//
// Its bytes are in at least one of data, the spill file, borrowed, the chunk of a
// successful upload, and committed. At most one of the last two is set.
type segment struct {
	offset, length int64
	gapSize        int64        // An estimate of the bytes that writes have skipped and not yet filled.
	data           []byte       // Its bytes after length are arbitrary.
	memory         *core.Buffer // That of data.
	isShared       bool         // An upload may read data, so a write copies it first.
	isSpilled      bool
	// overwrittenSize is zero unless the segment has replaced a committed chunk. See recordOverwrite.
	overwrittenSize int64
	borrowed        *borrowedChunk
	upload          *upload
	committed       *pb.Chunk
}

func (s *segment) getEnd() int64 { return s.offset + s.length }

// updateGapSize precedes a write, and reports whether that write fills the last gap. The
// kernel's concurrent writeback of a mapping can deliver the end of a chunk before its other bytes.
func (s *segment) updateGapSize(offset, length int64) bool {
	hadGap := s.gapSize > 0
	s.gapSize = max(s.gapSize+max(offset-s.getEnd(), -length), 0)
	return hadGap && s.gapSize == 0
}

func (s *segment) isLocal() bool { return s.data != nil || s.isSpilled }

// getChunk returns the stored chunk that has the segment's bytes, or nil.
func (s *segment) getChunk() *pb.Chunk {
	if s.upload.hasSucceeded() {
		return s.upload.chunk
	}
	return s.committed
}

// Buffer is the content of one file. Size, ReadAt, FindData and FindHole may run
// concurrently with each other and with the methods of a commit, which leave the
// content as it is. Every other method needs exclusive access.
//
// New segments never cross a multiple of core.MaxChunkSize, so writes in any
// order produce about size / core.MaxChunkSize chunks.
type Buffer struct {
	pool  *Pool
	store Store
	// mutex keeps readers out while a commit changes where the bytes of segments are.
	mutex    sync.RWMutex
	size     int64
	segments []*segment // Ordered by offset, without overlap.
	local    localStorage
	// isGrowing is set by ExpectGrowth.
	isGrowing bool

	// suffixOffset is where the uncommitted appends start. While isRewritten is
	// false there is no other change, and no segment crosses it.
	suffixOffset int64
	isRewritten  bool
	// hasUploadFailed suspends early uploads until the next commit, so that an
	// outage does not stall every write.
	hasUploadFailed atomic.Bool
}

// NewBuffer returns a buffer with the content of version, or an empty one for nil.
func (p *Pool) NewBuffer(store Store, version *pb.Version) *Buffer {
	size := int64(version.GetSize())
	buffer := &Buffer{pool: p, store: store, size: size, suffixOffset: size, local: localStorage{pool: p}}
	for _, chunk := range version.GetChunks() {
		buffer.segments = append(buffer.segments, &segment{offset: int64(chunk.GetOffset()), length: int64(chunk.GetLength()), committed: chunk})
	}
	return buffer
}

// Close frees the buffer's memory, spill file and uncommitted chunks.
func (b *Buffer) Close() {
	b.removeSegments(0, len(b.segments))
	b.local.closeSpillFile()
}

// Size returns the size of the file.
func (b *Buffer) Size() int64 { return b.size }

// IsRewritten reports whether there is an uncommitted change other than Append.
func (b *Buffer) IsRewritten() bool { return b.isRewritten }

// IsChanged reports whether there is any uncommitted change.
func (b *Buffer) IsChanged() bool { return b.isRewritten || b.size > b.suffixOffset }

// findSegment returns the index of the first segment that ends after offset.
func (b *Buffer) findSegment(offset int64) int {
	return sort.Search(len(b.segments), func(index int) bool { return b.segments[index].getEnd() > offset })
}

// ReadAt returns fewer bytes than len(buffer) only at the end of the file. After an error, buffer is undefined.
func (b *Buffer) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, core.Errorf(core.KindInvalid, "negative offset %d", offset)
	}
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	return b.readRange(ctx, buffer, offset)
}

// readRange reads the chunks of a range concurrently, because each append to a file may have added one.
func (b *Buffer) readRange(ctx context.Context, buffer []byte, offset int64) (int, error) {
	buffer = buffer[:max(min(int64(len(buffer)), b.size-offset), 0)]
	position, end := offset, offset+int64(len(buffer))
	segments := b.segments[b.findSegment(offset):]
	if len(segments) > 0 && segments[0].offset <= offset && end <= segments[0].getEnd() {
		return len(buffer), b.readSegment(ctx, segments[0], buffer, offset-segments[0].offset)
	}
	reads, readContext := errgroup.WithContext(ctx)
	reads.SetLimit(MaxConcurrentReadCount)
	for _, current := range segments {
		start, stop := max(current.offset, offset), min(current.getEnd(), end)
		if start >= end || readContext.Err() != nil {
			break
		}
		clear(buffer[position-offset : start-offset])
		reads.Go(func() error {
			return b.readSegment(readContext, current, buffer[start-offset:stop-offset], start-current.offset)
		})
		position = stop
	}
	clear(buffer[position-offset:])
	return len(buffer), cmp.Or(reads.Wait(), ctx.Err())
}

func (b *Buffer) readSegment(ctx context.Context, source *segment, buffer []byte, offset int64) error {
	if source.isLocal() {
		return b.local.readSegment(source, buffer, offset)
	}
	if source.borrowed != nil {
		return source.borrowed.source.ReadChunk(ctx, source.borrowed.chunk, buffer, int(offset))
	}
	return b.store.ReadChunk(ctx, source.getChunk(), buffer, int(offset))
}

// FindData implements SEEK_DATA. It returns false if no data is at or after offset.
func (b *Buffer) FindData(offset int64) (int64, bool) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	index := b.findSegment(offset)
	if offset < 0 || index == len(b.segments) {
		return 0, false
	}
	return max(offset, b.segments[index].offset), true
}

// FindHole implements SEEK_HOLE. It returns false if offset is outside the file.
func (b *Buffer) FindHole(offset int64) (int64, bool) {
	b.mutex.RLock()
	defer b.mutex.RUnlock()
	isInside := offset >= 0 && offset < b.size
	for index := b.findSegment(offset); index < len(b.segments) && b.segments[index].offset <= offset; index++ {
		offset = b.segments[index].getEnd()
	}
	return offset, isInside
}

func validateRange(offset, length int64) error {
	if offset < 0 || length < 0 {
		return core.Errorf(core.KindInvalid, "negative offset %d or length %d", offset, length)
	}
	if offset > core.MaxFileSize-length {
		return core.Errorf(core.KindTooLarge, "%d bytes at offset %d exceed the file size limit of %d", length, offset, core.MaxFileSize)
	}
	return nil
}

// WriteAt writes data at offset. After an error, a prefix of data may have been written.
func (b *Buffer) WriteAt(ctx context.Context, data []byte, offset int64) error {
	if err := validateRange(offset, int64(len(data))); err != nil || len(data) == 0 {
		return err
	}
	b.isRewritten = true
	b.recordChangeAt(offset)
	return b.writeRange(ctx, data, offset)
}

// Append writes data at the end of the file. If a commit has no other change it
// carries only this suffix.
func (b *Buffer) Append(ctx context.Context, data []byte) error {
	if err := validateRange(b.size, int64(len(data))); err != nil {
		return err
	}
	return b.writeRange(ctx, data, b.size)
}

func (b *Buffer) writeRange(ctx context.Context, data []byte, offset int64) error {
	for len(data) > 0 {
		index, limit := b.selectSegment(offset)
		target, count := b.segments[index], min(int64(len(data)), limit-offset)
		isGapFilled := target.updateGapSize(offset, count)
		if err := b.writeSegment(ctx, target, data[:count], offset-target.offset); err != nil {
			if target.length == 0 {
				b.removeSegments(index, index+1)
			}
			return err
		}
		data, offset = data[count:], offset+count
		b.size = max(b.size, offset)
		// Image writers finish with the header, so the first chunk waits for the commit.
		if (offset%core.MaxChunkSize == 0 || isGapFilled && target.getEnd()%core.MaxChunkSize == 0) && target.offset > 0 {
			b.uploadEarly(ctx, target)
		}
	}
	return nil
}

// selectSegment returns the segment that takes a write at offset, inserting an
// empty one if necessary, and the offset up to which that segment may grow.
func (b *Buffer) selectSegment(offset int64) (index int, limit int64) {
	index = b.findSegment(offset)
	if index == len(b.segments) || b.segments[index].offset > offset {
		start := offset - offset%core.MaxChunkSize
		if !b.isRewritten || b.isGrowing && offset >= b.suffixOffset {
			start = max(start, b.suffixOffset)
		}
		switch {
		case index == 0:
			b.segments = slices.Insert(b.segments, 0, &segment{offset: start})
		case b.segments[index-1].offset < start:
			b.segments = slices.Insert(b.segments, index, &segment{offset: max(start, b.segments[index-1].getEnd())})
		default:
			index--
		}
	}
	selected := b.segments[index]
	limit = max(selected.getEnd(), (selected.offset/core.MaxChunkSize+1)*core.MaxChunkSize)
	if index+1 < len(b.segments) {
		limit = min(limit, b.segments[index+1].offset)
	}
	return index, limit
}

func (b *Buffer) writeSegment(ctx context.Context, target *segment, data []byte, offset int64) error {
	if isPartial := offset > 0 || int64(len(data)) < target.length; isPartial {
		if err := b.loadSegment(ctx, target); err != nil {
			return err
		}
	}
	target.recordOverwrite(offset, int64(len(data)))
	err := b.local.writeSegment(target, data, offset)
	if target.isLocal() {
		b.detachChunks(target)
	}
	return err
}

// loadSegment copies a segment's bytes from its chunk into local storage.
func (b *Buffer) loadSegment(ctx context.Context, target *segment) error {
	if target.isLocal() || target.length == 0 {
		return nil
	}
	data, err := b.getSegmentData(ctx, target)
	if err != nil {
		return err
	}
	defer data.Buffer.Release()
	return b.local.writeSegment(target, data.Data, 0)
}

// getSegmentData returns a segment's bytes, which the caller must not modify. It holds their Buffer.
func (b *Buffer) getSegmentData(ctx context.Context, source *segment) (core.Blocks, error) {
	if source.data != nil {
		source.memory.Retain()
		return core.Blocks{Data: source.data[:source.length], Buffer: source.memory}, nil
	}
	memory := core.AcquireBuffer(int(source.length))
	return core.Blocks{Data: memory.Data, Buffer: memory}, b.readSegment(ctx, source, memory.Data, 0)
}

func (b *Buffer) removeSegments(first, end int) {
	b.detachChunks(b.segments[first:end]...)
	for _, removed := range b.segments[first:end] {
		b.local.releaseSegment(removed)
	}
	b.segments = slices.Delete(b.segments, first, end)
}

// Truncate sets the size of the file. An extension is a hole.
func (b *Buffer) Truncate(ctx context.Context, size int64) error {
	if err := validateRange(size, 0); err != nil {
		return err
	}
	b.recordChangeAt(size)
	index := b.findSegment(size)
	if index < len(b.segments) && b.segments[index].offset < size {
		last := b.segments[index]
		if err := b.loadSegment(ctx, last); err != nil {
			return err
		}
		b.detachChunks(last)
		last.length = size - last.offset
		index++
	}
	b.removeSegments(index, len(b.segments))
	b.size, b.isRewritten = size, true
	return nil
}

// PunchHole zeroes a range without changing the size, and frees the chunks wholly inside it.
func (b *Buffer) PunchHole(ctx context.Context, offset, length int64) error {
	if err := validateRange(offset, length); err != nil {
		return err
	}
	b.recordChangeAt(offset)
	end := offset + length
	for index := b.findSegment(offset); index < len(b.segments) && b.segments[index].offset < end; {
		current := b.segments[index]
		start, stop := max(current.offset, offset), min(current.getEnd(), end)
		if stop-start == current.length {
			b.removeSegments(index, index+1)
			b.isRewritten = true
			continue
		}
		if err := b.WriteAt(ctx, make([]byte, stop-start), start); err != nil {
			return err
		}
		index++
	}
	return nil
}
