package mount

import (
	"slices"

	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// Others save a file while a part of it is locked, so lookups need not find the draft of that lock. Its holder must
// still read what it writes through any open: its new opens share that draft, which also follows the saves of the mount's other drafts.

// listRangeHolders returns the processes that have an exclusive lock on a part of the file through o.
func (o *openFile) listRangeHolders() (processes []uint32) {
	for handle := range o.handles {
		for holder, request := range handle.lockHolders {
			if !holder.isFlock && !handle.isReleased && o.file.HasRangeLock(holder.owner) {
				processes = append(processes, request.process)
			}
		}
	}
	return processes
}

// findHolderDraft returns the draft of the file of n through which the process of thread, or else an ancestor, has locked a range.
// It returns nil if there is none, or if that process has such a lock or an unsaved change in the draft of n.
func (fs *fileSystem) findHolderDraft(thread uint32, n *node) (found *openFile) {
	var drafts []*openFile
	var users [][]uint32
	var own *openFile
	fs.runLocked(func() {
		own = n.getDraft()
		if fs.retriesByThread[thread] != nil || thread == 0 { // The kernel repeats an open only once.
			return
		}
		for _, draft := range slices.Backward(fs.listDraftsLocked(n)) {
			if draft == own || draft.failure != nil {
				continue
			}
			if holders := draft.listRangeHolders(); len(holders) > 0 {
				drafts, users = append(drafts, draft), append(users, holders)
			}
		}
	})
	if len(drafts) == 0 {
		return nil
	}
	if own != nil {
		ownUsers := fs.listAuthors(own)
		fs.runLocked(func() { ownUsers = append(ownUsers, own.listRangeHolders()...) })
		drafts, users = slices.Insert(drafts, 0, nil), slices.Insert(users, 0, ownUsers)
	}
	process := proc.GetProcessID(thread)
	index := slices.IndexFunc(users, func(processes []uint32) bool { return slices.Contains(processes, process) })
	if index < 0 {
		index = slices.IndexFunc(users, func(processes []uint32) bool { return proc.HasAncestor(process, processes...) })
	}
	if index < 0 {
		return nil
	}
	return drafts[index]
}

// prepareHolderDraft precedes an open of n. It returns the draft that the open must share instead, or nil.
// The draft that it will share has the current version afterwards, if it was written under range locks.
func (fs *fileSystem) prepareHolderDraft(thread uint32, n *node, access accessMode) *openFile {
	if access == accessTruncate {
		return nil
	}
	var found *openFile
	var hasHolder, isOutdated bool
	fs.runLocked(func() { hasHolder = n.getDraft() != nil && len(n.open.listRangeHolders()) > 0 })
	if hasHolder { // A draft whose only changes are dirty pages would be left for the current version.
		fs.getPages(n).WriteDirty()
	}
	fs.runLocked(func() {
		found = n.getDraft()
		isOutdated = found != nil && found.file.LacksSavedRanges()
	})
	if draft := fs.findHolderDraft(thread, n); draft != nil && fs.needsHolderDraft(draft, access == accessRead && found == nil) {
		fs.rebaseUnderLocks(n, draft)
		var isRebased bool
		if fs.runLocked(func() { isRebased = draft.file.HasOnlyRangeChanges() }); isRebased {
			return draft
		}
	}
	if isOutdated {
		fs.rebaseUnderLocks(n, found)
	}
	return nil
}

// needsHolderDraft reports whether an open must share the result of findHolderDraft. SaveHiddenAppends handles unsaved appends.
func (fs *fileSystem) needsHolderDraft(draft *openFile, readsCurrentVersion bool) bool {
	var file *fsclient.File
	fs.runLocked(func() { file = draft.file })
	fs.getPages(draft.node).WriteDirty()
	return file.IsRewritten() || !readsCurrentVersion && file.GetChangeCount() <= file.GetSavedCount()
}

// rebaseRangeHolders follows a call that may have saved changes of saver.
func (fs *fileSystem) rebaseRangeHolders(saver *fileHandle) {
	var drafts []*openFile
	fs.runLocked(func() {
		if saver.author.changeCount > 0 && !saver.hasUnsavedChange() {
			mirrors := saver.open.listMirrors() // New opens share one only if it has the current version.
			drafts = slices.DeleteFunc(fs.listDraftsLocked(saver.open.node), func(draft *openFile) bool {
				return (draft == saver.open || len(draft.listRangeHolders()) == 0) && !slices.Contains(mirrors, draft)
			})
		}
	})
	if len(drafts) > 0 {
		fs.rebaseUnderLocks(saver.open.node, drafts...)
	}
}

// rebaseUnderLocks rebases drafts onto the current version, or records a failure for n. It skips those that would lose the unsaved changes of a mirror.
func (fs *fileSystem) rebaseUnderLocks(n *node, drafts ...*openFile) {
	fs.rebaseWithTimeout(n, (*fsclient.File).RebaseUnderLock, func(handle *fileHandle) bool {
		return handle.isWriter && slices.Contains(drafts, handle.open) && !slices.ContainsFunc(handle.open.listMirrors(), (*openFile).hasUnsavedContent)
	})
}
