package faults_test

import (
	"maps"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestCutOffSiteServesWhatItHoldsAndFailsInBoundedTime(t *testing.T) {
	const saveTimeout = 8 * time.Second
	c := startCluster(t, devcluster.Options{Configure: func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(saveTimeout) }},
		"match: [/remote/**, /cached/**], place_on: van", "match: /presynced/**, place_on: mum", "match: /own/scratch/**, durability: site")
	held := c.WriteFiles(t, "mum", "own", smallSize, frameSize, largeSize)
	maps.Copy(held, c.WriteFiles(t, "lon", "presynced", smallSize, largeSize))
	cached, remote := c.WriteFiles(t, "lon", "cached", frameSize), c.WriteFiles(t, "lon", "remote", frameSize, largeSize)
	maps.Copy(held, cached)
	c.waitForAlignment("lon")
	c.syncSites()
	c.requireContents("mum", cached)
	c.clearMountCache("mum")

	// Each is in another directory, because the kernel serializes the changes to one.
	remoteOperations := map[string]func() error{
		"small fetch":      c.newRead("mum", "remote/0.exr"),
		"large fetch":      c.newRead("mum", "remote/1.exr"),
		"forwarded mkdir":  func() error { return os.Mkdir(c.GetPath("mum", "cached/new"), 0o755) },
		"forwarded chmod":  func() error { return os.Chmod(c.GetPath("mum", "presynced/0.exr"), 0o600) },
		"forwarded rename": func() error { return os.Rename(c.GetPath("mum", "renamed/0.exr"), c.GetPath("mum", "renamed/new")) },
	}
	c.requireDelivery(c.WriteFiles(t, "lon", "renamed", smallSize), "mum")
	checkOutage := func(phase string) {
		startTime := time.Now()
		c.requireContents("mum", held)
		require.Less(t, time.Since(startTime), visibilityBound, "reads of held files must not wait for another site")
		var operations sync.WaitGroup
		for name, operation := range remoteOperations {
			operations.Go(func() { c.assertFailure(phase+": "+name, failureBound, operation) })
		}
		for name, size := range map[string]int{phase + "-inline": smallSize, phase + "-frame": frameSize, phase + "-large": largeSize} {
			file, err := os.Create(c.GetPath("mum", "own", name))
			require.NoError(t, err)
			_, err = file.Write(coretest.GenerateData(size))
			require.NoError(t, err)
			operations.Go(func() { c.assertFailure("close of "+name, saveTimeout, file.Close) })
		}
		c.requireDelivery(c.WriteFiles(t, "van", phase, smallSize, frameSize), "lon")
		operations.Wait()
		for name, operation := range remoteOperations {
			c.assertFailure(phase+", outage known: "+name, knownOutageBound, operation)
		}
		unsaved, err := os.Create(c.GetPath("mum", "own", phase+".tmp"))
		require.NoError(t, err)
		c.assertFailure("rename of an unsaved file", knownOutageBound, func() error { return os.Rename(unsaved.Name(), unsaved.Name()+".json") })
		require.Error(t, unsaved.Close())
		maps.Copy(held, c.WriteFiles(t, "mum", "own/scratch/"+phase, frameSize))
		c.requireContents("mum", held)
	}
	c.cutLink("mum", devcluster.Others)
	checkOutage("cut")
	c.applyAction(c.Kill, "mum")
	c.applyAction(c.Start, "mum")
	checkOutage("restarted")
	require.NoFileExists(t, c.GetPath("lon", "own/cut-frame"))

	require.NoError(t, c.Heal(t.Context()))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.syncSites()
	harness.WaitUntil(t, func() error { return c.CheckContents("mum", remote) })
	harness.WaitUntil(t, func() error { return c.CheckContents("lon", held) })
	c.Run(t, "errors", c.GetPath("mum"), "--retry")
	c.syncSites()
	require.NoError(t, c.newRead("lon", "own/cut-large")())
}

