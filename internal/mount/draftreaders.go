package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// This file selects the reads that package pagecache must know of, and those that bypass the page cache.

func (h *fileHandle) canRead() bool { return h.isReadable || h.isReader() }

// mayGrowUnderReader reports whether n has a handle that can read, and a write or a lock can change its size.
func (n *node) mayGrowUnderReader() bool {
	if n.open == nil || !n.open.isDraft && n.open.lockFile == nil {
		return false
	}
	for handle := range n.open.handles {
		if handle.canRead() {
			return true
		}
	}
	return false
}

// getFileAttributeTimeout returns how long the kernel may cache the attributes of regular file n.
func (n *node) getFileAttributeTimeout() time.Duration {
	if n.mayGrowUnderReader() {
		return 0
	}
	return cacheTimeout
}

// startTrackingReads follows a change that may have made mayGrowUnderReader true.
func (fs *fileSystem) startTrackingReads(n *node) {
	var mayGrow bool
	if fs.runLocked(func() { mayGrow = n.mayGrowUnderReader() }); mayGrow {
		fs.invalidateAttributes(n)
	}
}

// selectDirectReads makes the reads of handle bypass the page cache if it is a read-only handle of a draft that cannot be mapped for writing:
// each mmap of a direct handle drops the node's pages. A kernel without CAP_DIRECT_IO_ALLOW_MMAP would refuse its shared mappings.
func (fs *fileSystem) selectDirectReads(out *fuse.OpenOut, handle *fileHandle) {
	var isDraft bool
	fs.runLocked(func() { isDraft = handle.open.isDraft })
	if !isDraft || handle.isWriter || !fs.hasCapability(fuse.CAP_DIRECT_IO_ALLOW_MMAP) || fs.findMappableDraft(handle.open.node) != nil {
		return
	}
	out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	fs.getPages(handle.open.node).RecordDirectReader()
}

// fillsPageCache reports whether the kernel caches the reply to input. It names a lock owner only in a direct read.
func fillsPageCache(input *fuse.ReadIn) bool { return input.ReadFlags&fuse.READ_LOCKOWNER == 0 }
