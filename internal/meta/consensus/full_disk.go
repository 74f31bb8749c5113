package consensus

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// retryingFileSystem covers a disk that fills faster than checkFreeSpace notices. Pebble ends
// the process after a failed write to its log or manifest, so such a write waits for space
// instead, and the node acts as one whose disk has stalled. A failed fsync is never retried,
// because the kernel may have dropped the pages.
type retryingFileSystem struct{ vfs.FS }

type retryingFile struct {
	vfs.File
	path string
}

func retryWhileFull(path string, attempt func() error) error {
	err := attempt()
	if errors.Is(err, syscall.ENOSPC) {
		slog.Error("the disk is full: a write waits until space is freed", "path", path)
	}
	for errors.Is(err, syscall.ENOSPC) {
		time.Sleep(diskCheckInterval)
		err = attempt()
	}
	return err
}

// Create leaves tables alone: Pebble deletes one that it cannot finish, which frees its space.
func (f retryingFileSystem) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if strings.HasSuffix(path, ".sst") {
		return f.FS.Create(path, category)
	}
	err = retryWhileFull(path, func() (err error) {
		file, err = f.FS.Create(path, category)
		return err
	})
	return newRetryingFile(path, file, err)
}

func (f retryingFileSystem) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldPath, path, category)
	return newRetryingFile(path, file, err)
}

func (f retryingFileSystem) Unwrap() vfs.FS { return f.FS }

func newRetryingFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return retryingFile{file, path}, nil
}

func (f retryingFile) Write(data []byte) (writtenCount int, err error) {
	err = retryWhileFull(f.path, func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}
