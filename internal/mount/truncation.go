package mount

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	truncationApplyTimeout = 9 * time.Second
	truncationPollInterval = time.Millisecond
)

var errTruncationFailed = errors.New("the read overlaps a truncation that failed; open the file again")

// truncation is a SETATTR or OPEN that reduces the size of a draft. The kernel keeps the old
// size until it has the reply, and meanwhile pads a short READ with zeros up to that size.
type truncation struct {
	thread    uint32
	size      uint64
	isApplied atomic.Bool
	done      chan struct{}
	status    fuse.Status // Valid once done is closed.
}

// startTruncation precedes the change of the content. The caller must call finish.
func (n *node) startTruncation(thread uint32, size uint64) *truncation {
	started := &truncation{thread: thread, size: size, done: make(chan struct{})}
	n.truncation.Store(started)
	return started
}

func (t *truncation) finish(status fuse.Status) {
	t.status = status
	close(t.done)
}

// markApplied records a later change to the file, which the kernel starts only after this one. t may be nil.
func (t *truncation) markApplied() {
	if t != nil && core.IsClosed(t.done) {
		t.isApplied.Store(true)
	}
}

// waitForTruncation returns nil once thread may be given a short READ of n.
func (fs *fileSystem) waitForTruncation(n *node, thread uint32) error {
	t := n.truncation.Load()
	if t == nil {
		return nil
	}
	<-t.done
	if !t.status.Ok() {
		return errTruncationFailed
	}
	if hasReturned := thread != 0 && thread == t.thread; hasReturned || t.isApplied.Load() {
		t.markApplied()
		return nil
	}
	select {
	case err := <-fs.startNodeAccess(n, func(path string) error { return t.pollKernelSize(n, path) }):
		if err != nil {
			return fmt.Errorf("read the kernel's size after a truncation: %s", err.Error())
		}
		return nil
	case <-time.After(truncationApplyTimeout): // The lookup of path needs the root's lock.
		return errTruncationFailed
	}
}

// pollKernelSize returns once the kernel has applied t to n, which has the given path.
func (t *truncation) pollKernelSize(n *node, path string) error {
	for startTime := time.Now(); time.Since(startTime) < truncationApplyTimeout; time.Sleep(truncationPollInterval) {
		size, err := readKernelSize(path)
		if err != nil {
			return err
		}
		if size <= t.size || t.isApplied.Load() || n.truncation.Load() != t {
			t.markApplied()
			return nil
		}
	}
	return errTruncationFailed
}

// flushOtherDrafts precedes an open of n with O_TRUNC, which also truncates what other drafts have written so far.
// Appends are saved now, because a later save would add them behind the truncation.
func (fs *fileSystem) flushOtherDrafts(n *node) {
	for _, draft := range fs.writeInodePages(n) {
		var hasOnlyAppenders bool
		fs.runLocked(func() { hasOnlyAppenders = draft.countHandles((*fileHandle).canOverwrite) == 0 })
		if draft.node != n && (hasOnlyAppenders || !draft.file.IsRewritten()) && draft.isWritten.Load() {
			_ = draft.file.SyncUnlessCutOff(fs.ctx) // The appenders learn of a failure at their next save.
		}
	}
}
