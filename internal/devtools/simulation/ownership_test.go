package simulation

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestOwnershipNeverMovesByTimeout(t *testing.T) {
	s := newScenario(t)
	s.isolateSite(s.van.site)
	s.runFor(2 * time.Minute)
	s.van.makeDirectory(s.van.directory, "shot")
	s.lon.requireFailure(core.KindUnreachable, s.lon.newMakeDirectory(newLink(s.van.directory, "shot")))
}

func TestOpposedRenamesDoNotDeadlock(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFile("a")
	s.van.saveFile("b")
	first := s.lon.startRequest(newRename(newLink(s.lon.directory, "a"), newLink(s.van.directory, "a")))
	second := s.van.startRequest(newRename(newLink(s.van.directory, "b"), newLink(s.lon.directory, "b")))
	s.runFor(6 * roundTrip)
	require.Equal(t, &pendingRequest{finished: true}, first)
	require.Equal(t, &pendingRequest{finished: true}, second)
	require.Equal(t, s.lon.id, s.mum.getOwner(s.lon.directory))
	require.Equal(t, s.van.id, s.mum.getOwner(s.van.directory))
}

// The second rename starts as its site lends the lower directory, so it holds that one too late to keep it.
func TestRenameThatLosesAHeldObjectDoesNotDeadlock(t *testing.T) {
	s := newScenario(t)
	for offset := -5 * time.Millisecond; offset < 10*time.Millisecond; offset += 100 * time.Microsecond {
		a, b := fmt.Sprint("a", offset), fmt.Sprint("b", offset)
		s.lon.saveFile(a)
		s.van.saveFile(b)
		first := s.van.startRequest(newRename(newLink(s.van.directory, b), newLink(s.lon.directory, b)))
		s.runFor(roundTrip/2 + offset)
		second := s.lon.startRequest(newRename(newLink(s.lon.directory, a), newLink(s.van.directory, a)))
		s.runFor(10 * roundTrip)
		require.Equal(t, &pendingRequest{finished: true}, first, "offset %v", offset)
		require.Equal(t, &pendingRequest{finished: true}, second, "offset %v", offset)
	}
}

func TestHeldObjectAcceptsChangesAndReturnsAfterAnAbort(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFile("frame")
	source := newLink(s.lon.directory, "frame")
	file, replaced := core.InodeID(s.lon.findInode(source).GetId()), s.mum.makeDirectory(s.van.directory, "replaced")
	s.dropsMessage = func(_ link, envelope *pb.Envelope) bool {
		return envelope.GetRequest().GetBorrowInode() == uint64(replaced)
	}
	rename := s.van.startRequest(newRename(source, newLink(s.van.directory, "replaced")))
	s.runFor(time.Second)
	require.Equal(t, s.van.id, s.lon.getOwner(file))
	require.Less(t, s.measureDuration(func() { s.lon.saveFile("frame") }), roundTrip+commitAllowance)

	s.runFor(core.RemoteTimeout - time.Second)
	require.Equal(t, core.KindTimeout, core.GetKind(rename.err))
	require.Equal(t, s.lon.id, s.lon.getOwner(file))
}

func TestNewLeaderReturnsBorrowedObjects(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFile("frame")
	s.runFor(roundTrip)
	source := newLink(s.lon.directory, "frame")
	file := core.InodeID(s.lon.findInode(source).GetId())
	s.van.startRequest(newRename(source, newLink(s.van.directory, "frame")))
	s.runFor(roundTrip * 3 / 4)
	s.van.stopLeaders()
	s.runFor(saveTimeout)
	require.Equal(t, s.van.id, s.lon.getOwner(file))
	s.lon.saveFile("other")
	s.van.electLeader()
	s.runFor(2 * time.Second)
	require.Equal(t, s.lon.id, s.lon.getOwner(file))
}

func TestRenameCycleAcrossSites(t *testing.T) {
	s := newScenario(t)
	first, second := s.lon.makeDirectory(s.lon.directory, "first"), s.van.makeDirectory(s.van.directory, "second")
	s.runFor(roundTrip)
	// Each site owns both parents and the directory of its move.
	insideSecond, insideFirst := s.lon.makeDirectory(second, "inside"), s.van.makeDirectory(first, "inside")
	atLon := s.lon.startRequest(newRename(newLink(s.lon.directory, "first"), newLink(insideSecond, "first")))
	atVan := s.van.startRequest(newRename(newLink(s.van.directory, "second"), newLink(insideFirst, "second")))
	s.runFor(3 * time.Second)
	require.True(t, atLon.finished && atVan.finished)
	require.NotEqual(t, atLon.err == nil, atVan.err == nil, "errors: %v and %v", atLon.err, atVan.err)
}

