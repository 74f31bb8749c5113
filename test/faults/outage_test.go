package faults_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const queuedCallCount = 24

// assertQueuedFailures runs calls that the kernel serializes, and asserts that all fail within one bound.
func (c cluster) assertQueuedFailures(name string, bound time.Duration, call func(name string) error) {
	c.t.Helper()
	c.assertFailure(name, bound, func() error {
		var calls sync.WaitGroup
		errs := make([]error, queuedCallCount)
		for index := range errs {
			calls.Go(func() {
				errs[index] = call(fmt.Sprint(name, " ", index))
				assert.ErrorIs(c.t, errs[index], syscall.EIO)
			})
		}
		calls.Wait()
		return errs[0]
	})
}

func (c cluster) newSave(site, directory string, size int) func(name string) error {
	return func(name string) error {
		return os.WriteFile(c.GetPath(site, directory, name), coretest.GenerateData(size), 0o644)
	}
}

func (c cluster) newMkdir(site, directory string) func(name string) error {
	return func(name string) error { return os.Mkdir(c.GetPath(site, directory, name), 0o755) }
}

// requireRecovery requires that call succeeds within visibilityBound of the cluster being ready.
func (c cluster) requireRecovery(call func(name string) error) {
	c.t.Helper()
	require.NoError(c.t, c.WaitUntilReady(c.t.Context()))
	startTime := time.Now()
	harness.WaitUntil(c.t, func() error { return call(fmt.Sprint("recovered ", time.Now().UnixNano())) })
	c.t.Logf("recovered after %v", time.Since(startTime))
	require.Less(c.t, time.Since(startTime), visibilityBound)
}

// assertKillReleases runs script, with input as its standard input, until it waits for the mount, and kills it.
func (c cluster) assertKillReleases(script string, input *os.File) {
	command := exec.CommandContext(c.t.Context(), "sh", "-c", "exec "+script)
	command.Stdin = input
	if !assert.NoError(c.t, command.Start()) {
		return
	}
	assert.Eventually(c.t, func() bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", command.Process.Pid))
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/wchan", command.Process.Pid))
		return string(name) != "sh\n" && (strings.Contains(string(status), "request_wait_answer") || strings.Contains(string(status), "fuse"))
	}, visibilityBound, 20*time.Millisecond, script)
	startTime := time.Now()
	assert.NoError(c.t, command.Process.Kill())
	assert.ErrorContains(c.t, command.Wait(), "killed")
	c.t.Logf("%s ended %v after SIGKILL", script, time.Since(startTime))
	assert.Less(c.t, time.Since(startTime), visibilityBound, script)
}

func TestCallsWaitOnlyOnceForAnOutageOfTheirOwnSite(t *testing.T) {
	const saveTimeout = 12 * time.Second
	c := startCluster(t, newTwoSiteOptions(saveTimeout))
	files := c.WriteFiles(t, "mum", "own", frameSize)
	c.WriteFiles(t, "mum", "idle", smallSize)
	c.clearMountCache("mum")
	frame, err := os.OpenFile(c.GetPath("mum", "own/0.exr"), os.O_RDONLY|syscall.O_DIRECT, 0)
	require.NoError(t, err)
	defer frame.Close()

	c.applyAction(c.Pause, append(c.listVolumes("mum"), "mum-meta-1", "mum-meta-2", "mum-meta-3")...)
	var kills sync.WaitGroup
	kills.Go(func() { c.assertKillReleases("head -c 1", frame) })
	kills.Go(func() { c.assertKillReleases("cat "+c.GetPath("mum", "idle/0.exr"), frame) })
	c.assertQueuedFailures("first saves", saveTimeout, c.newSave("mum", "own", frameSize))
	kills.Wait()
	c.assertQueuedFailures("later saves", knownOutageBound, c.newSave("mum", "own", frameSize))
	c.assertFailure("first read", knownOutageBound, func() error {
		_, err := frame.ReadAt(make([]byte, 1), frameSize-1)
		return err
	})

	c.applyAction(c.Resume, append(c.listVolumes("mum"), "mum-meta-1", "mum-meta-2", "mum-meta-3")...)
	c.requireRecovery(c.newSave("mum", "own", frameSize))
	c.requireContents("mum", files)

	c.applyAction(c.Kill, c.listVolumes("mum")...)
	c.assertQueuedFailures("saves without volumes", saveTimeout, c.newSave("mum", "own", frameSize))
	c.assertQueuedFailures("later saves without volumes", knownOutageBound, c.newSave("mum", "own", frameSize))
	require.NoError(t, c.newSave("mum", "own", smallSize)("inline"))
	c.applyAction(c.Start, c.listVolumes("mum")...)
	c.requireRecovery(c.newSave("mum", "own", frameSize))
}

