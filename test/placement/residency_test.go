package placement_test

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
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

func TestResidencyRuleAddedWhileAFileIsBeingWritten(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.applyPolicy("match: /**, place_on: mum") // This directs the early uploads to mum.
	require.NoError(t, os.Mkdir(c.GetPath("lon", "heron"), 0o755))
	file, err := os.Create(c.GetPath("lon", "heron/cache.vdb"))
	require.NoError(t, err)
	defer file.Close()
	chunks := contents{}
	var content []byte
	writeChunks := func(count int) {
		for range count {
			data := coretest.GenerateData(core.MaxChunkSize)
			chunks[fmt.Sprint(len(chunks))], content = data, append(content, data...)
			_, err := file.Write(data)
			require.NoError(t, err)
		}
	}
	writeChunks(4)
	require.NoError(t, writeBack(file))
	harness.WaitUntil(t, func() error { return checkEqual(true, len(c.searchDisks(chunks, "mum")) > 0) })

	c.applyPolicy("match: /heron/**, confine_to: [lon, van]")
	result := c.runCommand("wait", c.GetPath("lon", "heron"), "--timeout", "8s")
	assert.Contains(t, result.Stderr, "residency at lon: a mount", "enforced although the open file has chunks at mum")
	writeChunks(3)
	require.NoError(t, file.Close())
	c.waitForAlignment("heron")
	require.Empty(t, c.searchDisks(chunks, "mum", "bucket"))
	c.syncSite("van")
	c.requireContents("van", contents{"heron/cache.vdb": content})
}

func TestCanceledUploadLeavesNoCopyThatARuleCannotFind(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	c.applyPolicy("match: /**, confine_to: [lon, mum]")
	// The third volume takes its copy, but the upload needs two.
	for _, name := range []string{"mum-volume-1", "mum-volume-2"} {
		require.NoError(t, c.Kill(t.Context(), name))
	}
	file, err := os.Create(c.GetPath("lon", "cache.vdb"))
	require.NoError(t, err)
	defer file.Close()
	chunks := contents{"second": coretest.GenerateData(core.MaxChunkSize)}
	_, err = file.WriteAt(chunks["second"], core.MaxChunkSize)
	require.NoError(t, errors.Join(err, writeBack(file)))
	harness.WaitUntil(t, func() error { return checkEqual(1, len(c.searchDisks(chunks, "mum-volume-3"))) })
	require.NoError(t, file.Truncate(0))
	harness.WaitUntil(t, func() error { return checkEqual(0, len(c.searchDisks(chunks, "mum-volume-3"))) })
}

// writeBack passes the kernel's dirty pages to the mount. Unlike Sync, it commits nothing.
func writeBack(file *os.File) error {
	return unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
}
