package mount

import (
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// A process that has mapped and closed a file sends no FLUSH when it is killed. Its exit waits only for the writeback of its dirty pages.

// mapperState describes the opener of a closed handle and its forks, as of the latest stores that may be theirs.
type mapperState struct {
	exit      *proc.ExitWatch
	storeTime time.Time // Zero before the first such store.
	isKilled  bool
}

// inspectMappers runs during a writeback of open.
func (fs *fileSystem) inspectMappers(open *openFile) {
	var closed []*fileHandle
	fs.runLocked(func() {
		for handle := range open.handles {
			if mapper := &handle.author.mapper; handle.isClosed && handle.mayBeMapped() {
				if mapper.storeTime.IsZero() {
					mapper.exit = proc.WatchExit(handle.opener)
				}
				mapper.storeTime, closed = time.Now(), append(closed, handle)
			}
		}
	})
	for _, handle := range closed {
		if proc.ReadUnmappingStatus(handle.opener).IsKilled() || handle.hasKilledStoringFork() {
			fs.runLocked(func() { handle.author.mapper.isKilled = true })
		}
	}
}

func (h *fileHandle) hasKilledStoringFork() bool {
	return slices.ContainsFunc(proc.ListDescendants(h.opener, maxDescendantCount), func(process uint32) bool {
		return h.forkMark.Precedes(process) && isKilledStoringFork(proc.ReadUnmappingStatus(process))
	})
}

// isKilledStoringFork reports whether a signal ends a fork that has dirtied a page, other than a pool's worker.
func isKilledStoringFork(status proc.Status) bool {
	return status.IsKilled() && status.IsExitingFork() && proc.RunProbe(func() bool {
		isPoolWorker := status.IsTerminated() && proc.ReadWriteCallCount(status.Process) > 0 // It has returned a result.
		return !isPoolWorker && proc.HasDirtiedPages(status.Process)
	})
}

// discardStoresOfKilledMapper applies the rule for killed writers to handle, which has just been released.
func (fs *fileSystem) discardStoresOfKilledMapper(handle *fileHandle) {
	var mapper mapperState
	var mayBePartial bool
	fs.runLocked(func() {
		mapper = handle.author.mapper
		mayBePartial = !mapper.storeTime.IsZero() && handle.hasUnsavedOverwrite() && !fs.isLiveLocked(handle.open.node) && !fs.hasOtherLockUserLocked(handle)
	})
	defer mapper.exit.Close()
	// A recent writeback by the living process is taken for its munmap, after which a kill cancels nothing.
	if mayBePartial && (mapper.isKilled || time.Since(mapper.storeTime) > releaseTimeout && mapper.exit.WasKilled()) {
		fs.abandonDraft(handle, errWriterKilled)
	}
}
