package pipeline

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// importInputs saves files at lon in directories of 100, and returns the path of their shuffled list.
func importInputs(b *testing.B, cluster *harness.Cluster, name string, fileCount, fileSize int) string {
	source, paths := b.TempDir(), make([]string, fileCount)
	for index, position := range rand.Perm(fileCount) {
		relativePath := fmt.Sprintf("seq%02d/sh%05d/render/v001/beauty.%d.exr", index/5000, index/100, 1001+index%100)
		require.NoError(b, os.MkdirAll(filepath.Join(source, filepath.Dir(relativePath)), 0o755))
		require.NoError(b, os.WriteFile(filepath.Join(source, relativePath), coretest.GenerateData(fileSize), 0o644))
		paths[position] = cluster.GetPath("lon", name, relativePath)
	}
	cluster.Run(b, "import", source, cluster.GetPath("lon", name))
	require.NoError(b, os.RemoveAll(source))
	listPath := filepath.Join(b.TempDir(), "inputs.txt")
	require.NoError(b, os.WriteFile(listPath, []byte(strings.Join(paths, "\n")), 0o644))
	return listPath
}

// BenchmarkInputLists prints the times of locate for $SHOTFS_BENCH_FILES small files (default 100,000), and the estimated and
// actual times of prefetches to the most distant of six sites. Only lon holds the files. Run it with -benchtime 1x.
func BenchmarkInputLists(b *testing.B) {
	fileCount, err := strconv.Atoi(cmp.Or(os.Getenv("SHOTFS_BENCH_FILES"), "100000"))
	require.NoError(b, err)
	cluster := harness.StartCluster(b, devcluster.Options{Topology: devcluster.NewSixSiteTopology()})
	cluster.Run(b, "policy", "apply", harness.WritePolicy(b, "match: /**, durability: site"))
	locate := func(listPath string) (report localityReport) {
		cluster.RunJSON(b, &report, "locate", "--files-from", listPath)
		require.NotNil(b, report.Sites[len(report.Sites)-1].EstimatedSeconds)
		return report
	}
	reportTime := func(unit string, run func()) {
		startTime := time.Now()
		run()
		b.ReportMetric(time.Since(startTime).Seconds(), unit)
	}
	listPath := importInputs(b, cluster, "many", fileCount, 1000)
	for _, unit := range []string{"s/first-locate", "s/second-locate", "s/third-locate"} {
		reportTime(unit, func() { require.Equal(b, fileCount, locate(listPath).Files) })
	}
	for _, shape := range []struct{ fileCount, fileSize int }{{100, 13_000_000}, {100, 250_000}, {10_000, 20_000}} {
		name := fmt.Sprintf("%dx%d", shape.fileCount, shape.fileSize)
		listPath := importInputs(b, cluster, name, shape.fileCount, shape.fileSize)
		reportTime("s/locate-"+name, func() { b.ReportMetric(*locate(listPath).getSite("sel").EstimatedSeconds, "s/estimate-"+name) })
		reportTime("s/prefetch-"+name, func() { cluster.Run(b, "prefetch", "--site", "sel", "--files-from", listPath) })
		require.Zero(b, *locate(listPath).getSite("sel").MissingBytes)
	}
}
