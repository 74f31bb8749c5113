package faults_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// Whole copies write more than a stripe, so they help around stalled disks and harm when all disks are overloaded.
func TestSavesFallBackToWholeCopiesOnlyIfOtherDisksAreFaster(t *testing.T) {
	const fileCount = 6
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon")
	topology.MetaCount, topology.VolumeCount = 1, 6
	c := startCluster(t, devcluster.Options{Topology: topology}, "match: /**, durability: site")
	disks := c.attachDisks(c.listVolumes("lon")...)
	countUncodedSaves := func() (count int) {
		for _, process := range c.ListProcesses() {
			if process.Role == config.RoleVolume {
				value, err := process.ReadMetric(t.Context(), "shotfs_volume_uncoded_saves_total")
				require.NoError(t, err)
				count += int(value)
			}
		}
		return count
	}
	for _, disk := range disks {
		disk.SetSyncDelay(1500 * time.Millisecond)
	}
	c.WriteFiles(t, "lon", "overloaded", slices.Repeat([]int{1 << 20}, fileCount)...)
	uncodedCount := countUncodedSaves()
	t.Logf("%d of %d saves fell back", uncodedCount, fileCount)
	require.Less(t, uncodedCount, fileCount/2)

	for index, disk := range disks {
		disk.SetSyncDelay(0)
		if index < 3 { // A stripe omits one of the six volumes, and tolerates one more.
			disk.SetSyncDelay(10 * time.Second)
		}
	}
	files := c.WriteFiles(t, "lon", "stalled", 1<<20)
	for _, disk := range disks {
		disk.SetSyncDelay(0)
	}
	require.Greater(t, countUncodedSaves(), uncodedCount)
	c.clearMountCache("lon")
	c.requireContents("lon", files)
}
