package faults_test

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestFramesSavedAroundSlowAndKilledVolumesAreWholeAtEachSite(t *testing.T) {
	const writerCount, framesPerWriter, frameSize = 3, 4, 5_000_000
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")
	topology.MetaCount, topology.VolumeCount = 1, 7
	c := startCluster(t, devcluster.Options{Topology: topology}, "match: /**, exclude_from: [bucket]")
	files := c.WriteFiles(t, "lon", "shot", frameSize)
	require.NoError(t, errors.Join(c.Slow(t.Context(), "lon-volume-1", 0.05), c.Slow(t.Context(), "van-volume-1", 0.05)))
	var writers errgroup.Group
	closes := make(chan struct{}, writerCount*framesPerWriter)
	for writer := range writerCount {
		frames := harness.Contents{}
		for frame := range framesPerWriter {
			path := fmt.Sprintf("shot/beauty.%d.%d.exr", writer, frame)
			frames[path] = coretest.GenerateData(frameSize)
			files[path] = frames[path]
		}
		writers.Go(func() (err error) {
			for path, data := range frames {
				err = errors.Join(err, os.WriteFile(c.GetPath("lon", path), data, 0o644))
				closes <- struct{}{}
			}
			return err
		})
	}
	<-closes
	c.applyAction(c.Kill, "lon-volume-2", "van-volume-2")
	require.NoError(t, writers.Wait())

	c.applyAction(c.Resume, "lon-volume-1", "van-volume-1")
	c.syncSites()
	c.clearMountCache("lon")
	c.cutLink("lon", "van")
	c.requireContents("lon", files)
	c.requireContents("van", files)
}
