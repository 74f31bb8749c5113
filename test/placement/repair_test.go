package placement_test

import (
	"os"
	"slices"
	"testing"

	"github.com/bmatcuk/doublestar/v4"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestSiteThatLostAllVolumeDisksRestoresItsInstances(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.applyPolicy("match: /**, place_on: van")
	files := c.writeFiles("lon", "shot", frameSize, frameSize, largeSize)
	c.waitForAlignment("shot")
	volumeNames := []string{"van-volume-1", "van-volume-2", "van-volume-3"}
	for _, name := range volumeNames {
		require.NoError(t, c.Kill(t.Context(), name))
		require.NoError(t, c.WipeDisk(name))
	}
	result := c.runCommand("fsck")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stdout, "/shot/0.exr: the chunk at offset 0 of the current version is missing, corrupt or unreachable at van")

	for _, name := range volumeNames {
		require.NoError(t, c.Start(t.Context(), name))
	}
	harness.WaitUntil(t, func() error { return checkEqual(0, c.runCommand("fsck").ExitCode) })
	c.syncSite("van")
	require.NoError(t, c.Partition(t.Context(), "van", devcluster.Others))
	c.requireContents("van", files)
}

func TestFullSiteEvictsCacheThenReportsUnmetObjectives(t *testing.T) {
	const volumeCapacity = 32 << 20 // Three volumes hold two copies of about five large files.
	c := startCluster(t, devcluster.Options{Configure: func(cluster *config.Cluster) {
		for index, node := range cluster.Sites[2].Nodes {
			if node.Role == config.RoleVolume {
				cluster.Sites[2].Nodes[index].Capacity, cluster.Sites[2].Nodes[index].CacheSize = volumeCapacity, volumeCapacity
			}
		}
	}})
	const originOnlyRule = "match: /**, durability: site"
	c.applyPolicy(originOnlyRule, "match: /fits/**, place_on: mum")
	excess := c.writeFiles("lon", "excess", slices.Repeat([]int{largeSize}, 10)...)
	// Reads fill the caches. A prefetch of more than they hold may rightly fail.
	c.syncSite("mum")
	c.requireContents("mum", excess)
	c.writeFiles("lon", "fits", largeSize, largeSize)
	c.waitForAlignment("fits")

	c.applyPolicy("match: /**, place_on: mum", "match: /excess/**, evict_origin: true")
	harness.WaitUntil(t, func() error {
		var status struct {
			Sites []struct{ Unmet []struct{ Reason string } }
		}
		c.RunJSON(t, &status, "policy", "status")
		return checkEqual(true, len(status.Sites[1].Unmet) > 0)
	})
	result := c.runCommand("wait", c.GetPath("lon", "excess"), "--timeout", "2s")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "at mum: /excess/")
	c.requireInstances("fits/0.exr", "lon", "mum")
	c.syncSite("van")
	c.requireContents("van", excess)

	// Once space is free, the remaining objectives are met without a further command.
	c.applyPolicy("match: /**, place_on: mum, keep_versions: 0")
	for path := range excess {
		if path != "excess/9.exr" {
			require.NoError(t, os.Remove(c.GetPath("lon", path)))
		}
	}
	c.waitForAlignment("")
	c.requireInstances("excess/9.exr", "lon", "mum")
	c.Run(t, "fsck")
}

func TestPrefetchLargerThanTheCacheFails(t *testing.T) {
	c := startCluster(t, devcluster.Options{CacheSize: 16 << 20})
	c.applyPolicy("match: /**, durability: site")
	c.writeFiles("lon", "fits", largeSize)
	c.writeFiles("lon", "excess", slices.Repeat([]int{largeSize}, 8)...)
	c.Run(t, "prefetch", c.GetPath("lon", "fits"), "--site", "mum")
	result := c.runCommand("prefetch", c.GetPath("lon", "excess"), "--site", "mum")
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stdout+result.Stderr, "does not fit")
}

func TestFilesOfARetiredSiteGetAnotherInstance(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.applyPolicy("match: /**, exclude_from: bucket")
	files := c.writeFiles("mum", "shot", frameSize, frameSize)
	c.waitForAlignment("")
	require.NoError(t, c.Kill(t.Context(), "mum"))
	harness.WaitUntil(t, func() error { return checkEqual(0, c.runCommand("site", "retire", "mum", "--heir", "lon").ExitCode) })
	c.waitForAlignment("shot")
	c.requireInstances("shot/0.exr", "lon", "van")
	c.requireInstances("shot/1.exr", "lon", "van")
	c.Run(t, "fsck")
	c.requireContents("van", files)
}

func TestLostBucketObjectsAreReplaced(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.applyPolicy("match: /**, place_on: bucket")
	files := c.writeFiles("lon", "shot", frameSize, frameSize)
	c.waitForAlignment("shot")
	buckets, err := c.FindProcesses("bucket")
	require.NoError(t, err)
	objects, err := doublestar.FilepathGlob(buckets[0].DataDirectory+"/**/chunks-v2/*/*", doublestar.WithFilesOnly())
	require.NoError(t, err)
	require.Len(t, objects, len(files))
	for _, path := range objects {
		require.NoError(t, os.Remove(path))
	}
	require.Contains(t, c.runCommand("fsck").Stdout, "unreachable at bucket; repair is scheduled")
	harness.WaitUntil(t, func() error { return checkEqual(0, c.runCommand("fsck").ExitCode) })
}

func TestStatusAndPrefetchAreRelayedAroundADeadLink(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.applyPolicy("match: /**, durability: site")
	files := c.writeFiles("lon", "shot", frameSize)
	require.NoError(t, c.Partition(t.Context(), "lon", "van"))
	harness.WaitUntil(t, func() error {
		var status struct{ Sites []struct{ State string } }
		c.RunJSON(t, &status, "policy", "status")
		require.Len(t, status.Sites, 3)
		return checkEqual(false, slices.Contains(status.Sites, struct{ State string }{"unreachable"}))
	})
	c.Run(t, "prefetch", c.GetPath("lon", "shot"), "--site", "van")
	require.NoError(t, c.Partition(t.Context(), "van", devcluster.Others))
	c.requireContents("van", files)
}