func TestRenameOrLockOfAnUnsavedFileFailsAtOnceWithNothingLeftToReplicate(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "mum")})
	c.WriteFiles(t, "mum", "own", smallSize)
	c.syncSites()
	c.cutLink("mum", devcluster.Others)
	c.assertFailure("forwarded mkdir", failureBound, func() error { return os.Mkdir(c.GetPath("mum", "new"), 0o755) })
	unsaved, err := os.Create(c.GetPath("mum", "own/manifest.tmp"))
	require.NoError(t, err)
	c.assertFailure("rename", knownOutageBound, func() error { return os.Rename(unsaved.Name(), c.GetPath("mum", "own/manifest")) })
	locked, err := os.Create(c.GetPath("mum", "own/lock"))
	require.NoError(t, err)
	defer locked.Close()
	c.assertFailure("lock", knownOutageBound, func() error { return syscall.Flock(int(locked.Fd()), syscall.LOCK_EX) })
	require.NoError(t, os.Remove(locked.Name()))
	require.Error(t, unsaved.Close())
}

func TestTrafficIsRelayedAroundADeadLink(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /**, place_on: bucket")
	files := c.WriteFiles(t, "lon", "shot", frameSize, largeSize)
	c.waitForAlignment("lon")
	c.syncSites()
	c.cutLink("mum", "lon")
	c.cutLink("mum", "bucket")
	c.requireContents("mum", files)
	c.requireDelivery(c.WriteFiles(t, "lon", "from-lon", smallSize, frameSize), "mum")
	c.requireContents("lon", c.WriteFiles(t, "mum", "shot", smallSize, frameSize))
}

func TestBucketOutageAffectsNoFileWithAnotherInstance(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /**, place_on: bucket")
	files := c.WriteFiles(t, "lon", "before", frameSize, largeSize)
	c.waitForAlignment("lon")
	c.applyAction(c.Pause, "bucket")
	c.requireDelivery(files, "van")
	maps.Copy(files, c.WriteFiles(t, "lon", "paused", frameSize, largeSize))
	c.applyAction(c.Kill, "bucket")
	maps.Copy(files, c.WriteFiles(t, "lon", "killed", frameSize, largeSize))
	c.requireDelivery(files, "van")

	c.applyAction(c.Start, "bucket")
	c.waitForAlignment("lon")
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.syncSites()
	c.destroyDisks("lon", "van")
	c.requireContents("mum", files)
}

func TestMetadataWithoutChunks(t *testing.T) {
	c := startCluster(t, devcluster.Options{}, "match: /**, place_on: bucket")
	files := c.WriteFiles(t, "lon", "shot", largeSize)
	c.waitForAlignment("lon")
	c.syncSites()
	c.waitForDeletion(files, "mum")
	sources := append(c.listVolumes("lon"), "bucket")
	c.applyAction(c.Pause, sources...)
	c.assertFailure("read", failureBound, c.newRead("mum", "shot/0.exr"))
	c.applyAction(c.Resume, sources...)
	harness.WaitUntil(t, c.newRead("mum", "shot/0.exr"))
	c.requireContents("mum", files)
}

func TestDeposedLeader(t *testing.T) {
	const readBound = time.Duration(config.DefaultSaveTimeout) + failureBound
	c := startCluster(t, devcluster.Options{MountCount: 2, Topology: devcluster.Topology{IntraSite: true}})
	c.WriteFiles(t, "lon", "shot", smallSize)
	secondMount := c.GetMountPoint("lon", 2) + "/"
	require.FileExists(t, secondMount+"shot/0.exr")
	leader, err := c.FindLeader(t.Context(), "lon")
	require.NoError(t, err)
	for _, node := range c.Config().ListNodes(1, config.RoleMeta) {
		if node.Name != leader {
			c.cutLink(node.Name, leader)
			c.cutLink(node.Name, "lon-mount-2")
		}
	}
	var reads sync.WaitGroup
	for path := range c.WriteFiles(t, "lon", "shot", smallSize, smallSize) {
		reads.Go(func() {
			c.assertFailure(path, readBound, func() error {
				_, err := os.ReadFile(secondMount + path)
				return err
			})
		})
	}
	reads.Wait()
}
