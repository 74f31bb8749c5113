package bucket_test

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

var (
	tinyFileCount = flag.Int("tiny-files", 1_000_000, "number of files of 64 bytes in BenchmarkArchive")
	frameCount    = flag.Int("frames", 200, "number of files of 13 MB in BenchmarkArchive")
	ownerCount    = flag.Int("owners", 1, "number of sites that write, own and archive a part of the show in BenchmarkArchive")
)

// createShow writes one directory of files at each of ownerSites, and copies it there until the show has fileCount.
func createShow(b *testing.B, c *harness.Cluster, ownerSites []string, fileCount, size int) {
	const maxDirectorySize = 1000
	directoryCount := max(1, fileCount/maxDirectorySize)
	ownerSites = ownerSites[:min(len(ownerSites), directoryCount)]
	require.NoError(b, os.Mkdir(c.GetPath("lon", "show"), 0o755))
	var writes, copies errgroup.Group
	writes.SetLimit(32 * len(ownerSites))
	copies.SetLimit(8 * len(ownerSites))
	for _, site := range ownerSites {
		c.Run(b, "sync", c.GetPath(site, "."))
		require.NoError(b, os.MkdirAll(c.GetPath(site, "show/"+site+"/0"), 0o755))
	}
	for index := range min(fileCount, maxDirectorySize) {
		for _, site := range ownerSites {
			writes.Go(func() error {
				return os.WriteFile(c.GetPath(site, fmt.Sprintf("show/%s/0/%d.exr", site, index)), coretest.GenerateData(size), 0o644)
			})
		}
	}
	require.NoError(b, writes.Wait())
	for index := len(ownerSites); index < directoryCount; index++ {
		site := ownerSites[index%len(ownerSites)]
		copies.Go(c.NewCommand(b, "cp", c.GetPath(site, "show/"+site+"/0"), c.GetPath(site, fmt.Sprintf("show/%s/%d", site, index))).Run)
	}
	require.NoError(b, copies.Wait())
	c.Run(b, "sync", c.GetPath("lon", "show"))
}

// BenchmarkArchive logs how long a show takes to move to the bucket and back, on six sites.
func BenchmarkArchive(b *testing.B) {
	for name, show := range map[string]struct{ fileCount, size int }{"frames": {*frameCount, 13_000_000}, "tiny": {*tinyFileCount, 64}} {
		b.Run(name, func(b *testing.B) {
			topology := devcluster.NewSixSiteTopology()
			topology.MetaCount = 1
			c := harness.StartCluster(b, devcluster.Options{Topology: topology, Configure: declareMultiSite})
			measure := func(phase string, run func()) {
				startTime := time.Now()
				run()
				seconds, count := time.Since(startTime).Seconds(), float64(show.fileCount)
				fmt.Printf("%s %s: %.2f s, %.0f files/s, %.1f MB/s\n", name, phase, seconds, count/seconds, count*float64(show.size)/seconds/1e6)
			}
			measurePolicy := func(phase string, rules ...string) {
				measure(phase, func() {
					c.Run(b, "policy", "apply", harness.WritePolicy(b, rules...))
					startTime := time.Now()
					// Unlike `wait`, the totals need no scan, whose pauses would be part of the result.
					for isRecall := len(rules) > 1; ; time.Sleep(500 * time.Millisecond) {
						var report diskUsage
						c.RunJSON(b, &report, "du", c.GetPath("lon", "show"))
						if testing.Verbose() {
							fmt.Printf("%s after %.0f s: %d files archived\n", phase, time.Since(startTime).Seconds(), report.Archived.Files)
						}
						if isRecall && report.Archived.Bytes == 0 || !isRecall && report.Archived.Bytes == show.fileCount*show.size {
							return
						}
					}
				})
			}
			measure("create", func() { createShow(b, c, topology.Sites[:*ownerCount], show.fileCount, show.size) })
			measure("plan", func() { c.Run(b, "policy", "plan", harness.WritePolicy(b, archiveRule)) })
			measurePolicy("archive", archiveRule)
			measure("du", func() { c.Run(b, "du", c.GetPath("lon", "show")) })
			measure("read one file at van", func() {
				_, err := os.ReadFile(c.GetPath("van", "show/lon/0/0.exr"))
				require.NoError(b, err)
			})
			measurePolicy("recall to mtl", archiveRule, "match: /show/**, place_on: mtl")
		})
	}
}
