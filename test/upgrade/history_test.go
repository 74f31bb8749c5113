package upgrade_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/test/harness"
)

// verifyHistory checks `versions` and `restore --at` on the files that release has stored. History starts at cluster version 3.
func verifyHistory(t *testing.T, c *harness.Cluster, release harness.Release) {
	var report struct{ Versions []struct{ Time string } }
	c.RunJSON(t, &report, "versions", c.GetPath("lon", "show/frame.exr"))
	require.Len(t, report.Versions, 2)
	require.Contains(t, c.Run(t, "versions", c.GetPath("lon", "show")), "/show/deleted.exr")
	arguments := []string{"restore", c.GetPath("lon", "show"), "--at", report.Versions[1].Time}
	if release.Version == core.ClusterVersion2 {
		result := harness.RunCommand(t, c.NewCommand(t, arguments...))
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stderr, "predates the upgrade")
	} else {
		require.Contains(t, c.Run(t, append(arguments, "--dry-run")...), "frame.exr")
	}

	upgradedTime := time.Now().Format(time.RFC3339Nano)
	require.NoError(t, os.Remove(c.GetPath("lon", "show/manifest.json")))
	require.Equal(t, "restored 1 entry\n", c.Run(t, "restore", c.GetPath("lon", "show"), "--at", upgradedTime))
}
