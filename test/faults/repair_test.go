package faults_test

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func shortenRepairDelay(cluster *config.Cluster) {
	cluster.RepairDelay = config.Duration(10 * time.Second)
}

func TestCopiesOfASilentVolumeAreReplacedWithoutAnOperator(t *testing.T) {
	c := startCluster(t, devcluster.Options{Configure: shortenRepairDelay})
	lonFiles, vanFiles := c.WriteFiles(t, "lon", "lon", shotSizes...), c.WriteFiles(t, "van", "van", shotSizes...)
	c.applyAction(c.Kill, "lon-volume-1")
	c.applyAction(c.Pause, "van-volume-1")
	c.waitForCopies(lonFiles, 2, "lon-volume-2", "lon-volume-3")
	c.waitForCopies(vanFiles, 2, "van-volume-2", "van-volume-3")
}

func TestInstancesOfASilentLocationAreReplacedWithoutAnOperator(t *testing.T) {
	for name, failure := range map[string]struct {
		location  string
		processes []string
	}{
		"site":                                   {"van", []string{"van"}},
		"bucket":                                 {"bucket", []string{"bucket"}},
		"volumes of a site whose meta nodes run": {"van", []string{"van-volume-1", "van-volume-2", "van-volume-3"}},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{Configure: shortenRepairDelay}, "match: /**, place_on: [lon, "+failure.location+"]")
			files := c.WriteFiles(t, "lon", "shot", shotSizes...)
			c.waitForAlignment("lon")
			others := slices.DeleteFunc([]string{"van", "mum", "bucket"}, func(name string) bool { return name == failure.location })
			c.waitForDeletion(files, others...)
			c.destroyDisks(failure.processes...)
			c.waitForCopies(files, 1, others...)
			c.destroyDisks(c.listVolumes("lon")...)
			harness.WaitUntil(t, func() error { return c.CheckContents("mum", files) })
		})
	}
}

func TestAuditReplacesObjectsThatTheBucketLost(t *testing.T) {
	c := startCluster(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.AuditInterval = config.Duration(10 * time.Second) }},
		"match: /**, place_on: bucket")
	files := c.WriteFiles(t, "lon", "shot", frameSize, frameSize)
	c.waitForAlignment("lon")
	for _, objectPath := range c.SearchDisks(t, files, "bucket")["shot/0.exr"] {
		require.NoError(t, os.Remove(objectPath))
	}
	c.waitForCopies(files, 1, "bucket")
	c.Run(t, "fsck")
}
