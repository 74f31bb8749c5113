package faults_test

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// Each version of the frame has another size. The records between the last two keep van in the state with the deleted one for seconds.
// Before that, van stays inside the exclusion for as long as lon is down, and reads a file from it.
func TestVersionsWrittenDuringACutAreDeletedAndNeverShown(t *testing.T) {
	const recordCount, recordSize = 100, 40 << 10
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van", "mum")
	topology.Bandwidth, topology.MetaCount = 1<<20, 1
	c := startCluster(t, devcluster.Options{Topology: topology}, "match: /**, keep_versions: 0")
	stores := append(c.listVolumes("lon", "van", "mum"), config.BucketName)
	before := c.WriteFiles(t, "lon", "shot", frameSize)
	c.syncSites()
	c.cutLink("van", devcluster.Others)
	leaders, err := c.FindProcesses("lon-meta-1")
	require.NoError(t, err)
	harness.WaitUntil(t, func() error {
		if !strings.Contains(leaders[0].ReadLogTail(1000), "excluded_sites") {
			return errors.New("lon has not excluded van")
		}
		return nil
	})

	kept := c.WriteFiles(t, "lon", "kept", frameSize)
	deleted := c.WriteFiles(t, "lon", "shot", frameSize+1)
	for range recordCount {
		require.NoError(t, syscall.Setxattr(c.GetPath("lon", "shot"), "user.data", coretest.GenerateData(recordSize), 0))
	}
	current := c.WriteFiles(t, "lon", "shot", frameSize+2)
	c.waitForDeletion(deleted, stores...)
	require.NotEmpty(t, c.SearchDisks(t, before, stores...), "van still shows this version")

	require.NoError(t, c.Pause(t.Context(), "lon-meta-1"))
	require.NoError(t, c.Heal(t.Context()))
	harness.WaitUntil(t, func() error {
		_, err := os.Stat(c.GetPath("van", "kept/0.exr"))
		if !errors.Is(err, os.ErrNotExist) {
			require.NoError(t, err)
		}
		return err
	})
	c.requireContents("van", kept)
	harness.WaitUntil(t, func() error {
		info, err := os.Stat(c.GetPath("van", "shot/0.exr"))
		if err != nil {
			require.ErrorIs(t, err, syscall.EIO)
			return err
		}
		require.NotEqualValues(t, frameSize+1, info.Size(), "van shows the deleted version")
		if info.Size() == frameSize {
			return errors.New("van shows the version from before the cut")
		}
		return nil
	})
	c.requireContents("van", current)
	require.NoError(t, c.Resume(t.Context(), "lon-meta-1"))
	c.waitForDeletion(before, stores...)
}
