package dispatch

import (
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pollTimeout is about what it costs to block a thread and wake it on a virtual machine.
	pollTimeout = 60 * time.Microsecond
	// maxSkipCount bounds the cost of polling for a writer that computes between its calls, or waits for a processor.
	maxSkipCount = 64
)

// poller waits for the next request of a stream without blocking. Each timeout doubles the number of waits that it skips.
type poller struct{ skipCount, remainingSkipCount atomic.Int32 }

// waitForRequest returns once descriptor is readable, or after pollTimeout. It reports whether there was no request at first.
func (p *poller) waitForRequest(descriptor int) (hasWaited bool) {
	if isReadable(descriptor) {
		return false
	}
	if p.remainingSkipCount.Load() > 0 {
		p.remainingSkipCount.Add(-1)
		return true
	}
	for startTime := time.Now(); time.Since(startTime) < pollTimeout; {
		if isReadable(descriptor) {
			p.skipCount.Store(0)
			return true
		}
	}
	count := p.skipCount.Load()
	p.remainingSkipCount.Store(count)
	p.skipCount.Store(min(2*count+1, maxSkipCount))
	return true
}

// isReadable never blocks, so it hides its call from the Go scheduler.
func isReadable(descriptor int) bool {
	polled, timeout := unix.PollFd{Fd: int32(descriptor), Events: unix.POLLIN}, unix.Timespec{}
	count, _, _ := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&polled)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	return count == 1
}
