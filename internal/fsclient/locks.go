package fsclient

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/proto/pb"
)

func sendLock(ctx context.Context, sender *orderedSender, inode core.InodeID, lock *pb.Lock, isTest bool) (*pb.MutationResult, error) {
	lock = proto.CloneOf(lock)
	lock.Lease, lock.Revocable = uint64(sender.lease.ID()), true
	// An interrupted caller still waits for the answer, so that it knows whether it holds the lock.
	return sender.sendMutation(context.WithoutCancel(ctx), &pb.Mutation{
		Operation: &pb.Mutation_SetLock{SetLock: &pb.SetLock{Inode: uint64(inode), Lock: lock, Test: isTest}},
	})
}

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
	lease, err := f.client.getLease(ctx)
	if err != nil {
		return nil, err
	}
	result, err := sendLock(ctx, &orderedSender{lease: lease}, f.GetEntry().ID(), lock, true)
	conflict := result.GetConflictingLock()
	if err == nil && conflict.GetLease() != uint64(lease.ID()) {
		err = f.checkWALUser(ctx, lock, conflict != nil)
	}
	return conflict, err
}

// SetLock takes or releases a lock at the file's owner. A conflict gives core.KindWouldBlock.
//
// Taking a lock moves the file to the current version, by the rules of selectMoveRule.
// hasMoved reports a change of content, and the caller must then call FinishMove.
// Releasing an exclusive lock first commits the file's drafts.
func (f *File) SetLock(ctx context.Context, lock *pb.Lock) (hasMoved bool, err error) {
	return f.SetLockWithDrafts(ctx, lock, func() ([]*File, error) {
		return sortFiles(append([]*File{f}, f.client.drafts.findByInode(f.GetEntry().ID())...)), nil
	}, func() {}, func() bool { return true })
}

// DraftSelector returns the drafts that have a lock holder's writes. They are committed even if it also returns an error.
type DraftSelector func() ([]*File, error)

// SetLockWithDrafts is SetLock for a client with several users. The end of an exclusive lock commits only the
// result of selectDrafts. beforeDrop runs, with f locked, before a move drops uncommitted changes or undoes Abandon.
// isSoleAuthor reports, with f locked, whether the user that requests lock has made all uncommitted overwrites.
func (f *File) SetLockWithDrafts(ctx context.Context, lock *pb.Lock, selectDrafts DraftSelector, beforeDrop func(), isSoleAuthor func() bool) (hasMoved bool, err error) {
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
	inode := f.GetEntry().ID()
	if err := f.client.tryLock(ctx, inode, lock, f); err != nil {
		return false, err
	}
	f.ranges.recordLockedInode(inode)
	f.downgradeFormerLocks(ctx, inode, lock)
	if !f.state.Load().isNamed {
		return false, nil
	}
	hasMoved, err = f.moveToCurrentVersion(context.WithoutCancel(ctx), lock, beforeDrop, isSoleAuthor)
	if err != nil {
		f.RevertLock(ctx, lock)
	}
	return hasMoved, err
}

// listLockInodes returns the inodes that may have locks of f. A save gives a file that another client
// has deleted a new inode, and the locks stay on the former one, for which other clients may be waiting.
func (f *File) listLockInodes() []core.InodeID {
	inodes, current := f.ranges.listLockedInodes(), f.GetEntry().ID()
	if slices.Contains(inodes, current) {
		return inodes
	}
	return append(slices.Clip(inodes), current)
}

// downgradeFormerLocks follows the grant of lock on inode.
func (f *File) downgradeFormerLocks(ctx context.Context, inode core.InodeID, lock *pb.Lock) {
	for _, former := range f.ranges.listLockedInodes() {
		if former != inode && lock.GetType() == pb.LockType_LOCK_TYPE_SHARED { // reduceLocks repeats itself on failure.
			_ = f.client.reduceLocks(ctx, former, getHolderKey(lock), func(holder *lockHolder) { holder.downgradeRange(GetLockRange(lock)) })
		}
	}
}

// RevertLock releases what the holder's latest SetLock, whose argument was lock, added to its locks.
func (f *File) RevertLock(ctx context.Context, lock *pb.Lock) {
	inodes := f.ranges.listLockedInodes()
	if len(inodes) == 0 {
		return
	}
	_ = f.client.reduceLocks(ctx, inodes[len(inodes)-1], getHolderKey(lock), func(holder *lockHolder) { // It repeats itself on failure.
		for _, byteRange := range holder.addedExclusive {
			holder.downgradeRange(byteRange)
		}
		for _, byteRange := range holder.added {
			holder.releaseRange(byteRange)
		}
	})
}

// ReleaseLocks releases all of a holder's locks of one kind. It needs no round trip if there are none.
func (f *File) ReleaseLocks(ctx context.Context, holder uint64, isFlock bool) error {
	_, err := f.SetLock(ctx, holderKey{holder, isFlock}.newLock(pb.LockType_LOCK_TYPE_UNLOCK, wholeFile))
	return err
}

