package mount

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// The mount does not use the kernel's writeback cache, so when write(2) returns, the draft has its
// bytes and knows its handle, process and flags. Only stores to a shared mapping arrive later.

// maxAppendGap is how long after one WRITE a save waits for the next WRITE of the same append.
const maxAppendGap = 3 * time.Second

var pageSize = int64(os.Getpagesize())

// munmapWaitsForWrites is false for kernels that write back copies of pages. Their WRITE can follow another mount's later save.
var munmapWaitsForWrites = !proc.IsKernelOlderThan(6, 16)

func (fs *fileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	handle, _ := fs.getFileHandle(input.Fh)
	var err error
	if input.WriteFlags&fuse.WRITE_CACHE != 0 {
		err = fs.writeMappedPages(handle, data, int64(input.Offset))
	} else {
		err = fs.writeForCaller(handle, input, data)
	}
	return uint32(len(data)), fs.reportError(input.Pid, "save", handle.open.node, err)
}

// writeMappedPages applies stores to a shared mapping. After an error, every later save of the draft fails.
func (fs *fileSystem) writeMappedPages(handle *fileHandle, data []byte, offset int64) error {
	open := handle.open
	open.isWritten.Store(true)
	if munmapWaitsForWrites {
		defer fs.prepareBackgroundSave(open)
	}
	return fs.getPages(open.node).ApplyWriteback(&open.sizeMutex, offset, data, func() error {
		return fs.storeWithMirrors(handle, content.Change{Offset: offset, Data: data, IsMapped: true}, func() error {
			return fs.countChange(open, open.recordStore, func() error { return open.file.WriteMappedPages(fs.ctx, data, offset) })
		})
	})
}

// writeForCaller handles a WRITE for which the application waits, with the kernel's lock of the node.
func (fs *fileSystem) writeForCaller(handle *fileHandle, input *fuse.WriteIn, data []byte) error {
	open, offset := handle.open, int64(input.Offset)
	if input.WriteFlags&fuse.WRITE_KILL_SUIDGID != 0 {
		if err := fs.removePrivileges(input.Caller, open.node); err != nil {
			return err
		}
	}
	ctx, cancel := fs.withCaller(input.Pid)
	defer cancel()
	defer fs.getPages(open.node).FinishWrite(content.Range{Start: offset, End: offset + int64(len(data))})
	if input.Flags&syscall.O_APPEND == 0 && fs.isInReplacement(open) { // Most writes need not read /proc.
		if err := fs.overwriteData(ctx, handle, input, data, open.file.WriteInReplacement); !errors.Is(err, fsclient.ErrNotInReplacement) {
			return err
		}
	}
	switch isAppend, mayBeAppend := fs.classifyWrite(open, input); {
	case isAppend:
		return fs.changeDrafts(handle, input.Pid, content.Change{Kind: content.KindAppend, Offset: offset, Data: data}, func() error { return fs.appendData(ctx, open, input, data) })
	case mayBeAppend:
		return fs.overwriteData(ctx, handle, input, data, open.file.WritePossibleAppend)
	default:
		return fs.overwriteData(ctx, handle, input, data, open.file.WriteAt)
	}
}

func (fs *fileSystem) isInReplacement(open *openFile) bool {
	fs.prepareLiveWrite(open)
	return open.file.IsInReplacement()
}

// overwriteData calls writeAt for a WRITE that is no append.
func (fs *fileSystem) overwriteData(ctx context.Context, handle *fileHandle, input *fuse.WriteIn, data []byte, writeAt func(context.Context, []byte, int64) error) error {
	open, offset := handle.open, int64(input.Offset)
	fs.prepareLiveWrite(open)
	fs.getPages(open.node).StartWrite(&open.sizeMutex, offset, data)
	return fs.changeDrafts(handle, input.Pid, content.Change{Offset: offset, Data: data}, func() error { return writeAt(ctx, data, offset) })
}

// classifyWrite reports whether the call behind input appends, or else may do so. The request has the descriptor's flags but not those of the call.
func (fs *fileSystem) classifyWrite(open *openFile, input *fuse.WriteIn) (isAppend, mayBeAppend bool) {
	hasAppendFlag, isAtEnd := input.Flags&syscall.O_APPEND != 0, int64(input.Offset) == getFileSize(open.file)
	if hasAppendFlag && isAtEnd {
		return true, false
	}
	write := proc.Write{File: fs.getTarget(open.node).FileID, Offset: int64(input.Offset), Length: int64(input.Size), IsAtEnd: isAtEnd}
	flags, isKnown := proc.ReadAppendFlags(input.Pid, write)
	return flags&unix.RWF_APPEND != 0 || hasAppendFlag && flags&unix.RWF_NOAPPEND == 0, isAtEnd && !isKnown
}

// appendData appends whatever the offset of input, which is outdated if a lock has just rebased the file.
func (fs *fileSystem) appendData(ctx context.Context, open *openFile, input *fuse.WriteIn, data []byte) error {
	n, thread, end := open.node, input.Pid, int64(input.Offset)+int64(len(data))
	hasReliableSize := int64(input.Offset) == getFileSize(open.file) && input.Flags&syscall.O_DIRECT == 0
	err := open.file.AppendPart(ctx, data, func(age, waitTime time.Duration) bool {
		if age > maxAppendGap || !proc.MayBeWriting(thread) {
			return false
		}
		// The kernel splits a call at 1 MiB and after a page that it has not read, and raises its size only once the call ends.
		if size, err := fs.getPages(n).GetKernelSize(); hasReliableSize && err == nil {
			return size < end
		}
		return end%pageSize == 0 && waitTime < maxAppendGap
	})
	if size := getFileSize(open.file); err == nil && size != end && len(data) > 0 {
		fs.getPages(n).InvalidateDuringWrite(func() {
			fs.getPages(n).Invalidate()
			fs.getPages(n).Grow(fs.ctx, open.file, size)
		})
	}
	return err
}

// prepareBackgroundSave runs while the application waits for an overwrite. If no
// FLUSH is certain to follow, RELEASE will save it, and cannot tell an earlier version from a later one.
func (fs *fileSystem) prepareBackgroundSave(open *openFile) {
	var expectsFlush bool
	fs.runLocked(func() {
		for handle := range open.handles {
			if expectsFlush = handle.isActiveWriter() && handle.closing.ExpectsFlush(); expectsFlush {
				return
			}
		}
	})
	if !expectsFlush {
		open.file.RecordEarlierVersion(fs.ctx)
	}
}
