package upgrade_test

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestStoresOfVersion2AreCodedAndAMountOfVersion4ReadsThem(t *testing.T) {
	t.Parallel()
	c := startReleaseCluster(t, harness.Version2Release, 1, 6, "lon")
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
		return harness.CheckOverhead(storedBytes, files, 2)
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
