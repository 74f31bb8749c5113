package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *testSite) saveIntermediate(commit *pb.CommitFile) {
	commit.Version.Intermediate = true
	s.requireSuccess(commit)
}

func (s *testSite) listVersionNumbers(path string) (numbers []uint64) {
	for _, version := range mustGet(s.newView().ListVersions(s.getInodeID(path), true)) {
		numbers = append(numbers, version.Number)
	}
	return numbers
}

func TestIntermediateVersionsAreNotRetained(t *testing.T) {
	c := newTestCluster(t)
	closed := c.lon.saveFrame("/log")
	for range 3 {
		c.lon.saveIntermediate(c.lon.newCommit("/log", c.newChunk("growing", lonVanLocations)))
	}
	c.lon.saveFrame("/log")
	inode := c.lon.getInodeID("/log")
	c.stabilizeAll(&pb.Pin{Inode: uint64(inode), VersionNumber: 3})
	require.Len(t, c.van.listDeletions(), 2, "a reader has pinned one intermediate version")
	c.stabilizeAll()
	require.Len(t, c.van.listDeletions(), 3)
	c.requireConvergence()
	require.Equal(t, []uint64{5, 1}, c.van.listVersionNumbers("/log"))
	require.Equal(t, closed.Id, mustGet(c.van.newView().GetVersion(inode, 1)).Chunks[0].Id)
}

func TestIntermediateVersionLeavesTheChunksOfARetainedOne(t *testing.T) {
	c := newTestCluster(t)
	closed := c.lon.saveFrame("/log")
	c.lon.saveIntermediate(c.lon.newCommit("/log", c.lon.getFirstChunk("/log"), c.newChunk("suffix", lonVanLocations)))
	c.lon.saveIntermediate(c.lon.newCommit("/log", c.newChunk("merged", lonVanLocations)))
	c.stabilizeAll()
	c.requireConvergence()
	inode := c.lon.getInodeID("/log")
	require.Equal(t, []uint64{3, 1}, c.van.listVersionNumbers("/log"))
	require.Equal(t, closed.Id, mustGet(c.van.newView().GetVersion(inode, 1)).Chunks[0].Id)
	c.lon.requireRefusal(core.KindNotFound, &pb.RestoreVersion{Inode: uint64(inode), VersionNumber: 2, NewVersionId: 1})
	require.Empty(t, c.van.listDeletions())

	c.advanceTime(2 * policy.DefaultKeepVersions)
	c.lon.requireSuccess(c.lon.newExpiry())
	c.stabilizeAll()
	require.Len(t, c.van.listDeletions(), 2)
}

func TestIntermediateAppendNeverDiscardsAClosedVersion(t *testing.T) {
	s := newTestCluster(t).lon
	for range minMergeChunkCount {
		s.requireSuccess(s.newAppend("/log", "line"))
	}
	s.saveIntermediate(s.newAppend("/log", "line"))
	s.saveIntermediate(s.newAppend("/log", "line"))
	require.Equal(t, []uint64{minMergeChunkCount + 2, minMergeChunkCount}, s.listVersionNumbers("/log")[:2])
}

func TestClusterVersion2RetainsIntermediateVersions(t *testing.T) {
	s := newTestClusterAt(t, core.ClusterVersion2).lon
	s.saveIntermediate(s.newSave("/log", "first"))
	s.saveIntermediate(s.newSave("/log", "second"))
	require.Equal(t, []uint64{2, 1}, s.listVersionNumbers("/log"))
}
