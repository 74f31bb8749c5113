package fsclient

import (
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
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

// SetAuthorCheck is WithCaller for those who have overwritten f, whoever saves it. reliesOn may run with f locked.
func (f *File) SetAuthorCheck(reliesOn func(LostLock) bool) { f.ranges.authorsRelyOn.Store(&reliesOn) }

// reliesOnLock is false for appends, which undo no other holder's work.
func (f *File) reliesOnLock(lock LostLock) bool {
	reliesOn := f.ranges.authorsRelyOn.Load()
	return reliesOn != nil && f.IsRewritten() && (*reliesOn)(lock)
}

// withAuthors adds the authors of f to the caller of ctx.
func (f *File) withAuthors(ctx context.Context) context.Context {
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	return WithCaller(ctx, func(lock LostLock) bool { return hasCaller && reliesOn(lock) || f.reliesOnLock(lock) })
}

// markGuardedDrafts follows the release of lock, which was lost with lease. What was written under it remains unsafe to save.
func (c *Client) markGuardedDrafts(lock LostLock, lease *metaclient.Lease) {
	for _, file := range c.drafts.listAll() {
		if file.reliesOnLock(lock) {
			file.ranges.runLocked(func() { file.ranges.lease = lease })
		}
	}
}

type lockCheckKey struct{}

// WithLockCheck is WithCaller for a caller whose locks belong to another client. checkLocks has the results of checkCallerLocks.
func WithLockCheck(ctx context.Context, checkLocks func(context.Context) (lockLease uint64, err error)) context.Context {
	return context.WithValue(ctx, lockCheckKey{}, checkLocks)
}

// ConfirmCallerLocks precedes a change under another lease than the client's, which the loss of a lock does not void.
// It fails if the caller of ctx relies on a lost lock. holdsLock is false only if that caller is known to have none.
// lockLease is for pb.Mutation.
func (c *Client) ConfirmCallerLocks(ctx context.Context) (holdsLock bool, lockLease uint64, err error) {
	lease := c.lease.Load()
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	if !hasCaller {
		lockLease, err = c.checkCallerLocks(ctx, lease)
		return true, lockLease, err
	}
	held := c.locks.listLostLocks(nil)
	index := slices.IndexFunc(held, reliesOn)
	if index < 0 {
		return false, 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.meta.GetTimeout())
	defer cancel()
	if err := lease.WaitForRecentRenewal(ctx); err != nil {
		return true, 0, core.Errorf(core.KindTimeout, "cannot confirm the lock on inode %d, because its lease is not being renewed", held[index].Inode)
	}
	if lease.HasEnded() {
		return true, 0, newLostLockError(held[index].Inode)
	}
	lockLease, err = c.checkCallerLocks(ctx, lease)
	return true, lockLease, err
}

func newLostLockError(inode core.InodeID) error {
	return core.Errorf(core.KindLeaseEnded, "the lock on inode %d was lost with the client's lease", inode)
}

// listLostLocks returns the exclusive locks that do not belong to lease, and the shared locks on lock files whose lease has ended.
func (t *lockTable) listLostLocks(lease *metaclient.Lease) (lost []LostLock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for inode, holders := range t.holders {
		for key, holder := range holders {
			if holder.sender.lease != lease && (len(holder.exclusive) > 0 || holder.mayShareLockFile() && holder.sender.lease.HasEnded()) {
				lost = append(lost, LostLock{
					Inode: inode, Holder: key.holder, IsFlock: key.isFlock, Process: holder.process, HasEnded: holder.sender.lease.HasEnded(), isRevocable: holder.isRevocable,
				})
			}
		}
	}
	return lost
}

// ErrVersionLocked refuses a lock that would change the content under the holder of a lost shared lock. It ends with that holder's unlock.
var ErrVersionLocked = errors.New("the file has changed, and the holder of a lost shared lock shares the opened version; open the file again")

// hasLostReadLock reports whether a shared lock on a part of byteRange was taken through f and lost, and listLostLocks omits it.
// Its holder gets no error, so the content must stay. The index of a write-ahead log is shared memory, which changes in any case.
func (f *File) hasLostReadLock(byteRange content.Range) bool {
	if _, isIndex := f.getWALLink(); isIndex {
		return false
	}
	table := &f.client.locks
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, holder := range table.holders[f.GetEntry().ID()] {
		isReadLock := len(holder.exclusive) == 0 && !holder.mayShareLockFile() && len(holder.granted.Intersect(byteRange)) > 0
		if isReadLock && holder.sender.lease.HasEnded() && slices.Contains(holder.files, f) {
			return true
		}
	}
	return false
}

// checkCallerLocks forbids a mutation under lease if the caller of ctx relies on a lock of an earlier lease.
// It returns the lock_lease of the mutation.
func (c *Client) checkCallerLocks(ctx context.Context, lease *metaclient.Lease) (lockLease uint64, err error) {
	return c.checkSelectedLocks(ctx, lease, func(LostLock) bool { return true })
}

// checkSelectedLocks is checkCallerLocks that ignores the locks for which isSelected is false.
func (c *Client) checkSelectedLocks(ctx context.Context, lease *metaclient.Lease, isSelected func(LostLock) bool) (lockLease uint64, err error) {
	if checkLocks, exists := ctx.Value(lockCheckKey{}).(func(context.Context) (uint64, error)); exists {
		return checkLocks(ctx)
	}
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	if !hasCaller {
		return 0, nil
	}
	for _, lost := range c.locks.listLostLocks(lease) {
		if isSelected(lost) && reliesOn(lost) {
			return 0, newLostLockError(lost.Inode)
		}
	}
	for _, held := range c.locks.listLostLocks(nil) {
		if held.isRevocable && isSelected(held) && reliesOn(held) {
			return uint64(lease.ID()), nil
		}
	}
	return 0, nil
}

// checkLocksBeforeStep is checkCallerLocks for a step of the save.
func (s *save) checkLocksBeforeStep(ctx context.Context, lease *metaclient.Lease, step pendingsave.Step) (lockLease uint64, err error) {
	switch {
	case s.checkLease == nil:
		return 0, nil
	case step == pendingsave.StepResolve: // The save may be committed, but unknown to the owner that has revoked a lock on another file.
		return s.store.client.checkSelectedLocks(ctx, lease, func(lock LostLock) bool {
			return lock.isRevocable && uint64(lock.Inode) != s.state.GetCommit().GetInode()
		})
	}
	if err := s.checkLease(lease); err != nil {
		return 0, err
	}
	return s.store.client.checkCallerLocks(ctx, lease)
}

// checkLocks forbids a commit under lease while the file has an exclusive lock of an
// earlier lease, or changes that were made under a lock which no longer protects them.
func (f *File) checkLocks(lease *metaclient.Lease) error {
	inode := core.InodeID(f.inode.GetId())
	if held := f.client.locks.getExclusiveLocks(inode).lease; (held != nil && held != lease) || f.hasLostLockChanges(lease) {
		return newLostLockError(inode)
	}
	if f.hasFailedUnlockChanges() {
		return core.Errorf(core.KindConflict, "inode %d has writes that an unlock failed to save; lock or open it again", inode)
	}
	return nil
}