func TestClosesWaitOnlyOnceAtACutOffSite(t *testing.T) {
	const saveTimeout = 10 * time.Second
	c := startCluster(t, newTwoSiteOptions(saveTimeout))
	c.WriteFiles(t, "mum", "own", smallSize)
	c.cutLink("mum", devcluster.Others)
	c.assertQueuedFailures("first", saveTimeout, c.newSave("mum", "own", smallSize))
	c.assertQueuedFailures("inline", knownOutageBound, c.newSave("mum", "own", smallSize))
	c.assertQueuedFailures("frame", visibilityBound, c.newSave("mum", "own", frameSize))
	c.assertQueuedFailures("forwarded", knownOutageBound, c.newSave("lon", "own", smallSize))
	require.NoError(t, c.Heal(t.Context()))
	c.requireRecovery(c.newSave("mum", "own", frameSize))
	c.requireRecovery(c.newSave("lon", "own", frameSize))
}

// The recovery of mum cannot end while van is down.
func TestChangesAtARecoveringOwnerFailAtOnce(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.Topology{MetaCount: 1}})
	c.WriteFiles(t, "mum", "own", smallSize)
	c.syncSites()
	c.applyAction(c.Stop, "van-meta-1", "mum-meta-1")
	require.NoError(t, c.StartWithMetaFlags(t.Context(), "mum-meta-1", "--restored"))
	c.assertQueuedFailures("first", failureBound, c.newMkdir("lon", "own"))
	c.assertQueuedFailures("later", knownOutageBound, c.newMkdir("lon", "own"))
	c.applyAction(c.Start, "van-meta-1")
	c.requireRecovery(c.newMkdir("lon", "own"))
}

func TestNoCallWaitsForALongCatchUp(t *testing.T) {
	const recordCount, recordSize = 1400, 10 << 10
	options := newTwoSiteOptions(30 * time.Second)
	options.Topology.Bandwidth, options.Topology.MetaCount = 1<<20, 1
	c := startCluster(t, options)
	c.WriteFiles(t, "lon", "remote", smallSize)
	c.WriteFiles(t, "mum", "own", smallSize)
	c.cutLink("mum", devcluster.Others)
	for range recordCount {
		require.NoError(t, syscall.Setxattr(c.GetPath("lon", "remote"), "user.data", coretest.GenerateData(recordSize), 0))
	}
	c.assertQueuedFailures("cut off", failureBound, c.newMkdir("mum", "remote"))

	require.NoError(t, c.Heal(t.Context()))
	startTime := time.Now()
	var callCount atomic.Int64
	var callers sync.WaitGroup
	for _, mkdir := range []func(string) error{c.newMkdir("mum", "remote"), c.newMkdir("lon", "own")} {
		callers.Go(func() {
			var longest time.Duration
			assert.Eventually(t, func() bool {
				callTime := time.Now()
				err := mkdir(fmt.Sprint("new ", callCount.Add(1)))
				longest = max(longest, time.Since(callTime))
				assert.True(t, err == nil || errors.Is(err, syscall.EIO), "mkdir: %v", err)
				return err == nil
			}, harness.WaitTimeout, 100*time.Millisecond)
			t.Logf("the catch-up took %v, and the longest call %v", time.Since(startTime), longest)
			assert.Less(t, longest, failureBound)
		})
	}
	callers.Wait()
	require.Greater(t, time.Since(startTime), failureBound, "the link is too fast for this test")
}

