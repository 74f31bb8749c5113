// Package task attributes the failures of a mount to the runs of `shotfs exec`, because
// renderers ignore errors and exit with status 0.
//
// Invariants:
//   - A failure belongs to each task whose process is the caller or one of its ancestors. One without a caller, such as
//     that of a save after the last close, belongs to the tasks that the opener had at the open.
//   - Finish waits for the saves of the task's files, and reports each that is still unsaved after the save timeout.
//   - While no task runs, the package reads nothing from /proc.
//
// Lock order: the mutex of the Table, then that of a Task. Neither is held during a call of Files or
// Nodes, or a read of /proc. No state here has to change atomically with the node table.
package task

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxFailureCount     = 1000
	unsavedPollInterval = 20 * time.Millisecond
)

var errStillOpen = errors.New("a process of the task still has the file open, with unsaved changes")

// Files are the open files of a mount.
type Files interface {
	// MarkInterrupted makes the exit of process count as a kill for the write handles of inodes.
	MarkInterrupted(process uint32, inodes []uint64)
	// ListUnsavedPaths returns the files that descendants of t still have open, with unsaved changes.
	// With includesIdleLogs, a change that only an intermediate version has is unsaved too.
	ListUnsavedPaths(t *Task, includesIdleLogs bool) []string
	// WaitForReleases waits for the saves that follow the last closes of the files of t.
	WaitForReleases(ctx context.Context, t *Task)
	GetSaveTimeout() time.Duration
}

// Table has the running tasks of a mount. It is safe for concurrent use.
type Table struct {
	files Files

	mutex          sync.Mutex
	tasksByProcess map[uint32]*Task
}

// Task collects the failures of the descendants of one `shotfs exec` process.
type Task struct {
	table   *Table
	process uint32

	mutex               sync.Mutex
	failures            []*pb.MountFailure // The first for each operation and path.
	omittedFailureCount uint64
	failuresByDenial    map[deniedOpen]*pb.MountFailure
}

// NewTable returns an empty Table.
func NewTable(files Files) *Table { return &Table{files: files, tasksByProcess: map[uint32]*Task{}} }

// StartTask replaces any earlier task of process.
func (t *Table) StartTask(process uint32) *Task {
	started := &Task{table: t, process: process, failuresByDenial: map[deniedOpen]*pb.MountFailure{}}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.tasksByProcess[process] = started
	return started
}

func (t *Table) hasTasks() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.tasksByProcess) > 0
}

// FindTasks returns the tasks that thread belongs to. Tasks may be nested.
func (t *Table) FindTasks(thread uint32) (tasks []*Task) {
	if !t.hasTasks() {
		return nil
	}
	for process := proc.GetProcessID(thread); process != 0; process = proc.ReadStatus(process).Parent {
		t.mutex.Lock()
		if found := t.tasksByProcess[process]; found != nil {
			tasks = append(tasks, found)
		}
		t.mutex.Unlock()
	}
	return tasks
}

// Stop removes t from its Table.
func (t *Task) Stop() {
	t.table.mutex.Lock()
	defer t.table.mutex.Unlock()
	if t.table.tasksByProcess[t.process] == t {
		delete(t.table.tasksByProcess, t.process)
	}
}

// Finish waits for the saves of t, and adds its failures to response.
// interruptedOutputs are the inodes to which its command was writing when a signal ended it.
func (t *Task) Finish(ctx context.Context, interruptedOutputs []uint64, response *pb.MountResponse) error {
	files := t.table.files
	files.MarkInterrupted(t.process, interruptedOutputs)
	deadline := time.Now().Add(files.GetSaveTimeout())
	for len(files.ListUnsavedPaths(t, true)) > 0 && time.Now().Before(deadline) {
		if err := core.Sleep(ctx, unsavedPollInterval); err != nil {
			return err
		}
	}
	files.WaitForReleases(ctx, t)
	for _, unsavedPath := range files.ListUnsavedPaths(t, false) {
		RecordFailure([]*Task{t}, "save", unsavedPath, errStillOpen)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.addRemainingDenialsLocked()
	response.Failures, response.OmittedFailureCount = t.failures, t.omittedFailureCount
	return ctx.Err()
}
