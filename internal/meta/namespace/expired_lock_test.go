package namespace

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// lockAndExpire returns a lock that mum holds on an expired file, which van created in a directory of lon.
func (c *testCluster) lockAndExpire() *pb.SetLock {
	c.lon.applyPolicy("{match: /**, keep_versions: 0}")
	c.replicateAll()
	c.van.requireSuccess(c.van.newSave("/state", "old"))
	c.replicateAll()
	lock := c.mum.newLock("/state", pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, 0)
	lock.Lock.Revocable = true
	require.Nil(c.lon.t, c.mum.requireSuccess(lock).GetConflictingLock())
	c.lon.requireSuccess(c.lon.newRemove("/state"))
	c.advanceTime(time.Minute)
	c.lon.requireSuccess(c.lon.newExpiry())
	require.Nil(c.lon.t, c.lon.newView().findInode(lock.Inode))
	return lock
}

func TestLocksOutliveTheirInode(t *testing.T) {
	c := newTestCluster(t)
	lock := c.lockAndExpire()
	for _, waiter := range []*testSite{c.van, c.lon} { // van has yet to apply the expiry.
		require.Equal(t, c.mum.lease.Id, waiter.requireSuccess(lock).GetConflictingLock().GetLease())
	}
	c.mum.requireSuccess(&pb.SetLock{Inode: lock.Inode, Lock: &pb.Lock{Type: pb.LockType_LOCK_TYPE_UNLOCK}})
	require.Nil(t, c.lon.requireSuccess(lock).GetConflictingLock())
	require.NotNil(t, c.mum.requireSuccess(lock).GetConflictingLock())
	c.requireConvergence()

	c.lon.endLease()
	c.replicateAll()
	require.Nil(t, c.mum.requireSuccess(lock).GetConflictingLock())
	c.requireConvergence()
}

func TestLocksEndWithTheirInodeAtClusterVersion3(t *testing.T) {
	c := newTestClusterAt(t, core.ClusterVersion3)
	c.lon.requireRefusal(core.KindNotFound, c.lockAndExpire())
	require.False(t, c.lon.newView().hasPrefix(tableLock.makeKey()))
}

func TestNewFileInheritsNoLockOfItsID(t *testing.T) {
	c := newTestCluster(t)
	save := c.lon.newSave("/state", "new")
	lock := &pb.SetLock{Inode: save.Inode, Lock: &pb.Lock{Type: pb.LockType_LOCK_TYPE_EXCLUSIVE}}
	c.van.requireSuccess(lock)
	c.lon.requireSuccess(save)
	require.Nil(t, c.lon.requireSuccess(lock).GetConflictingLock())
	c.requireConvergence()
}

func TestRevocationReleasesLocksOfExpiredInode(t *testing.T) {
	c := newTestCluster(t)
	lock := c.lockAndExpire()
	c.replicateAll()
	for _, isRelease := range []bool{false, true} {
		c.van.requireSuccess(&pb.RevokeLeases{Leases: []uint64{c.mum.lease.Id}, Release: isRelease})
	}
	require.Nil(t, c.lon.requireSuccess(lock).GetConflictingLock())
	c.requireConvergence()
}
