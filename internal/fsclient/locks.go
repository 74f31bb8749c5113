package fsclient

import (
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

type holderKey struct {
	holder  uint64
	isFlock bool
}

// lockHolder may hold locks on one inode. The owner knows which; the client only
// remembers the holder from its first request until it unlocks the whole file.
type lockHolder struct {
	lease        *metaclient.Lease
	wasExclusive bool
	hasNoWrites  bool // See SetHolderHasNoWrites.
	// isReleasing means that the final unlock failed, and is repeated in the background.
	isReleasing bool
}

type lockTable struct {
	// requestMutexes serialize the lock requests of an inode, so that a repeated
	// unlock cannot follow the holder's next lock.
	requestMutexes [64]sync.Mutex

	mutex   sync.Mutex
	holders map[core.InodeID]map[holderKey]lockHolder
}

func (t *lockTable) getHolder(inode core.InodeID, key holderKey) (lockHolder, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	holder, ok := t.holders[inode][key]
	return holder, ok
}

// setHolder stores holder, or removes the key if holder has no lease.
func (t *lockTable) setHolder(inode core.InodeID, key holderKey, holder lockHolder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if holder.lease == nil {
		delete(t.holders[inode], key)
		if len(t.holders[inode]) == 0 {
			delete(t.holders, inode)
		}
		return
	}
	if t.holders == nil {
		t.holders = map[core.InodeID]map[holderKey]lockHolder{}
	}
	if t.holders[inode] == nil {
		t.holders[inode] = map[holderKey]lockHolder{}
	}
	t.holders[inode][key] = holder
}

func (t *lockTable) lockRequests(inode core.InodeID) (unlock func()) {
	mutex := &t.requestMutexes[uint64(inode)%uint64(len(t.requestMutexes))]
	mutex.Lock()
	return mutex.Unlock
}

func newLostLockError(inode core.InodeID) error {
	return core.Errorf(core.KindLeaseEnded, "the lock on inode %d was lost with the client's lease", inode)
}

// checkLocks forbids a commit under lease while an application believes that it
// holds an exclusive lock which an earlier lease took.
func (f *File) checkLocks(lease *metaclient.Lease) error {
	table := &f.client.locks
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for _, holder := range table.holders[core.InodeID(f.inode.GetId())] {
		if holder.wasExclusive && holder.lease != lease {
			return newLostLockError(core.InodeID(f.inode.GetId()))
		}
	}
	return nil
}

func sendLock(ctx context.Context, lease *metaclient.Lease, inode core.InodeID, lock *pb.Lock, isTest bool) (conflict *pb.Lock, err error) {
	lock = proto.CloneOf(lock)
	lock.Lease = uint64(lease.ID())
	// An interrupted caller still waits for the answer, so that it knows whether it holds the lock.
	result, err := lease.Mutate(context.WithoutCancel(ctx), &pb.Mutation{
		Operation: &pb.Mutation_SetLock{SetLock: &pb.SetLock{Inode: uint64(inode), Lock: lock, Test: isTest}},
	})
	return result.GetConflictingLock(), err
}

// TestLock returns a lock that conflicts with lock, or nil.
func (f *File) TestLock(ctx context.Context, lock *pb.Lock) (*pb.Lock, error) {
	if err := f.commitName(ctx); err != nil || !f.state.Load().isNamed {
		return nil, err
	}
	lease, err := f.client.getLease(ctx)
	if err != nil {
		return nil, err
	}
	return sendLock(ctx, lease, f.GetEntry().ID(), lock, true)
}

// SetLock takes or releases a lock at the file's owner. A conflict gives core.KindWouldBlock.
//
// Taking a lock moves the file to the current version, unless it has uncommitted
// writes that replace that version anyway; hasMoved reports a change of content, and
// the caller must then call FinishMove.
// Releasing a lock first commits what was written under it.
func (f *File) SetLock(ctx context.Context, lock *pb.Lock) (hasMoved bool, err error) {
	if lock.GetType() == pb.LockType_LOCK_TYPE_UNLOCK {
		return false, f.releaseLock(context.WithoutCancel(ctx), lock)
	}
	if err := f.commitName(context.WithoutCancel(ctx)); err != nil || !f.state.Load().isNamed {
		return false, err // No other client can reach a file that was unlinked before its first commit.
	}
	if lock.GetType() == pb.LockType_LOCK_TYPE_SHARED { // It may downgrade an exclusive lock.
		if err := f.commitLockedWrites(context.WithoutCancel(ctx), lock); err != nil {
			return false, err
		}
	}
	if err := f.client.tryLock(ctx, f.GetEntry().ID(), lock); err != nil {
		return false, err
	}
	hasMoved, err = f.moveToCurrentVersion(context.WithoutCancel(ctx))
	if err == nil {
		f.ranges.recordLock(lock)
	}
	return hasMoved, err
}

// ReleaseLocks releases all of a holder's locks of one kind. It needs no round trip if there are none.
func (f *File) ReleaseLocks(ctx context.Context, holder uint64, isFlock bool) error {
	_, err := f.SetLock(ctx, newFullUnlock(holder, isFlock))
	return err
}

func newFullUnlock(holder uint64, isFlock bool) *pb.Lock {
	return &pb.Lock{Type: pb.LockType_LOCK_TYPE_UNLOCK, End: math.MaxUint64, Holder: holder, Flock: isFlock}
}

func getHolderKey(lock *pb.Lock) holderKey { return holderKey{lock.GetHolder(), lock.GetFlock()} }

func (c *Client) tryLock(ctx context.Context, inode core.InodeID, lock *pb.Lock) error {
	defer c.locks.lockRequests(inode)()
	for {
		lease, err := c.getLease(ctx)
		if err != nil {
			return err
		}
		holder, isKnown := c.locks.getHolder(inode, getHolderKey(lock))
		if isKnown && !holder.isReleasing && holder.lease != lease {
			return newLostLockError(inode)
		}
		conflict, err := sendLock(ctx, lease, inode, lock, false)
		switch {
		case core.GetKind(err) == core.KindLeaseEnded:
			continue
		case conflict != nil:
			return core.Errorf(core.KindWouldBlock, "process %d of lease %x holds a conflicting lock", conflict.GetPid(), conflict.GetLease())
		case !isRefusal(err):
			isExclusive := lock.GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE
			c.locks.setHolder(inode, getHolderKey(lock), lockHolder{lease: lease, wasExclusive: holder.wasExclusive || isExclusive})
		}
		return err
	}
}

// SetHolderHasNoWrites records whether every uncommitted write is known to come from another lock owner.
// The holder's unlock then commits nothing.
func (f *File) SetHolderHasNoWrites(holder uint64, isFlock, hasNoWrites bool) {
	table, key := &f.client.locks, holderKey{holder, isFlock}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if state, isKnown := table.holders[f.GetEntry().ID()][key]; isKnown {
		state.hasNoWrites = hasNoWrites
		table.holders[f.GetEntry().ID()][key] = state
	}
}

// commitLockedWrites commits what the holder of lock may have written under an
// exclusive lock, through this File or through another one.
func (f *File) commitLockedWrites(ctx context.Context, lock *pb.Lock) error {
	inode := f.GetEntry().ID()
	holder, _ := f.client.locks.getHolder(inode, getHolderKey(lock))
	if !holder.wasExclusive {
		return nil
	}
	files := append([]*File{f}, f.client.drafts.findByInode(inode)...)
	var err error
	if !holder.hasNoWrites {
		err = syncFiles(ctx, files)
	}
	for _, file := range files {
		file.ranges.recordLock(lock)
	}
	return err
}

// releaseLock unlocks even if the commit fails: the holder may never ask again.
func (f *File) releaseLock(ctx context.Context, lock *pb.Lock) error {
	inode := f.GetEntry().ID()
	if _, isKnown := f.client.locks.getHolder(inode, getHolderKey(lock)); !isKnown {
		return nil
	}
	return errors.Join(f.commitLockedWrites(ctx, lock), f.client.sendUnlock(ctx, inode, lock, false))
}

func (c *Client) sendUnlock(ctx context.Context, inode core.InodeID, lock *pb.Lock, isRepetition bool) error {
	defer c.locks.lockRequests(inode)()
	holder, isKnown := c.locks.getHolder(inode, getHolderKey(lock))
	if !isKnown || holder.isReleasing != isRepetition {
		return nil
	}
	_, err := sendLock(ctx, holder.lease, inode, lock, false)
	if isGone := holder.lease.HasEnded() || core.IsNotFound(err); isGone {
		err = nil
	}
	switch isWholeFile := lock.GetFlock() || (lock.GetStart() == 0 && lock.GetEnd() >= math.MaxInt64); {
	case isWholeFile && err == nil:
		c.locks.setHolder(inode, getHolderKey(lock), lockHolder{})
	case isWholeFile:
		c.locks.setHolder(inode, getHolderKey(lock), lockHolder{lease: holder.lease, isReleasing: true})
		time.AfterFunc(core.LeaseRenewInterval, func() { _ = c.sendUnlock(c.lifetime, inode, lock, true) }) // It repeats itself on failure.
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
	if f.base != nil || f.isUnlinked {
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
	result, err := f.client.submitMutation(ctx, &pb.Mutation{
		Durable: !f.store.observed.objective.SiteDurability, Operation: &pb.Mutation_CommitFile{CommitFile: request},
	})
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

func (f *File) moveToCurrentVersion(ctx context.Context) (hasMoved bool, err error) {
	saveContext, cancel := f.withOutageProbe(ctx)
	defer cancel()
	if err := f.lockWithContext(saveContext); err != nil {
		return false, err
	}
	defer f.publishAndUnlock()
	if f.isClosed || (f.commitError == nil && f.content.IsRewritten() && (!f.canMerge() || f.isUnlinked || f.isAbandoned)) {
		return false, nil
	}
	for {
		current, err := f.client.queryEntry(ctx, f.link, setChunkListing(metaclient.NewInodeQuery(core.InodeID(f.inode.GetId())), false))
		if err != nil || (f.commitError == nil && current.Inode.GetVersion().GetId() == f.contentVersionID) {
			return false, err
		}
		if f.isDirty() && f.commitError == nil && !f.isUnlinked { // Appends, locked ranges and attributes carry over.
			if err := f.commitDraft(saveContext); err != nil {
				return false, err
			}
			continue
		}
		current.index = 0 // It lacks the chunks, so pinEntry must read it again.
		current, err = f.client.pinEntry(ctx, current)
		if err != nil {
			return false, err
		}
		f.keepStaleContent()
		f.adoptVersion(current)
		return true, nil
	}
}
