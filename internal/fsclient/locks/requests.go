package locks

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/ordered"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// TestLock returns a lock on inode that conflicts with lock, or nil. isOwn means that its holder uses this client.
func (t *Table) TestLock(ctx context.Context, inode core.InodeID, lock *pb.Lock) (conflict *pb.Lock, isOwn bool, err error) {
	lease, err := t.getLease(ctx)
	if err != nil {
		return nil, false, err
	}
	result, err := sendLock(ctx, &ordered.Sender{Lease: lease}, inode, lock, true)
	conflict = result.GetConflictingLock()
	return conflict, conflict.GetLease() == uint64(lease.ID()), err
}

// AcquireLock takes lock on inode through the file of guard. A conflict gives core.KindWouldBlock.
// isInput means that the file is read-only and not empty, so that it is no lock file.
func (t *Table) AcquireLock(ctx context.Context, inode core.InodeID, lock *pb.Lock, guard *Guard, isInput bool) error {
	if err := t.tryLock(ctx, inode, lock, guard, isInput); err != nil {
		return err
	}
	guard.recordLockedInode(inode)
	for _, former := range guard.listLockedInodes() {
		if former != inode && lock.GetType() == pb.LockType_LOCK_TYPE_SHARED { // reduceLocks repeats itself on failure.
			_ = t.reduceLocks(ctx, former, getHolderKey(lock), func(holder *lockHolder) { holder.downgradeRange(GetRange(lock)) })
		}
	}
	return nil
}

// RevertLock releases what the holder's latest AcquireLock, whose arguments were lock and guard, added to its locks.
func (t *Table) RevertLock(ctx context.Context, lock *pb.Lock, guard *Guard) {
	inodes := guard.listLockedInodes()
	if len(inodes) == 0 {
		return
	}
	_ = t.reduceLocks(ctx, inodes[len(inodes)-1], getHolderKey(lock), func(holder *lockHolder) { // It repeats itself on failure.
		for _, byteRange := range holder.addedExclusive {
			holder.downgradeRange(byteRange)
		}
		for _, byteRange := range holder.added {
			holder.releaseRange(byteRange)
		}
	})
}

// Release describes the end of a holder's locks in a range.
type Release struct {
	Lease *metaclient.Lease // Of those locks. It is nil if there were none.
	// Lost is the lock that had ended with Lease, if it may have guarded changes, or else nil.
	Lost *LostLock
	// WasLastExclusive means that Lease has not ended, and that the last exclusive lock on the inode was among them.
	WasLastExclusive bool
}

// ReleaseLock ends the locks of lock's holder in lock's range. It fails if an exclusive one had been lost. The Release is valid in any case.
func (t *Table) ReleaseLock(ctx context.Context, inode core.InodeID, lock *pb.Lock) (Release, error) {
	key, byteRange := getHolderKey(lock), GetRange(lock)
	holder := t.getHolder(inode, key)
	if len(holder.granted.Intersect(byteRange)) == 0 {
		return Release{}, nil
	}
	err := t.reduceLocks(ctx, inode, key, func(holder *lockHolder) { holder.releaseRange(byteRange) })
	release := Release{Lease: holder.sender.Lease}
	switch isExclusive := len(holder.exclusive.Intersect(byteRange)) > 0; {
	case release.Lease.HasEnded() && (isExclusive || holder.mayShareLockFile()):
		if isExclusive {
			err = NewLostLockError(inode)
		}
		release.Lost = &LostLock{Inode: inode, Holder: key.holder, IsFlock: key.isFlock, Process: holder.process, HasEnded: true}
	case isExclusive:
		release.WasLastExclusive = t.GetExclusiveLocks(inode).Lease == nil
	}
	return release, err
}

func (t *Table) tryLock(ctx context.Context, inode core.InodeID, lock *pb.Lock, guard *Guard, isInput bool) error {
	defer t.lockRequests(inode)()
	if err := t.checkNotBlocked(inode); err != nil {
		return err
	}
	key := getHolderKey(lock)
	holder := t.getHolder(inode, key)
	defer t.storeHolder(inode, key, &holder)
	for {
		lease, err := t.getLease(ctx)
		if err != nil {
			return err
		}
		if holder.sender.Lease != lease && len(holder.granted) > 0 {
			return NewLostLockError(inode)
		} else if holder.sender.Lease != lease {
			holder.sender, holder.unsettled = ordered.Sender{Lease: lease}, nil
		}
		if err := holder.settleRanges(ctx, inode, key); err != nil {
			return err
		}
		result, err := sendLock(ctx, &holder.sender, inode, lock, false)
		switch conflict := result.GetConflictingLock(); {
		case core.GetKind(err) == core.KindLeaseEnded:
			continue
		case conflict != nil:
			return core.Errorf(core.KindWouldBlock, "process %d of lease %x holds a conflicting lock", conflict.GetPid(), conflict.GetLease())
		case err == nil:
			holder.recordGrant(lock)
			if !slices.Contains(holder.guards, guard) {
				holder.guards = append(slices.Clip(holder.guards), guard)
			}
			holder.isRevocable, holder.isInput = holder.isRevocable || result.GetRevocableLock(), isInput
		case pendingsave.IsInDoubt(err) && lock.GetType() == pb.LockType_LOCK_TYPE_SHARED: // Like an unlock, a downgrade cannot be taken back.
			holder.downgradeRange(GetRange(lock))
		case pendingsave.IsInDoubt(err):
			holder.markUnsettled(GetRange(lock))
		}
		return err
	}
}

// storeHolder needs the lock of the inode's requests. It leaves unsettled ranges to a timer.
func (t *Table) storeHolder(inode core.InodeID, key holderKey, holder *lockHolder) {
	if len(holder.unsettled) > 0 && !holder.hasRetryTimer && t.lifetime.Err() == nil {
		holder.hasRetryTimer = true
		time.AfterFunc(core.LeaseRenewInterval, func() {
			_ = t.reduceLocks(t.lifetime, inode, key, func(holder *lockHolder) { holder.hasRetryTimer = false }) // It repeats itself on failure.
		})
	}
	t.setHolder(inode, key, holder)
}

// reduceLocks applies reduce to a holder, if that exists, and tells the owner.
func (t *Table) reduceLocks(ctx context.Context, inode core.InodeID, key holderKey, reduce func(*lockHolder)) error {
	defer t.lockRequests(inode)()
	holder := t.getHolder(inode, key)
	if holder.sender.Lease == nil {
		return nil
	}
	defer t.storeHolder(inode, key, &holder)
	reduce(&holder)
	return holder.settleRanges(ctx, inode, key)
}
