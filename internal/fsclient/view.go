package fsclient

import "github.com/tallowmere/shotfs/internal/fsclient/chunkcache"

// FindView is ReadAt without the copy, for length bytes of one committed chunk that are all in memory. The caller releases
// the result. It is nil for any other range, and the call then counts as no read.
func (f *File) FindView(offset int64, length int) *chunkcache.View {
	f.mutex.RLock()
	defer f.mutex.RUnlock()
	if f.isClosed || f.backlog != nil || f.base == nil || f.options.Uncached || f.content.IsChanged() {
		return nil
	}
	chunk, chunkOffset := f.content.FindCommittedRange(offset, int64(length))
	if chunk == nil {
		return nil
	}
	view := f.client.cache.FindView(chunkcache.Range{Chunk: chunk, Offset: chunkOffset, Length: length})
	if view == nil {
		return nil
	}
	f.readAhead.RecordRead(f.base.toReadAheadFile(), offset, int64(length))
	f.store.recordRead(chunk, length)
	if chunkOffset == 0 {
		f.store.rememberChunks(chunk)
	}
	return view
}
