package placement

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/bits"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Keys of the site's local values.
const (
	checkpointKey       = "placement/checkpoint"
	reconciledPolicyKey = "placement/reconciled-policy"
	enforcedPolicyKey   = "placement/enforced-policy"
	pinsKey             = "placement/pins"
	taskKeyPrefix       = "placement/task/"
)

const (
	checkpointFormatVersion = 1
	// Staged values are written every flushInterval. Progress alone is written every checkpointInterval.
	flushInterval      = 50 * time.Millisecond
	checkpointInterval = 2 * time.Second
	// maxStagedCount is the number of unwritten values above which producers wait.
	maxStagedCount = 1024
	// maxDueGranularity, in seconds, bounds how late a timer fires.
	maxDueGranularity = 2048
)

// table is a set of tasks on disk, ordered by due time. Each has its own
// goroutine, so a long task delays only tasks of its own kind.
type table string

const (
	tablePolicy  table = "policy"  // Subtrees that an edited rule can match.
	tableSubtree table = "subtree" // Moved and pinned directories.
	tableRepair  table = "repair"  // The whole namespace, after a location was lost or regained.
	tableTimer   table = "timer"   // Directories with a file that reaches an age.
	tableRetry   table = "retry"   // Directories with a file that failed.
	tableAudit   table = "audit"   // Trees whose listed copies may be lost.

	tablePeriodicAudit table = "periodic-audit" // The whole namespace, with no sign of a loss.
)

func (t table) getPrefix() string { return taskKeyPrefix + string(t) + "/" }

// formatDueKey returns the lower bound of the keys that are due at dueSecond or later.
func (t table) formatDueKey(dueSecond int64) string {
	return fmt.Sprintf("%s%010x", t.getPrefix(), dueSecond)
}

// roundDueTime rounds dueTime up to a Unix second that is a multiple of about a
// sixteenth of the delay, so that the files of one directory share few tasks.
func roundDueTime(dueTime, now int64) int64 {
	delaySeconds := uint64(max(dueTime-now, 0) / int64(time.Second))
	granularity := min(int64(1)<<bits.Len64(delaySeconds/32), maxDueGranularity)
	return (dueTime/int64(time.Second)/granularity + 1) * granularity
}

func newDirectoryTask(directory core.InodeID) *pb.PlacementTask {
	return &pb.PlacementTask{Stack: []*pb.WalkPosition{{Inode: uint64(directory)}}}
}

// newTreeTask returns a walk of the subtrees of root in which one of patterns,
// if there are any, can match. root may also be a file.
func newTreeTask(root core.InodeID, patterns []string) *pb.PlacementTask {
	task := newDirectoryTask(root)
	task.Recursive, task.Patterns = true, patterns
	return task
}

// includeDeleted extends a new tree task to the deleted files that were in its tree.
// Finding them costs a scan of all retained versions.
func includeDeleted(task *pb.PlacementTask) *pb.PlacementTask {
	task.Stack = []*pb.WalkPosition{{Inode: task.Stack[0].GetInode(), AfterExpiry: &pb.ExpiryPosition{}}, task.Stack[0]}
	return task
}

// taskStore writes the reconciler's state to the site's Raft group.
//
// Invariant: in every written state, each file that needs work here is after the
// feed cursor, ahead of an active task's position, covered by a stored task, or
// in a pending directory. Callers keep it by adding a file to one of those
// before removing it from another; each flush is one atomic mutation.
type taskStore struct {
	submit                 submitFunc
	listPendingDirectories func() []uint64
	flushed                core.Signal

	mutex      sync.Mutex
	checkpoint *pb.PlacementCheckpoint
	staged     map[string]proto.Message // A nil value deletes the key.
	// stagedSequence counts the calls of stageValue; flushedSequence of them are durable.
	stagedSequence, flushedSequence uint64
	stopErr                         error // Set once nothing more will be flushed.
}

