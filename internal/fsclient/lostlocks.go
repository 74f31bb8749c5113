package fsclient

import (
	"context"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// A lock ends with its lease, and no call tells the holder. Another client may then have
// taken it, so what the holder goes on to save or rename would undo that client's work.

// LostLock is an exclusive lock of an ended lease that its holder has not yet released.
type LostLock struct {
	Inode   core.InodeID
	Holder  uint64
	IsFlock bool
	Process uint32 // That requested it.
}

type callerKey struct{}

// WithCaller returns a context under which saves and changes of names fail while reliesOn accepts
// a lost lock. That may be on any file, because a lock file guards others.
func WithCaller(ctx context.Context, reliesOn func(LostLock) bool) context.Context {
	return context.WithValue(ctx, callerKey{}, reliesOn)
}

type lockCheckKey struct{}

// WithLockCheck is WithCaller for a caller whose locks belong to another client. checkLocks fails if one of them is lost.
func WithLockCheck(ctx context.Context, checkLocks func(context.Context) error) context.Context {
	return context.WithValue(ctx, lockCheckKey{}, checkLocks)
}

// ConfirmCallerLocks precedes a change under another lease than the client's, which the loss of a lock does not void.
// It fails if the caller of ctx relies on a lost lock. holdsLock is false only if that caller is known to have none.
func (c *Client) ConfirmCallerLocks(ctx context.Context) (holdsLock bool, err error) {
	lease := c.lease.Load()
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	if !hasCaller {
		return true, c.checkCallerLocks(ctx, lease)
	}
	held := c.locks.listLostLocks(nil)
	index := slices.IndexFunc(held, reliesOn)
	if index < 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.meta.GetTimeout())
	defer cancel()
	if err := lease.WaitForRecentRenewal(ctx); err != nil {
		return true, core.Errorf(core.KindTimeout, "cannot confirm the lock on inode %d, because its lease is not being renewed", held[index].Inode)
	}
	if lease.HasEnded() {
		return true, newLostLockError(held[index].Inode)
	}
	return true, c.checkCallerLocks(ctx, lease)
}

func newLostLockError(inode core.InodeID) error {
	return core.Errorf(core.KindLeaseEnded, "the lock on inode %d was lost with the client's lease", inode)
}

// listLostLocks returns the exclusive locks that do not belong to lease.
func (t *lockTable) listLostLocks(lease *metaclient.Lease) (lost []LostLock) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for inode, holders := range t.holders {
		for key, holder := range holders {
			if len(holder.exclusive) > 0 && holder.sender.lease != lease {
				lost = append(lost, LostLock{Inode: inode, Holder: key.holder, IsFlock: key.isFlock, Process: holder.process})
			}
		}
	}
	return lost
}

// checkCallerLocks forbids a mutation under lease if the caller of ctx relies on a lock of an earlier lease.
func (c *Client) checkCallerLocks(ctx context.Context, lease *metaclient.Lease) error {
	if checkLocks, exists := ctx.Value(lockCheckKey{}).(func(context.Context) error); exists {
		return checkLocks(ctx)
	}
	reliesOn, hasCaller := ctx.Value(callerKey{}).(func(LostLock) bool)
	if !hasCaller {
		return nil
	}
	for _, lost := range c.locks.listLostLocks(lease) {
		if reliesOn(lost) {
			return newLostLockError(lost.Inode)
		}
	}
	return nil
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
