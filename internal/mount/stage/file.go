package stage

import (
	"context"
	"errors"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
)

// unwrittenTime is the modification time of a backing file whose writes the node has seen. Any write replaces it,
// even within the resolution of the clock, and with passthrough nothing else reports a write.
var unwrittenTime = unix.Timespec{Sec: 1}

// fileState is the part of a node that has a backing file.
type fileState struct {
	// descriptor and backingID are valid while handleCount is nonzero. The kernel requires that
	// all concurrent opens use passthrough, with one backingID, or that none does.
	descriptor               int
	backingID                int32
	handleCount, writerCount int
	// changeCount advances before and after whatever can change the content.
	changeCount uint64
	// mayBeMapped means that a shared mapping can change the content after the last handle is released.
	mayBeMapped bool
	// unprivilegedWriter, unless nil, loses setuid and setgid by writing.
	unprivilegedWriter *fuse.Caller
	isQueued           bool
	locks              map[lockOwner]lockFile
}

// handle is an open file or directory.
type handle struct {
	id         uint64
	node       *node
	descriptor int // Of the backing file.
	isWriter   bool
	reader     *fsclient.File  // Of a reference.
	entries    []fuse.DirEntry // Of a directory, as of the last rewind.
}

func (n *node) addHandle(h *handle, out *fuse.OpenOut) {
	h.id, h.node = n.tree.table.allocateID(), n
	n.tree.table.handles.Store(h.id, h)
	out.Fh = h.id
}

func (n *node) getBackingPath() string {
	return filepath.Join(n.tree.directory, strconv.FormatUint(n.id&^stagedIDBit, 10))
}

// openBackingFile creates the file at its first use.
func (n *node) openBackingFile() (int, error) {
	return unix.Open(n.getBackingPath(), unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o600)
}

func (n *node) openFile(caller fuse.Caller, flags uint32, out *fuse.OpenOut) (err error) {
	h := &handle{isWriter: flags&unix.O_ACCMODE != unix.O_RDONLY}
	if flags&unix.O_TRUNC != 0 {
		if err := n.truncateFile(0); err != nil {
			return err
		}
		if caller.Uid != 0 {
			n.removePrivileges(caller)
		}
	}
	if n.handleCount == 0 {
		if n.descriptor, err = n.openBackingFile(); err != nil {
			return err
		}
		// This needs CAP_SYS_ADMIN, Linux 6.9 and a backing file system that is not stacked.
		id, errno := n.tree.table.server.RegisterBackingFd(&fuse.BackingMap{Fd: int32(n.descriptor)})
		if n.backingID = id; errno != 0 {
			n.backingID = 0
		}
	}
	n.handleCount++
	h.descriptor = n.descriptor
	if n.backingID != 0 {
		out.BackingID, out.OpenFlags = n.backingID, fuse.FOPEN_PASSTHROUGH
	}
	if h.isWriter {
		n.startWriting(caller, flags)
	}
	n.addHandle(h, out)
	return nil
}

func (n *node) startWriting(caller fuse.Caller, flags uint32) {
	if n.writerCount == 0 {
		markUnwritten(n.descriptor)
	}
	n.writerCount++
	n.changeCount++
	n.tree.writtenNow[n] = struct{}{}
	n.mayBeMapped = n.mayBeMapped || n.backingID != 0 && flags&unix.O_ACCMODE == unix.O_RDWR
	if caller.Uid != 0 {
		n.unprivilegedWriter = &caller
	}
}

// markUnwritten ignores a failure, after which the file only seems to have been written.
func markUnwritten(descriptor int) {
	_ = unix.Futimes(descriptor, []unix.Timeval{{Sec: unwrittenTime.Sec}, {Sec: unwrittenTime.Sec}})
}

// refreshIfWritten brings the attributes up to date with the writes to the backing file.
func (n *node) refreshIfWritten() {
	var status unix.Stat_t
	if n.writerCount == 0 || unix.Fstat(n.descriptor, &status) != nil {
		return
	}
	if status.Mtim != unwrittenTime {
		markUnwritten(n.descriptor)
		n.attributes.ModifyTime = core.ConvertToNanoseconds(status.Mtim.Unix())
		n.markChanged()
		if n.unprivilegedWriter != nil {
			n.removePrivileges(*n.unprivilegedWriter)
		}
	}
	n.size, n.sectorCount = status.Size, status.Blocks
}

