package pipeline

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const inputSize = 200_000

type siteLocality struct {
	Name             string
	MissingBytes     *int     `json:"missing_bytes"`
	EstimatedSeconds *float64 `json:"estimated_seconds"`
	Problem          string
}

type localityReport struct {
	Files      int
	Sites      []siteLocality
	Unresolved []struct{ Path, Reason string }
}

func (r localityReport) getSite(name string) (site siteLocality) {
	for _, site = range r.Sites {
		if site.Name == name {
			return site
		}
	}
	return siteLocality{}
}

func (r localityReport) getReasons() map[string]string {
	reasonByPath := map[string]string{}
	for _, problem := range r.Unresolved {
		reasonByPath[problem.Path] = problem.Reason
	}
	return reasonByPath
}

func (s userShell) locatePaths(t *testing.T, paths ...string) (report localityReport) {
	t.Helper()
	command := s.newCommand("shotfs locate --json --files-from -")
	command.Stdin = strings.NewReader(strings.Join(paths, "\n"))
	result := harness.RunCommand(t, command)
	require.NoError(t, json.Unmarshal([]byte(result.Stdout), &report), result.Stderr)
	require.Equal(t, min(len(report.Unresolved), 1), result.ExitCode)
	return report
}

func TestLocateCountsCachedBytesAndNeverAnUnknownSite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /**, durability: site", "match: /secret/**, exclude_from: mum"))
	files := cluster.WriteFiles(t, "lon", "shot", inputSize, inputSize, inputSize, 0)
	cluster.WriteFiles(t, "lon", "secret", inputSize)
	artist := newUserShell(t, cluster, "lon", artistID)

	report := artist.locatePaths(t, "shot", "shot/0.exr")
	require.Equal(t, 4, report.Files)
	require.Equal(t, siteLocality{"lon", new(0), new(0.0), ""}, report.Sites[0])
	require.Equal(t, 3*inputSize, *report.getSite("mum").MissingBytes)
	require.Positive(t, *report.getSite("mum").EstimatedSeconds)

	artist.runScript(t, `printf 'shot/0.exr\nshot/1.exr' | shotfs prefetch --site mum --files-from -`)
	require.Equal(t, inputSize, *artist.locatePaths(t, "shot/#.exr").getSite("mum").MissingBytes)
	artist.runScript(t, "shotfs prefetch --site mum 'shot/%d.exr'")
	require.Equal(t, siteLocality{"mum", new(0), new(0.0), ""}, artist.locatePaths(t, "shot").getSite("mum"))

	excluded := artist.locatePaths(t, "shot", "secret").Sites[2]
	require.Equal(t, siteLocality{"mum", new(inputSize), nil, "a residency rule excludes the site from some of the files"}, excluded)
	require.Contains(t, harness.RunCommand(t, artist.newCommand("shotfs prefetch --site mum shot secret")).Stdout, "/secret/0.exr: a residency rule")

	require.NoError(t, cluster.Partition(t.Context(), "mum", devcluster.Others))
	unknown := artist.locatePaths(t, "shot").Sites[2]
	require.NotEmpty(t, unknown.Problem)
	require.Equal(t, siteLocality{Name: "mum", Problem: unknown.Problem}, unknown)
	require.NoError(t, cluster.CheckContents("mum", files))

	for _, volume := range []string{"lon-volume-1", "lon-volume-2", "lon-volume-3"} {
		require.NoError(t, cluster.Kill(t.Context(), volume))
	}
	require.Equal(t, siteLocality{Name: "lon", Problem: "no volume of the site answers"}, artist.locatePaths(t, "shot").getSite("lon"))
}

func TestListsAreResolvedAsTheKernelWould(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	root, artist := newUserShell(t, cluster, "lon", 0), newUserShell(t, cluster, "lon", artistID)
	alias := filepath.Join(cluster.Directory(), "shows")
	require.NoError(t, os.Symlink(cluster.GetPath("lon", "shows"), alias))
	root.runScript(t, `mkdir -p shows/v1 shows/private shows/unlisted; cd shows
		touch v1/a.1001.exr v1/a.1002.exr v1/a.1002.exr.tmp v1/tile.1011.tx 'v1/b.####.exr' v1/b.1001.exr private/file unlisted/a.1
		chmod 700 private; chmod 711 unlisted
		ln -s v1 latest; ln -s ../shows/latest/a.1001.exr relative; ln -s `+alias+`/v1 absolute
		ln -s loop loop; ln -s /etc outside; ln -s ../.. above; ln -s private/file hidden`)

	for localPath, fileCount := range map[string]int{
		"shows/v1/": 6, "shows/latest/a.####.exr": 2, "shows/v1/a.$F4.exr": 2, "shows/v1/tile.<UDIM>.tx": 1, "shows/v1/b.####.exr": 1, "shows/relative": 1,
		"shows/absolute/a.%04d.exr": 2, alias + "/v1/a.1001.exr": 1, "shows/latest/../unlisted/./a.1": 1, cluster.GetPath("van", "shows/v1"): 6,
	} {
		root.runScript(t, "shotfs sync "+cluster.GetPath("van"))
		report := artist.locatePaths(t, localPath)
		require.Empty(t, report.Unresolved, localPath)
		require.Equal(t, fileCount, report.Files, localPath)
	}

	const isOutside, isDenied = "not inside a mount of this cluster", "permission denied"
	expected := map[string]string{
		"shows/absent": "no such file or directory", "/absent/file": "no such file or directory", "shows/v1/c.####.exr": "no file matches the pattern",
		"shows/relative/file": "not a directory", "shows/loop": "too many levels of symbolic links", "shows/" + strings.Repeat("n", 300): "file name too long",
		"shows/outside": isOutside, "shows/above": isOutside, "/etc": isOutside, "shows/.snapshots/daily": "a snapshot cannot be located or prefetched",
		"shows/private": isDenied, "shows/private/file": isDenied, "shows/private/absent": isDenied, "shows/hidden": isDenied, "shows/unlisted/a.#": isDenied,
	}
	paths := []string{"shows/relative"}
	for localPath := range expected {
		paths = append(paths, localPath)
	}
	report := artist.locatePaths(t, paths...)
	require.Equal(t, expected, report.getReasons())
	require.Equal(t, 1, report.Files)

	const pinFrames = "shotfs prefetch --pin 1h 'shows/v1/a.####.exr'"
	require.Contains(t, harness.RunCommand(t, artist.newCommand(pinFrames)).Stdout, isDenied)
	require.NotContains(t, cluster.Run(t, "policy", "status"), "a.1002.exr")
	root.runScript(t, pinFrames)
	require.Contains(t, cluster.Run(t, "policy", "status"), "a.1002.exr")

	require.Equal(t, 2, harness.RunCommand(t, artist.newCommand("shotfs locate /etc")).ExitCode)
}
