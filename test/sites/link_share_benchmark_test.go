package sites

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const (
	sharedLinkBandwidth = 25_000_000 // Bytes per second.
	sharedFrameSize     = 13_000_000
)

// show is a set of frames, which threadCount threads on the mounts from firstMount to lastMount process.
type show struct {
	name                    string
	frameCount, threadCount int
	firstMount, lastMount   int
}

func (s show) processFrames(ctx context.Context, c *harness.Cluster, site string, process func(path string) error) error {
	var threads errgroup.Group
	threads.SetLimit(s.threadCount)
	for frame := 0; frame < s.frameCount && ctx.Err() == nil; frame++ {
		mountPoint := c.GetMountPoint(site, s.firstMount+frame%(s.lastMount-s.firstMount+1))
		threads.Go(func() error { return process(filepath.Join(mountPoint, "shows", s.name, fmt.Sprintf("%d.exr", frame))) })
	}
	return threads.Wait()
}

func writeFrame(path string) error {
	return os.WriteFile(path, coretest.GenerateData(sharedFrameSize), 0o644)
}

func readFrame(path string) error {
	_, err := os.ReadFile(path)
	return err
}

// BenchmarkLinkShare reports the share of a link that a show gets while the burst of another fills it. A fair one is 46%.
func BenchmarkLinkShare(b *testing.B) {
	burst, other := show{"burst", 64, 32, 1, 3}, show{"other", 8, 4, 4, 4}
	for _, transfer := range []string{"saves", "stripe_saves", "reads", "presync"} {
		b.Run(transfer, func(b *testing.B) {
			topology := devcluster.NewUniformTopology(80*time.Millisecond, "lon", "van")
			topology.Bandwidth, topology.MetaCount = config.Rate(sharedLinkBandwidth), 1
			if transfer == "stripe_saves" {
				topology.VolumeCount = 10
			}
			c := harness.StartCluster(b, devcluster.Options{Topology: topology, MountCount: other.lastMount, Configure: devcluster.RemoveBucket})
			site, process, rules := "lon", writeFrame, []string{"match: /shows/**, durability: site"}
			for _, created := range []show{burst, other} {
				require.NoError(b, os.MkdirAll(c.GetPath("lon", "shows", created.name), 0o755))
				if transfer == "reads" || transfer == "presync" {
					c.Run(b, "policy", "apply", harness.WritePolicy(b, rules...))
					require.NoError(b, created.processFrames(b.Context(), c, "lon", writeFrame))
					site, process = "van", readFrame
				}
			}
			c.Run(b, "sync", c.GetPath("van"))
			ctx, cancel := context.WithCancel(b.Context())
			defer cancel()
			var background errgroup.Group
			placeShow := func(placed show) {
				rules = append(rules, fmt.Sprintf("match: /shows/%s/**, place_on: van", placed.name))
				c.Run(b, "policy", "apply", harness.WritePolicy(b, rules...))
			}
			if transfer == "presync" {
				placeShow(burst)
			} else {
				background.Go(func() error { return burst.processFrames(ctx, c, site, process) })
			}
			time.Sleep(3 * time.Second) // The burst fills every queue.
			startTime := time.Now()
			if transfer == "presync" {
				placeShow(other)
				c.Run(b, "wait", c.GetPath("van", "shows", other.name))
			} else {
				require.NoError(b, other.processFrames(ctx, c, site, process))
			}
			seconds := time.Since(startTime).Seconds()
			b.ReportMetric(seconds, "s")
			b.ReportMetric(100*float64(other.frameCount*sharedFrameSize)/seconds/sharedLinkBandwidth, "%link")
			cancel()
			require.NoError(b, background.Wait())
		})
	}
}
