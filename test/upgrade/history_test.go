package upgrade_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

// verifyHistoryStartsAtTheUpgrade checks `versions` and `restore --at` on the files that the release has stored.
func verifyHistoryStartsAtTheUpgrade(t *testing.T, c *harness.Cluster) {
	var report struct{ Versions []struct{ Time string } }
	c.RunJSON(t, &report, "versions", c.GetPath("lon", "show/frame.exr"))
	require.Len(t, report.Versions, 2)
	require.Contains(t, c.Run(t, "versions", c.GetPath("lon", "show")), "/show/deleted.exr")
	result := harness.RunCommand(t, c.NewCommand(t, "restore", c.GetPath("lon", "show"), "--at", report.Versions[1].Time))
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "predates the upgrade")

	upgradedTime := time.Now().Format(time.RFC3339Nano)
	require.NoError(t, os.Remove(c.GetPath("lon", "show/manifest.json")))
	require.Equal(t, "restored 1 entry\n", c.Run(t, "restore", c.GetPath("lon", "show"), "--at", upgradedTime))
}
