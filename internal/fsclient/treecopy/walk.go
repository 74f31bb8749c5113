// Package treecopy copies directory trees between a local file system and shotfs,
// in parallel, with owners, modes, times, links, holes and xattrs. It also copies
// and removes trees inside shotfs.
//
// A file gets its name, content and modification time in one atomic step. So a
// file with the source's size and modification time is complete, and a copy that
// was interrupted resumes by skipping those.
package treecopy

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// fileConcurrency keeps a link busy with small files, each of which waits for two round trips.
	fileConcurrency      = 768
	directoryConcurrency = 256
	// maxFailureCount stops a copy whose failures have a common cause, such as an outage.
	maxFailureCount = 100
	copyBufferSize  = 256 << 10
)

// Statistics are the counters of a copy, readable while it runs. Files include
// everything but directories.
type Statistics struct {
	ChangedFiles, SkippedFiles, Directories, CopiedBytes atomic.Int64
}

// task copies or removes one entry of a tree.
type task interface {
	getSourcePath() string
	isDirectory() bool
	// visitFile handles anything but a directory. It returns false if there was nothing to do.
	visitFile(ctx context.Context) (isChanged bool, err error)
	enterDirectory(ctx context.Context) error
	listChildren(ctx context.Context) iter.Seq2[task, error]
	// finishDirectory sets the attributes, which creating the children changes.
	finishDirectory(ctx context.Context) error
}

// walker runs the tasks of a tree. A failed entry does not stop the others.
type walker struct {
	operation                 string
	statistics                *Statistics
	fileSlots, directorySlots *semaphore.Weighted
	cancel                    context.CancelFunc

	mutex    sync.Mutex
	failures []error
}

// walkTree runs root. operation names it in errors.
func walkTree(ctx context.Context, operation string, root task, statistics *Statistics) error {
	walkContext, cancel := context.WithCancel(ctx)
	defer cancel()
	w := &walker{
		operation: operation, statistics: statistics, cancel: cancel,
		fileSlots: semaphore.NewWeighted(fileConcurrency), directorySlots: semaphore.NewWeighted(directoryConcurrency),
	}
	w.runTask(walkContext, root)
	if err := ctx.Err(); err != nil {
		return err
	}
	return errors.Join(w.failures...)
}

func (w *walker) runTask(ctx context.Context, current task) {
	visitEntry := w.visitFile
	if current.isDirectory() {
		visitEntry = w.visitDirectory
	}
	err := visitEntry(ctx, current)
	if err == nil || ctx.Err() != nil {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.failures = append(w.failures, fmt.Errorf("%s %q: %w", w.operation, current.getSourcePath(), err))
	if len(w.failures) == maxFailureCount {
		w.failures = append(w.failures, fmt.Errorf("stopped after %d failures", maxFailureCount))
		w.cancel()
	}
}

func (w *walker) visitFile(ctx context.Context, file task) error {
	isChanged, err := file.visitFile(ctx)
	if err == nil && isChanged {
		w.statistics.ChangedFiles.Add(1)
	} else if err == nil {
		w.statistics.SkippedFiles.Add(1)
	}
	return err
}

func (w *walker) visitDirectory(ctx context.Context, directory task) error {
	if err := directory.enterDirectory(ctx); err != nil {
		return err
	}
	if err := w.visitChildren(ctx, directory); err != nil {
		return err
	}
	w.statistics.Directories.Add(1)
	return directory.finishDirectory(ctx)
}

func (w *walker) visitChildren(ctx context.Context, directory task) error {
	var children sync.WaitGroup
	defer children.Wait()
	for child, err := range directory.listChildren(ctx) {
		if err != nil {
			return err
		}
		slots := w.fileSlots
		if child.isDirectory() {
			// A directory holds its slot until its children finish, so waiting for one could deadlock.
			slots = w.directorySlots
			if !slots.TryAcquire(1) {
				w.runTask(ctx, child)
				continue
			}
		} else if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		children.Go(func() {
			defer slots.Release(1)
			w.runTask(ctx, child)
		})
	}
	return nil
}

// onceTable computes one value for each key, such as the copy of a hard-linked file under the first of its names.
type onceTable[Key comparable, Value any] struct {
	results sync.Map // Key to func() (Value, error)
}

// computeOnce returns the result of the first compute that was passed for key.
func (t *onceTable[Key, Value]) computeOnce(key Key, compute func() (Value, error)) (Value, error) {
	getResult, _ := t.results.LoadOrStore(key, sync.OnceValues(compute))
	return getResult.(func() (Value, error))()
}

// sparseCopy copies the data of a file and skips its holes.
type sparseCopy struct {
	size int64
	// findExtent returns the first run of data at or after offset. It is empty if there is none.
	findExtent      func(offset int64) (start, end int64, err error)
	readAt, writeAt func(buffer []byte, offset int64) error
}

func (c sparseCopy) run(statistics *Statistics) error {
	buffer := make([]byte, min(c.size, copyBufferSize))
	for offset := int64(0); offset < c.size; {
		start, end, err := c.findExtent(offset)
		end = min(end, c.size)
		if err != nil || start >= end {
			return err
		}
		for offset = start; offset < end; {
			block := buffer[:min(int64(len(buffer)), end-offset)]
			if err := c.readAt(block, offset); err != nil {
				return err
			}
			if err := c.writeAt(block, offset); err != nil {
				return err
			}
			offset += int64(len(block))
			statistics.CopiedBytes.Add(int64(len(block)))
		}
	}
	return nil
}
