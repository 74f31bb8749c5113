package mount

import (
	"bytes"
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

// holeTimeout is how long pages that the kernel has written back may take to arrive.
const holeTimeout = 10 * time.Second

var pageSize = int64(os.Getpagesize())

// cachedAppends recovers appends from the pages that the kernel writes back.
//
// Without DIRECT_IO_ALLOW_MMAP, a handle with O_RDWR and O_APPEND must use the page cache, or it could not be
// mapped. Its appends arrive as whole pages, in any order. Applied as writes, they would make the save replace
// the file, and with it the appends of other mounts.
type cachedAppends struct {
	isEnabled atomic.Bool
	extended  core.Signal
	mutex     sync.Mutex // Also excludes other writes.
	// pagesByOffset has the pages that start past the end of the file, until those before them arrive.
	pagesByOffset map[int64][]byte
}

// writePages applies a WRITE from the page cache, whose offset is that of a page.
func (c *cachedAppends) writePages(ctx context.Context, file *fsclient.File, data []byte, offset int64) error {
	if !c.isEnabled.Load() {
		return file.WriteAt(ctx, data, offset)
	}
	defer c.extended.Broadcast()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pagesByOffset == nil {
		c.pagesByOffset = map[int64][]byte{}
	}
	isEarly := offset > getFileSize(file)
	for start := int64(0); start < int64(len(data)); start += pageSize {
		delete(c.pagesByOffset, offset+start)
		if isEarly {
			c.pagesByOffset[offset+start] = bytes.Clone(data[start:min(start+pageSize, int64(len(data)))])
		}
	}
	if isEarly {
		return c.limitEarlyPagesLocked(ctx, file)
	}
	err := appendOrWrite(ctx, file, data, offset)
	for size := getFileSize(file); err == nil && c.pagesByOffset[size] != nil; size = getFileSize(file) {
		err = file.Append(ctx, c.pagesByOffset[size])
		delete(c.pagesByOffset, size)
	}
	return err
}

// limitEarlyPagesLocked takes more early pages than the kernel can have in flight as the sign of a hole.
func (c *cachedAppends) limitEarlyPagesLocked(ctx context.Context, file *fsclient.File) error {
	if int64(len(c.pagesByOffset))*pageSize <= 2*maxBackgroundRequests*maxRequestSize {
		return nil
	}
	return c.writeEarlyPagesLocked(ctx, file)
}

// appendOrWrite appends the end of data if the file already has the rest of it.
func appendOrWrite(ctx context.Context, file *fsclient.File, data []byte, offset int64) error {
	existing := make([]byte, min(int64(len(data)), getFileSize(file)-offset))
	if _, err := file.ReadAt(ctx, existing, offset); err != nil {
		return err
	}
	switch suffix, isAppend := bytes.CutPrefix(data, existing); {
	case !isAppend:
		return file.WriteAt(ctx, data, offset)
	case len(suffix) > 0:
		return file.Append(ctx, suffix)
	default:
		return nil
	}
}

// applyCachedAppends returns once the client has the file's first end bytes. What does not arrive is a hole.
func (fs *fileSystem) applyCachedAppends(open *openFile, end int64) error {
	if end == 0 || getFileSize(open.file) >= end {
		return nil
	}
	fs.writeDirtyPages(open.node)
	timeout := holeTimeout
	fs.runLocked(func() {
		if open.countHandles((*fileHandle).canOverwrite) > 0 {
			timeout = 0
		}
	})
	ctx, cancel := context.WithTimeout(fs.ctx, timeout)
	defer cancel()
	if open.appends.extended.WaitUntil(ctx, func() bool { return getFileSize(open.file) >= end }) == nil {
		return nil
	}
	return open.appends.writeEarlyPages(fs.ctx, open.file)
}

// getEarlyEnd returns the end of the last early page, or zero.
func (c *cachedAppends) getEarlyEnd() (end int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset, page := range c.pagesByOffset {
		end = max(end, offset+int64(len(page)))
	}
	return end
}

// writeEarlyPages stops waiting for the pages before them, which are a hole.
func (c *cachedAppends) writeEarlyPages(ctx context.Context, file *fsclient.File) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.writeEarlyPagesLocked(ctx, file)
}

func (c *cachedAppends) writeEarlyPagesLocked(ctx context.Context, file *fsclient.File) error {
	defer clear(c.pagesByOffset)
	for _, offset := range slices.Sorted(maps.Keys(c.pagesByOffset)) {
		if err := file.WriteAt(ctx, c.pagesByOffset[offset], offset); err != nil {
			return err
		}
	}
	return nil
}

// readAt is file.ReadAt with the early pages, which the kernel may have evicted.
func (c *cachedAppends) readAt(ctx context.Context, file *fsclient.File, buffer []byte, offset int64) (int, error) {
	if !c.isEnabled.Load() {
		return file.ReadAt(ctx, buffer, offset)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	length, err := file.ReadAt(ctx, buffer, offset)
	clear(buffer[length:])
	for pageOffset, page := range c.pagesByOffset {
		if start := int(pageOffset - offset); start > -len(page) && start < len(buffer) {
			length = max(length, max(start, 0)+copy(buffer[max(start, 0):], page[max(-start, 0):]))
		}
	}
	return length, err
}