// van receives nothing, so it never learns that lon has lent it what it asked for.
func TestCutOffBorrowerKeepsOnlyTheNamesThatItWasMoving(t *testing.T) {
	c := startCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(600*time.Millisecond, "lon", "van", "mum")})
	files := c.WriteFiles(t, "lon", "work", smallSize, smallSize)
	c.WriteFiles(t, "lon", "work/shot", smallSize)
	c.WriteFiles(t, "van", "published", smallSize)
	c.syncSites()
	require.NoError(t, c.PartitionOneWay(t.Context(), devcluster.Others, "van"))
	var renames sync.WaitGroup
	for site, name := range map[string]string{"van": "0.exr", "lon": "shot"} {
		renames.Go(func() {
			c.assertFailure("rename of "+name, failureBound, func() error {
				return os.Rename(c.GetPath(site, "work", name), c.GetPath(site, "published/moved-"+name))
			})
		})
	}
	renames.Wait()

	require.ErrorIs(t, os.Remove(c.GetPath("lon", "work/0.exr")), syscall.EIO, "expected that van has borrowed the name")
	require.NoError(t, c.newSave("lon", "work", frameSize)("new.exr"))
	require.NoError(t, c.newSave("lon", "work/shot", smallSize)("new.exr"))
	require.NoError(t, os.Rename(c.GetPath("lon", "work/new.exr"), c.GetPath("lon", "work/shot/0.exr")))
	c.requireContents("lon", files)

	require.NoError(t, c.Heal(t.Context()))
	harness.WaitUntil(t, func() error { return os.Chmod(c.GetPath("lon", "work/0.exr"), 0o600) })
	require.NoError(t, os.Rename(c.GetPath("lon", "work/shot"), c.GetPath("lon", "published/shot")))
	c.syncSites()
	require.FileExists(t, c.GetPath("mum", "published/shot/new.exr"))
	require.NoDirExists(t, c.GetPath("mum", "work/shot"))
}

func TestFarmTaskRunsWhileTheOwnerOfTheRootIsCutOff(t *testing.T) {
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van", "mum")
	topology.MetaCount = 1
	c := startCluster(t, devcluster.Options{Topology: topology})
	c.WriteFiles(t, "mum", "assets", frameSize)
	input, output := c.GetPath("van", "assets"), c.GetPath("van", "frames")
	require.NoError(t, os.Mkdir(c.GetPath("van", "draft"), 0o755))
	c.syncSites()
	require.NoError(t, os.Rename(c.GetPath("lon", "draft"), c.GetPath("lon", "frames")))
	c.cutLink("lon", devcluster.Others)

	task := c.NewCommand(t)
	task.Env = append(task.Env, "PATH="+filepath.Dir(task.Path)+":"+os.Getenv("PATH"))
	task.Path = "../../examples/farm-task.sh"
	task.Args = []string{task.Path, input, output, "1001-1001", "cp", input + "/0.exr", output + "/beauty.1001.exr"}
	for _, command := range []*exec.Cmd{task, c.NewCommand(t, "sync", output), c.NewCommand(t, "verify", output), c.NewCommand(t, "wait", output, "--timeout", "60s")} {
		result := harness.RunCommand(t, command)
		require.Zero(t, result.ExitCode, "%q: %s%s", command.Args, result.Stdout, result.Stderr)
		require.Contains(t, result.Stderr, "site lon is unreachable")
	}
	requireRefusal := func(path, message string) {
		result := harness.RunCommand(t, c.NewCommand(t, "sync", path))
		require.Equal(t, 1, result.ExitCode)
		require.Contains(t, result.Stderr, message)
	}
	requireRefusal(c.GetPath("van"), "site lon is unreachable and owns the path")
	c.cutLink("mum", devcluster.Others)
	requireRefusal(output, "one of 2 unreachable sites")
}

func TestOneVolumeWithoutLinksFailsNoSaveOrRead(t *testing.T) {
	const saveTimeout = 10 * time.Second
	options := newTwoSiteOptions(saveTimeout)
	options.Topology.IntraSite = true
	c := startCluster(t, options)
	sizes := slices.Repeat([]int{frameSize}, 12)
	c.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /remote/**, durability: site"))
	remoteFiles := c.WriteFiles(t, "lon", "remote", sizes...)
	c.syncSites()
	c.cutLink("mum-volume-1", "lon")
	c.cutLink("mum-volume-1", "bucket")
	for cutTime := time.Now(); time.Since(cutTime) < saveTimeout+2*time.Second; {
		c.WriteFiles(t, "mum", "own", sizes...)
	}
	c.requireContents("mum", remoteFiles)
}
