package placement_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const distantRoundTrip = 80 * time.Millisecond

// newTransitOptions puts the transit site "near" 4 ms from lon.
func newTransitOptions() devcluster.Options {
	topology := devcluster.NewUniformTopology(distantRoundTrip, "lon", "van", "near")
	topology.RoundTripMilliseconds["lon"]["near"] = 4
	return devcluster.Options{Topology: topology, Configure: func(cluster *config.Cluster) { cluster.Sites[2].TransitFor = "lon" }}
}

func TestTransitSiteHoldsSecondCopiesUntilTheLongLinksReturn(t *testing.T) {
	t.Parallel()
	c := startCluster(t, newTransitOptions())
	c.writeFiles("lon", "earlier", frameSize)
	c.waitForAlignment("earlier")
	longLinks := [][2]string{{"lon", "van"}, {"lon", config.BucketName}, {"near", "van"}, {"near", config.BucketName}}
	for _, link := range longLinks {
		require.NoError(t, c.Partition(t.Context(), link[0], link[1]))
	}
	superseded := c.writeFiles("lon", "shot", frameSize)
	files := c.writeFiles("lon", "shot", frameSize, largeSize)
	c.requireInstances("shot/1.exr", "lon", "near")
	require.Len(t, c.SearchDisks(t, files, "near"), len(files))

	for _, link := range longLinks {
		require.NoError(t, c.Reconnect(t.Context(), link[0], link[1]))
	}
	harness.WaitUntil(t, func() error {
		remaining := []map[string][]string{c.SearchDisks(t, files, "near"), c.SearchDisks(t, superseded, "near")}
		if slices.ContainsFunc(remaining, func(matches map[string][]string) bool { return len(matches) > 0 }) {
			return fmt.Errorf("the transit site still has %v", remaining)
		}
		return nil
	})
	require.NoError(t, c.Kill(t.Context(), "lon"))
	c.requireContents("van", files)
}

func BenchmarkSerialSaveAndRename(b *testing.B) {
	for name, options := range map[string]devcluster.Options{
		"transit": newTransitOptions(), "distant": {Topology: devcluster.NewUniformTopology(distantRoundTrip, "lon", "van")},
	} {
		b.Run(name, func(b *testing.B) {
			c := harness.StartCluster(b, options)
			c.WriteFiles(b, "lon", "shot", frameSize)
			var saves, renames []time.Duration
			for b.Loop() {
				path, data, startTime := c.GetPath("lon", fmt.Sprint("shot/frame", len(saves))), coretest.GenerateData(frameSize), time.Now()
				require.NoError(b, os.WriteFile(path, data, 0o644))
				saveTime := time.Now()
				require.NoError(b, os.Rename(path, path+".exr"))
				saves, renames = append(saves, saveTime.Sub(startTime)), append(renames, time.Since(saveTime))
			}
			for unit, durations := range map[string][]time.Duration{"median-ms/save": saves, "median-ms/rename": renames} {
				slices.Sort(durations)
				b.ReportMetric(durations[len(durations)/2].Seconds()*1000, unit)
			}
		})
	}
}
