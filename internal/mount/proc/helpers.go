package proc

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// HasSucceeded reports whether the thread is provably exiting with status 0. It may block.
func (s Status) HasSucceeded() bool {
	getField := readStat(s.Thread)
	return getField(statFieldFlags)&flagExiting != 0 && getField(statFieldExitCode) == 0 && !errors.Is(checkPtraceAccess(s.Thread), unix.EACCES)
}

// IsTerminated reports whether the thread is exiting, or is about to exit, because of SIGTERM. It may block.
func (s Status) IsTerminated() bool {
	if s.IsExiting {
		return unix.WaitStatus(readStat(s.Thread)(statFieldExitCode)).Signal() == unix.SIGTERM
	}
	return s.hasFatalTermination
}

// IsWorker reports whether process runs the same program as its parent, which is not a shell. It may block.
func IsWorker(process uint32) bool {
	path, _ := os.Readlink(GetPath(ReadStatus(process).Parent, "exe"))
	ownPath, _ := os.Readlink(GetPath(process, "exe"))
	return path != "" && path == ownPath && !strings.HasSuffix(path, "sh")
}

// ReadWriteCallCount returns the number of write calls that process has completed on any descriptor, or zero. It may block.
func ReadWriteCallCount(process uint32) uint64 {
	count, _ := strconv.ParseUint(findField(readFile(process, "io"), "syscw"), 10, 64)
	return count
}

// HasDirtiedPages reports whether process has changed a clean page of any file since its fork. It may block.
func HasDirtiedPages(process uint32) bool {
	byteCount, _ := strconv.ParseUint(findField(readFile(process, "io"), "write_bytes"), 10, 64)
	return byteCount > 0
}

// WorkerActivity is what the system call of a worker's main thread shows.
type WorkerActivity int

// Values of WorkerActivity.
const (
	WorkerUnknown WorkerActivity = iota
	WorkerIdle                   // It waits for its pool's queue.
	WorkerBusy                   // It sleeps, waits for a child or sends a signal.
)

// ReadWorkerActivity waits until process sleeps. One that is exiting shows the call that its signal interrupted.
func ReadWorkerActivity(process uint32) WorkerActivity {
	return decodeWorkerActivity(readSyscall(process))
}

// IsAwaitingTask reports whether process is WorkerIdle now.
func IsAwaitingTask(process uint32) bool {
	return RunProbe(func() bool { return decodeWorkerActivity(pollSyscall(process)) == WorkerIdle })
}

// decodeWorkerActivity takes the result of readSyscall. Of the idle workers of Python's multiprocessing,
// one reads the length of the next message, and the others wait without a timeout for a semaphore that processes share.
func decodeWorkerActivity(fields []string) WorkerActivity {
	const messageHeaderSize, sharedSemaphoreWait, zero = "0x4", "0x109", "0x0" // FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME
	switch number := getSyscallNumber(fields); {
	case number == unix.SYS_READ && fields[3] == messageHeaderSize,
		number == unix.SYS_FUTEX && fields[2] == sharedSemaphoreWait && fields[3] == zero && fields[4] == zero:
		return WorkerIdle
	case number == unix.SYS_PSELECT6 && fields[1] == zero,
		slices.Contains([]int{unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_KILL, unix.SYS_TGKILL}, number):
		return WorkerBusy
	default:
		return WorkerUnknown
	}
}
