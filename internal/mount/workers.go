package mount

import (
	"slices"
	"time"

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
	writeCallCount, activity := proc.ReadWriteCallCount(worker), proc.ReadWorkerActivity(worker)
	if activity == proc.WorkerIdle || activity == proc.WorkerBusy {
		return activity == proc.WorkerIdle
	}
	if activity == proc.WorkerPrinting { // The kernel also counts a call that the signal ended before its request.
		state.writeCallCount++
	}
	hasWrittenElsewhere := writeCallCount > state.writeCallCount
	return hasWrittenElsewhere || state.hasAwaitedTask || !state.hasWrittenResults
}

// inspectWorker returns participant.writeCallCount for a change that thread of process is making through
// handle, and sets hasWrittenResults. At the first change of a worker it also returns the result of findPoolOwner.
func (fs *fileSystem) inspectWorker(handle *fileHandle, process, thread uint32) (writeCallCount uint64, poolOwner uint32) {
	if process == handle.opener {
		return 0, 0
	}
	var state participant
	fs.runLocked(func() { state = handle.open.writers.participants[process] })
	isWorker := state.writeCallCount > 0
	if isClassified := state.hasWritten && !state.isFinished; !isClassified {
		poolOwner = proc.RunProbe(func() uint32 { return fs.findPoolOwner(handle, process) })
		isWorker = poolOwner != 0
	}
	if !isWorker {
		return 0, 0
	}
	if !state.hasWrittenResults && !proc.IsWritingStandardError(thread) {
		fs.runLocked(func() {
			handle.open.writers.updateParticipant(process, func(state *participant) { state.hasWrittenResults = true })
		})
	}
	return proc.RunProbe(func() uint64 { return proc.ReadWriteCallCount(process) + 1 }), poolOwner
}

// findPoolOwner returns the last of the successive ancestors that run the program of process and have the file as their output, or zero. It may block.
func (fs *fileSystem) findPoolOwner(handle *fileHandle, process uint32) (owner uint32) {
	for proc.IsWorker(process) {
		process = proc.ReadStatus(process).Parent
		descriptors := fs.scanner.FindWriteDescriptors(proc.ReadProcessStatus(process), fs.getTarget(handle.open.node), handle.openTime)
		if !slices.ContainsFunc(descriptors, proc.Descriptor.IsOutput) {
			break
		}
		owner = process
	}
	return owner
}

// recordWorkerOverwriteLocked takes the result of inspectWorker. The kill of poolOwner leaves tasks undone, so it counts as that of a writer.
func (fs *fileSystem) recordWorkerOverwriteLocked(writers *writerSet, worker, poolOwner uint32) {
	if poolOwner != 0 {
		writers.updateParticipant(poolOwner, func(state *participant) { state.hasOverwritten, state.isFinished = true, false })
	}
	writers.updateParticipant(worker, func(state *participant) {
		if !state.isWatched {
			go fs.watchWorker(writers, worker)
		}
		state.isWatched, state.hasAwaitedTask = true, false
	})
}

// watchWorker sets hasAwaitedTask. The exit of a worker with several threads may not show the system call of its main thread.
func (fs *fileSystem) watchWorker(writers *writerSet, worker uint32) {
	isWatched := true
	for delay := minWorkerPollInterval; isWatched && core.Sleep(fs.ctx, delay) == nil; delay = min(2*delay, maxWorkerPollInterval) {
		var writeCallCount uint64
		fs.runLocked(func() { writeCallCount = writers.participants[worker].writeCallCount })
		isIdle, hasExited := proc.IsAwaitingTask(worker), proc.ReadStatus(worker).Process == 0
		fs.runLocked(func() {
			writers.updateParticipant(worker, func(state *participant) {
				state.hasAwaitedTask = isIdle && state.writeCallCount == writeCallCount
				isWatched = !state.hasAwaitedTask && !state.isFinished && !hasExited
				state.isWatched = isWatched
			})
		})
	}
}
