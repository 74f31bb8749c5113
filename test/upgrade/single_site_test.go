package upgrade_test

import (
	"errors"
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
	for _, name := range listNodeNames(c.Cluster) {
		restartProcess(t, c.Cluster, name)
	}
	waitForRaise(t, c.Cluster)
	maps.Copy(files, c.WriteFiles(t, "lon", "after", 100, 1<<20))

	require.NoError(t, c.Kill(ctx, "lon"))
	require.NoError(t, c.WipeDisk("lon"))
	for _, name := range listNodeNames(c.Cluster) {
		require.NoError(t, c.Start(ctx, name))
	}
	harness.WaitUntil(t, func() error {
		if result := harness.RunCommand(t, c.NewCommand(t, "site", "rebuild", "lon")); result.ExitCode != 0 {
			return errors.New(result.Stderr)
		}
		return nil
	})
	require.NoError(t, c.Start(ctx, "lon"))
	requireContents(t, c.Cluster, files)
}
