package store

import (
	"hash/maphash"
	"io"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// minDirectReadLength leaves tiles and small chunks to the page cache.
	minDirectReadLength = 256 << 10
	readHistorySize     = 1 << 16
)

// bypassPageCache reports whether the file system lets the later reads and writes of file be direct.
func bypassPageCache(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

var readHistorySeed = maphash.MakeSeed()

// readHistory remembers the recent large reads. Most frames are read once from each copy,
// and filling the page cache costs six times the CPU of a direct read. So only a repeated read fills it.
type readHistory [readHistorySize]atomic.Uint64

// recordRead reports whether a recent read started at the same position.
func (h *readHistory) recordRead(segment uint64, position int64) (isRepeated bool) {
	hash := maphash.Comparable(readHistorySeed, extent{Segment: segment, Position: position})
	return h[hash%readHistorySize].Swap(hash) == hash
}

// readData returns length bytes at position, past the page cache if prefersDirect is set and file
// allows it. It then reads the whole disk blocks around them, as direct I/O requires.
func readData(file io.ReaderAt, position int64, length int, prefersDirect bool) ([]byte, *core.Buffer, error) {
	start, end := position, position+int64(length)
	if diskFile, ok := file.(vfs.File); ok && prefersDirect && bypassPageCache(diskFile) {
		start, end = start-start%recordAlignment, roundUpToBlock(end)
	}
	buffer, offset := core.AcquireBuffer(int(end-start)), int(position-start)
	if count, err := file.ReadAt(buffer.Data, start); count < offset+length {
		return nil, nil, err
	}
	return buffer.Data[offset : offset+length : offset+length], buffer, nil
}
