package mount

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// mayHaveWriteLease reports whether an open of n could break a lease of F_SETLEASE, for which the kernel sends no request.
func (fs *fileSystem) mayHaveWriteLease(n *node) bool {
	var handles []*fileHandle
	fs.runLocked(func() {
		if draft := n.getDraft(); draft != nil {
			for handle := range draft.handles {
				if !handle.isReleased {
					handles = append(handles, handle)
				}
			}
		}
	})
	if len(handles) == 0 {
		return false
	}
	target := fs.getTarget(n)
	return !proc.RunProbe(func() bool {
		// A write lease excludes every other open, so any descriptor of n is the lease's own.
		for _, handle := range slices.DeleteFunc(slices.Clone(handles), (*fileHandle).isReader) {
			if descriptors := fs.scanner.FindWriteDescriptors(proc.ReadProcessStatus(handle.opener), target, handle.openTime); len(descriptors) > 0 {
				return !descriptors[0].HasLease()
			}
		}
		// The list of all locks is slow to read, and an open is worth that only for a file with stores.
		return handles[0].open.sizeMutex.HasHadWriteback() && !proc.HasLease(target.FileID)
	})
}
