package upgrade_test

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestStoresOfVersion2AreCodedAndAMountOfVersion4ReadsThem(t *testing.T) {
	testUpgradeOfSixVolumes(t, harness.Version2Release, 2)
}

func TestStripesOfVersion3AreKeptAndAMountOfVersion4ReadsThem(t *testing.T) {
	testUpgradeOfSixVolumes(t, harness.Version3Release, 5.0/3)
}

// testUpgradeOfSixVolumes requires that release stores releaseOverhead bytes per byte, and this build then has 3+2 stripes.
func testUpgradeOfSixVolumes(t *testing.T, release harness.Release, releaseOverhead float64) {
	t.Parallel()
	c := startReleaseCluster(t, release, 1, 6, "lon")
	files := harness.Contents{"0.exr": coretest.GenerateData(13_000_000), "1.exr": coretest.GenerateData(8 << 20)}
	for name, data := range files { // If this process wrote to that mount, a fork of another test would save a partial version.
		source := filepath.Join(t.TempDir(), name)
		require.NoError(t, os.WriteFile(source, data, 0o644))
		harness.RunProgram(t, "cp", source, c.GetPath("lon", name))
	}
	c.release.Run(t, "wait", c.GetPath("lon"))
	harness.WaitUntil(t, func() error { // This build cannot probe the volumes of that release.
		var status struct {
			Nodes []struct {
				StoredBytes uint64 `json:"stored_bytes"`
			} `json:"nodes"`
		}
		c.release.RunJSON(t, &status, "status")
		var storedBytes uint64
		for _, node := range status.Nodes {
			storedBytes += node.StoredBytes
		}
		return harness.CheckOverhead(storedBytes, files, releaseOverhead)
	})
	c.upgradeTogether(t)
	require.NoError(t, c.Kill(t.Context(), "lon-volume-1"))
	maps.Copy(files, c.WriteFiles(t, "lon", "after", 13_000_000))
	require.NoError(t, c.Start(t.Context(), "lon-volume-1"))
	c.WaitForOverhead(t, "lon", files, 5.0/3)

	require.NoError(t, c.Stop(t.Context(), "lon-mount-1"))
	require.NoError(t, c.WipeDisk("lon-mount-1"))
	restartProcess(t, openCluster(t, c.Directory(), harness.Version4Release.BuildBinary(t)), "lon-mount-1")
	require.NoError(t, c.Partition(t.Context(), "lon", "bucket"))
	require.NoError(t, c.CheckContents("lon", files))
}

func TestRollingUpgradeOfStripesUnderLoad(t *testing.T) {
	t.Parallel()
	const volumeCount = 11 // For 8+2 stripes and a spare.
	ctx, c := t.Context(), startReleaseCluster(t, harness.Version4Release, 3, volumeCount, "lon", "van")
	files := c.WriteFiles(t, "lon", "before", 13_000_000, 8<<20)
	c.WaitForOverhead(t, "lon", files, 1.25)
	restartProcess(t, c.Cluster, "lon-mount-1") // The mount of van remains that of the release.
	finishLoad := startLoad(t, c.Cluster, stripe.MinChunkLength, "lon", "van")
	c.upgradeFrom(t, harness.Version4Release)
	requireContents(t, c.Cluster, c.WriteFiles(t, "van", "after", 13_000_000))
	finishLoad()
	c.Run(t, "wait", c.GetPath("lon"), "--timeout", harness.WaitTimeout.String())
	c.Run(t, "fsck", c.GetPath("lon"))

	require.NoError(t, errors.Join(c.Stop(ctx, "lon-mount-1"), c.WipeDisk("lon-mount-1")))
	restartProcess(t, c.Cluster, "lon-mount-1")
	require.NoError(t, errors.Join(c.Partition(ctx, "lon", "van"), c.Partition(ctx, "lon", "bucket"), c.Kill(ctx, "lon-volume-1"), c.Kill(ctx, "lon-volume-2")))
	require.NoError(t, c.CheckContents("lon", files))
}
