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

// IsWritingStandardError reports whether thread is known to wait in a write to its standard error.
func IsWritingStandardError(thread uint32) bool {
	fields := readSyscall(thread)
	number := getSyscallNumber(fields)
	return (number == unix.SYS_WRITE || number == unix.SYS_WRITEV) && fields[1] == "0x2"
}

// ReadDirtiedSize returns the size of the clean pages of any file that process has changed since its fork, or zero. It may block.
func ReadDirtiedSize(process uint32) uint64 {
	size, _ := strconv.ParseUint(findField(readFile(process, "io"), "write_bytes"), 10, 64)
	return size
}

// WorkerActivity is what the system call of a worker's main thread shows.
type WorkerActivity int

// Values of WorkerActivity.
const (
	WorkerUnknown   WorkerActivity = iota
	WorkerIdle                     // It waits for its pool's queue.
	WorkerBusy                     // It sleeps, waits for a child or sends a signal.
	WorkerReporting                // It posts a semaphore that processes share, as it does at the end of a task.
	WorkerPrinting                 // It writes to its standard output or error.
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
	const sharedSemaphorePost = "0x1"                                          // FUTEX_WAKE
	switch number := getSyscallNumber(fields); {
	case number == unix.SYS_READ && fields[3] == messageHeaderSize,
		number == unix.SYS_FUTEX && fields[2] == sharedSemaphoreWait && fields[3] == zero && fields[4] == zero:
		return WorkerIdle
	case number == unix.SYS_PSELECT6 && fields[1] == zero,
		slices.Contains([]int{unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_KILL, unix.SYS_TGKILL}, number):
		return WorkerBusy
	case number == unix.SYS_FUTEX && fields[2] == sharedSemaphorePost:
		return WorkerReporting
	case number == unix.SYS_WRITE && (fields[1] == "0x1" || fields[1] == "0x2"):
		return WorkerPrinting
	default:
		return WorkerUnknown
	}
}
