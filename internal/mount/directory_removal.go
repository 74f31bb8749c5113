package mount

import (
	"cmp"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
)

// directoryRemoval is an rmdir, or a rename onto a directory. If it succeeds, the kernel marks the inode
// that it had looked up as dead, and shows it as empty for as long as anything refers to it.
type directoryRemoval struct {
	node *node // Nil if the kernel has no directory under the name.
	// expectedInode keeps the owner from removing another directory. It is zero once the call cannot repeat its walk.
	expectedInode core.InodeID
}

func (fs *fileSystem) planDirectoryRemoval(request entryRequest) directoryRemoval {
	n := cmp.Or(fs.findSubdirectory(request), fs.findAnsweredNode(request))
	if n == nil || n.directory == nil {
		return directoryRemoval{}
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if !fs.intents.CanRetryLocked(request.thread) {
		return directoryRemoval{node: n}
	}
	return directoryRemoval{node: n, expectedInode: n.inode}
}

// finishDirectoryRemoval takes the owner's answer, and returns ESTALE if the name belongs to another inode.
func (fs *fileSystem) finishDirectoryRemoval(thread uint32, removal directoryRemoval, err error) fuse.Status {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if removal.expectedInode != 0 && core.GetKind(err) == core.KindConflict {
		removal.node.directory.changedEpoch = fs.directoryEpoch.Add(1)
		return fs.startRetryLocked(thread, accessUnknown)
	}
	if removal.node != nil && err == nil { // A restore keeps the inode ID, so the next lookup needs a new node.
		fs.removeKeysLocked(removal.node)
		fs.removeGrantKeysLocked(removal.node)
	}
	return fuse.OK
}
