package fsclient

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/proto/pb"
)

// hasLockOwner follows commitName. No other client can reach a file that was unlinked before its first commit, but several
// processes can. From cluster version 4 the site that allocated its inode ID keeps its locks, as for an expired inode.
func (f *File) hasLockOwner() bool {
	return f.state.Load().isNamed || f.client.meta.GetClusterVersion() >= core.ClusterVersion4
}

// TestLock returns a lock that conflicts with lock, or nil.
func (f *File) TestLock(ctx context.Context, lock *pb.Lock) (*pb.Lock, error) {
	if err := f.commitName(ctx); err != nil || !f.hasLockOwner() {
		return nil, err
	}
	conflict, isOwn, err := f.client.locks.TestLock(ctx, f.GetEntry().ID(), lock)
	if err == nil && !isOwn {
		err = f.checkWALUser(ctx, lock, conflict != nil)
	}
	return conflict, err
}

// HasRangeLock reports whether holder has an exclusive fcntl or OFD lock on a part of the file.
func (f *File) HasRangeLock(holder uint64) bool {
	exclusive := f.client.locks.GetHoldings(f.GetEntry().ID(), holder, false).Exclusive
	return len(exclusive) > 0 && exclusive[0] != locks.WholeFile
}

// HasExclusiveLock reports whether holder has an exclusive lock on any byte of byteRange.
func (f *File) HasExclusiveLock(holder uint64, isFlock bool, byteRange content.Range) bool {
	return len(f.client.locks.GetHoldings(f.GetEntry().ID(), holder, isFlock).Exclusive.Intersect(byteRange)) > 0
}

// SetLock takes or releases a lock at the file's owner. A conflict gives core.KindWouldBlock.
//
// Taking a lock rebases the file onto the current version, by the rules of selectRebaseRule.
// hasRebased reports a change of content, and the caller must then call FinishRebase.
// Releasing an exclusive lock first commits the file's drafts.
func (f *File) SetLock(ctx context.Context, lock *pb.Lock) (hasRebased bool, err error) {
	return f.SetLockWithDrafts(ctx, lock, func() ([]*File, error) {
		return sortFiles(append([]*File{f}, f.client.drafts.findByInode(f.GetEntry().ID())...)), nil
	}, func() {}, func() bool { return true })
}

// DraftSelector returns the drafts that have a lock holder's writes. They are committed even if it also returns an error.
type DraftSelector func() ([]*File, error)

// SetLockWithDrafts is SetLock for a client with several users. The end of an exclusive lock commits only the
// result of selectDrafts. beforeDrop runs, with f locked, before a rebase drops uncommitted changes or undoes Abandon.
// isSoleAuthor reports, with f locked, whether the user that requests lock has made all uncommitted overwrites.
func (f *File) SetLockWithDrafts(ctx context.Context, lock *pb.Lock, selectDrafts DraftSelector, beforeDrop func(), isSoleAuthor func() bool) (hasRebased bool, err error) {
	if lock.GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
		return false, f.releaseLock(context.WithoutCancel(ctx), lock, selectDrafts)
	}
	if err := f.commitName(context.WithoutCancel(ctx)); err != nil || !f.hasLockOwner() {
		return false, err
	}
	if lock.GetType() == pb.LockType_LOCK_TYPE_SHARED { // It may downgrade an exclusive lock.
		if err := f.commitLockedWrites(context.WithoutCancel(ctx), lock, selectDrafts); err != nil {
			return false, err
		}
	}
	entry := f.GetEntry()
	isInput := !f.options.Write && entry.Inode.GetVersion().GetSize() > 0
	if err := f.client.locks.AcquireLock(ctx, entry.ID(), lock, &f.guard, isInput); err != nil {
		return false, err
	}
	if !f.state.Load().isNamed {
		return false, nil
	}
	hasRebased, err = f.rebaseOntoCurrentVersion(context.WithoutCancel(ctx), lock, beforeDrop, isSoleAuthor)
	if err != nil {
		f.RevertLock(ctx, lock)
	}
	return hasRebased, err
}

// RevertLock releases what the holder's latest SetLock, whose argument was lock, added to its locks.
func (f *File) RevertLock(ctx context.Context, lock *pb.Lock) {
	f.client.locks.RevertLock(ctx, lock, &f.guard)
}

