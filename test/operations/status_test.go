package operations

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

type statusReport struct {
	Problems  []string
	Sites     []map[string]any
	Alignment struct {
		Site               string
		Total, Unprotected struct{ Files int }
	}
}

func waitForStatus(t *testing.T, cluster *harness.Cluster, isExpected func(statusReport) bool) (report statusReport) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		report = statusReport{}
		cluster.RunJSON(t, &report, "status")
		if !isExpected(report) {
			return fmt.Errorf("unexpected status %+v", report)
		}
		return nil
	})
	return report
}

func startMonitoredCluster(t *testing.T) (cluster *harness.Cluster, pageAddress string) {
	t.Helper()
	cluster = harness.StartCluster(t, devcluster.Options{Monitor: true})
	status, err := cluster.GetStatus(t.Context())
	require.NoError(t, err)
	return cluster, status.StatusPage
}

func TestStatusPageFollowsAPartitionOfTheFirstSite(t *testing.T) {
	t.Parallel()
	cluster, pageAddress := startMonitoredCluster(t)
	require.NoError(t, os.Mkdir(cluster.GetPath("van", "shot"), 0o755))
	browser := openInChromium(t, pageAddress+"?path="+url.QueryEscape(" "+cluster.GetPath("van", "shot/0.exr")+" "))
	browser.waitForText(t, "#file", "does not exist")
	browser.waitForText(t, "main", "No problems")
	browser.evaluateScript(t, `var cell = document.querySelector("th[scope]"); getSelection().selectAllChildren(cell); cell.closest("section").scrollLeft = 40`)

	require.NoError(t, cluster.Partition(t.Context(), "lon", devcluster.Others))
	waitForStatus(t, cluster, func(report statusReport) bool {
		return report.Sites[0]["state"] == "cut off" && report.Sites[1]["state"] == "ready"
	})
	cluster.WriteFiles(t, "van", "shot", frameSize, 10, 0)
	waitForStatus(t, cluster, func(report statusReport) bool { return report.Alignment.Total.Files == 3 })
	browser.waitForText(t, "main", "site lon is cut off")
	browser.waitForText(t, "#file", "van (origin)")
	browser.waitForText(t, "#file", "Without the latest changes of van, mum")
	browser.waitFor(t, `getSelection().toString() == "lon" && cell.isConnected && cell.closest("section").scrollLeft == 40`)
	waitForPageText(t, pageAddress+"?path=/shot", "3 files")
	waitForPageText(t, pageAddress+"?path=/shot/1.exr", "small file, held by every site")
	waitForPageText(t, pageAddress+"?path=/shot/2.exr", "an empty file")

	require.NoError(t, cluster.Kill(t.Context(), "monitor"))
	browser.waitFor(t, `scrollTo(0, 1e6); var box = document.querySelector("#disconnected").getBoundingClientRect(); scrollY > 0 && box.height > 0 && box.top >= 0`)
}

func TestStatusFollowsTheVolumesOfASite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.WriteFiles(t, "lon", "shot", slices.Repeat([]int{frameSize}, 10)...)
	volumes := []string{"lon-volume-1", "lon-volume-2", "lon-volume-3"}
	for _, volume := range volumes {
		require.NoError(t, cluster.Kill(t.Context(), volume))
	}
	report := waitForStatus(t, cluster, func(report statusReport) bool {
		return strings.Contains(strings.Join(report.Problems, "\n"), "and at least 9 more")
	})
	require.Equal(t, "short of volumes", report.Sites[0]["state"])
	require.Nil(t, report.Sites[0]["stored_bytes"])
	require.Contains(t, report.Problems, strings.Join(volumes, ", ")+" are unreachable")

	for _, volume := range volumes {
		require.NoError(t, cluster.Start(t.Context(), volume))
	}
	waitUntilHealthy(t, cluster.ConfigPath())
}

func TestAlertsUseExportedMetricsAndIgnoreSiteDurability(t *testing.T) {
	t.Parallel()
	cluster, pageAddress := startMonitoredCluster(t)
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "name: scratch, match: /scratch/**, durability: site"))
	cluster.WriteFiles(t, "lon", "scratch", frameSize)
	report := waitForStatus(t, cluster, func(report statusReport) bool { return report.Alignment.Unprotected.Files == 1 })
	site, err := cluster.Config().FindSite(report.Alignment.Site)
	require.NoError(t, err)
	_, monitorMetrics := fetchPage(t, pageAddress+"metrics", "")
	pages := []string{monitorMetrics}
	for _, node := range site.Nodes {
		_, nodeMetrics := fetchPage(t, "http://"+node.MetricsAddress+"/metrics", "")
		pages = append(pages, nodeMetrics)
		if node.Role == config.RoleMeta {
			require.Contains(t, nodeMetrics, "\nshotfs_placement_unprotected_bytes 0\n")
			require.Regexp(t, `\nshotfs_raft_disk_capacity_bytes [1-9]`, nodeMetrics)
		}
	}
	metrics := strings.Join(pages, "")
	require.Contains(t, metrics, fmt.Sprintf("shotfs_placement_site_durability_bytes %d\n", frameSize))
	alerts, err := os.ReadFile("../../packaging/alerts.yaml")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile(`shotfs_\w+`).FindAllString(string(alerts), -1) {
		require.True(t, strings.HasPrefix(name, "shotfs_canary_") || strings.Contains(metrics, "\n"+name), "no process exports %s", name)
	}
}

func TestMountLogsThatItsCertificateExpired(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")})
	mounts, err := cluster.FindProcesses("lon-mount-1")
	require.NoError(t, err)
	cluster.Run(t, "cert", "issue", "lon-mount-1", "--validity", "8s")
	waitForText(t, func() string { return mounts[0].ReadLogTail(100) }, "expired at", "shotfs cert issue lon-mount-1")

	cluster.Run(t, "cert", "issue", "lon-mount-1")
	require.Regexp(t, `lon-mount-1 +mount +lon +\S+Z +expired.*\nlon-mount-1 .* valid, renewed.*\nlon-mount-1 .* valid `, cluster.Run(t, "cert", "list"))
	harness.WaitUntil(t, func() error { return os.WriteFile(filepath.Join(cluster.GetPath("lon"), "renewed"), nil, 0o644) })
}
