package lastclose

import "github.com/tallowmere/shotfs/internal/mount/proc"

// A store to a mapping names no process. This file decides whether a killed process may have left its stores unfinished.

// isKilledStoringFork reports whether a signal ends a fork that has dirtied a page, other than a pool's worker.
func isKilledStoringFork(status proc.Status) bool {
	return status.IsKilled() && status.IsExitingFork() && proc.RunProbe(func() bool {
		isPoolWorker := status.IsTerminated() && (proc.ReadWriteCallCount(status.Process) > 0 || hasFinishedTask(status.Process)) // A write returns a result.
		return !isPoolWorker && proc.ReadDirtiedSize(status.Process) > 0
	})
}

// hasFinishedTask may block.
func hasFinishedTask(worker uint32) bool {
	activity := readWorkerActivity(worker)
	return activity == workerIdle || activity == workerReporting
}

// isIdleMapper reports whether the unsaved stores are left to the parent of process, although SIGTERM ends process. That requires
// that process waits for a task, and that its parent is alive and has also opened the file. An unchanged proc.ReadDirtiedSize
// would not prove that process is idle: the kernel does not count a store to a page that is already dirty.
func (i *closeInspection) isIdleMapper(process uint32) bool {
	state := i.participants[process]
	if !i.mappers[process] || state.storeCount <= i.SavedCount || state.hasOverwritten || state.overwriteCount > i.SavedCount {
		return false
	}
	return proc.RunProbeFor(i.closer, func() bool {
		status := proc.ReadProcessStatus(process)
		if !i.mappers[status.Parent] || !status.IsTerminated() {
			return false
		}
		parent := proc.ReadProcessStatus(status.Parent)
		return parent.Process != 0 && !parent.IsKilled() && readWorkerActivity(process) == workerIdle
	})
}

// recordStoresOfKilledFork makes closer a writer if it may have stored to a mapping that it inherited with handle. A store names no
// process, but the kernel counts the pages that each has dirtied. A database with fcntl locks recovers by itself.
func (in *Inspector) recordStoresOfKilledFork(handle *Handle, closer proc.Status) {
	if !closer.IsExiting || closer.Process == handle.open.Opener {
		return
	}
	var stores Stores
	in.runLocked(func() { stores = handle.state.DescribeStoresLocked() })
	if stores.IsUnsaved && !stores.UsesFcntlLock && isKilledStoringFork(closer) {
		in.runLocked(func() { handle.writers.RecordStoreLocked(closer.Process, handle.state.DescribeStoresLocked().Count) })
	}
}
