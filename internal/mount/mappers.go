package mount

import (
	"time"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// A process that has mapped and closed a file sends no FLUSH when it is killed. Its exit waits only for the writeback of its dirty pages.

// mapperState describes the opener of a closed handle, as of the latest stores that may be its own.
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
		if proc.IsBeingKilled(handle.opener) {
			fs.runLocked(func() { handle.author.mapper.isKilled = true })
		}
	}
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
