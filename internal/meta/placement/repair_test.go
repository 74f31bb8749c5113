package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (c *testCluster) isAuditPending(location core.Location, treePath string) bool {
	r := c.sites[location].service.reconciler.Load()
	isPending, err := r.isAuditPending(c.t.Context(), r.probeVolumes(c.t.Context()), treePath)
	require.NoError(c.t, err)
	return isPending
}

func TestAuditIsPendingUntilEveryLostCopyIsReplaced(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		id := c.saveFile("/shot/frame", lon, van)
		c.saveFile("/shot/intact", lon, van)
		c.saveFile("/shot/pass/intact", lon, van)
		require.False(t, c.isAuditPending(van, "/"))
		c.destroyCopy(id, van)
		c.runLocked(func() { c.incarnation, c.unreachable = c.incarnation+1, core.NewLocationSet(lon) })
		require.True(t, c.isAuditPending(van, "/"), "before the next poll of the volumes")
		advanceTime(5 * time.Minute)
		for treePath, expected := range map[string]bool{"/": true, "/shot": true, "/shot/frame": true, "/shot/intact": false, "/shot/pass": false, "/other": false} {
			require.Equal(t, expected, c.isAuditPending(van, treePath), treePath)
		}
		c.runLocked(func() { c.unreachable = 0 })
		advanceTime(10 * time.Second)
		require.True(t, c.hasCopy(id, van))
		require.False(t, c.isAuditPending(van, "/"))
	})
}

func TestEndOfARecoveryStartsAnAudit(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		id := c.saveFile("/frame", lon, van)
		c.destroyCopy(id, van)
		c.runLocked(func() {
			for _, isRecovering := range []bool{true, false} {
				c.sites[van].applyCommand(&pb.Command{Step: &pb.Command_Recovery{Recovery: &pb.RecoveryCommand{Recovering: isRecovering}}})
			}
		})
		advanceTime(10 * time.Second)
		require.True(t, c.hasCopy(id, van))
	})
}

func TestDropWaitsWhileARemainingCopyIsCorrupt(t *testing.T) {
	runWithCluster(t, func(_ *testing.T, c *testCluster) {
		c.runLocked(func() { c.corrupt = core.NewLocationSet(van) })
		c.applyPolicy("{match: /**, place_on: [van, mum], evict_origin: true}")
		c.saveFile("/frame", lon, van, mum)
		advanceTime(30 * time.Second)
		c.requireInstances("/frame", lon, van, mum)
		c.runLocked(func() { c.corrupt = 0 })
		advanceTime(time.Minute)
		c.requireInstances("/frame", van, mum)
	})
}

func TestRepairWithoutOwnerCopiesEachChunkOnce(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		id := c.saveFile("/frame", lon, van)
		c.runLocked(func() { c.unreachable = core.NewLocationSet(lon) })
		advanceTime(locationTimeout + time.Minute)
		require.Equal(t, []copyKey{{id, mum}}, c.listTransfers())
	})
}

func TestPlanSearchesForUnreportedCopiesAfterRetirements(t *testing.T) {
	chunk := &pb.Chunk{Locations: uint64(core.NewLocationSet(lon, mum))}
	f := &file{inode: &pb.Inode{OwnerSite: uint32(van)}, current: &pb.Version{Chunks: []*pb.Chunk{chunk}}, objective: policy.Objective{Allowed: core.AllLocations}}
	require.Len(t, newTopology(van, bucketSet.With(van), nil).planWork(f, 0).copies, core.FailureDomainCount)
}

func TestExcludedOwnerVerifiesTheBucketThroughAnAllowedSite(t *testing.T) {
	chunk := &pb.Chunk{Locations: uint64(bucketSet.With(lon).With(van))}
	f := &file{inode: &pb.Inode{OwnerSite: uint32(lon)}, current: &pb.Version{Chunks: []*pb.Chunk{chunk}}, objective: policy.Objective{Allowed: bucketSet.With(van)}}
	w := newTopology(lon, core.GetLocations(chunk), nil).planWork(f, 0)
	require.Len(t, w.drops, 1)
	require.Equal(t, van, w.bucketReader)
}
