package mount

import (
	"context"
	"errors"
	"log/slog"
	"path"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxTaskFailureCount = 1000
	unsavedPollInterval = 20 * time.Millisecond
)

var errStillOpen = errors.New("a process of the task still has the file open, with unsaved changes")

// failureLogLimiter keeps an outage from flooding the log.
var failureLogLimiter = rate.NewLimiter(10, 100)

// task collects the failures of the descendants of one `shotfs exec` process,
// because renderers ignore errors and exit with status 0.
type task struct {
	process             uint32
	failures            []*pb.MountFailure // The first for each operation and path.
	omittedFailureCount uint64
	failuresByDenial    map[deniedOpen]*pb.MountFailure
}

func (t *task) addFailure(failure *pb.MountFailure) {
	isRepeated := slices.ContainsFunc(t.failures, func(other *pb.MountFailure) bool {
		return other.GetOperation() == failure.GetOperation() && slices.Equal(other.GetPath(), failure.GetPath())
	})
	switch {
	case isRepeated:
	case len(t.failures) == maxTaskFailureCount:
		t.omittedFailureCount++
	default:
		t.failures = append(t.failures, failure)
	}
}

// findTasks returns the tasks that thread belongs to. Tasks may be nested.
func (fs *fileSystem) findTasks(thread uint32) []*task {
	var hasTasks bool
	fs.runLocked(func() { hasTasks = len(fs.tasksByProcess) > 0 })
	if !hasTasks {
		return nil
	}
	var tasks []*task
	for process := proc.GetProcessID(thread); process != 0; process = proc.ReadStatus(process).Parent {
		fs.runLocked(func() {
			if found := fs.tasksByProcess[process]; found != nil {
				tasks = append(tasks, found)
			}
		})
	}
	return tasks
}

// waitForReleases waits until every closed handle that satisfies predicate is
// released, which may commit. A mapping or a descriptor that FLUSH did not find
// can keep a handle for any length of time, so it gives up after the save timeout.
func (fs *fileSystem) waitForReleases(ctx context.Context, predicate func(*fileHandle) bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(fs.endpoint.Config().SaveTimeout)+time.Second)
	defer cancel()
	_ = fs.waitForHandles(ctx, func() bool {
		for _, handle := range fs.fileHandles {
			if handle.isWriter && handle.isClosed && predicate(handle) {
				return false
			}
		}
		return true
	})
}

// reportError returns the status for the result of a request of thread on n.
func (fs *fileSystem) reportError(thread uint32, operation string, n *node, err error) fuse.Status {
	return fs.reportEntryError(entryRequest{thread: thread, parent: n}, operation, err)
}

func (fs *fileSystem) reportEntryError(request entryRequest, operation string, err error) fuse.Status {
	if err != nil && (mountcontrol.IsFailure(err) || operation == "save" || operation == "read") {
		fs.recordFailure(fs.findTasks(request.thread), operation, request.parent, request.name, err)
	}
	return fuse.Status(core.ConvertToErrno(err))
}

// recordFailure logs that operation failed on n, or on its entry name, and adds
// that to tasks. It does nothing if err is nil.
func (fs *fileSystem) recordFailure(tasks []*task, operation string, n *node, name string, err error) {
	if err != nil {
		fs.recordPathFailure(tasks, operation, path.Join(fs.getPath(n), name), err)
	}
}

func (fs *fileSystem) recordPathFailure(tasks []*task, operation, path string, err error) {
	failure := &pb.MountFailure{Operation: operation, Path: []byte(path), Message: []byte(err.Error()), Time: time.Now().UnixNano()}
	fs.runLocked(func() {
		for _, t := range tasks {
			t.addFailure(failure)
		}
	})
	failedOperations.WithLabelValues(operation).Inc()
	if failureLogLimiter.Allow() {
		slog.Warn("operation failed", "operation", operation, "path", string(failure.GetPath()), "error", err)
	}
}

// listUnsavedNodes returns the files that descendants of t still have open, with unsaved changes.
// With includesIdleLogs, a change that only an intermediate version has is unsaved too.
func (fs *fileSystem) listUnsavedNodes(t *task, includesIdleLogs bool) (nodes []*node) {
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if handle.isWriter && !handle.isReleased && slices.Contains(handle.tasks, t) && handle.open.failure == nil &&
				handle.open.hasUnsavedState() && (includesIdleLogs || !handle.open.file.IsIntermediateCurrent()) {
				nodes = append(nodes, handle.open.node)
			}
		}
	})
	return nodes
}

func (fs *fileSystem) finishTask(ctx context.Context, finished *task, interruptedOutputs []uint64, response *pb.MountResponse) error {
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if handle.isWriter && slices.Contains(interruptedOutputs, uint64(handle.open.node.inode)) {
				handle.killedTask.Store(finished.process)
			}
		}
	})
	deadline := time.Now().Add(time.Duration(fs.endpoint.Config().SaveTimeout))
	for len(fs.listUnsavedNodes(finished, true)) > 0 && time.Now().Before(deadline) {
		if err := core.Sleep(ctx, unsavedPollInterval); err != nil {
			return err
		}
	}
	fs.waitForReleases(ctx, func(handle *fileHandle) bool { return slices.Contains(handle.tasks, finished) })
	for _, unsaved := range fs.listUnsavedNodes(finished, false) {
		fs.recordFailure([]*task{finished}, "save", unsaved, "", errStillOpen)
	}
	fs.runLocked(func() {
		finished.addRemainingDenials()
		response.Failures, response.OmittedFailureCount = finished.failures, finished.omittedFailureCount
	})
	return ctx.Err()
}
