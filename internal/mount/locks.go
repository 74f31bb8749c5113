package mount

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The owner keeps no queue of waiters, so a blocking lock request polls it.
const (
	minLockPollInterval = 2 * time.Millisecond
	maxLockPollInterval = 200 * time.Millisecond
)

// lockHolder is a process for fcntl locks, and an open file description for OFD and flock locks.
type lockHolder struct {
	owner   uint64
	isFlock bool
}

var lockTypeByKernelType = map[uint32]pb.LockType{
	syscall.F_RDLCK: pb.LockType_LOCK_TYPE_SHARED,
	syscall.F_WRLCK: pb.LockType_LOCK_TYPE_EXCLUSIVE,
	syscall.F_UNLCK: pb.LockType_LOCK_TYPE_UNLOCK,
}

func convertLock(input *fuse.LkIn) *pb.Lock {
	return &pb.Lock{
		Type:   lockTypeByKernelType[input.Lk.Typ],
		Start:  input.Lk.Start,
		End:    input.Lk.End,
		Flock:  input.LkFlags&fuse.LK_FLOCK != 0,
		Holder: input.Owner,
		Pid:    input.Lk.Pid,
	}
}

func (fs *fileSystem) GetLk(_ <-chan struct{}, input *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	handle, file := fs.getFileHandle(input.Fh)
	conflict, err := file.TestLock(fs.ctx, convertLock(input))
	out.Lk = fuse.FileLock{Start: conflict.GetStart(), End: conflict.GetEnd(), Pid: conflict.GetPid()}
	for kernelType, lockType := range lockTypeByKernelType {
		if lockType == conflict.GetType() {
			out.Lk.Typ = kernelType
		}
	}
	return fs.reportError(input.Pid, "lock", handle.open.node, err)
}

func (fs *fileSystem) SetLk(_ <-chan struct{}, input *fuse.LkIn) fuse.Status {
	return fs.requestLock(input, false)
}

// requestLock makes one attempt. If isBlocking, a conflict that no wait would end gives EIO instead of EAGAIN.
func (fs *fileSystem) requestLock(input *fuse.LkIn, isBlocking bool) fuse.Status {
	handle, _ := fs.getFileHandle(input.Fh)
	n, lock := handle.open.node, convertLock(input)
	if handle.closing.IsSambaHandle() && lock.GetType() != pb.LockType_LOCK_TYPE_EXCLUSIVE { // smbd unlocks before it closes a lost client's files.
		isEnded := handle.closing.IsEndedAbnormallyBy(proc.ReadStatus(input.Pid))
		fs.runLocked(func() { handle.isCloserKilled = isEnded })
	}
	closed := fs.listClosedLockers(input.Pid, handle, getLockHolder(lock))
	err := fs.waitForHandles(fs.ctx, func() bool {
		isUnreleased := func(locker *fileHandle) bool { return fs.fileHandles[locker.id] != nil }
		// close does not wait for RELEASE, but must appear to have released its locks.
		if fs.unlockCounts[n.inode] > 0 || slices.ContainsFunc(closed, isUnreleased) {
			return false
		}
		handle.recordLockRequest(lock)
		return true
	})
	if err == nil {
		fs.handleChanged.Broadcast()
		err = fs.setLock(fs.withLockCheck(input.Pid), handle, lock)
	}
	isVersionLocked := errors.Is(err, fsclient.ErrVersionLocked) // Its holder may be waiting for the caller.
	if !isBlocking && (isVersionLocked || core.GetKind(err) == core.KindHolderUnreachable) {
		return fuse.EAGAIN
	}
	if isVersionLocked || errors.Is(err, errVersionInUse) {
		fs.reportError(input.Pid, "lock", n, err)
		return statusStale
	}
	return fs.reportError(input.Pid, "lock", n, err)
}

func (fs *fileSystem) SetLkw(interrupted <-chan struct{}, input *fuse.LkIn) fuse.Status {
	for interval := minLockPollInterval; ; interval = min(2*interval, maxLockPollInterval) {
		if status := fs.requestLock(input, true); status != fuse.EAGAIN {
			return status
		}
		select {
		case <-interrupted:
			return fuse.EINTR
		case <-time.After(rand.N(interval)):
		}
	}
}

