package mount

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// A change leaves a draft by a commit. Otherwise its handle fails until it takes a new lock.

var (
	errChangesDropped = errors.New("unsaved writes of this descriptor were dropped after a kill, a lost lock or a failed unlock; see `shotfs errors`")
	// errUnreportedDrop is errChangesDropped for a handle that may not have returned any error yet.
	errUnreportedDrop = errors.Join(errChangesDropped)
)

// failAuthors precedes a rebase that drops the unsaved changes of open. An abandoned draft is in use again after it.
func (fs *fileSystem) failAuthors(open *openFile) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for handle := range open.handles {
		if handle.hasUnsavedChange() {
			handle.failure = cmp.Or(handle.failure, errUnreportedDrop)
		} else if handle.isWriter {
			handle.failure = cmp.Or(handle.failure, open.failure)
		}
	}
	if open.failure != nil {
		open.failure = nil
		fs.addKeyLocked(open.node, nodeKey{draftID: open.file.GetEntry().DraftID})
	}
}

// recordFailedUnlock follows an unlock of holder that returned cause. Handles without
// a lock of their own fail too, because they may have written under that of holder.
func (fs *fileSystem) recordFailedUnlock(open *openFile, holder lockHolder, cause error) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if cause == nil || !open.file.HasFailedUnlock() {
		return
	}
	for handle := range open.handles {
		switch _, isLocker := handle.lockHolders[holder]; {
		case !handle.hasUnsavedOverwrite():
		case isLocker && !handle.closing.IsSambaHandle(): // smbd ignores the result of an unlock.
			handle.failure = cause
		case isLocker || len(handle.lockHolders) == 0:
			handle.failure = cmp.Or(handle.failure, errUnreportedDrop)
		}
	}
}

// clearFailure follows the grant of a lock through handle. It fails if that lock must report a loss instead.
func (fs *fileSystem) clearFailure(handle *fileHandle) error {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if errors.Is(handle.failure, errUnreportedDrop) {
		handle.failure = errChangesDropped
		return handle.failure
	}
	if handle.isWriter && handle.open.failure != nil {
		return handle.open.failure
	}
	handle.failure = nil
	return nil
}

// withLockCheck returns the context of a call of thread. Its saves and changes of names fail
// while its process or an ancestor, such as flock(1), has requested or opened a lost lock.
func (fs *fileSystem) withLockCheck(thread uint32) context.Context {
	return fs.withLockCheckOfProcesses(fs.ctx, func() []uint32 { return []uint32{proc.GetProcessID(thread)} })
}

func (fs *fileSystem) withLockCheckOfProcesses(ctx context.Context, listProcesses func() []uint32) context.Context {
	return locks.WithCaller(ctx, func(lost locks.LostLock) bool { return fs.reliesOnLock(listProcesses(), lost) })
}

// checkAuthorLocks makes every save of the draft of open depend on the locks of its authors.
func (fs *fileSystem) checkAuthorLocks(open *openFile) {
	open.file.SetAuthorCheck(func(lost locks.LostLock) bool { return fs.reliesOnLock(fs.listAuthors(open), lost) })
}

// reliesOnLock reports whether one of processes, or an ancestor, has requested, opened or inherited lock.
func (fs *fileSystem) reliesOnLock(processes []uint32, lock locks.LostLock) bool {
	var lockers []*fileHandle
	var isInheritor bool
	fs.runLocked(func() {
		lockers = fs.listLockersLocked(lock.Inode, lockHolder{owner: lock.Holder, isFlock: lock.IsFlock})
		for _, locker := range lockers {
			isInheritor = isInheritor || lock.HasEnded && slices.ContainsFunc(processes, func(process uint32) bool { return slices.Contains(locker.lockInheritors, process) })
		}
	})
	holders := []uint32{lock.Process}
	for _, locker := range lockers {
		holders = append(holders, locker.getOpener())
	}
	return isInheritor || slices.ContainsFunc(processes, func(process uint32) bool {
		return slices.Contains(holders, process) || proc.HasAncestor(process, holders...) || len(lockers) > 0 && fs.hasInheritedLock(process, lock, lockers, holders)
	})
}

// getOpener returns zero for a reader whose opening thread has ended.
func (h *fileHandle) getOpener() uint32 { return cmp.Or(h.opener, proc.GetProcessID(h.openerThread)) }

// hasInheritedLock is for a process that descends from none of holders. /proc does not show the handle of a descriptor, so
// any of the locked file counts once holders have exited. Until then it counts for a lost flock, if no other open explains it.
func (fs *fileSystem) hasInheritedLock(process uint32, lock locks.LostLock, lockers []*fileHandle, holders []uint32) bool {
	if slices.ContainsFunc(holders, proc.IsAlive) && (!lock.HasEnded || !lock.IsFlock || fs.hasOwnOpen(process, lock, lockers)) {
		return false
	}
	return proc.HasFileInAncestry(process, fs.getTarget(lockers[0].open.node).FileID)
}

// hasOwnOpen reports whether process or an ancestor may have opened a handle of the file of lock, other than lockers.
func (fs *fileSystem) hasOwnOpen(process uint32, lock locks.LostLock, lockers []*fileHandle) bool {
	var others []*fileHandle
	fs.runLocked(func() {
		for _, handle := range fs.fileHandles {
			if !handle.isReleased && handle.open.file.GetEntry().ID() == lock.Inode && !slices.Contains(lockers, handle) {
				others = append(others, handle)
			}
		}
	})
	return slices.ContainsFunc(others, func(other *fileHandle) bool {
		opener := other.getOpener()
		return opener == process || proc.HasAncestor(process, opener) || !proc.IsAlive(opener)
	})
}

// maxLockInheritorCount bounds fileHandle.lockInheritors, which matter only until their exits end.
const maxLockInheritorCount = 64

// recordLockInheritor follows a FLUSH that closer sends for h. /proc no longer shows the descriptors of an exiting process.
func (h *fileHandle) recordLockInheritor(closer proc.Status) {
	for holder := range h.lockHolders {
		if closer.IsExiting && holder.isFlock {
			h.lockInheritors = append(h.lockInheritors[max(0, len(h.lockInheritors)+1-maxLockInheritorCount):], closer.Process)
		}
	}
}
