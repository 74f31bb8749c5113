// Package sites tests ownership and the membership of sites on clusters of real processes.
package sites

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const frameSize = 200 << 10

func getOwner(t *testing.T, cluster *harness.Cluster, path string) string {
	t.Helper()
	var report struct{ Owner string }
	cluster.RunJSON(t, &report, "where", path)
	return report.Owner
}

// saveFrame writes shot/frame at site, which becomes the owner of a new shot.
func saveFrame(t *testing.T, cluster *harness.Cluster, site string) []byte {
	t.Helper()
	frame := coretest.GenerateData(frameSize)
	require.NoError(t, os.MkdirAll(cluster.GetPath(site, "shot"), 0o755))
	require.NoError(t, os.WriteFile(cluster.GetPath(site, "shot", "frame"), frame, 0o644))
	return frame
}

func requireFrame(t *testing.T, cluster *harness.Cluster, site string, expected []byte) {
	t.Helper()
	cluster.Run(t, "sync", cluster.GetPath(site, "shot"))
	frame, err := os.ReadFile(cluster.GetPath(site, "shot", "frame"))
	require.NoError(t, err)
	require.Equal(t, expected, frame)
}

func TestOwnerCommandHandsOverAWholeTree(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{})
	saveFrame(t, cluster, "van")
	require.NoError(t, os.Link(cluster.GetPath("van", "shot", "frame"), cluster.GetPath("van", "shot", "linked")))
	cluster.Run(t, "sync", cluster.GetPath("lon", "shot"))
	require.NoError(t, os.MkdirAll(cluster.GetPath("lon", "shot", "lighting", "v1"), 0o755))

	var report struct{ Directories int }
	cluster.RunJSON(t, &report, "owner", cluster.GetPath("van", "shot"), "MUM")
	require.Equal(t, 3, report.Directories)
	require.Equal(t, "mum", getOwner(t, cluster, cluster.GetPath("van", "shot", "linked")))
	for _, invalid := range [][]string{{cluster.GetPath("van", "shot"), "mars"}, {cluster.GetPath("van", "shot", "frame"), "lon"}} {
		require.Equal(t, 2, harness.RunCommand(t, cluster.NewCommand(t, "owner", invalid[0], invalid[1])).ExitCode)
	}

	cluster.Run(t, "sync", cluster.GetPath("mum", "shot"))
	require.NoError(t, cluster.Partition(t.Context(), "mum", devcluster.Others))
	require.NoError(t, os.Mkdir(cluster.GetPath("mum", "shot", "lighting", "v1", "beauty"), 0o755))
}

func TestLostSiteIsRetiredAndReplaced(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{})
	frame := saveFrame(t, cluster, "lon")
	retire := func() harness.Result {
		return harness.RunCommand(t, cluster.NewCommand(t, "site", "retire", "lon", "--heir", "mum"))
	}
	require.Contains(t, retire().Stderr, "--force")

	require.NoError(t, cluster.Kill(t.Context(), "lon"))
	harness.WaitUntil(t, func() error {
		if result := retire(); result.ExitCode != 0 {
			return fmt.Errorf("site retire: %s", result.Stderr)
		}
		return nil
	})
	requireFrame(t, cluster, "van", frame)
	require.Equal(t, "mum", getOwner(t, cluster, cluster.GetPath("van", "shot", "frame")))
	frame = saveFrame(t, cluster, "van")

	require.NoError(t, cluster.AddSite(t.Context(), "syd", harness.DefaultRoundTrip))
	cluster.Run(t, "site", "add", "syd")
	require.NoError(t, cluster.Start(t.Context(), "syd"))
	requireFrame(t, cluster, "syd", frame)
	requireFrame(t, cluster, "van", saveFrame(t, cluster, "syd"))
}

func TestNewSiteResumesItsCopyAtAnotherNodeOfTheSource(t *testing.T) {
	const attributeCount, attributeSize = 64, 60 << 10
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon")
	topology.Bandwidth = 1 << 20
	cluster, ctx := harness.StartCluster(t, devcluster.Options{Topology: topology}), t.Context()
	for index := range attributeCount {
		path := cluster.GetPath("lon", strconv.Itoa(index))
		require.NoError(t, os.Mkdir(path, 0o755))
		require.NoError(t, syscall.Setxattr(path, "user.padding", coretest.GenerateData(attributeSize), 0))
	}
	require.NoError(t, cluster.AddSite(ctx, "syd", harness.DefaultRoundTrip))
	addition := cluster.NewCommand(t, "site", "add", "syd")
	require.NoError(t, addition.Start())
	harness.WaitUntil(t, func() error {
		status, err := cluster.GetStatus(ctx)
		for _, link := range status.Links {
			if link.To == "syd" && link.Bytes > attributeCount*attributeSize/8 {
				return nil
			}
		}
		return cmp.Or(err, errors.New("the copy has not started"))
	})
	leader, err := cluster.FindLeader(ctx, "lon")
	require.NoError(t, err)
	exporter := slices.DeleteFunc([]string{"lon-meta-1", "lon-meta-2"}, func(name string) bool { return name == leader })[0]
	require.NoError(t, cluster.Kill(ctx, exporter))
	require.NoError(t, addition.Wait())

	var log strings.Builder
	for _, process := range cluster.ListProcesses() {
		log.WriteString(process.ReadLogTail(1000))
	}
	require.Contains(t, log.String(), "continues at its next node")
	require.NotContains(t, log.String(), "starts again")
	require.NoError(t, cluster.Start(ctx, "syd"))
	require.DirExists(t, cluster.GetPath("syd", strconv.Itoa(attributeCount-1)))
}

func TestSiteRestoredFromBackupRecoversItsLaterSaves(t *testing.T) {
	for name, flags := range map[string][]string{"announced": {"--restored"}, "unannounced": nil} {
		t.Run(name, func(t *testing.T) {
			cluster, ctx := harness.StartCluster(t, devcluster.Options{}), t.Context()
			saveFrame(t, cluster, "van")
			require.NoError(t, cluster.Pause(ctx, "van"))
			require.NoError(t, cluster.BackUpDisk("van"))
			require.NoError(t, cluster.Resume(ctx, "van"))
			frame := saveFrame(t, cluster, "van")

			require.NoError(t, cluster.Kill(ctx, "van"))
			require.NoError(t, cluster.RestoreDisk("van"))
			require.NoError(t, cluster.StartWithMetaFlags(ctx, "van", flags...))
			require.NoError(t, cluster.WaitUntilReady(ctx))
			requireFrame(t, cluster, "van", frame)
			requireFrame(t, cluster, "mum", saveFrame(t, cluster, "van"))
		})
	}
}
