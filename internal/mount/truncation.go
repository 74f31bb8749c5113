package mount

import (
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// truncationApplyDelay is the time allowed for the kernel to act on the reply to a SETATTR.
const truncationApplyDelay = 100 * time.Millisecond

var errTruncationFailed = errors.New("the read overlaps a truncation that failed; open the file again")

// truncation is a SETATTR that reduces the size of a draft. The kernel keeps the old size
// until it has the reply, and meanwhile pads a short READ with zeros up to that size.
type truncation struct {
	thread uint32
	done   chan struct{}
	// These are valid once done is closed.
	status    fuse.Status
	replyTime time.Time
}

func (t *truncation) finish(status fuse.Status) {
	t.status, t.replyTime = status, time.Now()
	close(t.done)
}

// waitUntilApplied returns nil once thread may be given a short READ. t may be nil.
func (t *truncation) waitUntilApplied(thread uint32) error {
	if t == nil {
		return nil
	}
	if <-t.done; !t.status.Ok() {
		return errTruncationFailed
	}
	if thread == 0 || thread != t.thread { // The truncating thread has returned from its call.
		time.Sleep(time.Until(t.replyTime.Add(truncationApplyDelay)))
	}
	return nil
}
