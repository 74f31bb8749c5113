package mount

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// truncationApplyDelay is the time allowed for the kernel to act on the reply to a SETATTR if /proc shows no descriptor of the file.
	truncationApplyDelay   = 100 * time.Millisecond
	truncationApplyTimeout = 9 * time.Second
	truncationPollInterval = time.Millisecond
)

var errTruncationFailed = errors.New("the read overlaps a truncation that failed; open the file again")

// truncation is a SETATTR that reduces the size of a draft. The kernel keeps the old size
// until it has the reply, and meanwhile pads a short READ with zeros up to that size.
type truncation struct {
	thread    uint32
	file      fileID
	size      uint64
	isApplied atomic.Bool
	done      chan struct{}
	// These are valid once done is closed.
	status    fuse.Status
	replyTime time.Time
}

func (t *truncation) finish(status fuse.Status) {
	t.status, t.replyTime = status, time.Now()
	close(t.done)
}

// markApplied records a later change to the file, which the kernel starts only after this one. t may be nil.
func (t *truncation) markApplied() {
	if t == nil {
		return
	}
	select {
	case <-t.done:
		t.isApplied.Store(true)
	default:
	}
}

// waitUntilApplied returns nil once thread may be given a short READ. t may be nil.
func (t *truncation) waitUntilApplied(thread uint32) error {
	if t == nil {
		return nil
	}
	if <-t.done; !t.status.Ok() {
		return errTruncationFailed
	}
	for startTime := time.Now(); !t.isApplied.Load() && !t.checkApplied(thread); time.Sleep(truncationPollInterval) {
		if time.Since(startTime) > truncationApplyTimeout {
			return errTruncationFailed
		}
	}
	t.markApplied()
	return nil
}

// checkApplied reads the kernel's size through the descriptors of the reader and of the truncating thread.
func (t *truncation) checkApplied(reader uint32) bool {
	if reader != 0 && reader == t.thread {
		return true // It has returned from its call.
	}
	hasDescriptor := false
	for _, thread := range []uint32{reader, t.thread} {
		for size := range listKernelSizes(thread, t.file) {
			if hasDescriptor = true; size == t.size {
				return true
			}
		}
	}
	return !hasDescriptor && time.Since(t.replyTime) >= truncationApplyDelay
}
