package mount

import "github.com/hanwen/go-fuse/v2/fuse"

// read(2) takes its cached pages first and the file's size afterwards, without a lock. If the last page is dropped and
// the file grows in between, it returns that page's padding as data. No notification waits for such a call.

// selectDirectReads makes the reads of handle bypass the page cache if it is a read-only handle of a draft.
// A kernel without CAP_DIRECT_IO_ALLOW_MMAP would refuse its shared mappings, and so keeps the cache.
func (fs *fileSystem) selectDirectReads(out *fuse.OpenOut, handle *fileHandle) {
	var isDraft bool
	fs.runLocked(func() { isDraft = handle.open.isDraft })
	if !isDraft || handle.isWriter || !fs.hasCapability(fuse.CAP_DIRECT_IO_ALLOW_MMAP) {
		return
	}
	out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	handle.open.node.invalidation.recordDirectReader()
}

// fillsPageCache reports whether the kernel caches the reply to input. It names a lock owner only in a direct read.
func fillsPageCache(input *fuse.ReadIn) bool { return input.ReadFlags&fuse.READ_LOCKOWNER == 0 }
