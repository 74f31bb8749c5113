package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const twoSiteTopology = "sites: [lon, van]\nround_trip_ms: {lon: {van: 10, bucket: 20}, van: {bucket: 20}}\n"

// devDirectory is a cluster that a test drives through the `dev` commands.
type devDirectory string

func startDevCluster(t *testing.T, flags ...string) devDirectory {
	t.Helper()
	topologyPath := filepath.Join(t.TempDir(), "topology.yaml")
	require.NoError(t, os.WriteFile(topologyPath, []byte(twoSiteTopology), 0o600))
	directory := devDirectory(harness.CreateClusterDirectory(t))
	directory.runCommand(t, append([]string{"up", "--topology", topologyPath}, flags...)...)
	return directory
}

func (d devDirectory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d devDirectory) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	return runShotfs(t, append(append([]string{"dev"}, arguments...), "--dir", string(d))...)
}

func (d devDirectory) getStatus(t *testing.T) (status devcluster.Status) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(d.runCommand(t, "status", "--json")), &status))
	return status
}

func (d devDirectory) listNames(t *testing.T, state devcluster.State) (names []string) {
	t.Helper()
	for _, node := range d.getStatus(t).Nodes {
		if node.State == state {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestSavedFrameSurvivesSIGKILLOfEveryProcess(t *testing.T) {
	harness.RequireFUSE(t)
	directory, frame := startDevCluster(t), generateFrame()
	require.NoError(t, os.WriteFile(directory.getPath("mnt/lon/frame.exr"), frame, 0o644))
	status := directory.getStatus(t)
	var sentBytes int64
	for _, link := range status.Links {
		if link.From == "lon" {
			sentBytes += link.Bytes
		}
	}
	require.Greater(t, sentBytes, int64(frameSize))
	links := runShotfs(t, "status", "--config", directory.getPath("shotfs.yaml"))
	require.Regexp(t, `(?s)lon +van [^\n]* 200 KiB +0 B\n.*van +lon [^\n]* 0 B +200 KiB\n|lon +bucket [^\n]* 200 KiB +0 B\n`, links)
	for _, node := range status.Nodes {
		require.Positive(t, node.PID, node.Name)
		require.NoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
	}

	directory.runCommand(t, "up", "--mounts", "2")
	for _, mount := range []string{"lon", "van", "van-2"} {
		content, err := os.ReadFile(directory.getPath("mnt/" + mount + "/frame.exr"))
		require.NoError(t, err)
		require.Equal(t, frame, content)
	}
	directory.runCommand(t, "pause", "van")
	directory.runCommand(t, "kill", "lon-mount-1")
	directory.runCommand(t, "down")
	requireNothingRunsIn(t, string(directory))
}

func TestStatusReportsInjectedFaults(t *testing.T) {
	directory := startDevCluster(t, "--mounts", "0")
	configPath := directory.getPath("shotfs.yaml")
	waitUntilHealthy(t, configPath)

	directory.runCommand(t, "kill", "LON-volume-2")
	directory.runCommand(t, "pause", "van-meta-3")
	directory.runCommand(t, "partition", "van")
	require.Equal(t, []string{"lon-volume-2"}, directory.listNames(t, devcluster.StateStopped))
	require.Equal(t, []string{"van-meta-3"}, directory.listNames(t, devcluster.StatePaused))
	waitForText(t, func() string { return runShotfs(t, "status", "--config", configPath) },
		"lon-volume-2 is unreachable", "van-meta-3 is unreachable", "link lon to van is unreachable", "links van to lon, bucket are unreachable")
	require.Equal(t, 1, harness.RunCommand(t, exec.Command(harness.BuildBinary(t), "status", "--check", "--config", configPath)).ExitCode)

	directory.runCommand(t, "start", "lon")
	directory.runCommand(t, "resume", "van")
	directory.runCommand(t, "heal")
	waitUntilHealthy(t, configPath)
}

func TestFailedStartQuotesLogAndStopsEverything(t *testing.T) {
	directory := startDevCluster(t, "--mounts", "0")
	directory.runCommand(t, "down")
	require.NoError(t, os.Chmod(directory.getPath("certificates/van-volume-1.pem"), 0o644))
	result := harness.RunCommand(t, exec.Command(harness.BuildBinary(t), "dev", "up", "--dir", string(directory)))
	require.Equal(t, 1, result.ExitCode)
	require.Contains(t, result.Stderr, "van-volume-1.pem holds a secret but has mode 0644")
	requireNothingRunsIn(t, string(directory))
}

func TestSlowProcessAlternatesUntilAnotherFaultEndsIt(t *testing.T) {
	directory := startDevCluster(t, "--mounts", "0")
	cluster, err := devcluster.Open(devcluster.Options{Directory: string(directory)})
	require.NoError(t, err)
	getVolume := func() devcluster.Process {
		volumes, err := cluster.FindProcesses("lon-volume-1")
		require.NoError(t, err)
		return volumes[0]
	}
	pid := getVolume().PID
	readStatus := func() string {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		return string(status)
	}
	requireAlternation := func() {
		for range 2 {
			waitForText(t, readStatus, "T (stopped)")
			waitForText(t, readStatus, "S (sleeping)")
		}
	}
	directory.runCommand(t, "slow", "lon-volume-1", "--fraction", "0.5")
	requireAlternation()
	require.Regexp(t, `lon-volume-1 .* slow \(0.5\)`, directory.runCommand(t, "status"))
	directory.runCommand(t, "pause", "lon-volume-1")
	require.Equal(t, []string{"lon-volume-1"}, directory.listNames(t, devcluster.StatePaused))

	require.ErrorContains(t, cluster.Slow(t.Context(), "lon-volume-1", 1), "the fraction is 1")
	require.NoError(t, cluster.Slow(t.Context(), "lon-volume-1", 0.5))
	requireAlternation()
	directory.runCommand(t, "resume", "lon-volume-1")
	require.Zero(t, getVolume().SlowFraction)
	require.NotContains(t, readStatus(), "T (stopped)")

	directory.runCommand(t, "slow", "lon")
	directory.runCommand(t, "kill", "lon-volume-1")
	require.Equal(t, []string{"lon-volume-1"}, directory.listNames(t, devcluster.StateStopped))
	directory.runCommand(t, "down")
	requireNothingRunsIn(t, string(directory))
}
