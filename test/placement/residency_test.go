package placement_test

import (
	"maps"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func checkConfinedBytesNeverReachExcludedDisks(t *testing.T, c cluster) {
	c.applyPolicy("match: /heron/**, confine_to: [lon, van]", "match: /heron/**, place_on: [mum, bucket]")
	c.syncSite("mum")
	require.NoError(t, os.MkdirAll(c.GetPath("mum", "heron/owned-by-mum"), 0o755))
	files := c.writeFiles("lon", "heron/owned-by-mum", smallSize, frameSize)
	maps.Copy(files, c.writeFiles("lon", "heron/shot", smallSize, frameSize, largeSize))
	c.waitForAlignment("heron")

	c.syncSite("van")
	c.requireContents("van", files)
	c.requireReadsDenied("mum", files)
	require.ErrorIs(t, os.Rename(c.GetPath("lon", "heron/shot/0.exr"), c.GetPath("lon", "leak.exr")), syscall.EXDEV)
	require.NotEmpty(t, c.searchDisks(files, "van"), "the search must find the allowed copies")
	require.Empty(t, c.searchDisks(files, "mum", "bucket"))
}

func (c cluster) requireReadsDenied(site string, files contents) {
	c.t.Helper()
	c.syncSite(site)
	for path := range files {
		_, err := os.ReadFile(c.GetPath(site, path))
		require.ErrorIs(c.t, err, syscall.EACCES, path)
	}
}

func checkResidencyAddedLaterRemovesCopiesAndCaches(t *testing.T, c cluster) {
	const cacheOnlyRule = "match: /egret/cached/**, durability: site"
	c.applyPolicy("match: /egret/placed/**, place_on: [mum, bucket]", cacheOnlyRule)
	superseded := c.writeFiles("mum", "egret/placed", smallSize, frameSize)
	current := c.writeFiles("mum", "egret/placed", smallSize, frameSize, largeSize)
	deleted := c.writeFiles("mum", "egret/placed/deleted", smallSize, frameSize)
	maps.Copy(current, c.writeFiles("lon", "egret/cached", smallSize, frameSize))
	c.waitForAlignment("egret")
	require.NoError(t, os.RemoveAll(c.GetPath("mum", "egret/placed/deleted")))
	c.syncSite("mum")
	c.requireContents("mum", current)
	for path, data := range current {
		require.NotEmpty(t, c.searchDisks(contents{path: data}, "mum"), "%s must be on a disk of mum before the rule", path)
	}

	c.applyPolicy("match: /egret/**, exclude_from: [mum, bucket]", cacheOnlyRule)
	c.waitForAlignment("egret")
	var status struct {
		ResidencyEnforced bool `json:"residency_enforced"`
	}
	c.RunJSON(t, &status, "policy", "status")
	require.True(t, status.ResidencyEnforced)
	for _, files := range []contents{current, superseded, deleted} {
		require.Empty(t, c.searchDisks(files, "mum", "bucket"))
	}
	c.requireReadsDenied("mum", current)
	c.Run(t, "restore", c.GetPath("van", "egret/placed/deleted"))
	c.requireContents("van", current)
	c.requireContents("van", deleted)
}
