package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/shotfs/internal/core"
)

// writeBufferSize holds the largest record. Go aligns an allocation of this size
// to a page, as direct I/O requires.
const writeBufferSize = core.MaxChunkSize + recordAlignment

// segmentWriter appends the records of one group with few, large, aligned writes.
type segmentWriter struct {
	file     vfs.File
	position int64 // Of buffer in file.
	buffer   []byte
}

// newSegmentWriter takes ownership of file. It bypasses the page cache where the
// file system allows: filling the cache from one thread is slower than the disk.
func newSegmentWriter(file vfs.File, position int64, buffer []byte) *segmentWriter {
	bypassPageCache(file)
	return &segmentWriter{file: file, position: position, buffer: buffer[:0]}
}

// appendRecord returns the position of the record in the segment.
func (w *segmentWriter) appendRecord(content Copy) (position int64, err error) {
	recordSize := int(content.getRecordSize())
	if len(w.buffer)%recordAlignment+recordSize > recordAlignment {
		w.padBlock()
	}
	if len(w.buffer)+recordSize > cap(w.buffer) {
		err = w.flushBuffer()
	}
	position = w.position + int64(len(w.buffer))
	w.buffer = encodeFixed(w.buffer, newRecordHeader(content.Info))
	w.buffer = append(append(w.buffer, content.Table...), content.Data...)
	if recordSize >= recordAlignment {
		w.padBlock()
	}
	return position, err
}

// padBlock fills the rest of the last block with zeros: it must not keep bytes of an earlier chunk.
func (w *segmentWriter) padBlock() {
	end := roundUpToBlock(int64(len(w.buffer)))
	clear(w.buffer[len(w.buffer):end])
	w.buffer = w.buffer[:end]
}

func (w *segmentWriter) flushBuffer() error {
	_, err := w.file.WriteAt(w.buffer, w.position)
	w.position, w.buffer = w.position+int64(len(w.buffer)), w.buffer[:0]
	return err
}

func (w *segmentWriter) syncAndClose() error {
	w.padBlock()
	return errors.Join(w.flushBuffer(), w.file.SyncData(), w.file.Close())
}
