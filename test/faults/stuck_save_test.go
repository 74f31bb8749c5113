package faults_test

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func newTwoSiteOptions(saveTimeout time.Duration) devcluster.Options {
	return devcluster.Options{
		Topology:  devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "mum"),
		Configure: func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(saveTimeout) },
	}
}

func (c cluster) appendWithoutClosing(path string, data []byte) *os.File {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(c.t, err)
	_, err = file.Write(data)
	require.NoError(c.t, err)
	return file
}

func TestNoCallWaitsBehindASaveAtACutOffSite(t *testing.T) {
	const saveTimeout = 20 * time.Second
	c := startCluster(t, newTwoSiteOptions(saveTimeout))
	files := c.WriteFiles(t, "mum", "own", smallSize, frameSize)
	logPath := c.GetPath("mum", "own/log")
	require.NoError(t, os.WriteFile(logPath, []byte("saved "), 0o644))
	c.cutLink("mum", devcluster.Others)
	var closes sync.WaitGroup
	defer closes.Wait()
	startClose := func(file *os.File) {
		closes.Go(func() { c.assertFailure("close of "+file.Name(), saveTimeout, file.Close) })
	}
	startClose(c.appendWithoutClosing(logPath, []byte("first ")))
	startClose(c.appendWithoutClosing(c.GetPath("mum", "own/large"), coretest.GenerateData(80<<20)))
	c.assertFailure("truncate", failureBound, func() error { return os.Truncate(c.GetPath("mum", "own/0.exr"), 1) })
	c.assertFailure("truncate, outage known", knownOutageBound, func() error { return os.Truncate(c.GetPath("mum", "own/1.exr"), frameSize-1) })
	delete(files, "own/0.exr") // Its commit preceded the detection of the outage.
	c.requireContents("mum", files)
	c.assertFailure("chmod", knownOutageBound, func() error { return os.Chmod(logPath, 0o600) })
	c.assertFailure("rename", knownOutageBound, func() error { return os.Rename(logPath, logPath+".1") })

	startTime := time.Now()
	startClose(c.appendWithoutClosing(logPath, []byte("second")))
	c.requireContents("mum", harness.Contents{"own/log": []byte("saved first second")})
	require.Less(t, time.Since(startTime), knownOutageBound)
}

func TestSavesQueuedAtASlowLinkOutlastTheSaveTimeout(t *testing.T) {
	const saveTimeout, fileCount, fileSize = 8 * time.Second, 12, 4 << 20
	options := newTwoSiteOptions(saveTimeout)
	options.Topology.Bandwidth = 2 << 20
	c := startCluster(t, options)
	files, startTime := harness.Contents{}, time.Now()
	var writers errgroup.Group
	for index := range fileCount {
		name, data := fmt.Sprint(index), coretest.GenerateData(fileSize)
		files[name] = data
		writers.Go(func() error { return os.WriteFile(c.GetPath("lon", name), data, 0o644) })
	}
	require.NoError(t, writers.Wait())
	require.Greater(t, time.Since(startTime), saveTimeout, "the links are too fast for this test")
	c.requireContents("lon", files)
}

func TestDirectoryFsyncReportsAChangeThatARestoreLost(t *testing.T) {
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "mum")
	topology.MetaCount = 1
	c := startCluster(t, devcluster.Options{Topology: topology})
	syncDirectory := func(path string) error {
		directory, err := os.Open(c.GetPath("mum", path))
		require.NoError(t, err)
		return errors.Join(directory.Sync(), directory.Close())
	}
	require.NoError(t, os.MkdirAll(c.GetPath("mum", "own/unchanged"), 0o755))
	require.NoError(t, syncDirectory("own"))
	require.NoError(t, os.Mkdir(c.GetPath("mum", "own/unchanged/new"), 0o755))
	require.NoError(t, os.Rename(c.GetPath("mum", "own/unchanged/new"), c.GetPath("mum", "own/unchanged/durable")))
	c.applyAction(c.Stop, "mum-meta-1")
	require.NoError(t, c.BackUpDisk("mum-meta-1"))
	c.applyAction(c.Start, "mum-meta-1")
	require.NoError(t, c.WaitUntilReady(t.Context()))
	c.cutLink("mum", devcluster.Others)
	require.NoError(t, os.Mkdir(c.GetPath("mum", "own/lost"), 0o755))
	c.applyAction(c.Kill, "mum-meta-1", "lon-meta-1") // Otherwise the emulator could deliver the record late.
	require.NoError(t, c.RestoreDisk("mum-meta-1"))
	require.NoError(t, c.Heal(t.Context()))
	c.applyAction(c.Start, "lon-meta-1")
	require.NoError(t, c.StartWithMetaFlags(t.Context(), "mum-meta-1", "--restored"))
	require.NoError(t, c.WaitUntilReady(t.Context()))

	require.NoDirExists(t, c.GetPath("mum", "own/lost"))
	require.NoError(t, syncDirectory("own/unchanged"))
	require.ErrorIs(t, syncDirectory("own"), syscall.EIO)
	require.NoError(t, os.Mkdir(c.GetPath("mum", "own/lost"), 0o755))
	require.NoError(t, syncDirectory("own"))
}

func TestEveryAppenderLearnsThatASharedSaveFailed(t *testing.T) {
	c := startCluster(t, newTwoSiteOptions(8*time.Second))
	files := c.WriteFiles(t, "mum", "own", smallSize)
	logPath := c.GetPath("mum", "own/0.exr")
	c.cutLink("mum", devcluster.Others)
	survivor := c.appendWithoutClosing(logPath, []byte("in the failed save"))
	require.Error(t, c.appendWithoutClosing(logPath, []byte("also there")).Close())
	require.ErrorIs(t, survivor.Sync(), syscall.EIO)
	require.NoError(t, c.Heal(t.Context()))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	_, err := survivor.WriteString("after the outage")
	require.NoError(t, err)
	require.NoError(t, survivor.Close())
	c.syncSites()
	c.requireContents("lon", harness.Contents{"own/0.exr": append(files["own/0.exr"], "in the failed save"+"also there"+"after the outage"...)})
}

func TestWaitingCloseSucceedsWhenAKnownOutageEnds(t *testing.T) {
	c := startCluster(t, newTwoSiteOptions(time.Minute))
	c.WriteFiles(t, "mum", "own", smallSize)
	c.cutLink("mum", devcluster.Others)
	result := make(chan error, 1)
	go func() { result <- c.writeFile("mum", "own/waiting", []byte("saved")) }()
	require.ErrorIs(t, os.Rename(c.GetPath("mum", "own/0.exr"), c.GetPath("mum", "own/1.exr")), syscall.EIO, "it fails once the outage is known")
	require.Empty(t, result)
	c.healLinks()
	require.NoError(t, <-result)
	c.syncSites()
	c.requireContents("lon", harness.Contents{"own/waiting": []byte("saved")})
}
