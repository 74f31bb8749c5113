package fsclient

import (
	"math"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

var wholeFile = content.Range{End: math.MaxInt64}

// GetLockRange returns the bytes that lock covers.
func GetLockRange(lock *pb.Lock) content.Range {
	if lock.GetFlock() {
		return wholeFile
	}
	return content.Range{Start: int64(min(lock.GetStart(), math.MaxInt64-1)), End: int64(min(lock.GetEnd(), math.MaxInt64-1)) + 1}
}

type holderKey struct {
	holder  uint64
	isFlock bool
}

func getHolderKey(lock *pb.Lock) holderKey { return holderKey{lock.GetHolder(), lock.GetFlock()} }

func (k holderKey) newLock(lockType pb.LockType, byteRange content.Range) *pb.Lock {
	lock := &pb.Lock{Type: lockType, Start: uint64(byteRange.Start), End: uint64(byteRange.End - 1), Holder: k.holder, Flock: k.isFlock}
	if byteRange.End == wholeFile.End {
		lock.End = math.MaxUint64
	}
	return lock
}

// lockHolder has the locks of one holder on one inode, as its application knows them.
// Its range sets are replaced, never modified.
type lockHolder struct {
	sender      orderedSender
	process     uint32  // Of the latest granted request.
	isRevocable bool    // See pb.Lock.
	isInput     bool    // The file is not empty, and was locked through a read-only File.
	files       []*File // Those through which it has locked. The slice is immutable.

	granted, exclusive content.RangeSet // exclusive is a subset of granted.
	// added and addedExclusive are what the latest granted request added to them.
	added, addedExclusive content.RangeSet
	// unsettled is where the owner may have more than these locks, after an unlock or a request in doubt.
	unsettled     content.RangeSet
	hasRetryTimer bool
}

func (h *lockHolder) recordGrant(lock *pb.Lock) {
	byteRange := GetLockRange(lock)
	h.process, h.added, h.addedExclusive = lock.GetPid(), h.granted.ListGaps(byteRange), nil
	h.granted = slices.Clone(h.granted).Add(byteRange)
	if lock.GetType() == pb.LockType_LOCK_TYPE_EXCLUSIVE {
		h.addedExclusive, h.exclusive = h.exclusive.ListGaps(byteRange), slices.Clone(h.exclusive).Add(byteRange)
	} else {
		h.removeExclusive(byteRange)
	}
}

// mayShareLockFile reports whether a shared lock of h may guard other files. That of an input
// or of a range guards only reads, and the holder keeps its version even if the lock is lost.
func (h *lockHolder) mayShareLockFile() bool {
	return !h.isInput && slices.Contains(h.granted, wholeFile)
}

func (h *lockHolder) removeExclusive(byteRange content.Range) {
	h.exclusive = slices.Clone(h.exclusive).Remove(byteRange)
}

func (h *lockHolder) markUnsettled(byteRange content.Range) {
	h.unsettled = slices.Clone(h.unsettled).Add(byteRange)
}

func (h *lockHolder) downgradeRange(byteRange content.Range) {
	h.removeExclusive(byteRange)
	h.markUnsettled(byteRange)
}

func (h *lockHolder) releaseRange(byteRange content.Range) {
	h.downgradeRange(byteRange)
	h.granted = slices.Clone(h.granted).Remove(byteRange)
}

// lockTable mirrors the locks that the owners have granted to this client.
type lockTable struct {
	// requestMutexes serialize the lock requests of an inode, and so the changes of its holders.
	requestMutexes [64]sync.Mutex

	mutex   sync.Mutex
	holders map[core.InodeID]map[holderKey]lockHolder
}

func (t *lockTable) getHolder(inode core.InodeID, key holderKey) lockHolder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.holders[inode][key]
}

// setHolder stores holder, or removes the key if neither the application nor the owner has a lock of it.
func (t *lockTable) setHolder(inode core.InodeID, key holderKey, holder *lockHolder) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(holder.granted) == 0 && len(holder.unsettled) == 0 {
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
	t.holders[inode][key] = *holder
}

func (t *lockTable) lockRequests(inode core.InodeID) (unlock func()) {
	mutex := &t.requestMutexes[uint64(inode)%uint64(len(t.requestMutexes))]
	mutex.Lock()
	return mutex.Unlock
}

// exclusiveLocks sums up the exclusive locks of all holders on one inode.
type exclusiveLocks struct {
	// partial is the union of the ranges of the holders that have not locked the whole file.
	partial content.RangeSet
	// lease is nil if there is no lock. If the holders' leases differ, it is one that has ended.
	lease *metaclient.Lease
}

func (t *lockTable) getExclusiveLocks(inode core.InodeID) (locks exclusiveLocks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range t.holders[inode] {
		if len(holder.exclusive) > 0 && (locks.lease == nil || holder.sender.lease.HasEnded()) {
			locks.lease = holder.sender.lease
		}
		for _, byteRange := range holder.exclusive {
			if byteRange != wholeFile {
				locks.partial = locks.partial.Add(byteRange)
			}
		}
	}
	return locks
}

// HasRangeLock reports whether holder has an exclusive fcntl or OFD lock on a part of the file.
func (f *File) HasRangeLock(holder uint64) bool {
	exclusive := f.client.locks.getHolder(f.GetEntry().ID(), holderKey{holder: holder}).exclusive
	return len(exclusive) > 0 && exclusive[0] != wholeFile
}

// HasExclusiveLock reports whether holder has an exclusive lock on any byte of byteRange.
func (f *File) HasExclusiveLock(holder uint64, isFlock bool, byteRange content.Range) bool {
	return len(f.client.locks.getHolder(f.GetEntry().ID(), holderKey{holder, isFlock}).exclusive.Intersect(byteRange)) > 0
}

// findLease returns the lease of a holder that has a lock in byteRange, or nil. It prefers one that has not ended.
func (t *lockTable) findLease(inode core.InodeID, byteRange content.Range) (lease *metaclient.Lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range t.holders[inode] {
		if len(holder.granted.Intersect(byteRange)) > 0 && (lease == nil || lease.HasEnded()) {
			lease = holder.sender.lease
		}
	}
	return lease
}

// holdsAnyLock covers all files and processes: a lock on one file often guards
// another, such as a database's journal, and the writer may have inherited it.
func (c *Client) holdsAnyLock() bool {
	c.locks.mutex.Lock()
	defer c.locks.mutex.Unlock()
	for _, holders := range c.locks.holders {
		for _, holder := range holders {
			if len(holder.granted) > 0 {
				return true
			}
		}
	}
	return false
}
