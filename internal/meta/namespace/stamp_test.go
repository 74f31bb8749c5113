package namespace

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *testSite) buildStamp() *pb.StoreStamp { return mustGet(s.newView().BuildStamp(s.id, nil)) }

func (s *testSite) compareStamp(stamp *pb.StoreStamp) StampRelation {
	return mustGet(s.newView().CompareStamp(s.id, stamp))
}

func (s *testSite) completeRecovery() {
	s.requireApply(&pb.RecoveryCommand{Recovering: true})
	s.requireApply(&pb.RecoveryCommand{})
}

func TestRecoverySupersedesOnlyStampsOfTheSameNamespace(t *testing.T) {
	for _, version := range []core.ClusterVersion{core.ClusterVersion2, core.ClusterVersion3} {
		c := newTestClusterAt(t, version)
		c.lon.saveFrame("/first")
		older, backup := c.lon.buildStamp(), c.openSite(c.lon.id)
		backup.installFrom(c.lon)
		c.lon.saveFrame("/second")
		newer := c.lon.buildStamp()
		c.lon.requireApply(&pb.StabilityCommand{StableVector: c.lon.getVector(), TrimBeforeTime: math.MaxInt64})
		require.Equal(t, StampCovered, c.lon.compareStamp(older), "a stamp at a trimmed position")
		require.Equal(t, StampForeign, c.van.compareStamp(newer), "the stamp of another site")

		backup.completeRecovery()
		require.Equal(t, StampCovered, backup.compareStamp(newer))
		require.Equal(t, StampAhead, c.lon.compareStamp(backup.buildStamp()), "the disks that the recovery replaced")

		c.advanceTime(time.Second)
		empty := c.openSite(c.lon.id)
		empty.requireApply(&pb.BootstrapCommand{Sites: mustGet(c.lon.newView().GetStatus()).Sites, ClusterVersion: version})
		require.Equal(t, StampForeign, empty.compareStamp(newer))
		empty.completeRecovery()
		require.Equal(t, StampForeign, empty.compareStamp(newer))
	}
}

func TestStampOfAnotherBranchOrOfLaterImportsIsAhead(t *testing.T) {
	c := newTestCluster(t)
	forked, imported := c.lon.buildStamp(), c.lon.buildStamp()
	forked.HeadHash[0]++
	imported.AppliedVector = c.lon.getVector().With(c.van.id, c.van.getVector().Get(c.van.id)+1)
	require.Equal(t, StampAhead, c.lon.compareStamp(forked))
	require.Equal(t, StampAhead, c.lon.compareStamp(imported))
}

func TestUnstampedStoreIsAdoptedIfMostOfItsSampleIsKnown(t *testing.T) {
	c := newTestCluster(t)
	c.lon.applyPolicy(keepNothingRule)
	released, current := &pb.ChunkStamp{Id: c.lon.saveFrame("/frame").Id}, &pb.ChunkStamp{Id: c.lon.saveFrame("/frame").Id}
	c.lon.requireSuccess(c.lon.newExpiry())
	c.stabilizeAll()
	unknownID := core.NewChunkID()
	unknown, later := &pb.ChunkStamp{Id: unknownID[:]}, &pb.ChunkStamp{Id: unknownID[:], Lease: c.lon.lease.Id + 1}
	compareSample := func(sample ...*pb.ChunkStamp) StampRelation {
		return c.lon.compareStamp(&pb.StoreStamp{Sample: sample})
	}
	require.Equal(t, StampCovered, compareSample())
	require.Equal(t, StampCovered, compareSample(released, current, unknown))
	require.Equal(t, StampUnrecognized, compareSample(current, unknown))
	require.Equal(t, StampAhead, compareSample(released, current, later))
	require.Equal(t, StampForeign, compareSample(later))
}
