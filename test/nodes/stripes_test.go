package nodes

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devcluster/faultydisk"
	"github.com/tallowmere/shotfs/test/harness"
)

// requireStoredContents reads files without any cache, while the volumes called stoppedNames are down.
func requireStoredContents(t *testing.T, c *harness.Cluster, files harness.Contents, stoppedNames ...string) {
	t.Helper()
	for _, process := range c.ListProcesses() {
		if process.Role != config.RoleVolume || process.State != devcluster.StateRunning {
			continue
		}
		require.NoError(t, c.Kill(t.Context(), process.Name))
		require.NoError(t, os.RemoveAll(filepath.Join(process.DataDirectory, "cache")))
		if !slices.Contains(stoppedNames, process.Name) {
			require.NoError(t, c.Start(t.Context(), process.Name))
		}
	}
	require.NoError(t, c.Stop(t.Context(), "lon-mount-1"))
	require.NoError(t, c.WipeDisk("lon-mount-1"))
	require.NoError(t, c.Start(t.Context(), "lon-mount-1"))
	require.NoError(t, c.CheckContents("lon", files))
	for _, name := range stoppedNames {
		require.NoError(t, c.Start(t.Context(), name))
	}
}

// The files have no other location, so every byte comes from the site's stripes.
func TestCodedSiteKeepsItsOnlyInstances(t *testing.T) {
	t.Parallel()
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon")
	topology.MetaCount, topology.VolumeCount = 1, 7
	c := harness.StartCluster(t, devcluster.Options{Topology: topology})
	c.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /**, durability: site, keep_versions: 0"))
	files := c.WriteFiles(t, "lon", "shot", 13_000_000, 9_500_001, 1<<20)
	c.WaitForOverhead(t, "lon", files, 6.0/4)
	getRefusal := func(arguments ...string) string { return harness.RunCommand(t, c.NewCommand(t, arguments...)).Stderr }
	setCapacity := func(capacity config.Size) {
		require.NoError(t, c.UpdateConfig(func(cluster *config.Cluster) {
			for index, node := range cluster.Sites[0].Nodes {
				if node.Role == config.RoleVolume {
					cluster.Sites[0].Nodes[index].Capacity, cluster.Sites[0].Nodes[index].CacheSize = capacity, 0
				}
			}
		}))
	}

	t.Log("one disk is empty and another corrupt")
	require.NoError(t, c.Kill(t.Context(), "lon-volume-1"))
	require.NoError(t, c.WipeDisk("lon-volume-1"))
	corrupt, err := c.Config().FindNode("lon-volume-2")
	require.NoError(t, err)
	require.NoError(t, faultydisk.FlipBits(corrupt.DataDirectory, "*.segment"))
	requireStoredContents(t, c, files, "lon-volume-1")
	c.Run(t, "fsck")
	maps.Copy(files, c.WriteFiles(t, "lon", "later", 4<<20))
	c.WaitForOverhead(t, "lon", files, 6.0/4)

	t.Log("a drain keeps the width")
	c.Run(t, "node", "drain", "lon-volume-7")
	require.Contains(t, getRefusal("node", "drain", "lon-volume-6"), "stripes of 4+2 need 6")
	c.WaitForOverhead(t, "lon", files, 6.0/4)
	setCapacity(7_200_000)
	requireStoredContents(t, c, files, "lon-volume-3", "lon-volume-7")
	c.WaitForOverhead(t, "lon", files, 6.0/4)

	t.Log("a removal narrows the stripes, given the space")
	require.Contains(t, getRefusal("node", "remove", "lon-volume-7"), "from 4+2 to 3+2")
	require.Contains(t, getRefusal("node", "remove", "--force", "lon-volume-7"), "from 4+2 to 3+2")
	setCapacity(0)
	requireStoredContents(t, c, files)
	c.WaitForOverhead(t, "lon", files, 6.0/4)
	c.Run(t, "node", "remove", "lon-volume-7")
	require.NoError(t, c.Kill(t.Context(), "lon-volume-7"))
	c.WaitForOverhead(t, "lon", files, 5.0/3)
	requireStoredContents(t, c, files, "lon-volume-3", "lon-volume-4")

	t.Log("deleting the files frees every fragment but those of a clone")
	clone := harness.Contents{"clone.exr": files["shot/0.exr"]}
	c.Run(t, "cp", c.GetPath("lon", "shot/0.exr"), c.GetPath("lon", "clone.exr"))
	for path := range files {
		require.NoError(t, os.Remove(c.GetPath("lon", path)))
	}
	c.WaitForOverhead(t, "lon", clone, 5.0/3)
	requireStoredContents(t, c, clone, "lon-volume-1", "lon-volume-2")
	require.Contains(t, c.Run(t, "du", "--json"), "13000000")
}