func TestChangeSucceedsIfItsObjectWasReturnedJustBeforeACut(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFile("frame")
	s.van.makeDirectory(s.van.directory, "directory")
	s.runFor(roundTrip)
	source := newLink(s.lon.directory, "frame")
	file := core.InodeID(s.lon.findInode(source).GetId())
	s.van.requireFailure(core.KindIsDirectory, newRename(source, newLink(s.van.directory, "directory")))
	s.withholdStream(s.van, s.lon)
	s.runFor(roundTrip)
	s.isolateSite(s.van.site)
	require.Equal(t, s.van.id, s.lon.getOwner(file))

	change := &pb.SetAttributes{Inode: uint64(file), Attributes: &pb.AttributeChange{Mode: new(uint32(0o600))}}
	forwarded := s.lon.startRequest(&pb.Mutation{Operation: &pb.Mutation_SetAttributes{SetAttributes: change}})
	borrowing := s.lon.startRequest(newRename(source, newLink(s.lon.directory, "moved")))
	s.runFor(commitAllowance)
	s.dropsMessage = nil
	s.runFor(outageDuration)
	require.Equal(t, &pendingRequest{finished: true}, forwarded)
	require.Equal(t, &pendingRequest{finished: true}, borrowing)
}

func TestRenameWhoseSourceHasVanishedBorrowsNoDirectory(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFile("frame")
	s.runFor(roundTrip)
	source := newLink(s.lon.directory, "frame")
	late := s.van.startRequest(newRename(source, newLink(s.van.directory, "frame")))
	s.lon.startRequest(newRename(source, newLink(s.lon.directory, "moved")))
	for range 100 {
		s.runFor(roundTrip / 10)
		require.Equal(t, s.lon.id, s.lon.getOwner(s.lon.directory))
	}
	require.Equal(t, core.KindNotFound, core.GetKind(late.err))
}

func TestRenamesIntoOneDirectoryBorrowInParallel(t *testing.T) {
	const fileCount = 20
	s := newScenario(t)
	s.van.createFiles(s.van.directory, fileCount)
	s.runFor(roundTrip)
	var renames []*pendingRequest
	for index := range fileCount {
		name := strconv.Itoa(index)
		renames = append(renames, s.lon.startRequest(newRename(newLink(s.van.directory, name), newLink(s.lon.directory, name))))
	}
	s.runFor(3 * roundTrip)
	for _, rename := range renames {
		require.Equal(t, &pendingRequest{finished: true}, rename)
	}
}

func TestConflictWithAClientOfALostSiteFails(t *testing.T) {
	s := newScenario(t)
	s.lon.saveFile("lock")
	empty, file := s.lon.makeDirectory(s.lon.directory, "empty"), s.lon.findInode(newLink(s.lon.directory, "lock")).GetId()
	newLock := func() *pb.Mutation {
		return &pb.Mutation{Operation: &pb.Mutation_SetLock{SetLock: &pb.SetLock{Inode: file, Lock: &pb.Lock{Type: pb.LockType_LOCK_TYPE_EXCLUSIVE}}}}
	}
	reserved := newLink(empty, "frame")
	s.runFor(roundTrip)
	s.van.requireSuccess(newLock())
	s.van.requireSuccess(&pb.Mutation{Operation: &pb.Mutation_ReserveName{ReserveName: &pb.ReserveName{Link: reserved}}})
	requireOrdinaryRefusals := func() {
		result, err := s.mum.executeRequest(newLock())
		require.NoError(t, err)
		require.NotNil(t, result.GetConflictingLock())
		s.mum.requireFailure(core.KindExists, s.mum.newMakeDirectory(reserved))
		s.mum.requireFailure(core.KindNotEmpty, newRemove(newLink(s.lon.directory, "empty"), true))
	}
	s.isolateSite(s.syd.site) // Without it, lon would revoke the lease.
	heal := s.isolateSite(s.van.site)
	s.runFor(core.LeaseTimeout - 5*time.Second)
	requireOrdinaryRefusals()
	s.runFor(5 * time.Second)
	for _, blocked := range []*pb.Mutation{newLock(), s.mum.newMakeDirectory(reserved), newRemove(newLink(s.lon.directory, "empty"), true)} {
		s.mum.requireFailure(core.KindHolderUnreachable, blocked)
	}
	s.mum.requireFailure(core.KindExists, s.mum.newMakeDirectory(newLink(s.lon.directory, "lock")))
	heal()
	s.runFor(time.Second)
	requireOrdinaryRefusals()
}
