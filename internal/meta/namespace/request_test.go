package namespace

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRetryIsExactlyOnceAcrossOwners(t *testing.T) {
	c := newTestCluster(t)
	first := c.mum.newMutation(c.mum.newAppend("/log", "first\n"))
	original := mustGet(c.mum.submitMutation(first))
	c.van.requireSuccess(c.van.newAppend("/log", "second\n"))
	c.lon.requireSuccess(&pb.SetOwner{Inodes: []uint64{rootInode}, Site: uint32(c.van.id)})
	c.van.importFrom(c.lon)
	c.van.restartMachine()

	retry := c.van.requireApply(first)
	require.Empty(t, retry.Records)
	require.Equal(t, original.VersionNumber, retry.Outcome.VersionNumber)
	require.Equal(t, "first\nsecond\n", c.van.readInline("/log"))
}

func TestDuplicateOfRefusedUnlinkKeepsLaterFile(t *testing.T) {
	s := newTestCluster(t).lon
	unlink := s.newMutation(s.newRemove("/frame"))
	coretest.RequireKind(t, core.KindNotFound, s.applyStep(unlink).Refusal)
	s.saveFrame("/frame")
	coretest.RequireKind(t, core.KindNotFound, s.applyStep(unlink).Refusal)
	require.NotNil(t, s.statPath("/frame"))
}

func TestCompletedRequestsAreTrimmedAndRefused(t *testing.T) {
	s := newTestCluster(t).lon
	first := s.newMutation(s.newAppend("/log", "first\n"))
	s.requireApply(first)
	second := s.newMutation(s.newAppend("/log", "second\n"))
	second.RequestId.CompletedBelow = second.RequestId.Sequence
	s.requireApply(second)
	require.False(t, s.newView().hasKey(tableRequest.makeKey(s.lease.Id, first.RequestId.Sequence)))
	coretest.RequireKind(t, core.KindRequestExpired, s.applyStep(first).Refusal)
}

func TestLockHolderThatLostItsLeaseCannotCommit(t *testing.T) {
	c := newTestCluster(t)
	c.van.saveFrame("/database")
	lock := c.van.newLock("/database", pb.LockType_LOCK_TYPE_EXCLUSIVE, 0, math.MaxInt64)
	require.Nil(t, c.van.requireSuccess(lock).ConflictingLock)
	require.Equal(t, c.van.lease.Id, c.lon.requireSuccess(lock).ConflictingLock.GetLease())

	commit := c.van.newMutation(c.van.newSave("/database", "stale"))
	c.van.endLease()
	c.replicateAll()
	require.Nil(t, c.lon.requireSuccess(lock).ConflictingLock)
	coretest.RequireKind(t, core.KindLeaseEnded, c.lon.applyStep(commit).Refusal)
}

func TestLeaseEndCommutesWithRequestsAtAnotherOwner(t *testing.T) {
	c := newTestCluster(t)
	c.van.saveFrame("/frame")
	c.lon.requireApply(c.van.newMutation(c.van.newLock("/frame", pb.LockType_LOCK_TYPE_SHARED, 0, 1)))
	c.lon.requireApply(c.van.newMutation(&pb.ReserveName{Link: c.van.makeLink("/new")}))
	c.van.endLease()
	c.requireConvergence()
	require.Empty(t, mustGet(c.lon.newView().ListLeases(c.van.id)))
	c.lon.makeDirectories("/new")
}

func TestLockRangesSplitAndCoalesce(t *testing.T) {
	const shared, exclusive, unlock = pb.LockType_LOCK_TYPE_SHARED, pb.LockType_LOCK_TYPE_EXCLUSIVE, pb.LockType_LOCK_TYPE_UNLOCK
	c := newTestCluster(t)
	c.van.saveFrame("/file")
	findConflict := func(lockType pb.LockType, offset uint64) []uint64 {
		request := c.van.newLock("/file", lockType, offset, offset)
		request.Test = true
		if conflict := c.van.requireSuccess(request).ConflictingLock; conflict != nil {
			return []uint64{conflict.Start, conflict.End}
		}
		return nil
	}
	c.lon.requireSuccess(c.lon.newLock("/file", exclusive, 0, 49))
	c.lon.requireSuccess(c.lon.newLock("/file", exclusive, 50, 99))
	require.Equal(t, []uint64{0, 99}, findConflict(shared, 70))

	c.lon.requireSuccess(c.lon.newLock("/file", unlock, 10, 19))
	c.lon.requireSuccess(c.lon.newLock("/file", shared, 90, 120))
	require.Equal(t, []uint64{0, 9}, findConflict(shared, 9))
	require.Nil(t, findConflict(exclusive, 10))
	require.Equal(t, []uint64{20, 89}, findConflict(shared, 20))
	require.Nil(t, findConflict(shared, 90))
	require.Equal(t, []uint64{90, 120}, findConflict(exclusive, 120))

	flock := c.van.newLock("/file", exclusive, 0, 0)
	flock.Lock.Flock = true
	require.Nil(t, c.van.requireSuccess(flock).ConflictingLock)
	require.NotNil(t, c.lon.requireSuccess(flock).ConflictingLock)
}
