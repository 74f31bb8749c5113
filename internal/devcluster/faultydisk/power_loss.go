package faultydisk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// undoRecord is what one write replaced.
type undoRecord struct {
	offset, fileSize int64
	data             []byte
}

// undoLog has the writes to one file since its last fsync. Its mutex is held during each write and fsync.
type undoLog struct {
	mutex   sync.Mutex
	records []undoRecord
}

// volatileFileSystem logs the writes that a power failure would lose.
type volatileFileSystem struct {
	fuse.RawFileSystem
	logs sync.Map // *undoLog by the inode number of the backing file.
}

// AttachVolatile is Attach for a Disk whose Detach undoes every write that no fsync of its file has
// followed, as a power failure can. Changes to directories, truncations and holes are always durable.
func AttachVolatile(directory string) (*Disk, error) {
	return attachDisk(&Disk{directory: directory, volatile: &volatileFileSystem{}})
}

// getReadableFlags lets the log read what a write replaces.
func getReadableFlags(flags uint32) uint32 {
	if flags&syscall.O_ACCMODE == syscall.O_WRONLY {
		flags = flags&^syscall.O_ACCMODE | syscall.O_RDWR
	}
	return flags &^ syscall.O_DIRECT
}

func (f *volatileFileSystem) Open(cancel <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	input.Flags = getReadableFlags(input.Flags)
	return f.RawFileSystem.Open(cancel, input, out)
}

func (f *volatileFileSystem) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	input.Flags = getReadableFlags(input.Flags)
	status := f.RawFileSystem.Create(cancel, input, name, out)
	if status.Ok() {
		f.logs.Delete(out.Ino) // It belonged to a deleted file.
	}
	return status
}

// lockLog returns the log of an open file, which the caller unlocks, and the file's size.
func (f *volatileFileSystem) lockLog(header fuse.InHeader, handle uint64) (*undoLog, int64, fuse.Status) {
	request := &fuse.GetAttrIn{InHeader: header, Flags_: fuse.FUSE_GETATTR_FH, Fh_: handle}
	var attributes fuse.AttrOut
	f.GetAttr(nil, request, &attributes) // The second call returns the error.
	stored, _ := f.logs.LoadOrStore(attributes.Ino, &undoLog{})
	log := stored.(*undoLog)
	log.mutex.Lock()
	status := f.GetAttr(nil, request, &attributes)
	return log, int64(attributes.Size), status
}

func (f *volatileFileSystem) Writev(cancel <-chan struct{}, input *fuse.WriteIn, data [][]byte) (uint32, fuse.Status) {
	log, fileSize, status := f.lockLog(input.InHeader, input.Fh)
	defer log.mutex.Unlock()
	if !status.Ok() {
		return 0, status
	}
	record := undoRecord{offset: int64(input.Offset), fileSize: fileSize}
	if length := min(int64(input.Size), fileSize-record.offset); length > 0 {
		buffer := make([]byte, length)
		result, status := f.Read(cancel, &fuse.ReadIn{InHeader: input.InHeader, Fh: input.Fh, Offset: input.Offset, Size: uint32(length)}, buffer)
		if status.Ok() {
			record.data, status = result.Bytes(buffer)
		}
		if !status.Ok() {
			return 0, status
		}
	}
	log.records = append(log.records, record)
	return f.RawFileSystem.Writev(cancel, input, data)
}

func (f *volatileFileSystem) Fsync(cancel <-chan struct{}, input *fuse.FsyncIn) fuse.Status {
	log, _, status := f.lockLog(input.InHeader, input.Fh)
	defer log.mutex.Unlock()
	if status.Ok() {
		status = f.RawFileSystem.Fsync(cancel, input)
	}
	if status.Ok() {
		log.records = nil
	}
	return status
}

// undoWrites applies the logs to the files below directory.
func (f *volatileFileSystem) undoWrites(directory string) error {
	return filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err != nil || !info.Mode().IsRegular() {
			return err
		}
		if stored, exists := f.logs.LoadAndDelete(info.Sys().(*syscall.Stat_t).Ino); exists {
			return stored.(*undoLog).undoWrites(path)
		}
		return nil
	})
}

func (l *undoLog) undoWrites(path string) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	for _, record := range slices.Backward(l.records) {
		_, writeErr := file.WriteAt(record.data, record.offset)
		err = errors.Join(err, writeErr, file.Truncate(record.fileSize))
	}
	return errors.Join(err, file.Close())
}
