package cli

import (
	"errors"
	"log/slog"
	"os"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	heapBallastSize   = 48 << 20
	monitorTimerSlack = time.Millisecond
	defaultTimerSlack = 50 * time.Microsecond
	// maxBlockedReaderCount is how many of go-fuse's threads can wait in read at once.
	maxBlockedReaderCount = 16
)

// heapBallast is never touched, so it takes no resident memory. It makes the garbage collector wait
// for that many more bytes: a daemon with a small live heap would otherwise collect every few chunks.
var heapBallast []byte //nolint:unused // Only its size matters.

// addReaderProcessors gives the FUSE readers processors of their own on a small machine, so that the monitor need not
// take one back after every request. It must precede tuneRuntime. A CPU quota or $GOMAXPROCS keeps its effect.
func addReaderProcessors() {
	processorCount := runtime.GOMAXPROCS(0)
	if processorCount <= maxBlockedReaderCount && processorCount == runtime.NumCPU() && os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(processorCount + maxBlockedReaderCount + 1) // go-fuse admits one reader above its limit.
	}
}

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
// otherwise wakes every 70 µs while short system calls keep arriving.
func setMonitorTimerSlack() error {
	directory, err := os.Open("/proc/self/task")
	if err != nil {
		return err
	}
	defer directory.Close()
	threads, err := directory.Readdirnames(0) // The kernel lists threads in the order of their creation.
	if len(threads) < 2 {
		return err
	}
	err = os.WriteFile("/proc/"+threads[1]+"/timerslack_ns", strconv.AppendInt(nil, monitorTimerSlack.Nanoseconds(), 10), 0)
	if err == nil {
		return nil
	}
	// Without CAP_SYS_NICE a thread can change only its own slack. This fails in a binary that uses cgo.
	if _, _, errno := syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(monitorTimerSlack), 0); errno != 0 {
		return errors.Join(err, errno)
	}
	resetTimerSlack(len(threads))
	return nil
}

// resetTimerSlack restores the default on threadCount threads that run goroutines. Each stays locked until the last is found.
func resetTimerSlack(threadCount int) {
	setSlack := func() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(defaultTimerSlack), 0, 0, 0) }
	time.Sleep(time.Microsecond) // Only a timer or I/O reaches the thread that polls.
	setSlack()                   // The first LockOSThread starts a thread, which inherits this one's slack.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	setSlack()
	if threadCount > 1 {
		var others sync.WaitGroup
		others.Go(func() { resetTimerSlack(threadCount - 1) })
		others.Wait()
	}
}
