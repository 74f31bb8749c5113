package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func newVolumeUsage(name string, storedBytes uint64) volumeclient.NodeStatus {
	const capacityBytes = 10_000
	return volumeclient.NodeStatus{Status: &pb.VolumeStatus{Node: name, StoredBytes: storedBytes, AvailableBytes: capacityBytes - storedBytes}}
}

func TestSaveReserveIsAQuarterOfTheCapacity(t *testing.T) {
	for storedBytes, expected := range map[uint64][2]bool{7000: {false, false}, 7400: {false, true}, 7600: {true, true}} {
		volumes := []volumeclient.NodeStatus{newVolumeUsage("a", storedBytes), {}}
		require.Equal(t, expected, [2]bool{isInSaveReserve(volumes, false), isInSaveReserve(volumes, true)}, "storedBytes=%d", storedBytes)
	}
}

func TestRepairAfterASilenceLeavesTheSaveReserve(t *testing.T) {
	const origin, silent, reserved, spare core.Location = 1, 2, 3, 4
	sites := core.NewLocationSet(origin, silent, reserved, spare)
	chunk := &pb.Chunk{Locations: uint64(core.NewLocationSet(origin, silent))}
	getMissing := func(view topology, placeOn core.LocationSet) (missing core.LocationSet) {
		for id := range uint64(50) {
			objective := policy.Objective{Allowed: core.AllLocations, PlaceOn: placeOn}
			missing |= view.planChunk(&file{inode: &pb.Inode{Id: id}, objective: objective, current: &pb.Version{Origin: uint32(origin)}}, chunk, true).getMissing()
		}
		return missing
	}
	view := topology{existing: sites, counting: sites.Without(silent), reserved: core.NewLocationSet(reserved)}
	require.Equal(t, core.NewLocationSet(spare), getMissing(view, 0))
	view.reserved = sites
	require.Zero(t, getMissing(view, 0))
	require.Equal(t, core.NewLocationSet(reserved), getMissing(view, core.NewLocationSet(reserved)), "a rule may use the reserve")
	view.existing = view.counting
	require.Equal(t, core.NewLocationSet(reserved, spare), getMissing(view, 0), "the repair after a retirement may use the reserve")
}

func TestRepairResumesWhenASiteLeavesItsSaveReserve(t *testing.T) {
	runWithCluster(t, func(t *testing.T, c *testCluster) {
		c.saveFile("/frame", lon, van)
		advanceTime(time.Second)
		c.runLocked(func() { c.nearlyFull, c.unreachable = core.NewLocationSet(mum), core.NewLocationSet(van) })
		advanceTime(15 * time.Minute)
		require.True(t, c.getSiteStatus(mum).GetInSaveReserve())
		c.requireInstances("/frame", lon, van)
		c.runLocked(func() { c.nearlyFull = 0 })
		advanceTime(time.Minute)
		c.requireInstances("/frame", lon, mum)
	})
}

func TestTimeUntilFull(t *testing.T) {
	var meter growthMeter
	now := time.Now()
	addSample := func(elapsed time.Duration, volumes ...volumeclient.NodeStatus) uint64 {
		now = now.Add(elapsed)
		return meter.addSample(now, volumes)
	}
	require.Zero(t, addSample(0, newVolumeUsage("a", 1000)))
	require.Zero(t, addSample(time.Second, newVolumeUsage("a", 1010)), "the window is too short")
	require.EqualValues(t, 800, addSample(99*time.Second, newVolumeUsage("a", 2000)))
	require.EqualValues(t, 1000, addSample(100*time.Second, newVolumeUsage("a", 3000), newVolumeUsage("returned", 7000)))
	require.Zero(t, addSample(growthWindow, newVolumeUsage("a", 3000), volumeclient.NodeStatus{}), "the growth has stopped")
}