func getLockHolder(lock *pb.Lock) lockHolder {
	return lockHolder{owner: lock.GetHolder(), isFlock: lock.GetFlock()}
}

func (h *fileHandle) recordLockRequest(lock *pb.Lock) {
	if h.lockHolders == nil {
		h.lockHolders = map[lockHolder]lockRequest{}
	}
	request := h.lockHolders[getLockHolder(lock)]
	request.process = cmp.Or(lock.GetPid(), request.process)
	request.hasRequestedRange = request.hasRequestedRange || !lock.GetFlock() && (lock.GetStart() > 0 || lock.GetEnd() < math.MaxInt64)
	h.lockHolders[getLockHolder(lock)] = request
}

// listLockersLocked returns the handles through which holder has requested a lock on inode.
func (fs *fileSystem) listLockersLocked(inode core.InodeID, holder lockHolder) (lockers []*fileHandle) {
	for _, handle := range fs.fileHandles {
		if _, hasRequested := handle.lockHolders[holder]; hasRequested && handle.open.file.GetEntry().ID() == inode {
			lockers = append(lockers, handle)
		}
	}
	return lockers
}

// listClosedLockers returns the handles that had the address by which the kernel now names holder, in a request
// of thread through handle. Their RELEASE is queued. Until then the owner would take their locks for those of handle.
func (fs *fileSystem) listClosedLockers(thread uint32, handle *fileHandle, holder lockHolder) (lockers []*fileHandle) {
	fs.runLocked(func() {
		if _, hasRequested := handle.lockHolders[holder]; !hasRequested {
			lockers = fs.listLockersLocked(handle.open.file.GetEntry().ID(), holder)
		}
	})
	lockers = slices.DeleteFunc(lockers, func(locker *fileHandle) bool { return locker.id >= handle.id })
	if len(lockers) > 0 && (holder.isFlock || proc.IsSettingOFDLock(thread)) {
		return lockers
	}
	return nil
}

// setLock takes, changes or releases a lock without waiting. The client commits
// before it unlocks, and rebases the file onto the current version after it locks.
func (fs *fileSystem) setLock(ctx context.Context, handle *fileHandle, lock *pb.Lock) error {
	if err := fs.setLockAndRebase(ctx, handle, lock); err != nil || lock.GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
		return err
	}
	err := fs.mirrorLock(handle, lock)
	if err != nil {
		var lockFile *fsclient.File
		fs.runLocked(func() { lockFile = handle.open.lockFile })
		lockFile.RevertLock(fs.ctx, lock)
	}
	return err
}

// setLockAndRebase is the part of setLock that changes only the node of handle.
func (fs *fileSystem) setLockAndRebase(ctx context.Context, handle *fileHandle, lock *pb.Lock) error {
	open, holder := handle.open, getLockHolder(lock)
	open.lockMutex.Lock()
	defer open.lockMutex.Unlock()
	contentFile, lockFile, err := fs.prepareLockFile(open)
	if err != nil {
		return err
	}
	fs.getPages(open.node).WriteDirty()
	previous := contentFile.GetEntry().Inode.GetVersion()
	rebased, err := lockFile.SetLockWithDrafts(ctx, lock, fs.newDraftSelector(open, holder), func() { fs.failAuthors(open) }, func() (isSoleAuthor bool) {
		fs.runLocked(func() {
			isSoleAuthor = handle.hasUnsavedOverwrite() && open.countHandles((*fileHandle).hasUnsavedOverwrite) == 1
		})
		return isSoleAuthor
	})
	isUnlock := lock.GetType() == pb.LockType_LOCK_TYPE_UNLOCK
	if err == nil {
		fs.recordGrant(handle, holder, lock)
	} else if isUnlock {
		fs.recordFailedUnlock(open, holder, err)
	}
	if err != nil || isUnlock {
		return err
	}
	fs.runLocked(open.node.expireAttributes) // The previous holder may have unlinked the file, or changed its mode.
	fs.invalidateAttributes(open.node)
	err = errors.Join(fs.finishRebase(open, contentFile, lockFile, previous, rebased), fs.rebaseDatabaseReaders(handle, lock.GetPid()))
	if err == nil {
		err = fs.clearFailure(handle)
	}
	if err != nil {
		lockFile.RevertLock(fs.ctx, lock)
	}
	return err
}

