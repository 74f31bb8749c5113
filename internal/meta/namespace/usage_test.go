package namespace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// testCharge is the current and the retained charge of a tree.
type testCharge struct{ files, bytes, retainedFiles, retainedBytes uint64 }

func (s *testSite) getCharge(path string) testCharge {
	below := s.newView().getTotals(uint64(s.getInodeID(path)))
	current, retained := below.getCurrentCharge(), below.getRetainedCharge()
	return testCharge{current.FileCount, current.ByteCount, retained.FileCount, retained.ByteCount}
}

func (s *testSite) listStoredTotals() map[uint64]string {
	stored := map[uint64]string{}
	for key, value := range s.newView().scanPrefix(tableUsage.makeKey()) {
		stored[getKeyNumber(key, 0)] = string(value)
	}
	return stored
}

func (s *testSite) completeBackfill() (stepCount int) {
	for ; !mustGet(s.newView().IsUsageComplete()); stepCount++ {
		s.requireSuccess(&pb.BackfillUsage{})
		s.restartMachine()
	}
	return stepCount
}

func TestTotalsCountEachChunkOnceUntilItExpires(t *testing.T) {
	c := newTestCluster(t)
	s := c.lon
	s.makeDirectories("/show", "/show/shot")
	shared := s.newChunk("12345", lonVanLocations)
	s.requireSuccess(s.newCommit("/show/shot/frame", shared, s.newChunk("123", lonVanLocations)))
	require.Equal(t, testCharge{2, 8, 0, 0}, s.getCharge("/show"))
	s.requireSuccess(s.newCommit("/show/shot/frame", shared, s.newChunk("12", lonVanLocations)))
	require.Equal(t, testCharge{2, 7, 1, 3}, s.getCharge("/show"))
	s.requireSuccess(&pb.RestoreVersion{Inode: s.statPath("/show/shot/frame").Id, VersionNumber: 1, NewVersionId: 1})
	require.Equal(t, testCharge{2, 8, 2, 2}, s.getCharge("/show"))
	s.requireSuccess(s.newRemove("/show/shot/frame"))
	require.Equal(t, testCharge{1, 0, 3, 10}, s.getCharge("/show"))
	c.advanceTime(25 * time.Hour)
	s.requireSuccess(s.newExpiry())
	require.Equal(t, testCharge{1, 0, 0, 0}, s.getCharge("/show"))
	require.Equal(t, testCharge{2, 0, 0, 0}, s.getCharge("/"))
}

func TestTotalsMoveWithATreeAndItsRetainedVersions(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/a", "/b", "/a/shot")
	s.saveFrame("/a/shot/frame")
	s.saveFrame("/a/shot/frame")
	s.requireSuccess(s.newRename("/a/shot", "/b/shot"))
	require.Zero(t, s.getCharge("/a"))
	require.Equal(t, testCharge{2, 5, 1, 5}, s.getCharge("/b"))
}

func TestHardLinkedFileIsChargedAtItsNewestName(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/show", "/show/work", "/show/publish")
	s.saveFrame("/show/work/frame")
	s.requireSuccess(s.newHardLink("/show/work/frame", "/show/publish/frame"))
	require.Zero(t, s.getCharge("/show/work"))
	require.Equal(t, testCharge{1, 5, 0, 0}, s.getCharge("/show/publish"))
	require.EqualValues(t, 5, mustGet(s.newView().GetTreeTotals(s.getInodeID("/show"))).GetTotal().GetByteCount())
	require.Nil(t, mustGet(s.newView().GetTreeTotals(s.getInodeID("/show/work"))), "the totals omit a file of this tree")
	s.requireSuccess(s.newRemove("/show/publish/frame"))
	require.EqualValues(t, 5, mustGet(s.newView().GetTreeTotals(s.getInodeID("/show/work"))).GetTotal().GetByteCount())
}

func TestTotalsByLocationCountAFileOnce(t *testing.T) {
	s := newTestCluster(t).lon
	s.requireSuccess(s.newCommit("/frame", s.newChunk("123", lonVanLocations), s.newChunk("12", core.NewLocationSet(1, core.LocationBucket))))
	s.requireSuccess(s.newAddLocation("/frame", 3))
	for location, expected := range map[core.Location]uint64{1: 5, 2: 3, 3: 5, core.LocationBucket: 2} {
		current := mustGet(s.newView().GetTreeTotals(core.RootInode)).GetLocations()[uint32(location)].GetCurrent()
		require.Equal(t, []uint64{1, expected}, []uint64{current.GetFileCount(), current.GetByteCount()}, "location %d", location)
	}
}

func TestBackfillResumesAndCountsConcurrentChanges(t *testing.T) {
	c := newTestClusterAt(t, core.ClusterVersion4)
	s := c.lon
	s.makeDirectories("/a", "/b")
	for _, path := range []string{"/a/first", "/a/second", "/a/third"} {
		s.saveLargeFile(path, maxBackfillCost)
	}
	s.requireRefusal(core.KindUnsupported, &pb.BackfillUsage{})
	s.requireSuccess(&pb.RaiseClusterVersion{Version: core.ClusterVersion5})
	s.requireSuccess(&pb.BackfillUsage{})
	require.Nil(t, mustGet(s.newView().GetTreeTotals(core.RootInode)))
	s.saveFrame("/a/first")
	s.saveFrame("/a/third")
	s.requireSuccess(s.newRename("/a", "/b/a"))
	require.NoError(t, s.newView().CheckInvariants(t.Context()))
	require.Greater(t, s.completeBackfill(), 1)
	c.requireConvergence()
	c.van.completeBackfill()
	require.Equal(t, s.listStoredTotals(), c.van.listStoredTotals())
	require.EqualValues(t, 4, s.getCharge("/b").files)
}

func TestTotalsAgreeWhereverTheBackfillRuns(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount / 4 {
		c := newTestClusterAt(t, core.ClusterVersion4)
		c.random = rand.New(rand.NewPCG(seed, 2))
		c.runRandomSteps(150)
		c.lon.requireSuccess(&pb.RaiseClusterVersion{Version: core.ClusterVersion5})
		for _, site := range c.sites {
			site.importFrom(c.lon)
			site.completeBackfill()
			c.runRandomSteps(100)
		}
		c.requireConvergence()
		for _, site := range c.sites {
			require.Equal(t, c.lon.listStoredTotals(), site.listStoredTotals(), "seed %d, site %d", seed, site.id)
		}
	}
}

func TestCheckInvariantsDetectsEachMissingTotal(t *testing.T) {
	s := newTestCluster(t).lon
	s.makeDirectories("/show", "/show/shot")
	s.saveFrame("/show/shot/frame")
	require.Len(t, s.listStoredTotals(), 3)
	for id := range s.listStoredTotals() {
		batch := s.db.NewIndexedBatch()
		require.NoError(t, batch.Delete(tableUsage.makeKey(id), nil))
		require.Error(t, NewView(batch).CheckInvariants(t.Context()), "without the totals of directory %d", id)
		require.NoError(t, batch.Close())
	}
}
