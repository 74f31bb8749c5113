package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *testSite) newAppendWithID(path, content string) *pb.CommitFile {
	commit := s.newAppend(path, content)
	commit.SaveId = &pb.SaveId{Time: s.now, Nonce: commit.Version.Id}
	return commit
}

func newResolution(commit *pb.CommitFile) *pb.CommitFile {
	return &pb.CommitFile{Link: commit.Link, SaveId: commit.SaveId, ResolvedRequest: &pb.RequestId{}}
}

func TestSaveOutcomeLastsUntilItIsAcknowledgedOrExpires(t *testing.T) {
	c := newTestCluster(t)
	first, second := c.mum.newAppendWithID("/log", "first\n"), c.mum.newAppendWithID("/log", "second\n")
	c.mum.requireSuccess(first)
	c.mum.requireSuccess(c.mum.newRename("/log", "/log.1"))
	c.mum.endLease()
	c.mum.renewLease()
	require.EqualValues(t, 1, c.mum.requireSuccess(newResolution(first)).VersionNumber)

	second.Inode, second.AcknowledgedSaves = c.mum.allocateInode(), []*pb.SaveId{first.SaveId}
	c.mum.requireSuccess(second)
	require.False(t, c.mum.newView().hasKey(makeSaveOutcomeKey(first.SaveId)))

	c.advanceTime(core.SaveOutcomeRetention)
	c.mum.requireSuccess(&pb.ExpireSaveOutcomes{BeforeTime: c.now})
	require.False(t, mustGet(c.mum.newView().HasSaveOutcomeBefore(c.now)))
	c.mum.requireRefusal(core.KindConflict, newResolution(second))
	c.requireConvergence()
}

func TestClientWhoseClockIsBelowTheSaveHorizonCanStillSave(t *testing.T) {
	c := newTestCluster(t)
	late := c.lon.newAppendWithID("/late", "line\n")
	c.lon.requireSuccess(c.lon.newAppendWithID("/log", "line\n"))
	c.advanceTime(core.SaveOutcomeRetention)
	c.lon.requireSuccess(&pb.ExpireSaveOutcomes{BeforeTime: c.now})
	c.lon.requireSuccess(late)
	require.Equal(t, "line\n", c.lon.readInline("/late"))
}
