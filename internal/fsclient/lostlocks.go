package fsclient

import (
	"context"
	"errors"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// SetAuthorCheck is locks.WithCaller for those who have overwritten f, whoever saves it. reliesOn may run with f locked.
func (f *File) SetAuthorCheck(reliesOn func(locks.LostLock) bool) {
	f.ranges.authorsRelyOn.Store(&reliesOn)
}

// ReliesOnLock implements locks.Draft. It is false for appends, which undo no other holder's work.
func (f *File) ReliesOnLock(lock locks.LostLock) bool {
	reliesOn := f.ranges.authorsRelyOn.Load()
	return reliesOn != nil && f.IsRewritten() && (*reliesOn)(lock)
}

// ConfirmCallerLocks is described in package locks.
func (c *Client) ConfirmCallerLocks(ctx context.Context) (holdsLock bool, lockLease uint64, err error) {
	return c.locks.ConfirmCallerLocks(ctx, c.lease.Load(), c.meta.GetTimeout())
}

// markGuardedDrafts follows the release of lock, which was lost with lease. What was written under it remains unsafe to save.
func (c *Client) markGuardedDrafts(lock locks.LostLock, lease *metaclient.Lease) {
	for _, file := range c.drafts.listAll() {
		if file.ReliesOnLock(lock) {
			file.guard.RecordLostLock(lease)
		}
	}
}

// ErrVersionLocked refuses a lock that would change the content under the holder of a lost shared lock. It ends with that holder's unlock.
var ErrVersionLocked = errors.New("the file has changed, and the holder of a lost shared lock shares the opened version; open the file again")

// hasLostReadLock reports whether a shared lock that guards only reads of byteRange was taken through f and lost.
// Its holder gets no error, so the content must stay. The index of a write-ahead log is shared memory, which changes in any case.
func (f *File) hasLostReadLock(byteRange content.Range) bool {
	if _, isIndex := f.getWALLink(); isIndex {
		return false
	}
	return f.client.locks.HasLostReadLock(f.GetEntry().ID(), byteRange, &f.guard)
}

// checkLocksBeforeStep is CheckCallerLocks for a step of the save.
func (s *save) checkLocksBeforeStep(ctx context.Context, lease *metaclient.Lease, step pendingsave.Step) (lockLease uint64, err error) {
	switch {
	case s.checkLease == nil:
		return 0, nil
	case step == pendingsave.StepResolve: // The save may be committed, but unknown to the owner that has revoked a lock on another file.
		return s.store.client.locks.CheckRevocableLocks(ctx, lease, core.InodeID(s.state.GetCommit().GetInode()))
	}
	if err := s.checkLease(lease); err != nil {
		return 0, err
	}
	return s.store.client.locks.CheckCallerLocks(ctx, lease)
}

// checkLocks forbids a commit under lease while the file has an exclusive lock of an
// earlier lease, or changes that were made under a lock which no longer protects them.
func (f *File) checkLocks(lease *metaclient.Lease) error {
	inode := core.InodeID(f.inode.GetId())
	if held := f.client.locks.GetExclusiveLocks(inode).Lease; (held != nil && held != lease) || f.hasLostLockChanges(lease) {
		return locks.NewLostLockError(inode)
	}
	if f.hasFailedUnlockChanges() {
		return core.Errorf(core.KindConflict, "inode %d has writes that an unlock failed to save; lock or open it again", inode)
	}
	return nil
}
