package fsclient

import (
	"bytes"
	"context"
	"math"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/proto/pb"
)

// lockedRanges tracks whether a draft changed only bytes on which it holds exclusive fcntl locks.
// The kernel writes whole pages, so the unlocked bytes of a write count only if they differ.
type lockedRanges struct {
	mutex        sync.Mutex
	heldByHolder map[holderKey]content.RangeSet
	held         content.RangeSet // The union of heldByHolder. It is replaced, never modified.
	written      content.RangeSet // A subset of held. A truncation writes up to math.MaxInt64.

	// These two need exclusive access to the file's content instead of mutex.
	hasUnlockedChange bool
	initialSize       int64
}

// recordLock follows a lock request that was granted, and precedes one that releases a range.
func (l *lockedRanges) recordLock(lock *pb.Lock) {
	if lock.GetFlock() {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	key := getHolderKey(lock)
	changed := content.Range{Start: int64(min(lock.GetStart(), math.MaxInt64)), End: int64(min(lock.GetEnd(), math.MaxInt64-1)) + 1}
	if lock.GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE {
		if l.heldByHolder == nil {
			l.heldByHolder = map[holderKey]content.RangeSet{}
		}
		l.heldByHolder[key], l.held = l.heldByHolder[key].Add(changed), slices.Clone(l.held).Add(changed)
		return
	}
	l.held = slices.Clone(l.held)
	for _, released := range l.heldByHolder[key].Intersect(changed) {
		l.heldByHolder[key], l.held, l.written = l.heldByHolder[key].Remove(released), l.held.Remove(released), l.written.Remove(released)
	}
	if len(l.heldByHolder[key]) == 0 {
		delete(l.heldByHolder, key)
	}
}

func (l *lockedRanges) getHeld() content.RangeSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.held
}

func (l *lockedRanges) listWritten() content.RangeSet {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.written)
}

// recordWrite returns the parts of changed that are not locked.
func (l *lockedRanges) recordWrite(changed content.Range) (unlocked content.RangeSet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, part := range l.held.Intersect(changed) {
		l.written = l.written.Add(part)
	}
	return l.held.ListGaps(changed)
}

// canMerge reports whether the next commit merges locked ranges into the current version instead of replacing it.
func (f *File) canMerge() bool { return f.content.IsRewritten() && !f.ranges.hasUnlockedChange }

// trackChange precedes each change of the content.
func (f *File) trackChange(ctx context.Context, change content.Change) (err error) {
	ranges := &f.ranges
	if !f.content.IsChanged() {
		ranges.mutex.Lock()
		ranges.written, ranges.hasUnlockedChange, ranges.initialSize = nil, false, f.content.Size()
		ranges.mutex.Unlock()
	}
	if !ranges.hasUnlockedChange {
		ranges.hasUnlockedChange, err = f.classifyChange(ctx, change)
	}
	return err
}

// classifyChange treats a lock on the whole file like none: its holder's version replaces the whole file.
func (f *File) classifyChange(ctx context.Context, change content.Change) (isUnlocked bool, err error) {
	switch held := f.ranges.getHeld(); {
	case len(held) == 0, change.Kind == content.KindAppend, held.Contains(content.Range{End: math.MaxInt64}):
		return true, nil
	case change.Kind == content.KindTruncate:
		return change.Offset < f.content.Size() && len(f.ranges.recordWrite(content.Range{Start: change.Offset, End: math.MaxInt64})) > 0, nil
	case change.Kind == content.KindPunchHole:
		return len(f.ranges.recordWrite(content.Range{Start: change.Offset, End: change.Offset + change.Length})) > 0, nil
	}
	for _, unlocked := range f.ranges.recordWrite(getWrittenRange(change)) {
		current, err := readWithPadding(ctx, f.content, unlocked)
		if err != nil || !bytes.HasPrefix(change.Data[unlocked.Start-change.Offset:], current) {
			return true, err
		}
	}
	return false, nil
}

func getWrittenRange(write content.Change) content.Range {
	return content.Range{Start: write.Offset, End: write.Offset + int64(len(write.Data))}
}

// readWithPadding returns the bytes of byteRange, with zeros for those beyond the end of buffer.
func readWithPadding(ctx context.Context, buffer *content.Buffer, byteRange content.Range) ([]byte, error) {
	data := make([]byte, byteRange.End-byteRange.Start)
	_, err := buffer.ReadAt(ctx, data, byteRange.Start)
	return data, err
}
