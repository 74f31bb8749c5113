package locks

import "github.com/tallowmere/shotfs/internal/core"

// BlockRequests makes this client's requests for a lock on inode fail with core.KindWouldBlock until unblock is called.
// It fails with core.KindConflict if the client holds such a lock. The owner can only refuse a commit for the locks of other leases.
func (t *Table) BlockRequests(inode core.InodeID) (unblock func(), err error) {
	defer t.lockRequests(inode)()
	if lease := t.FindLease(inode, WholeFile); lease != nil && !lease.HasEnded() {
		return nil, core.Errorf(core.KindConflict, "conflict: the file is locked by a process on this mount")
	}
	t.addBlockCount(inode, 1)
	return func() { t.addBlockCount(inode, -1) }, nil
}

func (t *Table) addBlockCount(inode core.InodeID, increment int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.blockCounts[inode] += increment; t.blockCounts[inode] == 0 {
		delete(t.blockCounts, inode)
	}
}

// checkNotBlocked needs the lock of the inode's requests.
func (t *Table) checkNotBlocked(inode core.InodeID) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.blockCounts[inode] > 0 {
		return core.Errorf(core.KindWouldBlock, "a failed save of inode %d is being retried", inode)
	}
	return nil
}
