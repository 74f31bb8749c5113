package locks

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// A lock ends with its lease, and no call tells the holder. Another client may then have
// taken it, so what the holder goes on to save or rename would undo that client's work.

// LostLock is a lock of an ended lease that its holder has not yet released.
type LostLock struct {
	Inode   core.InodeID
	Holder  uint64
	IsFlock bool
	Process uint32 // That requested it.
	// HasEnded is false if the lock is only tested, in case it is lost before a change.
	HasEnded bool

	isRevocable bool
}

type callerKey struct{}

// WithCaller returns a context under which saves and changes of names fail while reliesOn accepts
// a lost lock. That may be on any file, because a lock file guards others.
func WithCaller(ctx context.Context, reliesOn func(LostLock) bool) context.Context {
	return context.WithValue(ctx, callerKey{}, reliesOn)
}

// Draft is a file with uncommitted changes.
type Draft interface {
	// ReliesOnLock reports whether lock guards the changes.
	ReliesOnLock(lock LostLock) bool
}

// WithAuthors adds the authors of draft to the caller of ctx.
func WithAuthors(ctx context.Context, draft Draft) context.Context {
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	return WithCaller(ctx, func(lock LostLock) bool { return hasCaller && reliesOn(lock) || draft.ReliesOnLock(lock) })
}

type lockCheckKey struct{}

// WithLockCheck is WithCaller for a caller whose locks belong to another client. checkLocks has the results of CheckCallerLocks.
func WithLockCheck(ctx context.Context, checkLocks func(context.Context) (lockLease uint64, err error)) context.Context {
	return context.WithValue(ctx, lockCheckKey{}, checkLocks)
}

// ConfirmCallerLocks precedes a change that is not sent under lease, the client's own, and which the loss of a lock does not void.
// It fails if the caller of ctx relies on a lost lock. holdsLock is false only if that caller is known to have none.
// lockLease is for pb.Mutation.
func (t *Table) ConfirmCallerLocks(ctx context.Context, lease *metaclient.Lease, timeout time.Duration) (holdsLock bool, lockLease uint64, err error) {
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	if !hasCaller {
		lockLease, err = t.CheckCallerLocks(ctx, lease)
		return true, lockLease, err
	}
	held := t.listLostLocks(nil)
	index := slices.IndexFunc(held, reliesOn)
	if index < 0 {
		return false, 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if err := lease.WaitForRecentRenewal(ctx); err != nil {
		return true, 0, core.Errorf(core.KindTimeout, "cannot confirm the lock on inode %d, because its lease is not being renewed", held[index].Inode)
	}
	if lease.HasEnded() {
		return true, 0, NewLostLockError(held[index].Inode)
	}
	lockLease, err = t.CheckCallerLocks(ctx, lease)
	return true, lockLease, err
}

// NewLostLockError returns the error of a change that relies on a lost lock on inode.
func NewLostLockError(inode core.InodeID) error {
	return core.Errorf(core.KindLeaseEnded, "the lock on inode %d was lost with the client's lease", inode)
}

// listLostLocks returns the exclusive locks that do not belong to lease, and the shared locks on lock files whose lease has ended.
func (t *Table) listLostLocks(lease *metaclient.Lease) (lost []LostLock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for inode, holders := range t.holders {
		for key, holder := range holders {
			if holder.sender.Lease != lease && (len(holder.exclusive) > 0 || holder.mayShareLockFile() && holder.sender.Lease.HasEnded()) {
				lost = append(lost, LostLock{
					Inode: inode, Holder: key.holder, IsFlock: key.isFlock, Process: holder.process, HasEnded: holder.sender.Lease.HasEnded(), isRevocable: holder.isRevocable,
				})
			}
		}
	}
	return lost
}

// HasLostReadLock reports whether a shared lock on a part of byteRange was taken through guard and lost, and listLostLocks omits it.
func (t *Table) HasLostReadLock(inode core.InodeID, byteRange content.Range, guard *Guard) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range t.holders[inode] {
		isReadLock := len(holder.exclusive) == 0 && !holder.mayShareLockFile() && len(holder.granted.Intersect(byteRange)) > 0
		if isReadLock && holder.sender.Lease.HasEnded() && slices.Contains(holder.guards, guard) {
			return true
		}
	}
	return false
}

// CheckCallerLocks forbids a mutation under lease if the caller of ctx relies on a lock of an earlier lease.
// It returns the lock_lease of the mutation.
func (t *Table) CheckCallerLocks(ctx context.Context, lease *metaclient.Lease) (lockLease uint64, err error) {
	return t.checkSelectedLocks(ctx, lease, func(LostLock) bool { return true })
}

// CheckRevocableLocks is CheckCallerLocks for only the revocable locks on other inodes than excluded.
func (t *Table) CheckRevocableLocks(ctx context.Context, lease *metaclient.Lease, excluded core.InodeID) (lockLease uint64, err error) {
	return t.checkSelectedLocks(ctx, lease, func(lock LostLock) bool { return lock.isRevocable && lock.Inode != excluded })
}

// checkSelectedLocks is CheckCallerLocks that ignores the locks for which isSelected is false.
func (t *Table) checkSelectedLocks(ctx context.Context, lease *metaclient.Lease, isSelected func(LostLock) bool) (lockLease uint64, err error) {
	if checkLocks, exists := ctx.Value(lockCheckKey{}).(func(context.Context) (uint64, error)); exists {
		return checkLocks(ctx)
	}
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	if !hasCaller {
		return 0, nil
	}
	for _, lost := range t.listLostLocks(lease) {
		if isSelected(lost) && reliesOn(lost) {
			return 0, NewLostLockError(lost.Inode)
		}
	}
	for _, held := range t.listLostLocks(nil) {
		if held.isRevocable && isSelected(held) && reliesOn(held) {
			return uint64(lease.ID()), nil
		}
	}
	return 0, nil
}
