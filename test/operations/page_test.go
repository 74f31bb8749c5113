package operations

import (
	"html"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const markupName = "<img src=x onerror=alert(1)><script>&.exr"

func fetchPage(t *testing.T, address, host string) (statusCode int, body string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, nil)
	require.NoError(t, err)
	request.Host = host
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func waitForPageText(t *testing.T, address string, expected ...string) {
	t.Helper()
	waitForText(t, func() string {
		_, body := fetchPage(t, address, "")
		return body
	}, expected...)
}

// failSave makes a save fail at lon, from a client whose own configuration has a short save_timeout.
func failSave(t *testing.T, cluster *harness.Cluster, name string) {
	t.Helper()
	configuration, configPath := *cluster.Config(), filepath.Join(t.TempDir(), "shotfs.yaml")
	configuration.SaveTimeout = config.Duration(100 * time.Millisecond)
	require.NoError(t, config.WriteYAML(configPath, configuration, 0o600))
	writer := connectClient(t, client.Options{ConfigPath: configPath, Certificate: "lon-client", CacheDirectory: t.TempDir()})
	require.NoError(t, cluster.Partition(t.Context(), "lon", devcluster.Others))
	require.Error(t, writer.WriteFile(t.Context(), name, generateFrame(), 0o644))
	require.NoError(t, cluster.Heal(t.Context()))
}

func TestStatusPageShowsClusterAndKeepsMarkupAsText(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{
		Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van"), MountCount: devcluster.NoMounts, Monitor: true,
	})
	status, err := cluster.GetStatus(t.Context())
	require.NoError(t, err)
	writer := connectClient(t, client.Options{ConfigPath: cluster.ConfigPath(), Site: "lon"})
	require.NoError(t, writer.MkdirAll(t.Context(), "/.shotfs-canary", 0o755))
	for _, site := range []string{"lon", "van"} {
		cluster.Run(t, "cert", "issue", site+"-canary", "--site", site, "--subtree", "/.shotfs-canary")
		startDaemon(t, nil, "canary", "--config", cluster.ConfigPath(), "--name", site+"-canary")
	}
	policyPath := filepath.Join(t.TempDir(), "policy.yaml")
	require.NoError(t, os.WriteFile(policyPath, []byte("rules: [{name: all-frames, match: /*.exr, place_on: [bucket]}]"), 0o600))
	cluster.Run(t, "policy", "apply", policyPath)
	require.NoError(t, writer.WriteFile(t.Context(), "/"+markupName, generateFrame(), 0o644))
	failSave(t, cluster, "/failed"+markupName)

	address := status.StatusPage + "?path=" + url.QueryEscape("/"+markupName)
	expected := []string{
		"<bdi>/" + html.EscapeString(markupName), "<bdi>/failed" + html.EscapeString(markupName),
		"bucket (place_on)", `"row">all-frames`, `class="latency"`, "van-volume-3", "mounts with failed saves: 1", "</html>",
	}
	waitForPageText(t, address, append(expected, `lon → van<td class="latency"`, `van → lon<td class="latency"`)...)
	waitForPageText(t, status.StatusPage+"?path=/missing", "<bdi>/missing</bdi>", "does not exist")
	waitForPageText(t, status.StatusPage+"metrics", `shotfs_cluster_link_ready{from="lon",to="van"} 1`, "shotfs_cluster_mounts_with_failed_saves 1")
	statusCode, _ := fetchPage(t, address, "other.example")
	require.Equal(t, http.StatusMisdirectedRequest, statusCode)

	browser := openInChromium(t, address)
	browser.waitForRefresh(t)
	browser.waitFor(t, `document.querySelector("#file").textContent.includes(`+strconv.Quote(markupName)+`)`)
	browser.waitFor(t, `document.querySelector("#disconnected").hidden && !document.querySelector("main img, main script")`)
	browser.waitFor(t, `document.documentElement.scrollWidth <= innerWidth`)
}
