package mount

import (
	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
)

// viewResult lets the kernel copy a reply from the blocks of the cache. The kernel keeps only one
// request ahead of a reader, so a second copy in the mount would lower that reader's rate (journal/read-path.md).
type viewResult struct {
	fuse.ReadResult
	view *chunkcache.View
}

func newViewResult(view *chunkcache.View) viewResult {
	return viewResult{fuse.ReadResultVector(view.Slices), view}
}

// Slices makes go-fuse send the reply with writev.
func (r viewResult) Slices() ([][]byte, fuse.Status) { return r.view.Slices, fuse.OK }

// Done implements fuse.ReadResult.
func (r viewResult) Done() { r.view.Release() }