func (n *node) truncateFile(size int64) error {
	if size > core.MaxFileSize {
		return syscall.EFBIG
	}
	n.refreshIfWritten()
	n.markModified()
	if size == 0 && n.changeCount == 0 { // It has never been written.
		return nil
	}
	descriptor, err := n.openBackingFile()
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	if err := unix.Ftruncate(descriptor, size); err != nil {
		return err
	}
	markUnwritten(descriptor)
	n.size, n.sectorCount = size, min(n.sectorCount, (size+511)/512)
	if n.changeCount++; n.writerCount == 0 && size > 0 {
		n.tree.scheduleUpload(n)
	}
	return nil
}

func (h *handle) release() {
	n := h.node
	n.tree.table.handles.Delete(h.id)
	if h.reader != nil {
		n.releaseReader()
	}
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	n.releaseLocks(func(_ lockOwner, file lockFile) bool { return file.handle == h })
	if !n.hasBackingFile() {
		return
	}
	if h.isWriter {
		n.refreshIfWritten()
		n.changeCount++
		if n.writerCount--; n.writerCount == 0 {
			n.unprivilegedWriter = nil
			delete(n.tree.writtenNow, n)
			n.tree.scheduleUpload(n)
			n.tree.writerClosed.Broadcast()
		}
	}
	if n.handleCount--; n.handleCount == 0 {
		if n.backingID != 0 {
			_ = n.tree.table.server.UnregisterBackingFd(n.backingID) // It fails only once the connection has ended.
		}
		_ = unix.Close(n.descriptor) // A local file system reports no write error here.
	}
}

// openReference pins the current version until the last handle is released, because the handles share one page cache.
func (n *node) openReference(thread uint32, out *fuse.OpenOut) error {
	n.contentMutex.Lock()
	defer n.contentMutex.Unlock()
	if table := n.tree.table; n.readerCount == 0 {
		ctx, cancel := table.mount.WithCaller(thread)
		defer cancel()
		entry, err := table.client.GetEntry(ctx, n.inode)
		if err == nil {
			n.reader, err = table.client.Open(ctx, entry, fsclient.OpenOptions{})
		}
		if err != nil {
			return err
		}
		n.tree.mutex.Lock()
		n.adoptAttributes(n.reader.GetEntry().Inode)
		n.tree.mutex.Unlock()
		table.server.InodeNotify(n.id, -1, 0)
	}
	n.readerCount++
	n.addHandle(&handle{reader: n.reader}, out)
	return nil
}

func (n *node) releaseReader() {
	n.contentMutex.Lock()
	defer n.contentMutex.Unlock()
	if n.readerCount--; n.readerCount == 0 {
		_ = n.reader.Close(context.Background()) // It has no writes.
		n.reader = nil
	}
}

func (h *handle) readData(input *fuse.ReadIn, buffer []byte) (int, error) {
	if h.reader == nil {
		return unix.Pread(h.descriptor, buffer, int64(input.Offset))
	}
	ctx, cancel := h.node.tree.table.mount.WithCaller(input.Pid)
	defer cancel()
	return h.reader.ReadAt(ctx, buffer, int64(input.Offset))
}

// writeData reports the error that follows a short write, because the kernel takes one of mapped pages for a success.
func (h *handle) writeData(data []byte, offset int64) error {
	for len(data) > 0 {
		count, err := unix.Pwrite(h.descriptor, data, offset)
		if err != nil && !errors.Is(err, unix.EINTR) {
			return err
		}
		data, offset = data[max(count, 0):], offset+int64(max(count, 0))
	}
	return nil
}

func (h *handle) findOffset(offset int64, whence int) (int64, error) {
	if h.reader == nil {
		return unix.Seek(h.descriptor, offset, whence)
	}
	find := h.reader.FindHole
	if whence == unix.SEEK_DATA {
		find = h.reader.FindData
	}
	if found, exists := find(offset); exists {
		return found, nil
	}
	return 0, syscall.ENXIO
}
