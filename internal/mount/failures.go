package mount

import (
	"path"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/task"
)

// reportError returns the status for the result of a request of thread on n.
func (fs *fileSystem) reportError(thread uint32, operation string, n *node, err error) fuse.Status {
	return fs.reportEntryError(entryRequest{thread: thread, parent: n}, operation, err)
}

func (fs *fileSystem) reportEntryError(request entryRequest, operation string, err error) fuse.Status {
	if err != nil && (mountcontrol.IsFailure(err) || operation == "save" || operation == "read") {
		fs.recordFailure(fs.tasks.FindTasks(request.thread), operation, request.parent, request.name, err)
	}
	return fuse.Status(core.ConvertToErrno(err))
}

// recordFailure logs that operation failed on n, or on its entry name, and adds
// that to tasks. It does nothing if err is nil.
func (fs *fileSystem) recordFailure(tasks []*task.Task, operation string, n *node, name string, err error) {
	if err != nil {
		task.RecordFailure(tasks, operation, path.Join(fs.getPath(n), name), err)
	}
}
