package upgrade_test

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestReleasesBelowTheWireVersionAreRefused(t *testing.T) {
	runWithReleases(t, testReleaseIsRefused, harness.Version2Release, harness.Version3Release)
}

func testReleaseIsRefused(t *testing.T, release harness.Release) {
	c := startReleaseCluster(t, release, 1, 2, "lon")
	files := c.WriteFiles(t, "lon", "before", 100, 1<<20)
	require.NoError(t, c.Stop(t.Context(), "lon"))
	require.NoError(t, c.Start(t.Context(), "lon-meta-1"))
	require.NoError(t, c.Start(t.Context(), "lon-volume-1"))
	require.NoError(t, c.release.Start(t.Context(), "lon-volume-2"))
	waitForLog(t, c.Cluster, "lon-meta-1", "cannot rise yet")
	require.Regexp(t, "lon-volume-2 +unreachable.*install the same release of shotfs on it", harness.RunCommand(t, c.NewCommand(t, "status")).Stdout)

	ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
	defer cancel()
	mount := exec.CommandContext(ctx, c.release.Binary(), "mount", t.TempDir(), "--config", c.ConfigPath(), "--name", "lon-mount-1", "--cache-dir", t.TempDir())
	require.Contains(t, harness.RunCommand(t, mount).Stderr, "refused by lon-meta-1: install the same release of shotfs on clients and servers")

	require.NoError(t, checkClusterVersion(t, c.Cluster, release.Version))
	c.upgradeTogether(t)
	requireContents(t, c.Cluster, files)
}
