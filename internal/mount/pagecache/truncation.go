package pagecache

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

// Truncation is a SETATTR or OPEN that reduces the size of a draft. The kernel keeps the old
// size until it has the reply, and meanwhile pads a short READ with zeros up to that size.
type Truncation struct {
	thread    uint32
	size      uint64
	isApplied atomic.Bool
	done      chan struct{}
	status    fuse.Status // Valid once done is closed.
}

// StartTruncation precedes the change of the content. The caller must call Finish.
func (p *Pages) StartTruncation(thread uint32, size uint64) *Truncation {
	started := &Truncation{thread: thread, size: size, done: make(chan struct{})}
	p.truncation.Store(started)
	return started
}

// Finish precedes the reply, which has status.
func (t *Truncation) Finish(status fuse.Status) {
	t.status = status
	close(t.done)
}

// RecordChange precedes a change to the file, which the kernel starts only once it has applied any earlier truncation.
func (p *Pages) RecordChange() { p.truncation.Load().markApplied() }

// ForgetTruncation precedes the replacement of the content of a node that is not open.
func (p *Pages) ForgetTruncation() { p.truncation.Store(nil) }

// markApplied does nothing if t is nil or unfinished.
func (t *Truncation) markApplied() {
	if t != nil && core.IsClosed(t.done) {
		t.isApplied.Store(true)
	}
}

// WaitForTruncation returns nil once thread may be given a short READ.
func (p *Pages) WaitForTruncation(thread uint32) error {
	t := p.truncation.Load()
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
	case err := <-p.accessor.StartNodeAccess(p.nodeID, func(path string) error { return p.pollKernelSize(t, path) }):
		if err != nil {
			return fmt.Errorf("read the kernel's size after a truncation: %s", err.Error())
		}
		return nil
	case <-time.After(truncationApplyTimeout): // The lookup of path needs the root's lock.
		return errTruncationFailed
	}
}

// pollKernelSize returns once the kernel has applied t to the node, which has the given path.
func (p *Pages) pollKernelSize(t *Truncation, path string) error {
	for startTime := time.Now(); time.Since(startTime) < truncationApplyTimeout; time.Sleep(truncationPollInterval) {
		size, err := readKernelSize(path)
		if err != nil {
			return err
		}
		if size <= t.size || t.isApplied.Load() || p.truncation.Load() != t {
			t.markApplied()
			return nil
		}
	}
	return errTruncationFailed
}
