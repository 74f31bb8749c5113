package mount

import (
	"math"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
)

// maxCopyLength fits the reply to a COPY_FILE_RANGE, and ends at a chunk boundary.
const maxCopyLength = math.MaxInt32 / core.MaxChunkSize * core.MaxChunkSize

// CopyFileRange arrives after the kernel has written back both ranges. After ENOTSUP the kernel reads and writes.
func (fs *fileSystem) CopyFileRange(_ <-chan struct{}, input *fuse.CopyFileRangeIn) (uint32, fuse.Status) {
	sourceHandle, source := fs.getFileHandle(input.FhIn)
	handle, file := fs.getFileHandle(input.FhOut)
	mirrors := fs.selectMirrors(handle, input.Pid, getChangedRange(content.Change{Offset: int64(input.OffOut), Length: int64(min(input.Len, maxCopyLength))}))
	if source.IsDirty() || len(mirrors) > 0 {
		return 0, fuse.ENOTSUP
	}
	if int64(input.OffIn) >= getFileSize(source) {
		return 0, fuse.OK
	}
	if err := fs.removePrivilegesUnlessRoot(input.Caller, handle.open.node); err != nil {
		return 0, fs.reportError(input.Pid, "copy", handle.open.node, err)
	}
	handle.open.sizeMutex.Lock()
	defer handle.open.sizeMutex.Unlock()
	var count int64
	err := fs.changeDraft(handle, input.Pid, changeOverwrite, func() (err error) {
		count, err = file.CopyRange(fs.ctx, source, int64(input.OffIn), int64(input.OffOut), int64(min(input.Len, maxCopyLength)))
		return err
	})
	if count > 0 { // The caller continues after a short count, and then gets the error.
		return uint32(count), fuse.OK
	}
	return 0, fs.reportError(input.Pid, "copy", sourceHandle.open.node, err)
}
