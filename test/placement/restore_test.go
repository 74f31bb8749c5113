package placement_test

import (
	"fmt"
	"maps"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

type versionsReport struct {
	Versions []struct{ Version int }
	Deleted  []struct{ Path string }
}

func (c cluster) listVersions(path string) (report versionsReport) {
	c.RunJSON(c.t, &report, "versions", c.GetPath("lon", path))
	return report
}

func checkRestoreOverwrittenFrame(t *testing.T, c cluster) {
	const path = "overwritten/0.exr"
	first, second := c.writeFiles("lon", "overwritten", frameSize), c.writeFiles("lon", "overwritten", largeSize)
	c.writeFiles("lon", "overwritten", smallSize)
	require.Equal(t, "[{3} {2} {1}]", fmt.Sprint(c.listVersions(path).Versions))
	c.syncSite("mum")
	c.Run(t, "restore", c.GetPath("mum", path))
	c.requireContents("mum", second)
	c.Run(t, "restore", c.GetPath("lon", path), "--version", "1")
	c.requireContents("lon", first)
	require.Contains(t, c.runCommand("restore", c.GetPath("lon", path), "--version", "9").Stderr, "version 9 of /overwritten/0.exr is not retained")

	// Renderers often overwrite through a temporary name, which replaces the inode.
	c.writeFiles("lon", "overwritten/temporary", frameSize)
	require.NoError(t, os.Rename(c.GetPath("lon", "overwritten/temporary/0.exr"), c.GetPath("lon", path)))
	c.Run(t, "restore", c.GetPath("lon", path))
	c.requireContents("lon", first)
}

func checkRestoreDeletedTree(t *testing.T, c cluster) {
	files := c.writeFiles("lon", "tree/a", frameSize, smallSize, 0)
	nested := c.writeFiles("van", "tree/a/b\xff", frameSize)
	require.NoError(t, os.Symlink("a", c.GetPath("lon", "tree/latest")))
	c.syncSite("lon")
	require.NoError(t, os.RemoveAll(c.GetPath("lon", "tree")))
	require.Equal(t, "[{/tree} {/tree/a} {/tree/latest}]", fmt.Sprint(c.listVersions("tree").Deleted))

	c.Run(t, "restore", c.GetPath("lon", "tree/a/b\xff/0.exr"))
	c.requireContents("lon", nested)
	require.NoFileExists(t, c.GetPath("lon", "tree/a/0.exr"))

	// A name that is in use again keeps its new file.
	maps.Copy(files, c.writeFiles("lon", "tree/a", frameSize))
	c.Run(t, "restore", c.GetPath("lon", "tree"))
	c.syncSite("mum")
	c.requireContents("mum", files)
	c.requireContents("mum", contents{"tree/latest/1.exr": files["tree/a/1.exr"]})
}

func (c cluster) countRetainedBytes(path string) (byteCount int) {
	var report struct{ Locations []struct{ Retained usage } }
	c.RunJSON(c.t, &report, "du", c.GetPath("lon", path))
	for _, location := range report.Locations {
		byteCount += location.Retained.Bytes
	}
	return byteCount
}

func checkExpiredVersionsFreeTheirSpace(t *testing.T, c cluster) {
	c.applyPolicy("match: /expiry/**, place_on: [van, bucket]")
	expired := c.writeFiles("lon", "expiry", largeSize, largeSize)
	c.waitForAlignment("expiry")
	current := c.writeFiles("lon", "expiry", frameSize)
	require.NoError(t, os.Remove(c.GetPath("lon", "expiry/1.exr")))
	require.Equal(t, 3*2*largeSize, c.countRetainedBytes("expiry"))

	c.applyPolicy("match: /expiry/**, place_on: [van, bucket], keep_versions: 0")
	harness.WaitUntil(t, func() error { return checkEqual(0, c.countRetainedBytes("expiry")) })
	harness.WaitUntil(t, func() error { return checkEqual("map[]", fmt.Sprint(c.searchDisks(expired, "van", "bucket"))) })
	require.Len(t, c.listVersions("expiry/0.exr").Versions, 1)
	c.requireContents("van", current)
}
