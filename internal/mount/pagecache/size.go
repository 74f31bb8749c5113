package pagecache

import (
	"context"
	"time"

	"golang.org/x/sys/unix"
)

// growTimeout bounds the read of the last byte by Grow.
const growTimeout = 2 * time.Second

// Content is the mount's content of a node.
type Content interface {
	ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error)
}

// Grow stores the last byte of file, whose size it takes. If that cannot be read, the kernel gets the size when it asks.
func (p *Pages) Grow(ctx context.Context, file Content, size int64) {
	ctx, cancel := context.WithTimeout(ctx, growTimeout)
	defer cancel()
	lastByte := make([]byte, 1)
	if count, _ := file.ReadAt(ctx, lastByte, size-1); count == len(lastByte) {
		p.notifier.InodeNotifyStoreCache(p.nodeID, size-1, lastByte)
	}
}

// GetKernelSize looks the node up, and returns the size that the kernel then has.
func (p *Pages) GetKernelSize() (int64, error) {
	var size uint64
	if err := p.accessor.RunNodeAccess(p.nodeID, func(path string) (err error) {
		size, err = readKernelSize(path)
		return err
	}); err != nil {
		return 0, err
	}
	return int64(size), nil
}

// readKernelSize returns the size that the kernel has cached for the file at path.
func readKernelSize(path string) (uint64, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC, unix.STATX_SIZE, &status)
	return status.Size, err
}
