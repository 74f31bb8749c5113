package content

import (
	"context"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A commit covers the whole file if it was rewritten, and otherwise only the
// appended suffix. The versions in this file have offsets relative to that range.

func (b *Buffer) getCommitOffset() int64 {
	if b.isRewritten {
		return 0
	}
	return b.suffixOffset
}

func (b *Buffer) getCommitSegments() []*segment {
	return b.segments[b.findSegment(b.getCommitOffset()):]
}

// buildVersion describes each segment of the commit by the chunk that describe returns for it.
func (b *Buffer) buildVersion(describe func(source *segment, offset int64) (*pb.Chunk, error)) (*pb.Version, error) {
	return b.buildRange(b.getCommitOffset(), b.size, describe)
}

// buildRange requires that no segment crosses start or end.
func (b *Buffer) buildRange(start, end int64, describe func(source *segment, offset int64) (*pb.Chunk, error)) (*pb.Version, error) {
	version := &pb.Version{Size: uint64(end - start)}
	for _, current := range b.segments[b.findSegment(start):b.findSegment(end)] {
		offset := current.offset - start
		chunk := proto.CloneOf(current.committed)
		if current.committed == nil {
			var err error
			chunk, err = describe(current, offset)
			if err != nil {
				return nil, err
			}
		}
		chunk.Offset, chunk.New = uint64(offset), current.committed == nil
		version.Chunks = append(version.Chunks, chunk)
	}
	return version, nil
}

// BuildVersion returns the content of a commit, without a version ID, once every
// uncommitted byte is in a chunk stored for target.
func (b *Buffer) BuildVersion(ctx context.Context, target Target) (*pb.Version, error) {
	b.cloneBorrowedChunks(ctx, target)
	if err := b.splitOverwrittenSegments(ctx); err != nil {
		return nil, err
	}
	if err := b.startRemainingUploads(ctx, target); err != nil {
		return nil, err
	}
	hasEarlyFailure := false
	version, err := b.buildVersion(func(source *segment, _ int64) (*pb.Chunk, error) {
		select {
		case <-source.upload.done:
			hasEarlyFailure = source.upload.isEarly && source.upload.err != nil
			return proto.CloneOf(source.upload.chunk), source.upload.err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	})
	if hasEarlyFailure {
		return b.BuildVersion(ctx, target)
	}
	return version, err
}

// BuildInlineVersion is BuildVersion for a file of at most core.MaxInlineSize
// bytes. It uploads nothing: the version carries the bytes in one chunk.
func (b *Buffer) BuildInlineVersion(ctx context.Context) (*pb.Version, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.isRewritten && len(b.segments) > 1 {
		if err := b.mergeSegments(ctx, 0, b.size); err != nil {
			return nil, err
		}
	}
	return b.buildVersion(func(source *segment, _ int64) (*pb.Chunk, error) {
		data, err := b.detachSegment(ctx, source)
		chunk := core.NewChunk(0, data.Data)
		chunk.InlineData, chunk.Locations = slices.Clone(data.Data), uint64(core.NewLocationSet(core.LocationInline))
		return chunk, err
	})
}

// ListStoredChunks returns the chunks of the next commit that are already stored.
func (b *Buffer) ListStoredChunks() (chunks []*pb.Chunk) {
	for _, current := range b.getCommitSegments() {
		if chunk := current.getChunk(); chunk != nil {
			chunks = append(chunks, chunk)
		}
	}
	return chunks
}

// ListCommittedChunks returns the chunks of the whole file that an earlier commit has named.
func (b *Buffer) ListCommittedChunks() (chunks []*pb.Chunk) {
	for _, current := range b.segments {
		if current.committed != nil {
			chunks = append(chunks, current.committed)
		}
	}
	return chunks
}

// ReusesChunks reports whether the next commit names a chunk of an earlier one.
func (b *Buffer) ReusesChunks() bool {
	return slices.ContainsFunc(b.getCommitSegments(), func(current *segment) bool { return current.committed != nil })
}

// readBackConcurrency is the number of chunks that ReplaceChunks reads at once.
const readBackConcurrency = 8

// ReplaceChunks reads the selected ones of ListStoredChunks back, so that the next
// commit stores their bytes under new IDs. It returns their number.
func (b *Buffer) ReplaceChunks(ctx context.Context, isSelected func(*pb.Chunk) bool) (count int, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	selected := slices.DeleteFunc(slices.Clone(b.getCommitSegments()), func(current *segment) bool {
		chunk := current.getChunk()
		return chunk == nil || !isSelected(chunk)
	})
	for batch := range slices.Chunk(selected, readBackConcurrency) {
		if err := b.loadSegments(ctx, batch); err != nil {
			return count, err
		}
		b.detachChunks(batch...)
		count += len(batch)
	}
	return count, nil
}

// loadSegments is loadSegment for several segments concurrently. Each completed read is progress of the save.
func (b *Buffer) loadSegments(ctx context.Context, segments []*segment) error {
	remote := slices.DeleteFunc(slices.Clone(segments), (*segment).isLocal)
	contents := make([]core.Blocks, len(remote))
	reads, ctx := errgroup.WithContext(ctx)
	for index, source := range remote {
		reads.Go(func() (err error) {
			if contents[index], err = b.getSegmentData(ctx, source); err == nil {
				b.store.RecordProgress()
			}
			return err
		})
	}
	err := reads.Wait()
	for index := 0; err == nil && index < len(remote); index++ {
		err = b.local.writeSegment(remote[index], contents[index].Data, 0)
	}
	return err
}

// UpdateLocations adopts the locations that a newer read of the file gives to its committed chunks.
func (b *Buffer) UpdateLocations(version *pb.Version) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, chunk := range version.GetChunks() {
		index := b.findSegment(int64(chunk.GetOffset()))
		if index < len(b.segments) && slices.Equal(b.segments[index].committed.GetId(), chunk.GetId()) {
			b.segments[index].committed = chunk
		}
	}
}

// MarkCommitted records that version, the result of the last Build call, was
// committed with no change since. It frees the local bytes.
func (b *Buffer) MarkCommitted(version *pb.Version) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for index, current := range b.getCommitSegments() {
		current.borrowed, current.upload, current.committed = nil, nil, proto.CloneOf(version.GetChunks()[index])
		current.committed.Offset, current.committed.New, current.overwrittenSize = uint64(current.offset), false, 0
		b.local.releaseSegment(current)
	}
	if !slices.ContainsFunc(b.segments, (*segment).isLocal) {
		b.local.closeSpillFile()
	}
	b.MarkUnchanged()
	b.hasUploadFailed.Store(false)
}

