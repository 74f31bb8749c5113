package faults_test

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/test/harness"
)

// getOfflineStatus also returns the problems of the whole cluster.
func (c cluster) getOfflineStatus(site string) (offline *monitor.OfflineStatus, problems string) {
	type siteStatus struct {
		Name    string
		Offline *monitor.OfflineStatus
	}
	var status struct {
		Sites    []siteStatus
		Problems []string
	}
	c.RunJSON(c.t, &status, "status")
	index := slices.IndexFunc(status.Sites, func(candidate siteStatus) bool { return candidate.Name == site })
	return status.Sites[index].Offline, strings.Join(status.Problems, "\n")
}

func TestOfflineSiteKeepsSavingAndPublishesOnlyProtectedFiles(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /own/confined/**, confine_to: [mum, van]")
	c.requireDelivery(c.WriteFiles(t, "mum", "own", frameSize), "lon", "van")
	refusal := harness.RunCommand(t, c.NewCommand(t, "site", "offline", "mum"))
	require.Contains(t, refusal.Stderr, "site mum is not cut off")

	c.cutLink("mum", devcluster.Others)
	harness.WaitUntil(t, func() error { return c.NewCommand(t, "site", "offline", "mum").Run() })
	require.Contains(t, c.Run(t, "site", "offline", "mum"), "those saves are lost")
	early := c.WriteFiles(t, "mum", "own/early", smallSize, frameSize, largeSize)
	require.NoError(t, os.Rename(c.GetPath("mum", "own/early/1.exr"), c.GetPath("mum", "own/0.exr")))
	early["own/0.exr"] = early["own/early/1.exr"]
	delete(early, "own/early/1.exr")
	harness.RunProgram(t, "cp", c.GetPath("mum", "own/0.exr"), c.GetPath("mum", "own/copy.exr"))
	harness.RunProgram(t, "sh", "-c", `cat "$0" >> "$1"`, c.GetPath("mum", "own/0.exr"), c.GetPath("mum", "own/copy.exr"))
	early["own/copy.exr"] = slices.Repeat(early["own/0.exr"], 2)
	c.applyAction(c.Kill, "mum")
	c.applyAction(c.Start, "mum")
	confined := c.WriteFiles(t, "mum", "own/confined", frameSize)
	late := c.WriteFiles(t, "mum", "own/late", smallSize, frameSize)
	c.requireContents("mum", early)
	offline, _ := c.getOfflineStatus("mum")
	require.EqualValues(t, 8, offline.BacklogChunkCount)
	require.EqualValues(t, 5*frameSize+largeSize, offline.BacklogSize)

	// Without van the confined frame gets no second copy, so the stream stops before it.
	c.applyAction(c.Kill, c.listVolumes("van")...)
	require.NoError(t, c.Reconnect(t.Context(), "mum", devcluster.Others))
	harness.WaitUntil(t, func() error {
		if offline, problems := c.getOfflineStatus("mum"); offline == nil || offline.BacklogChunkCount != 1 || !strings.Contains(problems, "backlog: /own/confined/0.exr") {
			return fmt.Errorf("the offline status is %+v, with problems %s", offline, problems)
		}
		_, err := os.Stat(c.GetPath("lon", "own/confined"))
		return err
	})
	maps.Copy(late, c.WriteFiles(t, "mum", "own/draining", frameSize))
	c.assertFailure("mkdir in a directory of mum", failureBound, func() error { return os.Mkdir(c.GetPath("lon", "own/new"), 0o755) })
	c.applyAction(c.Kill, "mum")
	c.requireContents("lon", early)
	require.NoFileExists(t, c.GetPath("lon", "own/confined/0.exr"))
	require.NoDirExists(t, c.GetPath("lon", "own/late"))

	c.applyAction(c.Start, append(c.listVolumes("van"), "mum")...)
	harness.WaitUntil(t, func() error { return os.MkdirAll(c.GetPath("lon", "own/new"), 0o755) })
	offline, _ = c.getOfflineStatus("mum")
	require.Nil(t, offline)
	c.syncSites()
	c.destroyDisks("mum")
	c.requireContents("lon", late)
	c.requireContents("van", confined)
	require.Empty(t, c.SearchDisks(t, confined, "lon"))
}
