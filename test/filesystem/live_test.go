package filesystem_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// flagsByLogName has the flags of the shell's > and >>.
var flagsByLogName = map[string]int{
	"truncated.log":  os.O_WRONLY | os.O_CREATE | os.O_TRUNC,
	"appended.rqlog": os.O_WRONLY | os.O_CREATE | os.O_APPEND,
}

func TestLiveFiles(t *testing.T) {
	options := newClusterOptions()
	// With two sites, the bucket would stand in for the other during the outage.
	options.Topology = devcluster.NewUniformTopology(roundTrip, "lon", "van", "mum")
	options.Topology.MetaCount = *metaCount
	options.Configure = func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(10 * time.Second) }
	cluster := harness.StartCluster(t, options)
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /*/*.out, live: true", "match: /*/whole.log, live: false"))
	t.Run("Connected", func(t *testing.T) {
		for _, test := range []workspaceTest{testOpenLogGrowsElsewhere, testLogSurvivesItsKilledWriter, testRulesSelectLiveFiles, testLastCloseOfALogWins} {
			t.Run(getTestName(test), func(t *testing.T) {
				t.Parallel()
				test(t, createWorkspace(t, cluster))
			})
		}
	})
	for _, test := range []workspaceTest{testIntervalFollowsTheSitesOpenLogs, testOutageLosesAndRepeatsNoLine} {
		t.Run(getTestName(test), func(t *testing.T) { test(t, createWorkspace(t, cluster)) })
	}
}

func (d directory) waitForContent(t *testing.T, name, expected string) {
	t.Helper()
	harness.WaitUntil(t, func() error { return d.checkContent(name, expected) })
}

// listVersionSizes returns the sizes of the current and the retained versions, newest first.
func (d directory) listVersionSizes(t *testing.T, name string) (sizes []int) {
	var report struct {
		Versions []struct {
			Size int `json:"size"`
		} `json:"versions"`
	}
	require.NoError(t, json.Unmarshal([]byte(d.runScript(t, "shotfs versions --json "+name)), &report))
	for _, version := range report.Versions {
		sizes = append(sizes, version.Size)
	}
	return sizes
}

// openLogs are the files of flagsByLogName, with the same content.
type openLogs struct {
	t          *testing.T
	fileByName map[string]*os.File
	content    string
}

func (d directory) openLogs(t *testing.T) *openLogs {
	logs := &openLogs{t: t, fileByName: map[string]*os.File{}}
	for name, flags := range flagsByLogName {
		logs.fileByName[name] = d.openFile(t, name, flags)
	}
	return logs
}

func (l *openLogs) addBytes(size int) {
	added := generateContent(size)
	l.content += added
	for _, file := range l.fileByName {
		writeString(l.t, file, added)
	}
}

func (l *openLogs) waitUntilVisible(readers ...directory) {
	for name := range l.fileByName {
		for _, reader := range readers {
			reader.waitForContent(l.t, name, l.content)
		}
	}
}

func testOpenLogGrowsElsewhere(t *testing.T, w workspace) {
	logs := w.a.openLogs(t)
	logs.addBytes(100)
	logs.waitUntilVisible(w.b, w.remote)
	for _, file := range logs.fileByName {
		require.NoError(t, file.Sync())
	}
	for _, size := range []int{200_000, 10, 5000} {
		logs.addBytes(size)
		logs.waitUntilVisible(w.a, w.b, w.remote)
	}
	for name, file := range logs.fileByName {
		require.NoError(t, file.Close())
		w.b.requireContent(t, name, logs.content)
		w.b.writeFile(t, name, "x")
		require.Equal(t, []int{1, len(logs.content), 100}, w.b.listVersionSizes(t, name), "%s retains the versions of fsync and close", name)
	}
}

func testLogSurvivesItsKilledWriter(t *testing.T, w workspace) {
	for _, signal := range []string{"SEGV", "TERM", "KILL"} {
		w.a.writeFile(t, "old.log", "previous run")
		for _, name := range []string{"old.log", signal + ".log"} {
			w.a.runScript(t, fmt.Sprintf(`ulimit -c 0; ! sh -c 'echo last line; kill -%s $$' > %s`, signal, name))
			w.b.requireContent(t, name, "last line\n")
		}
	}
	w.a.runScript(t, "shotfs errors .")
}

func testRulesSelectLiveFiles(t *testing.T, w workspace) {
	w.a.syncSite(t)
	for _, name := range []string{"whole.log", "frame.exr"} {
		writeString(t, w.a.openFile(t, name, os.O_WRONLY|os.O_CREATE), "half")
	}
	output := w.a.openFile(t, "task.out", os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	for _, expected := range []string{"x", "xx"} {
		writeString(t, output, "x")
		w.b.waitForContent(t, "task.out", expected)
	}
	w.b.requireMissing(t, "whole.log")
	w.b.requireMissing(t, "frame.exr")
}

func testLastCloseOfALogWins(t *testing.T, w workspace) {
	file := w.a.openFile(t, "task.log", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	writeString(t, file, "closed last")
	w.b.waitForContent(t, "task.log", "closed last")
	w.b.writeFile(t, "task.log", "closed first")
	require.NoError(t, file.Close())
	w.b.requireContent(t, "task.log", "closed last")
	require.Equal(t, []int{len("closed last"), len("closed first")}, w.b.listVersionSizes(t, "task.log"))
}

func (w workspace) waitForMountMetric(t *testing.T, mountName, metric string, isExpected func(float64) bool) {
	t.Helper()
	processes, err := w.cluster.FindProcesses(mountName)
	require.NoError(t, err)
	harness.WaitUntil(t, func() error {
		value, err := processes[0].ReadMetric(t.Context(), metric)
		if err != nil || !isExpected(value) {
			return errors.Join(err, fmt.Errorf("%s is %v", metric, value))
		}
		return nil
	})
}

func testIntervalFollowsTheSitesOpenLogs(t *testing.T, w workspace) {
	waitForInterval := func(mountName string, expectedSeconds float64) {
		w.waitForMountMetric(t, mountName, "shotfs_mount_live_save_interval_seconds", func(seconds float64) bool { return seconds == expectedSeconds })
	}
	var files []*os.File
	for index := range 500 {
		files = append(files, w.a.openFile(t, strconv.Itoa(index)+".log", os.O_WRONLY|os.O_CREATE))
	}
	waitForInterval("lon-mount-2", 10)
	waitForInterval("van-mount-1", 2)
	runForEach(t, len(files), func(index int) error { return files[index].Close() })
	waitForInterval("lon-mount-2", 2)
}

func testOutageLosesAndRepeatsNoLine(t *testing.T, w workspace) {
	logs := w.a.openLogs(t)
	logs.addBytes(100)
	logs.waitUntilVisible(w.remote)
	require.NoError(t, w.cluster.Partition(t.Context(), "lon", "van")) // The bucket takes the chunks, so the commits are in doubt.
	require.NoError(t, w.cluster.Partition(t.Context(), "lon", "mum"))
	logs.addBytes(200)
	w.waitForMountMetric(t, "lon-mount-1", "shotfs_mount_failed_live_saves_total", func(count float64) bool { return int(count) >= len(flagsByLogName) })
	logs.addBytes(300)
	require.NoError(t, w.cluster.Heal(t.Context()))
	logs.waitUntilVisible(w.b, w.remote)
	for _, file := range logs.fileByName {
		require.NoError(t, file.Close())
	}
	logs.waitUntilVisible(w.b)
	w.a.runScript(t, "shotfs errors .")
}