// recordGrant follows a lock request that succeeded.
func (fs *fileSystem) recordGrant(handle *fileHandle, holder lockHolder, lock *pb.Lock) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	request := handle.lockHolders[holder]
	request.exclusive = slices.Clone(request.exclusive).Remove(locks.GetRange(lock))
	if lock.GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE {
		request.grantID, request.exclusive = cmp.Or(request.grantID, fs.lastID), request.exclusive.Add(locks.GetRange(lock))
	} else if lock.GetStart() == 0 && lock.GetEnd() >= math.MaxInt64 {
		request.grantID = 0
	}
	handle.lockHolders[holder] = request
}

// newDraftSelector precedes each request that may release or downgrade a lock of holder.
func (fs *fileSystem) newDraftSelector(open *openFile, holder lockHolder) fsclient.DraftSelector {
	requests := map[*fileHandle]lockRequest{}
	fs.runLocked(func() {
		for handle := range open.handles {
			if request, hasRequested := handle.lockHolders[holder]; hasRequested {
				// The lock may have been taken through another node.
				request.grantID = cmp.Or(request.grantID, fs.lastID)
				requests[handle] = request
			}
		}
	})
	return func() (drafts []*fsclient.File, err error) {
		for handle, request := range requests {
			err = errors.Join(err, fs.saveUnmappedDrafts(handle, request))
			files, selectionError := fs.selectUnlockDrafts(handle, request)
			drafts, err = append(drafts, files...), errors.Join(err, selectionError)
		}
		return drafts, err
	}
}

// releaseLocks releases all locks that holder took through handles of open.
func (fs *fileSystem) releaseLocks(open *openFile, holder lockHolder) error {
	fs.mutex.Lock()
	lockFile, requestCount := open.lockFile, open.countHandles(func(handle *fileHandle) bool {
		_, hasRequested := handle.lockHolders[holder]
		return hasRequested
	})
	fs.mutex.Unlock()
	if lockFile == nil || requestCount == 0 {
		return nil
	}
	selectDrafts := fs.newDraftSelector(open, holder)
	fs.runLocked(func() {
		for handle := range open.handles {
			delete(handle.lockHolders, holder)
		}
	})
	unlock := &pb.Lock{Type: pb.LockType_LOCK_TYPE_UNLOCK, End: math.MaxUint64, Holder: holder.owner, Flock: holder.isFlock}
	_, err := lockFile.SetLockWithDrafts(fs.ctx, unlock, selectDrafts, nil, nil)
	fs.recordFailedUnlock(open, holder, err)
	return err
}

// releaseHandleLocks releases the locks that no FLUSH released: flock and OFD locks.
func (fs *fileSystem) releaseHandleLocks(handle *fileHandle) error {
	var holders []lockHolder
	inode := handle.open.node.inode
	fs.runLocked(func() {
		for holder := range handle.lockHolders {
			// A younger handle has the lock if listClosedLockers could not inspect its caller.
			lockers := fs.listLockersLocked(handle.open.file.GetEntry().ID(), holder)
			if !slices.ContainsFunc(lockers, func(other *fileHandle) bool { return other.id > handle.id }) {
				holders = append(holders, holder)
			}
		}
		if len(holders) > 0 {
			fs.unlockCounts[inode]++
		}
	})
	if len(holders) == 0 {
		return nil
	}
	defer fs.decrementUnlockCount(inode)
	var err error
	for _, holder := range holders {
		err = errors.Join(err, fs.releaseLocks(handle.open, holder))
	}
	return err
}

func (fs *fileSystem) decrementUnlockCount(inode core.InodeID) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.unlockCounts[inode]--
	if fs.unlockCounts[inode] == 0 {
		delete(fs.unlockCounts, inode)
		fs.handleChanged.Broadcast()
	}
}
