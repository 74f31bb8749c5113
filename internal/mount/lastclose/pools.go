package lastclose

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// A pool ends its idle workers with SIGTERM. This file tells that from the kill of a worker that has a task. See jobs.go.

const (
	minWorkerPollInterval = 5 * time.Millisecond
	maxWorkerPollInterval = 200 * time.Millisecond
)

// isTerminatedHelper reports whether SIGTERM ends process between two tasks, as a worker of a job that has the file as its output.
func (i *closeInspection) isTerminatedHelper(process uint32) bool {
	state := i.participants[process]
	return state.writeCallCount > 0 && proc.RunProbeFor(i.closer, func() bool {
		status := proc.ReadProcessStatus(process)
		return status.IsTerminated() && isBetweenTasks(process, state) && (i.participants[status.Parent].hasOutput || i.hasOutput(status.Parent))
	})
}

// isBetweenTasks decides by the system call that the signal has interrupted. If that shows nothing, then since its
// last change to the file the worker must have waited for a task, or written elsewhere, as it does to return a result.
// That is not required after mere diagnostics, such as the warning of an import in a worker that is still starting. It may block.
func isBetweenTasks(worker uint32, state participant) bool {
	writeCallCount, activity := proc.ReadWriteCallCount(worker), readWorkerActivity(worker)
	if activity == workerIdle || activity == workerBusy {
		return activity == workerIdle
	}
	if activity == workerPrinting { // The kernel also counts a call that the signal ended before its request.
		state.writeCallCount++
	}
	hasWrittenElsewhere := writeCallCount > state.writeCallCount
	return hasWrittenElsewhere || state.hasAwaitedTask || !state.hasWrittenResults
}

// Author is the process that is making a change.
type Author struct {
	process        uint32
	writeCallCount uint64 // See participant.
	poolOwner      uint32 // The result of findPoolOwner, at the first change of a worker.
}

// InspectAuthor runs while thread, of process, waits in a change through handle. It reads /proc only if that is not the opener.
func (in *Inspector) InspectAuthor(handle *Handle, process, thread uint32) Author {
	author := Author{process: process}
	if process == handle.open.Opener {
		return author
	}
	var state participant
	in.runLocked(func() { state = handle.writers.participants[process] })
	isWorker := state.writeCallCount > 0
	if isClassified := state.hasWritten && !state.isFinished; !isClassified {
		author.poolOwner = proc.RunProbe(func() uint32 { return in.findPoolOwner(handle, process) })
		isWorker = author.poolOwner != 0
	}
	if !isWorker {
		return author
	}
	if !state.hasWrittenResults && !proc.IsWritingStandardError(thread) {
		in.runLocked(func() {
			handle.writers.updateParticipant(process, func(state *participant) { state.hasWrittenResults = true })
		})
	}
	author.writeCallCount = proc.RunProbe(func() uint64 { return proc.ReadWriteCallCount(process) + 1 })
	return author
}

// findPoolOwner returns the last of the successive ancestors that run the program of process and have the file as their output, or zero. It may block.
func (in *Inspector) findPoolOwner(handle *Handle, process uint32) (owner uint32) {
	for runsParentProgram(process) {
		process = proc.ReadStatus(process).Parent
		descriptors := in.scanner.FindWriteDescriptors(proc.ReadProcessStatus(process), handle.open.Target, handle.open.Time)
		if !slices.ContainsFunc(descriptors, proc.Descriptor.IsOutput) {
			break
		}
		owner = process
	}
	return owner
}

// RecordChangeLocked takes the result of InspectAuthor. It must precede the change.
func (in *Inspector) RecordChangeLocked(handle *Handle, author Author, isOverwrite bool) {
	writers, worker := handle.writers, author.process
	writers.recordWrite(author, isOverwrite)
	if author.writeCallCount == 0 || !isOverwrite {
		return
	}
	if author.poolOwner != 0 { // Its kill leaves tasks undone, so it counts as that of a writer.
		writers.updateParticipant(author.poolOwner, func(state *participant) { state.hasOverwritten, state.isFinished = true, false })
	}
	writers.updateParticipant(worker, func(state *participant) {
		if !state.isWatched {
			go in.watchWorker(writers, worker)
		}
		state.isWatched, state.hasAwaitedTask = true, false
	})
}

// watchWorker sets hasAwaitedTask. The exit of a worker with several threads may not show the system call of its main thread.
func (in *Inspector) watchWorker(writers *Writers, worker uint32) {
	isWatched := true
	for delay := minWorkerPollInterval; isWatched && core.Sleep(in.ctx, delay) == nil; delay = min(2*delay, maxWorkerPollInterval) {
		var writeCallCount uint64
		in.runLocked(func() { writeCallCount = writers.participants[worker].writeCallCount })
		isIdle, hasExited := isAwaitingTask(worker), proc.ReadStatus(worker).Process == 0
		in.runLocked(func() {
			writers.updateParticipant(worker, func(state *participant) {
				state.hasAwaitedTask = isIdle && state.writeCallCount == writeCallCount
				isWatched = !state.hasAwaitedTask && !state.isFinished && !hasExited
				state.isWatched = isWatched
			})
		})
	}
}

// runsParentProgram reports whether process runs the same program as its parent, which is not a shell. It may block.
func runsParentProgram(process uint32) bool {
	path := proc.ReadProgramPath(proc.ReadStatus(process).Parent)
	return path != "" && path == proc.ReadProgramPath(process) && !strings.HasSuffix(path, "sh")
}

// workerActivity is what the system call of a worker's main thread shows.
type workerActivity int

const (
	workerUnknown   workerActivity = iota
	workerIdle                     // It waits for its pool's queue.
	workerBusy                     // It sleeps, waits for a child or sends a signal.
	workerReporting                // It posts a semaphore that processes share, as it does at the end of a task.
	workerPrinting                 // It writes to its standard output or error.
)

// readWorkerActivity waits until process sleeps.
func readWorkerActivity(process uint32) workerActivity {
	return classifyWorkerCall(proc.WaitForSyscall(process))
}

// isAwaitingTask reports whether process is workerIdle now.
func isAwaitingTask(process uint32) bool {
	return classifyWorkerCall(proc.ReadSyscall(process)) == workerIdle
}

// classifyWorkerCall knows the workers of Python's multiprocessing. Of the idle ones, one reads the
// length of the next message, and the others wait without a timeout for a semaphore that processes share.
func classifyWorkerCall(call proc.Syscall) workerActivity {
	const messageHeaderSize = 4
	const sharedSemaphoreWait = 0x109 // FUTEX_WAIT_BITSET | FUTEX_CLOCK_REALTIME
	const sharedSemaphorePost = 0x1   // FUTEX_WAKE
	switch number, arguments := call.Number, call.Arguments; {
	case number == unix.SYS_READ && arguments[2] == messageHeaderSize,
		number == unix.SYS_FUTEX && arguments[1] == sharedSemaphoreWait && arguments[2] == 0 && arguments[3] == 0:
		return workerIdle
	case number == unix.SYS_PSELECT6 && arguments[0] == 0,
		slices.Contains([]int{unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_WAIT4, unix.SYS_WAITID, unix.SYS_KILL, unix.SYS_TGKILL}, number):
		return workerBusy
	case number == unix.SYS_FUTEX && arguments[1] == sharedSemaphorePost:
		return workerReporting
	case number == unix.SYS_WRITE && (arguments[0] == uint64(unix.Stdout) || arguments[0] == uint64(unix.Stderr)):
		return workerPrinting
	default:
		return workerUnknown
	}
}
