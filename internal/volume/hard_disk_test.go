package volume

import (
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	hardDiskSeekTime = 8 * time.Millisecond
	hardDiskRate     = 200e6 // Bytes a second.
)

// hardDiskFileSystem delays the reads, writes and syncs of the segments in each directory as one hard disk would, first come first served.
type hardDiskFileSystem struct {
	vfs.FS
	isEnabled atomic.Bool
	disks     sync.Map // *hardDisk by directory.
}

type hardDisk struct {
	mutex    sync.Mutex
	idleTime time.Time
}

// waitForAccess returns once the disk has served all earlier accesses and this one.
func (d *hardDisk) waitForAccess(seekTime time.Duration, byteCount int) {
	d.mutex.Lock()
	if now := time.Now(); d.idleTime.Before(now) {
		d.idleTime = now
	}
	d.idleTime = d.idleTime.Add(seekTime + time.Duration(float64(byteCount)/hardDiskRate*float64(time.Second)))
	endTime := d.idleTime
	d.mutex.Unlock()
	time.Sleep(time.Until(endTime))
}

func (f *hardDiskFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	return f.wrapFile(name, file), err
}

func (f *hardDiskFileSystem) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return f.wrapFile(name, file), err
}

func (f *hardDiskFileSystem) wrapFile(name string, file vfs.File) vfs.File {
	if file == nil || filepath.Ext(name) != ".segment" || !f.isEnabled.Load() {
		return file
	}
	disk, _ := f.disks.LoadOrStore(filepath.Dir(name), &hardDisk{})
	return &hardDiskFile{File: file, disk: disk.(*hardDisk), seekTime: hardDiskSeekTime}
}

// hardDiskFile seeks for its first read only: a store opens a segment for each record, whose parts are adjacent.
type hardDiskFile struct {
	vfs.File
	disk     *hardDisk
	seekTime time.Duration
}

func (f *hardDiskFile) ReadAt(data []byte, position int64) (int, error) {
	f.disk.waitForAccess(f.seekTime, len(data))
	f.seekTime = 0
	return f.File.ReadAt(data, position)
}

func (f *hardDiskFile) WriteAt(data []byte, position int64) (int, error) {
	f.disk.waitForAccess(hardDiskSeekTime, len(data))
	return f.File.WriteAt(data, position)
}

func (f *hardDiskFile) SyncData() error {
	f.disk.waitForAccess(hardDiskSeekTime, 0)
	return f.File.SyncData()
}
