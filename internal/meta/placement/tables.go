package placement

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	taskPageSize = 256
	// tablePollInterval is the resolution of due times.
	tablePollInterval = time.Second
)

// visitFunc receives the next files of task.
type visitFunc func(ctx context.Context, task *pb.PlacementTask, files []*file) error

// runTable resumes the table's interrupted task, and then runs its tasks as they become due.
func (r *reconciler) runTable(ctx context.Context, source table, visit visitFunc) error {
	if err := r.runTask(ctx, source, r.store.getActiveTask(source), visit); err != nil {
		return err
	}
	for {
		flushed := r.store.flushed.Next()
		dueTime := time.Now()
		if source == tableRetry && r.isRetryDue.Swap(false) || source == tableAudit && r.isAuditRetryDue.Swap(false) {
			dueTime = dueTime.Add(2 * maxRetryDelay)
		}
		// Finished tasks must leave the table, and new ones reach it, before it is read.
		if err := r.store.waitForFlush(ctx); err != nil {
			return err
		}
		if err := r.runDueTasks(ctx, source, source.formatDueKey(dueTime.Unix()+1), visit); err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-time.After(core.GetTickDelay(tablePollInterval)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// runDueTasks makes one pass over the tasks whose keys are below endKey.
func (r *reconciler) runDueTasks(ctx context.Context, source table, endKey string, visit visitFunc) error {
	for afterKey := ""; ; {
		values, err := r.listLocalValues(source.getPrefix(), afterKey, taskPageSize)
		if err != nil || len(values) == 0 {
			return err
		}
		for _, value := range values {
			afterKey = value.Key
			if afterKey >= endKey {
				return nil
			}
			task, err := decodeTask(value)
			if err != nil {
				return err
			}
			// The key is deleted before the walk, so a task scheduled during the walk runs again.
			r.store.setActiveTask(source, task)
			r.store.stageValue(value.Key, nil)
			if err := r.runTask(ctx, source, task, visit); err != nil {
				return err
			}
		}
	}
}

func decodeTask(value namespace.LocalValue) (*pb.PlacementTask, error) {
	task := &pb.PlacementTask{}
	if err := proto.Unmarshal(value.Value, task); err != nil {
		return nil, fmt.Errorf("decode task %q: %w", value.Key, err)
	}
	return task, nil
}

func (r *reconciler) runTask(ctx context.Context, source table, task *pb.PlacementTask, visit visitFunc) error {
	return r.walkTree(ctx, treeWalk{task: task}, func(files []*file) error {
		if err := visit(ctx, task, files); err != nil {
			return err
		}
		r.store.setActiveTask(source, task)
		return r.store.waitForCapacity(ctx)
	})
}

// hasTreeTask reports whether a scan of a whole subtree is running.
func (r *reconciler) hasTreeTask() (isRunning bool) {
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		for _, task := range checkpoint.GetActiveTasks() {
			isRunning = isRunning || task.GetRecursive()
		}
	})
	return isRunning
}

// scheduleAudits makes this site verify its copies of the files in directories.
func (r *reconciler) scheduleAudits(directories []uint64) {
	for _, directory := range directories {
		task := newDirectoryTask(core.InodeID(directory))
		task.Verify = true
		r.store.scheduleTask(tableAudit, 0, task)
	}
}
