package fsclient

import (
	"context"
	"io/fs"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CopyRange implements copy_file_range: it gives f, at offset, up to length bytes of source from sourceOffset,
// holes included, and returns their number. Whole chunks are not read: the commit of f clones them.
func (f *File) CopyRange(ctx context.Context, source *File, sourceOffset, offset, length int64) (copiedCount int64, err error) {
	for copiedCount < length {
		count, err := f.copyExtent(ctx, source, sourceOffset+copiedCount, offset+copiedCount, length-copiedCount)
		if count == 0 || err != nil {
			return copiedCount, err
		}
		copiedCount += count
	}
	return copiedCount, nil
}

// copyExtent is CopyRange up to the end of one extent of source.
func (f *File) copyExtent(ctx context.Context, source *File, sourceOffset, offset, length int64) (int64, error) {
	extent, pin, err := source.pinExtent(sourceOffset)
	if err != nil {
		return 0, err
	}
	if pin.Inode != 0 {
		defer f.client.pins.Remove(pin)
	}
	length = min(length, extent.End-sourceOffset)
	if length <= 0 {
		return 0, nil
	}
	if isWholeChunk := pin.Inode != 0 && length == int64(extent.Chunk.GetLength()); isWholeChunk || extent.IsHole {
		if isCopied, err := f.replaceRange(ctx, content.Range{Start: offset, End: offset + length}, source.store, extent, pin); isCopied || err != nil {
			return length, err
		}
	}
	data := make([]byte, length)
	count, err := source.ReadAt(ctx, data, sourceOffset)
	if err != nil {
		return 0, err
	}
	return int64(count), f.WriteAt(ctx, data[:count], offset)
}

// pinExtent returns the extent at offset, which is empty at the end of the file. If its
// chunk may be borrowed, it also adds a pin of that chunk, which the caller removes.
func (f *File) pinExtent(offset int64) (extent content.Extent, pin metaclient.Pin, err error) {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed {
		return extent, pin, fs.ErrClosed
	}
	if f.backlog != nil {
		return content.Extent{Range: content.Range{Start: offset, End: min(offset+core.MaxChunkSize, f.backlog.Size())}}, pin, nil
	}
	if offset < f.content.Size() {
		extent = f.content.GetExtent(offset)
	}
	if extent.Chunk != nil && !core.IsInline(extent.Chunk) && f.pin.Inode != 0 {
		pin = f.pin
		f.client.pins.Add(pin)
	}
	return extent, pin, nil
}

// replaceRange makes destination a hole, and fills that with the chunk of extent if it has one.
// It returns false if the chunk must be written instead.
func (f *File) replaceRange(ctx context.Context, destination content.Range, source content.Source, extent content.Extent, pin metaclient.Pin) (bool, error) {
	f.saveBeforeMixing(ctx, content.Change{Kind: content.KindWrite})
	f.lock()
	defer f.publishAndUnlock()
	if extent.Chunk != nil && !f.canBorrow(ctx, extent.Chunk, destination) {
		return false, nil
	}
	if destination.End > f.content.Size() {
		if err := f.applyChange(ctx, content.Change{Kind: content.KindTruncate, Offset: destination.End}); err != nil {
			return true, err
		}
	}
	// This records destination as written. It is the last change, because it may leave the content unchanged, and the next would then reset the record.
	err := f.applyChange(ctx, content.Change{Kind: content.KindPunchHole, Offset: destination.Start, Length: destination.End - destination.Start})
	if err != nil || extent.IsHole {
		return true, err
	}
	if !slices.Contains(f.sourcePins, pin) {
		f.client.pins.Add(pin)
		f.sourcePins = append(f.sourcePins, pin)
	}
	return f.content.TryBorrowChunk(source, extent.Chunk, destination.Start), nil
}

// canBorrow is false for a chunk that the commit would have to read, because that has no read-ahead.
func (f *File) canBorrow(ctx context.Context, chunk *pb.Chunk, destination content.Range) bool {
	if f.isClosed || f.content.SplitsSegment(destination) {
		return false
	}
	if f.store.observed == nil {
		if _, err := f.store.refreshObservation(ctx); err != nil {
			return false // The commit reports it.
		}
	}
	return f.client.canClone(f.store.observed.getTarget(0), chunk)
}

func (f *File) releaseSourcePins() {
	for _, pin := range f.sourcePins {
		f.client.pins.Remove(pin)
	}
	f.sourcePins = nil
}