// scheduleTask adds task to a table. Tasks with the same directory, patterns and dueSecond are one task.
func (s *taskStore) scheduleTask(target table, dueSecond int64, task *pb.PlacementTask) {
	key := fmt.Sprintf("%s/%x", target.formatDueKey(dueSecond), task.GetStack()[0].GetInode())
	if task.GetRecursive() {
		key += fmt.Sprintf("/%d/%x", len(task.GetStack()), xxhash.Sum64String(strings.Join(task.GetPatterns(), "\x00")))
	}
	s.stageValue(key, task)
}

func (s *taskStore) stageValue(key string, value proto.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.staged[key] = value
	s.stagedSequence++
}

// accessCheckpoint calls access, which may modify the checkpoint, under the store's lock.
func (s *taskStore) accessCheckpoint(access func(*pb.PlacementCheckpoint)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	access(s.checkpoint)
}

// getActiveTask returns a copy of the task that a table is running, or nil.
func (s *taskStore) getActiveTask(source table) (task *pb.PlacementTask) {
	s.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		task = proto.CloneOf(checkpoint.GetActiveTasks()[string(source)])
	})
	return task
}

// setActiveTask records the position of the task that a table is running.
func (s *taskStore) setActiveTask(source table, task *pb.PlacementTask) {
	s.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		if len(task.GetStack()) == 0 {
			delete(checkpoint.ActiveTasks, string(source))
		} else {
			checkpoint.ActiveTasks[string(source)] = proto.CloneOf(task)
		}
	})
}

func (s *taskStore) waitUntil(ctx context.Context, condition func() bool) error {
	var stopErr error
	err := s.flushed.WaitUntil(ctx, func() bool {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		stopErr = s.stopErr
		return stopErr != nil || condition()
	})
	return cmp.Or(err, stopErr)
}

func (s *taskStore) waitForCapacity(ctx context.Context) error {
	return s.waitUntil(ctx, func() bool { return len(s.staged) < maxStagedCount })
}

// waitForFlush returns once every value staged before the call is durable.
func (s *taskStore) waitForFlush(ctx context.Context) error {
	s.mutex.Lock()
	sequence := s.stagedSequence
	s.mutex.Unlock()
	return s.waitUntil(ctx, func() bool { return s.flushedSequence >= sequence })
}

// runFlushes writes the state until ctx ends or a write fails, after which the store is unusable.
func (s *taskStore) runFlushes(ctx context.Context) error {
	defer func() {
		s.accessCheckpoint(func(*pb.PlacementCheckpoint) { s.stopErr = errNotRunning })
		s.flushed.Broadcast()
	}()
	var writtenCheckpoint []byte
	var checkpointTime time.Time
	for core.SleepUntilTick(ctx, flushInterval) == nil {
		values, sequence, err := s.takeValues(time.Since(checkpointTime) > checkpointInterval)
		if err != nil {
			return err
		}
		if values == nil {
			continue
		}
		if len(values) > 1 || !bytes.Equal(values[checkpointKey], writtenCheckpoint) {
			mutation := &pb.Mutation{Operation: &pb.Mutation_SetLocalValue{SetLocalValue: &pb.SetLocalValue{Values: values}}}
			if _, err := s.submit(ctx, mutation); err != nil {
				return fmt.Errorf("write the placement checkpoint: %w", err)
			}
		}
		writtenCheckpoint, checkpointTime = values[checkpointKey], time.Now()
		s.mutex.Lock()
		s.flushedSequence = sequence
		s.mutex.Unlock()
		s.flushed.Broadcast()
	}
	return ctx.Err()
}

// takeValues removes the staged values and encodes them with the checkpoint. It
// returns nil if there are none, unless isCheckpointDue.
func (s *taskStore) takeValues(isCheckpointDue bool) (values map[string][]byte, sequence uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.staged) == 0 && !isCheckpointDue {
		return nil, 0, nil
	}
	s.checkpoint.PendingDirectories = s.listPendingDirectories()
	s.staged[checkpointKey] = s.checkpoint
	values = make(map[string][]byte, len(s.staged))
	for key, value := range s.staged {
		values[key], err = (proto.MarshalOptions{Deterministic: true}).Marshal(value)
		if err != nil {
			return nil, 0, fmt.Errorf("encode local value %q: %w", key, err)
		}
	}
	clear(s.staged)
	return values, s.stagedSequence, nil
}
