package upgrade_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/test/harness"
)

var releaseRules = []string{
	"name: history, match: /show/**, keep_versions: 36500d, keep_inline: 36500d",
	"name: archive, match: /archive/**, place_on: [bucket, van], evict_origin: true",
}

// newFrame returns bytes that are too many to be inline, and that compress well in the fixture.
func newFrame(label string) []byte { return bytes.Repeat([]byte(label), 200<<10/len(label)) }

var (
	savedContents = harness.Contents{
		"show/manifest.json": []byte(`{"frames": 2}`),
		"show/frame.exr":     newFrame("second render"),
		"show/rendered.exr":  newFrame("before the outage"),
		"show/journal.txt":   []byte("before the outage\n"),
		"archive/plate.exr":  bytes.Repeat(newFrame("plate"), 21), // Two chunks.
	}
	retriedContents = harness.Contents{
		"show/new.exr":      newFrame("created in the outage"),
		"show/rendered.exr": newFrame("replaced in the outage"),
		"show/journal.txt":  []byte("before the outage\nappended in the outage\n"),
	}
	restoredContents = harness.Contents{"show/frame.exr": newFrame("first render"), "show/deleted.exr": newFrame("deleted")}
)

func saveFiles(t *testing.T, c *harness.Cluster, site string, files harness.Contents) {
	t.Helper()
	for path, data := range files {
		require.NoError(t, os.WriteFile(c.GetPath(site, path), data, 0o644))
	}
}

func appendToFile(path, text string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.WriteString(text)
	return errors.Join(err, file.Close())
}

func requireContents(t *testing.T, c *harness.Cluster, files harness.Contents) {
	t.Helper()
	for _, site := range c.Config().Sites {
		c.Run(t, "sync", c.GetPath(site.Name))
		require.NoError(t, c.CheckContents(site.Name, files))
	}
}

// populateCluster stores rules, a pin, files at every kind of location, retained versions and, at van, failed saves.
func populateCluster(t *testing.T, c *harness.Cluster, release harness.Release) {
	c.Run(t, "policy", "apply", harness.WritePolicy(t, releaseRules...))
	for _, directory := range []string{"show", "archive"} {
		require.NoError(t, os.Mkdir(c.GetPath("lon", directory), 0o755))
	}
	saveFiles(t, c, "lon", restoredContents)
	saveFiles(t, c, "lon", savedContents)
	require.NoError(t, os.Remove(c.GetPath("lon", "show/deleted.exr")))
	c.Run(t, "wait", c.GetPath("lon"), "--timeout", harness.WaitTimeout.String())
	c.Run(t, "prefetch", c.GetPath("lon", "archive"), "--pin", "90d")
	requireContents(t, c, savedContents)

	setSaveTimeout := func(timeout time.Duration) {
		require.NoError(t, c.UpdateConfig(func(draft *config.Cluster) { draft.SaveTimeout = config.Duration(timeout) }))
		restartProcess(t, c, "van-mount-1")
	}
	setSaveTimeout(3 * time.Second)
	unlock := func() error { return nil }
	if release.Version >= core.ClusterVersion3 { // Its mount would retry the failed saves by itself, unless a lock is held.
		locked, err := os.Open(c.GetPath("van", "show/manifest.json"))
		require.NoError(t, err)
		require.NoError(t, syscall.Flock(int(locked.Fd()), syscall.LOCK_SH))
		unlock = locked.Close
	}
	require.NoError(t, c.Partition(t.Context(), "van", devcluster.Others))
	for _, path := range []string{"show/new.exr", "show/rendered.exr"} {
		require.Error(t, os.WriteFile(c.GetPath("van", path), retriedContents[path], 0o644))
	}
	require.Error(t, appendToFile(c.GetPath("van", "show/journal.txt"), "appended in the outage\n"))
	require.NoError(t, c.Heal(t.Context()))
	require.NoError(t, unlock())
	setSaveTimeout(0)
}

// verifyPopulatedCluster reads, retries and restores what populateCluster has stored.
func verifyPopulatedCluster(t *testing.T, c *harness.Cluster) {
	c.Run(t, "errors", c.GetPath("van"), "--retry")
	expected := maps.Clone(savedContents)
	maps.Copy(expected, retriedContents)
	requireContents(t, c, expected)
	for path := range restoredContents {
		c.Run(t, "restore", c.GetPath("lon", path))
	}
	requireContents(t, c, restoredContents)
	require.Regexp(t, "(?s)bucket.*archive|archive.*bucket", c.Run(t, "where", c.GetPath("lon", "archive/plate.exr")))
	c.Run(t, "fsck", c.GetPath("lon"))
}

// checkClusterVersion returns an error unless every meta node is at the expected version.
func checkClusterVersion(t *testing.T, c *harness.Cluster, expected core.ClusterVersion) error {
	endpoint, err := c.OpenAdminEndpoint()
	require.NoError(t, err)
	defer endpoint.Close()
	for _, probe := range monitor.ProbeNodes(t.Context(), endpoint) {
		if actual := probe.Meta.GetSiteState().GetClusterVersion(); probe.Meta != nil && actual != expected {
			return fmt.Errorf("%s is at cluster version %d, expected %d", probe.Node.Name, actual, expected)
		}
	}
	return nil
}

func waitForRaise(t *testing.T, c *harness.Cluster) {
	t.Helper()
	harness.WaitUntil(t, func() error { return checkClusterVersion(t, c, core.MaxClusterVersion) })
}
