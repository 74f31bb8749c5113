package upgrade_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

// Version 2 put no names or inline files into the bucket, so the archive must start with all that exists.
func TestUpgradedSingleSiteIsRebuiltFromTheBucket(t *testing.T) {
	runWithEachRelease(t, testUpgradedSingleSiteIsRebuiltFromTheBucket)
}

func testUpgradedSingleSiteIsRebuiltFromTheBucket(t *testing.T, release harness.Release) {
	ctx, c := t.Context(), startReleaseCluster(t, release, 1, 1, "lon")
	files := c.WriteFiles(t, "lon", "before", 100, 1<<20)
	c.upgradeFrom(t, release)
	maps.Copy(files, c.WriteFiles(t, "lon", "after", 100, 1<<20))

	require.NoError(t, c.Kill(ctx, "lon"))
	require.NoError(t, c.WipeDisk("lon"))
	for _, name := range listNodeNames(c.Cluster) {
		require.NoError(t, c.Start(ctx, name))
	}
	waitForCommand(t, c.Cluster, "site", "rebuild", "lon")
	require.NoError(t, c.Start(ctx, "lon"))
	requireContents(t, c.Cluster, files)
}
