package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// isWastefulReadAround reports whether input is the kernel's read-around of a random page fault, and would fetch its
// bytes from another site. The kernel takes the failure of a read-around as a miss, and then requests the one page.
//
// The request that a fault depends on must never fail. It is for one folio, which is aligned to its
// size, so a request of maxRequestSize bytes that is not aligned to that size is not one.
func isWastefulReadAround(input *fuse.ReadIn, handle *fileHandle, file *fsclient.File) bool {
	if !fillsPageCache(input) || handle.isWriter || input.Size != maxRequestSize || input.Offset%maxRequestSize == 0 {
		return false
	}
	return file.DeclineReadAround(int64(input.Offset), int64(input.Size), func() bool { return proc.IsInPageFault(input.Pid) })
}
