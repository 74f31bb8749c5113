package mount

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// The kernel locks a node during its FSYNC, which may wait out an outage. A call that takes that lock would wait
// as long, without a request. So one that has a path waits in its LOOKUP instead, where the outage can fail it.

// runningFsync is the FSYNC of a node.
type runningFsync struct {
	file *fsclient.File
	done chan struct{}
}

// recordFsync marks the node of handle as locked, until finish is called.
func (fs *fileSystem) recordFsync(handle *fileHandle) (finish func()) {
	n, done := handle.open.node, make(chan struct{})
	fs.runLocked(func() { n.fsync = &runningFsync{file: handle.open.file, done: done} })
	return func() {
		fs.runLocked(func() { n.fsync = nil })
		close(done)
	}
}

// waitForFsync follows the lookup of entry, and reports whether it has waited, which outdates entry.
func (fs *fileSystem) waitForFsync(thread uint32, entry *fsclient.Entry) (hasWaited bool, err error) {
	key := nodeKey{draftID: entry.DraftID}
	if entry.DraftID == 0 {
		key = newNodeKey(entry.Inode)
	}
	var running *runningFsync
	var truncatesSameNode bool // See selectFileNodeLocked.
	fs.runLocked(func() {
		if n := fs.nodesByKey[key]; n != nil && n.fsync != nil {
			running, truncatesSameNode = n.fsync, entry.DraftID != 0 && entry.Committed == nil && n.open.isExclusive
		}
	})
	if running == nil || !proc.WillLockFile(thread, truncatesSameNode) {
		return false, nil
	}
	ctx, cancel := fs.withCaller(thread)
	defer cancel()
	if err = running.file.WaitUnlessCutOff(ctx, running.done); core.GetKind(err) == core.KindTimeout { // A reader's fsync may be saving another File.
		err = nil
	}
	return true, err
}
