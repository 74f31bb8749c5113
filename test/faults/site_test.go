package faults_test

import (
	"io/fs"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func (c cluster) requireTree(site string, expected harness.Contents) {
	c.t.Helper()
	var paths []string
	require.NoError(c.t, fs.WalkDir(os.DirFS(c.GetPath(site)), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			paths = append(paths, path)
		}
		return err
	}))
	require.ElementsMatch(c.t, slices.Collect(maps.Keys(expected)), paths)
	c.requireContents(site, expected)
}

// The links have real delays, so that bytes sent after close would still be in flight at the partition.
func TestSiteDestroyedRightAfterCloseLosesNothing(t *testing.T) {
	for name, lastSize := range map[string]int{"inline": smallSize, "chunks": largeSize} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{Topology: devcluster.NewThreeSiteTopology()})
			files := c.WriteFiles(t, "van", "shot", frameSize, lastSize)
			c.cutLink("van", devcluster.Others)
			c.destroyDisks("van")
			c.requireDelivery(files, "lon", "mum")
		})
	}
}

func TestSiteOutage(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /**, place_on: van")
	c.WriteFiles(t, "lon", "overwritten", shotSizes...)
	c.requireDelivery(c.WriteFiles(t, "lon", "deleted/nested", smallSize, frameSize), "van")
	c.applyAction(c.Kill, "van")
	files := c.WriteFiles(t, "lon", "overwritten", shotSizes...)
	maps.Copy(files, c.WriteFiles(t, "lon", "created", largeSize, largeSize, smallSize))
	require.NoError(t, os.RemoveAll(c.GetPath("lon", "deleted")))
	require.NoError(t, os.Rename(c.GetPath("lon", "created"), c.GetPath("lon", "moved")))

	c.applyAction(c.Start, "van")
	c.applyAction(c.Kill, "van")
	require.NoError(t, os.Rename(c.GetPath("lon", "moved"), c.GetPath("lon", "created")))
	c.applyAction(c.Start, "van")
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.waitForAlignment("van")
	c.cutLink("van", devcluster.Others)
	c.requireTree("van", files)
	c.requireTree("lon", files)
}

func TestRetirementRestoresTwoFailureDomains(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /shot/**, place_on: [lon, van]", "match: /scratch/**, durability: site")
	files := c.WriteFiles(t, "van", "shot/van", frameSize, largeSize)
	c.syncSites()
	maps.Copy(files, c.WriteFiles(t, "lon", "shot/lon", frameSize, largeSize))
	c.WriteFiles(t, "van", "scratch", frameSize)
	c.waitForAlignment("lon")
	c.waitForDeletion(files, "mum", "bucket")

	c.destroyDisks("van")
	c.Run(t, "site", "retire", "van", "--heir", "lon", "--force")
	c.waitForAlignment("mum")
	c.destroyDisks("lon")
	c.requireTree("mum", files)
}

// Only the meta nodes are in the backup: the volumes refill from other locations.
func TestSiteIsRestoredFromABackupOfItsMetaNodes(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	files := c.WriteFiles(t, "van", "before", smallSize, frameSize)
	metaNodes := []string{"van-meta-1", "van-meta-2", "van-meta-3"}
	for _, name := range metaNodes {
		c.applyAction(c.Stop, name)
		require.NoError(t, c.BackUpDisk(name))
		c.applyAction(c.Start, name)
		c.applyAction(c.WaitUntilSiteReady, "van")
		maps.Copy(files, c.WriteFiles(t, "van", "after-"+name, frameSize))
	}
	c.destroyDisks("van")
	for _, name := range metaNodes {
		require.NoError(t, c.RestoreDisk(name))
	}
	require.NoError(t, c.StartWithMetaFlags(t.Context(), "van", "--restored"))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	inline := harness.Contents{"before/0.exr": files["before/0.exr"]}
	delete(files, "before/0.exr")
	c.waitForCopies(files, 2, c.listVolumes("van")...)
	c.requireContents("van", inline)
	c.requireContents("van", files)
	c.requireDelivery(c.WriteFiles(t, "van", "before/restored", frameSize), "lon")
}

func TestSiteRecoversFromItsLastMetaNode(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.applyAction(c.Kill, "van-meta-1") // The survivor lacks the saves.
	files := c.WriteFiles(t, "van", "shot", smallSize, frameSize)
	c.destroyDisks("van-meta-2", "van-meta-3")
	require.NoError(t, c.StartWithMetaFlags(t.Context(), "van-meta-1", "--force-recovery-may-lose-data", "--restored"))
	c.applyAction(c.Start, "van")
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.requireTree("van", files)
	c.requireDelivery(c.WriteFiles(t, "van", "shot/recovered", frameSize), "lon")
}