// ReleaseLocks releases all of a holder's locks of one kind. It needs no round trip if there are none.
func (f *File) ReleaseLocks(ctx context.Context, holder uint64, isFlock bool) error {
	_, err := f.SetLock(ctx, locks.NewLock(holder, isFlock, pb.LockType_LOCK_TYPE_UNLOCK, locks.WholeFile))
	return err
}

// commitLockedWrites precedes an unlock or a downgrade. If that ends an exclusive lock, it
// commits what the holder may have written, through this File or through another one.
func (f *File) commitLockedWrites(ctx context.Context, lock *pb.Lock, selectDrafts DraftSelector) error {
	var released content.RangeSet
	for _, inode := range f.guard.ListInodes(f.GetEntry().ID()) {
		for _, byteRange := range f.client.locks.GetHoldings(inode, lock.GetHolder(), lock.GetFlock()).Exclusive.Intersect(locks.GetRange(lock)) {
			released = released.Add(byteRange)
		}
	}
	if len(released) == 0 {
		return nil
	}
	drafts, err := selectDrafts()
	for _, file := range drafts {
		syncError := file.SyncUnlessCutOff(ctx)
		if syncError != nil && lock.GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
			file.guard.RecordFailedUnlock(released)
		}
		err = cmp.Or(err, syncError)
	}
	if lock.GetType() == pb.LockType_LOCK_TYPE_UNLOCK || err == nil { // A downgrade ends at an error.
		for _, file := range f.client.drafts.findByInode(f.GetEntry().ID()) {
			if file.IsRewritten() {
				file.guard.RecordUnlock(released)
			}
		}
	}
	return err
}

// releaseLock unlocks even if the commit fails: the holder may never ask again. It fails if an exclusive lock had been lost.
func (f *File) releaseLock(ctx context.Context, lock *pb.Lock, selectDrafts DraftSelector) error {
	inodes := f.guard.ListInodes(f.GetEntry().ID())
	err := errors.Join(f.commitWAL(ctx, lock), f.commitLockedWrites(ctx, lock, selectDrafts))
	for _, inode := range inodes {
		err = errors.Join(err, f.unlockInode(ctx, inode, lock))
	}
	return err
}

// unlockInode is the part of releaseLock that follows the commit, for one result of Guard.ListInodes.
func (f *File) unlockInode(ctx context.Context, inode core.InodeID, lock *pb.Lock) error {
	release, err := f.client.locks.ReleaseLock(ctx, inode, lock)
	switch {
	case release.Lost != nil:
		f.client.markGuardedDrafts(*release.Lost, release.Lease)
	case release.WasLastExclusive:
		for _, file := range f.client.drafts.findByInode(f.GetEntry().ID()) {
			file.guard.RecordLastUnlock(release.Lease)
		}
	}
	return err
}

// commitName creates an uncommitted file, empty, at its owner, or joins the file
// that has its name, so that all clients lock the same inode. Writes stay uncommitted.
func (f *File) commitName(ctx context.Context) error {
	if f.state.Load().isNamed {
		return nil
	}
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	if err := f.lockWithContext(ctx); err != nil {
		return err
	}
	defer f.publishAndUnlock()
	if f.base != nil || f.isUnlinked || f.isAbandoned {
		return nil
	}
	request := f.buildRequest(0)
	request.Attributes = nil
	if !f.hasReservation {
		request.Mode = pb.CommitMode_COMMIT_MODE_CREATE_OR_JOIN
	}
	if _, err := f.store.refreshObservation(ctx); err != nil {
		return err
	}
	mutation := &pb.Mutation{Durable: !f.store.observed.objective.SiteDurability, Operation: &pb.Mutation_CommitFile{CommitFile: request}}
	result, err := f.client.submitMutation(ctx, mutation)
	if f.yieldReservation(ctx, err) {
		request.Mode = pb.CommitMode_COMMIT_MODE_CREATE_OR_JOIN
		result, err = f.client.submitMutation(ctx, mutation)
	}
	if err != nil {
		return err
	}
	f.adoptName(result)
	if result.GetInode().GetVersion().GetSize() == 0 {
		f.contentVersionID = result.GetInode().GetVersion().GetId()
	}
	f.inode = proto.CloneOf(f.inode)
	return core.ApplyAttributes(f.inode, f.pendingAttributes)
}
