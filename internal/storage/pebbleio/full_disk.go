package pebbleio

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const fullDiskRetryInterval = 250 * time.Millisecond

// NewRetryingFileSystem covers a disk that fills faster than its node notices. Pebble ends
// the process after a failed write to its log or manifest, so such a write waits for space
// instead, and the node acts as one whose disk has stalled. A failed fsync is never retried,
// because the kernel may have dropped the pages.
func NewRetryingFileSystem(inner vfs.FS) vfs.FS { return retryingFileSystem{inner} }

// SpaceReleaser is a vfs.FS that has reserved space. A write that finds the disk full releases it.
type SpaceReleaser interface {
	ReleaseSpace() error
}

// NewEventListener delays Pebble, which repeats a failed flush or compaction at once and without limit.
func NewEventListener(logger *slog.Logger) *pebble.EventListener {
	const retryDelay = 100 * time.Millisecond
	logLimit := rate.Sometimes{Interval: time.Minute}
	return &pebble.EventListener{BackgroundError: func(err error) {
		logLimit.Do(func() { logger.Error("a background write of the database failed and will be retried", "error", err) })
		time.Sleep(retryDelay)
	}}
}

type retryingFileSystem struct{ vfs.FS }

type retryingFile struct {
	vfs.File
	fileSystem retryingFileSystem
	path       string
}

func (f retryingFileSystem) retryWhileFull(path string, attempt func() error) error {
	err := attempt()
	if errors.Is(err, syscall.ENOSPC) {
		slog.Error("the disk is full: a write waits until space is freed", "path", path)
		if releaser, hasReserve := f.FS.(SpaceReleaser); hasReserve && releaser.ReleaseSpace() == nil {
			err = attempt()
		}
	}
	for errors.Is(err, syscall.ENOSPC) {
		time.Sleep(fullDiskRetryInterval)
		err = attempt()
	}
	return err
}

// Create leaves tables alone: Pebble deletes one that it cannot finish, which frees its space.
func (f retryingFileSystem) Create(path string, category vfs.DiskWriteCategory) (file vfs.File, err error) {
	if strings.HasSuffix(path, ".sst") {
		return f.FS.Create(path, category)
	}
	err = f.retryWhileFull(path, func() (err error) {
		file, err = f.FS.Create(path, category)
		return err
	})
	return f.newRetryingFile(path, file, err)
}

func (f retryingFileSystem) ReuseForWrite(oldPath, path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.ReuseForWrite(oldPath, path, category)
	return f.newRetryingFile(path, file, err)
}

func (f retryingFileSystem) Unwrap() vfs.FS { return f.FS }

func (f retryingFileSystem) newRetryingFile(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return retryingFile{file, f, path}, nil
}

func (f retryingFile) Write(data []byte) (writtenCount int, err error) {
	err = f.fileSystem.retryWhileFull(f.path, func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}
