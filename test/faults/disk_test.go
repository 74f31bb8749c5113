package faults_test

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devcluster/faultydisk"
	"github.com/tallowmere/shotfs/test/harness"
)

// attachDisks restarts nodes on disks whose faults the test controls.
func (c cluster) attachDisks(names ...string) (disks []*faultydisk.Disk) {
	for _, name := range names {
		c.applyAction(c.Stop, name)
		processes, err := c.FindProcesses(name)
		require.NoError(c.t, err)
		disk, err := faultydisk.Attach(processes[0].DataDirectory)
		require.NoError(c.t, err)
		c.t.Cleanup(func() { require.NoError(c.t, errors.Join(c.Kill(context.Background(), name), disk.Detach())) })
		c.applyAction(c.Start, name)
		require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
		disks = append(disks, disk)
	}
	return disks
}

func TestSiteThatLostBothCopiesRepairsThemWithoutARead(t *testing.T) {
	for name, restarted := range map[string][]string{"volumes return empty": {"lon-volume-1", "lon-volume-2"}, "volumes stay down": nil} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{Topology: devcluster.Topology{VolumeCount: 4}})
			files := c.WriteFiles(t, "lon", "shot", slices.Repeat([]int{70 << 10}, 100)...)
			lost := maps.Clone(files) // It is computed first, because a repair could overtake the search.
			for path := range c.SearchDisks(t, files, "lon-volume-3", "lon-volume-4") {
				delete(lost, path)
			}
			require.NotEmpty(t, lost)
			c.destroyDisks("lon-volume-1", "lon-volume-2")
			c.applyAction(c.Start, restarted...)
			c.waitForCopies(lost, 2, c.listVolumes("lon")...)
			c.clearMountCache("lon")
			c.cutLink("lon", devcluster.Others)
			c.requireContents("lon", files)
		})
	}
}

func TestCopiesOfALostVolumeAreReplaced(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	files := c.WriteFiles(t, "lon", "shot", shotSizes...)
	c.destroyDisks("lon-volume-1")
	c.applyAction(c.Start, "lon-volume-1")
	c.waitForCopies(files, 2, c.listVolumes("lon")...)

	c.destroyDisks("lon-volume-2")
	c.Run(t, "node", "remove", "--force", "lon-volume-2")
	c.waitForCopies(files, 2, "lon-volume-1", "lon-volume-3")
	c.Run(t, "fsck")
}

func TestFsckReplacesObjectsThatTheBucketLost(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /**, place_on: bucket")
	files := c.WriteFiles(t, "lon", "shot", frameSize, frameSize)
	c.waitForAlignment("lon")
	for _, objectPath := range c.SearchDisks(t, files, "bucket")["shot/0.exr"] {
		require.NoError(t, os.Remove(objectPath))
	}
	require.Contains(t, harness.RunCommand(t, c.NewCommand(t, "fsck")).Stdout, "/shot/0.exr")
	c.waitForCopies(files, 1, "bucket")
	c.Run(t, "fsck")
}

func TestRetryLoop(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /damaged/**, durability: site")
	c.WriteFiles(t, "lon", "damaged", frameSize)
	c.destroyDisks(c.listVolumes("lon")...)
	c.applyAction(c.Start, "lon")
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /**, place_on: van"))
	files := c.WriteFiles(t, "lon", "damaged/intact", slices.Repeat([]int{70 << 10}, 100)...)
	c.Run(t, "wait", c.GetPath("van", "damaged/intact"), "--timeout", harness.WaitTimeout.String())

	require.Contains(t, c.Run(t, "policy", "status"), "/damaged/0.exr")
	c.assertFailure("read", failureBound, c.newRead("van", "damaged/0.exr"))
	c.cutLink("van", devcluster.Others)
	c.requireContents("van", files)
}

func TestDiskFull(t *testing.T) {
	// Meta nodes refuse changes while their disks still have a reserve.
	for role, setFull := range map[string]func(*faultydisk.Disk, bool){"volume": (*faultydisk.Disk).SetFull, "meta": (*faultydisk.Disk).SetNearlyFull} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, devcluster.Options{MountCount: 2})
			disks := c.attachDisks("lon-"+role+"-1", "lon-"+role+"-2", "lon-"+role+"-3")
			files := c.WriteFiles(t, "lon", "shot", frameSize)
			content := coretest.GenerateData(frameSize)
			saveFile := func(path string) error {
				return os.WriteFile(filepath.Join(c.GetMountPoint("lon", 2), path), content, 0o644)
			}
			for _, disk := range disks {
				setFull(disk, true)
			}
			require.Eventually(t, func() bool { return errors.Is(saveFile("probe"), syscall.ENOSPC) }, harness.WaitTimeout, time.Millisecond)
			leader, err := c.FindLeader(t.Context(), "lon")
			require.NoError(t, err)
			c.applyAction(c.Kill, leader)
			require.ErrorIs(t, saveFile("shot/new.exr"), syscall.ENOSPC)
			require.ErrorIs(t, saveFile("shot/0.exr"), syscall.ENOSPC)
			require.NoFileExists(t, c.GetPath("lon", "shot/new.exr"))
			c.requireContents("lon", files)

			for _, disk := range disks {
				setFull(disk, false)
			}
			harness.WaitUntil(t, func() error { return saveFile("shot/0.exr") })
			require.NoError(t, saveFile("shot/new.exr"))
			c.requireDelivery(harness.Contents{"shot/0.exr": content, "shot/new.exr": content}, "lon", "van")
		})
	}
}

func TestLeaderOutlivesADiskThatFillsAtOnce(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	names := []string{"lon-meta-1", "lon-meta-2", "lon-meta-3"}
	disks := c.attachDisks(names...)
	leader, err := c.FindLeader(t.Context(), "lon")
	require.NoError(t, err)
	leaderIndex := slices.Index(names, leader)
	disks[leaderIndex].SetFull(true)
	c.requireDelivery(c.WriteFiles(t, "lon", "full", shotSizes...), "van")

	disks[leaderIndex].SetFull(false)
	c.applyAction(c.WaitUntilSiteReady, "lon")
	c.applyAction(c.Kill, names[(leaderIndex+1)%len(names)]) // Every quorum now includes the former leader.
	c.requireDelivery(c.WriteFiles(t, "lon", "freed", frameSize), "van")
}

func TestSavesAvoidAStalledVolumeDisk(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	disk := c.attachDisks("lon-volume-1")[0]
	disk.SetSyncDelay(failureBound)
	defer disk.SetSyncDelay(0)
	startTime := time.Now()
	files := c.WriteFiles(t, "lon", "shot", shotSizes[:8]...)
	require.Less(t, time.Since(startTime), failureBound, "a save waited for the stalled disk")
	c.waitForCopies(files, 2, "lon-volume-2", "lon-volume-3")
}
