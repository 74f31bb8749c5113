package upgrade_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestStoresOfTheReleaseAreCodedWhileItsMountWorks(t *testing.T) {
	t.Parallel()
	c := startReleaseCluster(t, harness.Version2Release, 1, 6, "lon")
	files := c.WriteFiles(t, "lon", "before", 13_000_000, 8<<20)
	c.WaitForOverheadRange(t, "lon", files, 2, 3.03) // The release can keep a third copy for minutes. The upgrade must remove it.
	for _, name := range listNodeNames(c.Cluster) {
		restartProcess(t, c.Cluster, name)
	}
	waitForRaise(t, c.Cluster)
	require.NoError(t, c.Kill(t.Context(), "lon-volume-1"))
	maps.Copy(files, c.WriteFiles(t, "lon", "after", 13_000_000))
	require.NoError(t, c.Start(t.Context(), "lon-volume-1"))
	c.WaitForOverhead(t, "lon", files, 5.0/3)

	require.NoError(t, c.Stop(t.Context(), "lon-mount-1"))
	require.NoError(t, c.WipeDisk("lon-mount-1"))
	restartProcess(t, c.release, "lon-mount-1")
	require.NoError(t, c.Partition(t.Context(), "lon", "bucket"))
	require.NoError(t, c.CheckContents("lon", files))
}
