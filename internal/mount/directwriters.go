package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

const capabilityXattrName = "security.capability"

// A write through the page cache costs a page and a copy that no reader uses, because the saved version gets another node.
// If it starts inside a page, it is also two requests. See journal/write-calls.md.

// selectDirectWritesLocked makes the writes of handle bypass the page cache if it can only write, and is the only handle of an empty file.
// Package pagecache keeps the pages of later handles correct.
func (fs *fileSystem) selectDirectWritesLocked(handle *fileHandle, flags uint32) {
	open := handle.open
	isPlainWriter := flags&(syscall.O_ACCMODE|syscall.O_APPEND|syscall.O_DSYNC|syscall.O_DIRECT) == syscall.O_WRONLY
	// Without the capability, the kernel removes setuid and setgid only before a cached write.
	if isPlainWriter && len(open.handles) == 1 && getFileSize(open.file) == 0 && fs.hasCapability(fuse.CAP_HANDLE_KILLPRIV_V2) {
		handle.writesDirectly, open.hadDirectWriter = true, true
	}
}

// removeCapabilities precedes a WRITE of handle. The kernel removes a file's capabilities only before a cached write.
func (fs *fileSystem) removeCapabilities(caller fuse.Caller, handle *fileHandle) error {
	if !handle.writesDirectly {
		return nil
	}
	if _, exists := core.GetXattrValue(handle.open.file.GetEntry().Inode, capabilityXattrName); !exists {
		return nil
	}
	return fs.applyAttributeChange(fs.ctx, caller, handle.open.node, func(inode *pb.Inode) (*pb.AttributeChange, error) {
		return permission.NewXattrRemoval(inode, capabilityXattrName), nil
	})
}

// syncDirectWrite follows a WRITE of handle. The kernel sends no FSYNC after a direct one with RWF_DSYNC or RWF_SYNC, or on a mount with the option sync.
func (fs *fileSystem) syncDirectWrite(handle *fileHandle, input *fuse.WriteIn) fuse.Status {
	if !handle.writesDirectly || input.Flags&syscall.O_DSYNC == 0 {
		return fuse.OK
	}
	return fs.Fsync(nil, &fuse.FsyncIn{InHeader: input.InHeader, Fh: input.Fh})
}