// RetainUploads leaves the uploaded chunks to the garbage collector, because a
// commit may name them. Later commits do not.
func (b *Buffer) RetainUploads() {
	for _, current := range b.getCommitSegments() {
		if current.upload != nil {
			current.upload.isInDoubt = true
		}
	}
}

// Seal leaves the appended suffix to a save that outlives this commit, so that later
// commits do not repeat it. It returns the offset of that suffix.
func (b *Buffer) Seal() (suffixOffset int64) {
	suffixOffset, b.suffixOffset = b.suffixOffset, b.size
	return suffixOffset
}

// Unseal reverts the last Seal, whose save will never be committed.
func (b *Buffer) Unseal(suffixOffset int64) { b.suffixOffset = suffixOffset }

// MarkRewritten makes the next commit cover the whole file.
func (b *Buffer) MarkRewritten() { b.isRewritten = true }

// MarkAppended makes the next commit cover only the suffix. No byte before that may have changed.
func (b *Buffer) MarkAppended() { b.isRewritten = false }

// MarkUnchanged records that a copy of the content was committed. The bytes stay local.
func (b *Buffer) MarkUnchanged() { b.suffixOffset, b.isRewritten = b.size, false }

// GetExportSize returns the number of bytes that Export writes.
func (b *Buffer) GetExportSize() (size uint64) {
	for _, current := range b.getCommitSegments() {
		if current.committed == nil {
			size += uint64(current.length)
		}
	}
	return size
}

// Export writes the uncommitted bytes of the next commit to output, and returns its
// content. The chunks that are in output have an offset there and no ID.
func (b *Buffer) Export(ctx context.Context, output io.WriterAt) (*pb.Version, error) {
	return b.exportRange(ctx, output, b.getCommitOffset(), b.size)
}

// ExportSealed is Export for the suffix of the last Seal, which returned suffixOffset.
func (b *Buffer) ExportSealed(ctx context.Context, output io.WriterAt, suffixOffset int64) (*pb.Version, error) {
	return b.exportRange(ctx, output, suffixOffset, b.suffixOffset)
}

func (b *Buffer) exportRange(ctx context.Context, output io.WriterAt, start, end int64) (*pb.Version, error) {
	return b.buildRange(start, end, func(source *segment, offset int64) (*pb.Chunk, error) {
		data, err := b.getSegmentData(ctx, source)
		if err != nil {
			return nil, err
		}
		defer data.Buffer.Release()
		chunk := core.NewChunk(0, data.Data)
		chunk.Id = nil
		_, err = output.WriteAt(data.Data, offset)
		return chunk, err
	})
}

// Import is the inverse of Export. The next commit of the result covers all of version.
func (p *Pool) Import(ctx context.Context, store Store, version *pb.Version, input io.ReaderAt) (*Buffer, error) {
	committed := slices.DeleteFunc(slices.Clone(version.GetChunks()), (*pb.Chunk).GetNew)
	buffer := p.NewBuffer(store, &pb.Version{Size: version.GetSize(), Chunks: committed})
	buffer.isRewritten = true
	for _, chunk := range version.GetChunks() {
		if chunk.GetNew() {
			if err := buffer.importChunk(ctx, chunk, input); err != nil {
				buffer.Close()
				return nil, err
			}
		}
	}
	return buffer, nil
}

func (b *Buffer) importChunk(ctx context.Context, chunk *pb.Chunk, input io.ReaderAt) error {
	data := make([]byte, min(chunk.GetLength(), core.MaxChunkSize))
	if _, err := input.ReadAt(data, int64(chunk.GetOffset())); err != nil {
		return err
	}
	if err := core.ComputeChecksumTable(data).Verify(len(data), chunk.GetChecksum()); err != nil {
		return err
	}
	return b.WriteAt(ctx, data, int64(chunk.GetOffset()))
}
