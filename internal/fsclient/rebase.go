package fsclient

import (
	"context"
	"math"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/locks"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// staleContent is a file's content before a lock rebased it onto a newer version. Until the mount has dropped the
// kernel's pages, the holder of another range may write to one, and so write those bytes back.
type staleContent struct {
	content *content.Buffer
	pin     metaclient.Pin
	// rewritten has the bytes that were changed since the rebase. If one has its value of content again, a store has put that back.
	rewritten content.RangeSet
}

// rebaseOntoCurrentVersion follows the grant of lock.
func (f *File) rebaseOntoCurrentVersion(ctx context.Context, lock *pb.Lock, beforeDrop func(), isSoleAuthor func() bool) (hasRebased bool, err error) {
	if lock.GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE {
		if f.hasLostReadLock(locks.GetRange(lock)) {
			return false, core.Errorf(core.KindWouldBlock, "the holder of a lost shared lock still reads inode %d", f.GetEntry().ID())
		}
		f.grantSequence.Store(f.client.drafts.lastGrantSequence.Add(1))
	}
	saveContext, cancel := f.withOutageProbe(ctx)
	defer cancel()
	if err := f.lockWithContext(saveContext); err != nil {
		return false, err
	}
	defer f.publishAndUnlock()
	f.adoptRetriedSaves()
	// The rebase would mix the replacement of a writer without a lock with another version.
	if lock.GetType() == pb.LockType_LOCK_TYPE_SHARED && f.selectRebaseRule(lock) == rebaseWithChanges && !f.canMerge() && !isSoleAuthor() {
		return false, nil
	}
	return f.applyRebaseRule(ctx, saveContext, lock, beforeDrop)
}

// applyRebaseRule needs f to be locked. It reads the current version under ctx, and saves under saveContext.
func (f *File) applyRebaseRule(ctx, saveContext context.Context, lock *pb.Lock, beforeDrop func()) (hasRebased bool, err error) {
	for {
		rule := f.selectRebaseRule(lock)
		if rule == rebaseNever {
			return false, nil
		}
		current, err := f.client.queryEntry(ctx, f.link, setChunkListing(metaclient.NewInodeQuery(core.InodeID(f.inode.GetId())), false))
		if core.IsNotFound(err) && (rule == rebaseAfterCommit || rule == rebaseWithChanges) { // No other version is left.
			return false, f.observeExpiry(nil)
		} else if err != nil {
			return false, err
		}
		f.observeAttributes(current.Inode)
		version, changes := current.Inode.GetVersion(), &f.ranges.changes
		if rule == rebaseWithChanges && locks.GetRange(lock) != locks.WholeFile && int64(version.GetSize()) <= changes.keptSize {
			changes.keptSize = math.MaxInt64 // The truncation removes nothing now, and must not remove ranges that are saved later.
		}
		isCurrent := version.GetId() == f.contentVersionID
		if (rule == rebaseAfterCommit && isCurrent) || (rule == rebaseWithChanges && (isCurrent || changes.keptSize == 0)) {
			return false, nil
		}
		if !isCurrent && f.hasLostReadLock(locks.WholeFile) {
			return false, ErrVersionLocked
		}
		if rule != rebaseAfterCommit || !f.isDirty() || f.isDeleted() {
			err := f.rebaseContent(saveContext, current, rule, lock, beforeDrop)
			return err == nil, err
		}
		if err := f.commitDraft(saveContext); err != nil {
			return false, err
		}
	}
}

// RebaseUnderLock rebases f onto the current version while it has a range lock, and keeps its uncommitted ranges on top.
// It does nothing if f has any other uncommitted content or a failed save. If it reports true, the caller must call FinishRebase.
func (f *File) RebaseUnderLock(ctx context.Context) (hasRebased bool, err error) {
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	if err := f.lockWithContext(ctx); err != nil {
		return false, err
	}
	defer f.publishAndUnlock()
	lock := &pb.Lock{Flock: true} // It adds no range to those that are held.
	rule := f.selectRebaseRule(lock)
	if canRebase := rule == rebaseWithChanges || rule == rebaseAfterCommit && (!f.content.IsChanged() || f.truncation.isTruncated()); !canRebase || f.commitError != nil {
		return false, nil
	}
	return f.applyRebaseRule(ctx, ctx, lock, nil)
}

// rebaseRule is what a lock does with the uncommitted changes of a file.
type rebaseRule int

const (
	rebaseNever             rebaseRule = iota // They replace the current version, so the content stays.
	rebaseAfterCommit                         // They are at most appends and attributes.
	rebaseWithChanges                         // They are applied to the current version, and stay uncommitted.
	rebaseWithLockedChanges                   // The same, without the ranges whose unlock failed.
	rebaseWithoutChanges                      // They remain only as a failed save.
)

func (f *File) selectRebaseRule(lock *pb.Lock) rebaseRule {
	isWritten := func(locked content.Range) bool { return len(f.ranges.changes.written.Intersect(locked)) > 0 }
	switch {
	case f.isClosed:
		return rebaseNever
	case f.isAbandoned, f.hasLostLockChanges(f.client.lease.Load()):
		return rebaseWithoutChanges
	case f.hasFailedUnlockChanges() && f.canMerge() && f.writeError == nil && slices.ContainsFunc(f.listEarlierRanges(lock), isWritten):
		return rebaseWithLockedChanges
	case f.hasFailedUnlockChanges(), !f.content.IsRewritten() && f.commitError != nil:
		return rebaseWithoutChanges
	case !f.content.IsRewritten(), !f.isDirty():
		return rebaseAfterCommit
	case f.isDeleted(), f.writeError != nil:
		return rebaseNever
	}
	return rebaseWithChanges
}

// rebaseContent replaces the content with the version of current, or a newer one.
func (f *File) rebaseContent(ctx context.Context, current *Entry, rule rebaseRule, lock *pb.Lock, beforeDrop func()) error {
	if f.options.CheckRebase != nil && current.Inode.GetId() != f.openedInode {
		if err := f.options.CheckRebase(f, current.Inode); err != nil {
			return err
		}
	}
	if rule == rebaseWithoutChanges {
		_ = f.commitDraft(ctx) // checkLocks refuses it, which keeps the bytes as a failed save.
	}
	current.index = 0 // It lacks the chunks, so pinEntry must read it again.
	current, err := f.client.pinEntry(ctx, current)
	if err != nil {
		return err
	}
	if rule == rebaseAfterCommit || rule == rebaseWithoutChanges {
		if f.isAbandoned || (rule == rebaseWithoutChanges && (f.content.IsRewritten() || f.writeError != nil)) { // CheckFailedAppends reports appends.
			beforeDrop()
			f.isAbandoned, f.truncation.olderDrafts = false, nil
		}
		f.guard.ClearFailedUnlocks()
		f.keepStaleContent(f.listEarlierRanges(lock))
		f.adoptVersion(current)
		return nil
	}
	_, failedUnlocks := f.guard.GetState()
	for _, unlocked := range failedUnlocks {
		f.ranges.changes.removeRange(unlocked)
	}
	merged := f.client.buffers.NewBuffer(f.store, current.Inode.GetVersion())
	if err := f.copyChangedRanges(ctx, merged); err != nil {
		merged.Close()
		f.client.pins.Remove(getPin(current.Inode))
		return err
	}
	if rule == rebaseWithLockedChanges { // The failed saves stay listed, because the next commit lacks some of their bytes.
		f.commitError, f.failedSaves = nil, nil
		f.guard.ClearFailedUnlocks()
	}
	f.keepStaleContent(f.listEarlierRanges(lock))
	if f.content != nil {
		f.content.Close()
	}
	f.content, f.contentVersionID = merged, current.Inode.GetVersion().GetId()
	f.setBase(current)
	f.setPin(getPin(current.Inode))
	return core.ApplyAttributes(f.inode, f.pendingAttributes)
}

// listEarlierRanges returns the exclusive range locks of this client that lock, which was just granted, did not add.
func (f *File) listEarlierRanges(lock *pb.Lock) content.RangeSet {
	table, inode := f.client.locks, core.InodeID(f.inode.GetId())
	held := table.GetExclusiveLocks(inode).Partial
	if lock.GetFlock() {
		return held
	}
	for _, added := range table.GetHoldings(inode, lock.GetHolder(), lock.GetFlock()).AddedExclusive {
		held = held.Remove(added)
	}
	return held
}

// keepStaleContent precedes a rebase.
func (f *File) keepStaleContent(held content.RangeSet) {
	f.rebaseCount.Add(1)
	f.dropStaleContent()
	if len(held) > 0 {
		f.stale, f.content, f.pin = &staleContent{content: f.content, pin: f.pin}, nil, metaclient.Pin{}
	}
}

func (f *File) dropStaleContent() {
	if f.stale != nil {
		f.stale.content.Close()
		f.client.pins.Remove(f.stale.pin)
		f.stale = nil
	}
}

// GetRebaseCount rises before GetEntry shows the size of a version onto which the file was rebased.
func (f *File) GetRebaseCount() uint64 { return f.rebaseCount.Load() }

// FinishRebase follows a SetLock that rebased the file. It calls dropCache to drop the caller's cache of
// the earlier content. previousSize is that content's size as the caller last knew it.
func (f *File) FinishRebase(previousSize int64, dropCache func(previousSize int64) error) error {
	f.mutex.RLock()
	stale := f.stale
	f.mutex.RUnlock()
	if stale == nil {
		return dropCache(previousSize)
	}
	err := dropCache(stale.content.Size())
	f.lock() // The backlog of a commit may have stale pages.
	defer f.unlock()
	f.dropStaleContent()
	return err
}

// refreshStaleBytes returns change with the current value of each byte that only repeats the stale content.
// That includes the ranges that this client has locked, which another of its drafts may have saved.
func (f *File) refreshStaleBytes(ctx context.Context, change content.Change) (content.Change, error) {
	if f.stale == nil || change.Kind != content.KindWrite {
		return change, nil
	}
	if !change.IsMapped {
		f.stale.rewritten = f.stale.rewritten.Add(getWrittenRange(change))
		return change, nil
	}
	stale, err := readWithPadding(ctx, f.stale.content, getWrittenRange(change))
	if err != nil {
		return change, err
	}
	current, err := readWithPadding(ctx, f.content, getWrittenRange(change))
	if err != nil {
		return change, err
	}
	change.Data = slices.Clone(change.Data)
	f.stale.rewritten = addDifferences(f.stale.rewritten, change, stale)
	for _, unchanged := range f.stale.rewritten.ListGaps(getWrittenRange(change)) {
		start, end := unchanged.Start-change.Offset, unchanged.End-change.Offset
		copy(change.Data[start:end], current[start:end])
	}
	return change, nil
}
