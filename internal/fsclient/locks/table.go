// Package locks has a client's record of its flock, fcntl and OFD locks. Table requests them from the owners of their inodes,
// repeats unlocks that failed, and finds those that were lost with a lease. Guard records under which lock a draft was changed.
// What a lock does to a file's content, the commit before an unlock and the rebase after a grant, is in package fsclient.
package locks

import (
	"context"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
)

// LeaseSource returns the client's current lease, and replaces one that has ended.
type LeaseSource func(context.Context) (*metaclient.Lease, error)

// Table mirrors the locks that the owners have granted to a client. It is safe for concurrent use.
type Table struct {
	lifetime context.Context
	getLease LeaseSource

	// requestMutexes serialize the lock requests of an inode, and so the changes of its holders.
	requestMutexes [64]sync.Mutex

	mutex   sync.Mutex
	holders map[core.InodeID]map[holderKey]lockHolder
	// blockCounts has the number of BlockRequests calls that are in effect for each inode.
	blockCounts map[core.InodeID]int
}

// NewTable returns a Table that repeats failed unlocks until lifetime ends.
func NewTable(lifetime context.Context, getLease LeaseSource) *Table {
	return &Table{lifetime: lifetime, getLease: getLease, blockCounts: map[core.InodeID]int{}}
}

func (t *Table) getHolder(inode core.InodeID, key holderKey) lockHolder {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.holders[inode][key]
}

// setHolder stores holder, or removes the key if neither the application nor the owner has a lock of it.
func (t *Table) setHolder(inode core.InodeID, key holderKey, holder *lockHolder) {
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

func (t *Table) lockRequests(inode core.InodeID) (unlock func()) {
	mutex := &t.requestMutexes[uint64(inode)%uint64(len(t.requestMutexes))]
	mutex.Lock()
	return mutex.Unlock
}

// ExclusiveLocks sums up the exclusive locks of all holders on one inode.
type ExclusiveLocks struct {
	// Partial is the union of the ranges of the holders that have not locked the whole file.
	Partial content.RangeSet
	// Lease is nil if there is no lock. If the holders' leases differ, it is one that has ended.
	Lease *metaclient.Lease
}

// GetExclusiveLocks returns the exclusive locks on inode.
func (t *Table) GetExclusiveLocks(inode core.InodeID) (locks ExclusiveLocks) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range t.holders[inode] {
		if len(holder.exclusive) > 0 && (locks.Lease == nil || holder.sender.Lease.HasEnded()) {
			locks.Lease = holder.sender.Lease
		}
		for _, byteRange := range holder.exclusive {
			if byteRange != WholeFile {
				locks.Partial = locks.Partial.Add(byteRange)
			}
		}
	}
	return locks
}

// Holdings are the locks of one holder on one inode. The caller must not modify the sets.
type Holdings struct {
	Granted, Exclusive content.RangeSet // Exclusive is a subset of Granted.
	AddedExclusive     content.RangeSet // What the latest granted request added to Exclusive.
}

// GetHoldings returns the flock, or the other locks, of holder on inode.
func (t *Table) GetHoldings(inode core.InodeID, holder uint64, isFlock bool) Holdings {
	held := t.getHolder(inode, holderKey{holder, isFlock})
	return Holdings{Granted: held.granted, Exclusive: held.exclusive, AddedExclusive: held.addedExclusive}
}

// FindLease returns the lease of a holder that has a lock in byteRange, or nil. It prefers one that has not ended.
func (t *Table) FindLease(inode core.InodeID, byteRange content.Range) (lease *metaclient.Lease) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holder := range t.holders[inode] {
		if len(holder.granted.Intersect(byteRange)) > 0 && (lease == nil || lease.HasEnded()) {
			lease = holder.sender.Lease
		}
	}
	return lease
}

// HoldsAnyLock covers all files and processes: a lock on one file often guards
// another, such as a database's journal, and the writer may have inherited it.
func (t *Table) HoldsAnyLock() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, holders := range t.holders {
		for _, holder := range holders {
			if len(holder.granted) > 0 {
				return true
			}
		}
	}
	return false
}
