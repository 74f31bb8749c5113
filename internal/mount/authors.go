package mount

import (
	"cmp"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// authorship records the changes that were made through one handle. Its counts are
// values of File.GetChangeCount: a change is unsaved while its count exceeds File.GetSavedCount.
type authorship struct {
	changeCount    uint64
	overwriteCount uint64 // Of the last change other than an append.
	storeCount     uint64 // Of the last store to a mapping, which may be that of another handle.
	isCreator      bool
	hasAppended    bool // Possibly by O_APPEND that was set after the open.
	// countsByProcess has the count of each process's last change, since the handle last had no unsaved change.
	countsByProcess   map[uint32]uint64
	waitingCloseCount int // The FLUSH requests in progress.
}

type changeKind int

const (
	changeOverwrite changeKind = iota
	changeAppend
)

func (h *fileHandle) mayBeMapped() bool { return h.isWriter && h.isReadable && !h.isReleased }

func (h *fileHandle) isUnsaved(count uint64) bool { return count > h.open.file.GetSavedCount() }

func (h *fileHandle) hasUnsavedCreation() bool {
	return h.author.isCreator && h.open.file.GetEntry().Committed == nil
}

func (h *fileHandle) hasUnsavedChange() bool {
	return h.isUnsaved(h.author.changeCount) || h.hasUnsavedCreation()
}

func (h *fileHandle) hasUnsavedOverwrite() bool {
	return h.isUnsaved(h.author.overwriteCount) || h.hasUnsavedCreation() && !h.isAppender
}

// hasUnsavedState also covers the changes that wait in the backlog of a commit.
func (o *openFile) hasUnsavedState() bool {
	return o.file.GetChangeCount() > o.file.GetSavedCount() && o.failure == nil || o.file.IsDirty()
}

// isUsedBy reports whether process opened h, or made an unsaved change through it.
func (h *fileHandle) isUsedBy(process uint32) bool {
	return h.opener == process || h.isUnsaved(h.author.countsByProcess[process])
}

// listAuthors returns the processes that have an unsaved change in open.
func (fs *fileSystem) listAuthors(open *openFile) (processes []uint32) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for handle := range open.handles {
		for process, count := range handle.author.countsByProcess {
			if process != 0 && handle.isUnsaved(count) {
				processes = append(processes, process)
			}
		}
	}
	return processes
}

func (h *fileHandle) recordChange(process uint32, kind changeKind, count uint64) {
	h.closing.CancelInterruption(process) // Its report must be saved.
	h.open.file.RecordWriter(h.writer, count)
	if author := &h.author; !h.isUnsaved(author.changeCount) || author.countsByProcess == nil {
		author.countsByProcess = map[uint32]uint64{}
	}
	h.author.changeCount, h.author.countsByProcess[process] = max(h.author.changeCount, count), count
	if kind == changeOverwrite {
		h.author.overwriteCount = h.author.changeCount
	}
}

// recordOpenerChange records the O_TRUNC of the opener of h.
func (h *fileHandle) recordOpenerChange(count uint64) {
	if h.isAppender {
		h.recordChange(h.opener, changeAppend, count)
		return
	}
	h.recordChange(h.opener, changeOverwrite, count)
	h.open.writers.RecordOverwriteLocked(h.opener, count)
}

// recordStore counts a store for every handle that can be mapped, because its WRITE names an arbitrary one.
func (o *openFile) recordStore(count uint64) {
	for handle := range o.handles {
		if !handle.mayBeMapped() {
			continue
		}
		handle.author.storeCount = count
		if handle.isAppender {
			handle.recordChange(handle.opener, changeAppend, count)
			continue
		}
		handle.recordChange(handle.opener, changeOverwrite, count)
		o.writers.RecordStoreLocked(handle.opener, count)
	}
}

// countChange calls change, and record with its count. It also calls record before, so that no close finds a change without an author.
func (fs *fileSystem) countChange(open *openFile, record func(count uint64), change func() error) error {
	var expectedCount uint64
	fs.runLocked(func() {
		expectedCount = open.file.GetChangeCount() + 1
		record(expectedCount)
	})
	err := change()
	if open.file.GetChangeCount() > expectedCount {
		fs.runLocked(func() { record(open.file.GetChangeCount()) })
	}
	return err
}

// changeDraft calls change, by which thread changes the content through handle.
func (fs *fileSystem) changeDraft(handle *fileHandle, thread uint32, kind changeKind, change func() error) error {
	open, process := handle.open, proc.GetProcessIDWithGuess(thread, handle.opener)
	fs.getPages(open.node).RecordChange()
	if err := fs.getFailure(handle); err != nil {
		return err
	}
	if entry := open.file.GetEntry(); entry.Committed != nil {
		if err := fs.checkOpener(handle, entry.Inode); err != nil {
			return err
		}
	}
	open.isWritten.Store(true)
	if kind == changeOverwrite {
		fs.prepareBackgroundSave(open)
	}
	author := fs.inspector.InspectAuthor(&handle.closing, process, thread)
	return fs.countChange(open, func(count uint64) {
		handle.isClosed = false // A child may write to a descriptor that no FLUSH has found.
		handle.recordChange(process, kind, count)
		handle.author.hasAppended = handle.author.hasAppended || kind == changeAppend
		fs.inspector.RecordChangeLocked(&handle.closing, author, kind == changeOverwrite)
	}, change)
}

// getFailure returns why changes of handle were dropped, or nil. Its writes, fsyncs, unlocks and closes fail with that.
func (fs *fileSystem) getFailure(handle *fileHandle) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return cmp.Or(handle.failure, handle.open.failure)
}

// leavesStoresToOthers reports whether the RELEASE of h must not save, because that of another handle will.
func (h *fileHandle) leavesStoresToOthers() bool {
	return h.closing.HasForeignStoresLocked() && h.open.countHandles(func(other *fileHandle) bool { return other.mayBeMapped() && other.isUnsaved(other.author.storeCount) }) > 0
}
