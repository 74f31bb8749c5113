// Package promises_test runs the history checker on real mounts.
package promises_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/test/harness"
)

// Five rounds on three sites inject each of these kinds at least once.
const (
	siteFaultKinds = "kill-site,cut-site,flip-chunk-bits,restore-servers,destroy-site"
	nodeFaultKinds = "kill-leader,pause-leader,cut-leader-one-way,kill-volume,kill-mount,empty-meta-disk,old-meta-disk,full-volume-disk"
	faultCount     = 35
)

func TestPromisesHoldUnderFaults(t *testing.T) {
	harness.RequireFUSE(t)
	output := harness.RunProgram(t, harness.BuildBinary(t), "bench", "faults", "--json", "--output", harness.CreateClusterDirectory(t),
		"--faults", strconv.Itoa(faultCount), "--kinds", siteFaultKinds+","+nodeFaultKinds, "--load", "0.3", "--mounts", "4")
	var report history.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Equal(t, faultCount, report.FaultCount)
	require.Len(t, report.AuditedSites, 3)
	require.Positive(t, report.PeerBytes)
	for _, promise := range []history.Promise{history.PromiseDurable, history.PromiseMonotonic, history.PromiseTimely, history.PromiseCausal} {
		require.Positive(t, report.BoundReadCounts[promise], promise)
	}
}

func TestPromisesHoldWhileFailedSavesAreRetried(t *testing.T) {
	const longCutSeed = "0" // Its first fault outlasts save_timeout.
	harness.RequireFUSE(t)
	output := harness.RunProgram(t, harness.BuildBinary(t), "bench", "faults", "--json", "--output", harness.CreateClusterDirectory(t),
		"--faults", "1", "--kinds", "cut-site", "--seed", longCutSeed, "--load", "0.3", "--mounts", "2")
	var report history.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Len(t, report.AuditedSites, 3)
	require.Positive(t, report.OperationCounts[history.KindRetry][history.OutcomeOK])
	require.Positive(t, report.OperationCounts[history.KindKilledSave][history.OutcomeKilled])
}

func TestSeparateRecordersDetectALostFile(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")})
	harness.RunCommand(t, exec.Command("sh", "-c", `exec 3>"$0"; echo work >&3; kill -KILL $$`, cluster.GetPath("lon", "scene")))
	defer func() {
		require.Contains(t, harness.RunCommand(t, cluster.NewCommand(t, "errors", cluster.GetPath("lon"))).Stdout, "/scene", "a recorder must keep users' failed saves")
	}()
	startSeconds, historyDirectory := strconv.FormatInt(time.Now().Unix(), 10), t.TempDir()
	listArguments := func(verb string, workerIndex int, outputDirectory string) []string {
		site := cluster.Config().Sites[workerIndex].Name
		return []string{"bench", "faults", verb, cluster.GetPath(site), "--site", site, "--worker", strconv.Itoa(workerIndex), "--start", startSeconds, "--output", outputDirectory}
	}
	startRecorder := func(workerIndex int) (stop func()) {
		command := cluster.NewCommand(t, append(listArguments("record", workerIndex, historyDirectory), "--workers", "2")...)
		require.NoError(t, command.Start())
		return func() {
			require.NoError(t, command.Process.Signal(os.Interrupt))
			require.NoError(t, command.Wait())
		}
	}
	auditAndCheck := func() harness.Result {
		auditDirectory := t.TempDir()
		cluster.Run(t, listArguments("audit", 1, auditDirectory)...)
		return harness.RunCommand(t, cluster.NewCommand(t, "bench", "faults", "check", historyDirectory, auditDirectory, "--clock-uncertainty", "20ms"))
	}

	stopLon, stopVan := startRecorder(0), startRecorder(1)
	savedPath := waitForSave(t, historyDirectory, 0)
	waitForSave(t, historyDirectory, 1)
	stopLon()
	stopVan()
	result := auditAndCheck()
	require.Zero(t, result.ExitCode, result)

	require.NoError(t, os.Remove(cluster.GetPath("lon", "faults-"+startSeconds, savedPath)))
	result = auditAndCheck()
	require.Equal(t, 1, result.ExitCode, result)
	require.Contains(t, result.Stdout, "Violation of "+history.PromiseDurable)
	require.Contains(t, result.Stdout, savedPath)
}

// waitForSave returns the path of a file that client has saved.
func waitForSave(t *testing.T, historyDirectory string, client int) (path string) {
	t.Helper()
	harness.WaitUntil(t, func() error {
		histories, err := history.ReadDirectories(filepath.Join(historyDirectory, fmt.Sprint("client-", client, history.FileSuffix)))
		if err != nil {
			return err
		}
		index := slices.IndexFunc(histories[0].Operations, func(operation *history.Operation) bool {
			return operation.Kind == history.KindSave && operation.Outcome == history.OutcomeOK && operation.Size > 0 // A tree has no size.
		})
		if index < 0 {
			return fmt.Errorf("client %d has saved nothing", client)
		}
		path = histories[0].Operations[index].Path
		return nil
	})
	return path
}
