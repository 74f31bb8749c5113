package upgrade_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestStripesOfVersion4MigrateToTheirGroupsWhileTheyAreRead(t *testing.T) {
	t.Parallel()
	c := startReleaseCluster(t, harness.Version4Release, 1, 7, "lon")
	files := c.WriteFiles(t, "lon", "before", 13_000_000, 8<<20)
	c.upgradeFrom(t, harness.Version4Release)
	requireColdRead := func(lostVolumes ...string) {
		require.NoError(t, errors.Join(c.Stop(t.Context(), "lon-mount-1"), c.WipeDisk("lon-mount-1")))
		restartProcess(t, c.Cluster, "lon-mount-1")
		require.NoError(t, c.Partition(t.Context(), "lon", "bucket"))
		for _, name := range lostVolumes {
			require.NoError(t, c.Kill(t.Context(), name))
		}
		require.NoError(t, c.CheckContents("lon", files))
	}
	requireColdRead()
	require.NoError(t, errors.Join(c.Heal(t.Context()), c.WaitUntilReady(t.Context())))
	maps.Copy(files, c.WriteFiles(t, "lon", "after", 13_000_000))

	harness.WaitUntil(t, func() error {
		for _, process := range c.ListProcesses() {
			if process.Role != config.RoleVolume {
				continue
			}
			if movedCount, _ := process.ReadMetric(t.Context(), `shotfs_volume_maintained_chunks_total{action="moved"}`); movedCount > 0 {
				return nil
			}
		}
		return errors.New("no volume has moved a fragment")
	})
	c.WaitForOverhead(t, "lon", files, 1.5)
	requireColdRead("lon-volume-1", "lon-volume-2")
}
