package task

import (
	"cmp"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/tallowmere/shotfs/proto/pb"
)

var failedOperations = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "shotfs_mount_failed_operations_total",
	Help: "Operations that failed for a reason other than their arguments.",
}, []string{"operation"})

// failureLogLimiter keeps an outage from flooding the log.
var failureLogLimiter = rate.NewLimiter(10, 100)

func newFailure(operation, path string, err error) *pb.MountFailure {
	return &pb.MountFailure{Operation: operation, Path: []byte(path), Message: []byte(err.Error()), Time: time.Now().UnixNano()}
}

// RecordFailure counts and logs that operation failed on path, and adds that to tasks, which may be empty.
func RecordFailure(tasks []*Task, operation, path string, err error) {
	failure := newFailure(operation, path, err)
	for _, t := range tasks {
		t.mutex.Lock()
		t.addFailureLocked(failure)
		t.mutex.Unlock()
	}
	failedOperations.WithLabelValues(operation).Inc()
	if failureLogLimiter.Allow() {
		slog.Warn("operation failed", "operation", operation, "path", path, "error", err)
	}
}

func (t *Task) addFailureLocked(failure *pb.MountFailure) {
	isRepeated := slices.ContainsFunc(t.failures, func(other *pb.MountFailure) bool {
		return other.GetOperation() == failure.GetOperation() && slices.Equal(other.GetPath(), failure.GetPath())
	})
	switch {
	case isRepeated:
	case len(t.failures) == maxFailureCount:
		t.omittedFailureCount++
	default:
		t.failures = append(t.failures, failure)
	}
}

// deniedOpen fails its task unless process later opens path with requiredAccess, as `cp -f` and SQLite do.
type deniedOpen struct {
	process, requiredAccess uint32
	path                    string
}

func (t *Task) addDenial(denial deniedOpen, failure *pb.MountFailure) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.failuresByDenial) < maxFailureCount {
		t.failuresByDenial[denial] = failure
	} else {
		t.addFailureLocked(failure)
	}
}

// removeDenials follows a successful open.
func (t *Task) removeDenials(process, access uint32, path string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, grantedAccess := range []uint32{access, access & unix.R_OK, access & unix.W_OK} {
		delete(t.failuresByDenial, deniedOpen{process, grantedAccess, path})
	}
}

func (t *Table) listTasksWithDenials() (tasks []*Task) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, running := range t.tasksByProcess {
		running.mutex.Lock()
		if len(running.failuresByDenial) > 0 {
			tasks = append(tasks, running)
		}
		running.mutex.Unlock()
	}
	return tasks
}

// addRemainingDenialsLocked makes a failure of each denied open that its process did not recover from.
func (t *Task) addRemainingDenialsLocked() {
	compareTimes := func(a, b *pb.MountFailure) int { return cmp.Compare(a.GetTime(), b.GetTime()) }
	for _, failure := range slices.SortedFunc(maps.Values(t.failuresByDenial), compareTimes) {
		t.addFailureLocked(failure)
	}
	clear(t.failuresByDenial)
}