func (c *Client) tryLock(ctx context.Context, inode core.InodeID, lock *pb.Lock, file *File) error {
	isInput := !file.options.Write && file.GetEntry().Inode.GetVersion().GetSize() > 0
	defer c.locks.lockRequests(inode)()
	key := getHolderKey(lock)
	holder := c.locks.getHolder(inode, key)
	defer c.storeHolder(inode, key, &holder)
	for {
		lease, err := c.getLease(ctx)
		if err != nil {
			return err
		}
		if holder.sender.lease != lease && len(holder.granted) > 0 {
			return newLostLockError(inode)
		} else if holder.sender.lease != lease {
			holder.sender, holder.unsettled = orderedSender{lease: lease}, nil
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
			if !slices.Contains(holder.files, file) {
				holder.files = append(slices.Clip(holder.files), file)
			}
			holder.isRevocable, holder.isInput = holder.isRevocable || result.GetRevocableLock(), isInput
		case isInDoubt(err) && lock.GetType() == pb.LockType_LOCK_TYPE_SHARED: // Like an unlock, a downgrade cannot be taken back.
			holder.downgradeRange(GetLockRange(lock))
		case isInDoubt(err):
			holder.markUnsettled(GetLockRange(lock))
		}
		return err
	}
}

// storeHolder needs the lock of the inode's requests. It leaves unsettled ranges to a timer.
func (c *Client) storeHolder(inode core.InodeID, key holderKey, holder *lockHolder) {
	if len(holder.unsettled) > 0 && !holder.hasRetryTimer && c.lifetime.Err() == nil {
		holder.hasRetryTimer = true
		time.AfterFunc(core.LeaseRenewInterval, func() {
			_ = c.reduceLocks(c.lifetime, inode, key, func(holder *lockHolder) { holder.hasRetryTimer = false }) // It repeats itself on failure.
		})
	}
	c.locks.setHolder(inode, key, holder)
}

// reduceLocks applies reduce to a holder, if that exists, and tells the owner.
func (c *Client) reduceLocks(ctx context.Context, inode core.InodeID, key holderKey, reduce func(*lockHolder)) error {
	defer c.locks.lockRequests(inode)()
	holder := c.locks.getHolder(inode, key)
	if holder.sender.lease == nil {
		return nil
	}
	defer c.storeHolder(inode, key, &holder)
	reduce(&holder)
	return holder.settleRanges(ctx, inode, key)
}

// settleRanges reduces the owner's locks in the unsettled ranges to those of h.
func (h *lockHolder) settleRanges(ctx context.Context, inode core.InodeID, key holderKey) error {
	var requests []*pb.Lock
	for _, unsettled := range h.unsettled {
		for _, released := range h.granted.ListGaps(unsettled) {
			requests = append(requests, key.newLock(pb.LockType_LOCK_TYPE_UNLOCK, released))
		}
		for _, granted := range h.granted.Intersect(unsettled) {
			for _, shared := range h.exclusive.ListGaps(granted) {
				requests = append(requests, key.newLock(pb.LockType_LOCK_TYPE_SHARED, shared))
			}
		}
	}
	for _, request := range requests {
		request.Pid = h.process
		if _, err := sendLock(ctx, &h.sender, inode, request, false); err != nil && !h.sender.lease.HasEnded() && !core.IsNotFound(err) {
			return err
		}
	}
	h.unsettled = nil
	return nil
}

// commitLockedWrites precedes an unlock or a downgrade. If that ends an exclusive lock, it
// commits what the holder may have written, through this File or through another one.
func (f *File) commitLockedWrites(ctx context.Context, lock *pb.Lock, selectDrafts DraftSelector) error {
	var released content.RangeSet
	for _, inode := range f.listLockInodes() {
		for _, byteRange := range f.client.locks.getHolder(inode, getHolderKey(lock)).exclusive.Intersect(GetLockRange(lock)) {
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
			file.ranges.recordFailedUnlock(released)
		}
		err = cmp.Or(err, syncError)
	}
	if lock.GetType() == pb.LockType_LOCK_TYPE_UNLOCK || err == nil { // A downgrade ends at an error.
		for _, file := range f.client.drafts.findByInode(f.GetEntry().ID()) {
			if file.IsRewritten() {
				file.ranges.recordUnlock(released)
			}
		}
	}
	return err
}

// releaseLock unlocks even if the commit fails: the holder may never ask again. It fails if an exclusive lock had been lost.
func (f *File) releaseLock(ctx context.Context, lock *pb.Lock, selectDrafts DraftSelector) error {
	inodes := f.listLockInodes()
	err := errors.Join(f.commitWAL(ctx, lock), f.commitLockedWrites(ctx, lock, selectDrafts))
	for _, inode := range inodes {
		err = errors.Join(err, f.unlockInode(ctx, inode, lock))
	}
	return err
}

// unlockInode is the part of releaseLock that follows the commit, for one result of listLockInodes.
func (f *File) unlockInode(ctx context.Context, inode core.InodeID, lock *pb.Lock) error {
	key, byteRange := getHolderKey(lock), GetLockRange(lock)
	holder := f.client.locks.getHolder(inode, key)
	if len(holder.granted.Intersect(byteRange)) == 0 {
		return nil
	}
	err := f.client.reduceLocks(ctx, inode, key, func(holder *lockHolder) { holder.releaseRange(byteRange) })
	switch lease, isExclusive := holder.sender.lease, len(holder.exclusive.Intersect(byteRange)) > 0; {
	case lease.HasEnded() && (isExclusive || holder.mayShareLockFile()):
		if isExclusive {
			err = newLostLockError(inode)
		}
		f.client.markGuardedDrafts(LostLock{Inode: inode, Holder: key.holder, IsFlock: key.isFlock, Process: holder.process, HasEnded: true}, lease)
	case isExclusive && f.client.locks.getExclusiveLocks(inode).lease == nil:
		for _, file := range f.client.drafts.findByInode(f.GetEntry().ID()) {
			file.ranges.recordLastUnlock(lease)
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
