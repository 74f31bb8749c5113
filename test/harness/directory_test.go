package harness

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
)

// recordingTest records errors and log lines instead of failing the test.
type recordingTest struct {
	testing.TB
	hasFailed bool
	output    string
}

func (r *recordingTest) Failed() bool { return r.hasFailed }

func (r *recordingTest) Logf(format string, arguments ...any) {
	r.output += fmt.Sprintf(format+"\n", arguments...)
}

func (r *recordingTest) Errorf(format string, arguments ...any) {
	r.hasFailed = true
	r.Logf(format, arguments...)
}

func TestCrashInTheClusterOfAScriptFailsItAndKeepsTheLogs(t *testing.T) {
	t.Setenv("SHOTFS_TEST_KEEP", "")
	var recorder recordingTest
	var directory string
	t.Run("Script", func(t *testing.T) {
		recorder.TB = t
		directory = filepath.Join(CreateClusterDirectory(&recorder), "case-1", "cluster")
		topology := devcluster.NewUniformTopology(DefaultRoundTrip, "lon")
		cluster, err := devcluster.Up(t.Context(), devcluster.Options{Directory: directory, Binary: BuildBinary(t), Topology: topology, MountCount: devcluster.NoMounts})
		require.NoError(t, err)
		require.NoError(t, cluster.Down(t.Context()))
		require.NoError(t, os.WriteFile(filepath.Join(directory, "logs", "lon-meta-1.log"), []byte("panic: injected\n"), 0o600))
	})
	require.Contains(t, recorder.output, "lon-meta-1 crashed")
	require.NoDirExists(t, directory)
	match := regexp.MustCompile(`kept the logs of \S+ in (\S+)`).FindStringSubmatch(recorder.output)
	require.NotNil(t, match, recorder.output)
	require.FileExists(t, filepath.Join(match[1], "lon-meta-1.log"))
	require.NoError(t, os.RemoveAll(match[1]))
}
