package cli

import (
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"time"
)

const (
	heapBallastSize   = 48 << 20
	monitorTimerSlack = time.Millisecond
	// maxBlockedReaderCount is how many of go-fuse's threads can wait in read at once.
	maxBlockedReaderCount = 16
)

// heapBallast is never touched, so it takes no resident memory. It makes the garbage collector wait
// for that many more bytes: a daemon with a small live heap would otherwise collect every few chunks.
var heapBallast []byte //nolint:unused // Only its size matters.

// tuneRuntime lowers the CPU cost of a daemon. See journal/main-job-cost.md.
func tuneRuntime() {
	heapBallast = make([]byte, heapBallastSize)
	// With fewer processors, goroutines wait for the monitor to take one from a blocked thread.
	if runtime.GOMAXPROCS(0) > maxBlockedReaderCount {
		if err := setMonitorTimerSlack(); err != nil {
			slog.Debug("the runtime's monitor thread keeps its timer slack", "error", err)
		}
	}
}

// setMonitorTimerSlack slows the runtime's monitor, the first thread that it creates, which
// otherwise wakes every 70 µs while short system calls keep arriving. It needs CAP_SYS_NICE.
func setMonitorTimerSlack() error {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return err
	}
	defer directory.Close()
	threads, err := directory.Readdirnames(2) // The kernel lists threads in the order of their creation.
	if len(threads) < 2 {
		return err
	}
	return os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", strconv.AppendInt(nil, monitorTimerSlack.Nanoseconds(), 10), 0)
}
