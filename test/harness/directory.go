package harness

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
)

const logTailLineCount = 15

// CreateClusterDirectory returns an empty directory. When the test ends, a dev cluster
// in it or in a subdirectory */cluster is checked and removed as StartCluster describes.
func CreateClusterDirectory(t testing.TB) string {
	t.Helper()
	// Unlike t.TempDir, this path is short, and other users can reach the mounts in it.
	directory, err := os.MkdirTemp("", "shotfs-test-")
	require.NoError(t, err)
	require.NoError(t, os.Chmod(directory, 0o755))
	t.Cleanup(func() {
		clusters := openClusters(directory)
		for _, cluster := range clusters {
			assert.NoError(t, cluster.FindCrashes())
		}
		for _, cluster := range clusters {
			if t.Failed() {
				keepLogs(t, cluster)
			}
			require.NoError(t, cluster.Down(context.Background()))
		}
		if t.Failed() && os.Getenv("SHOTFS_TEST_KEEP") != "" {
			t.Logf("kept %s", directory)
			return
		}
		assert.NoError(t, os.RemoveAll(directory))
	})
	return directory
}

func openClusters(directory string) (clusters []*devcluster.Cluster) {
	subdirectories, _ := filepath.Glob(filepath.Join(directory, "*", "cluster"))
	for _, candidate := range append(subdirectories, directory) {
		if cluster, err := devcluster.Open(devcluster.Options{Directory: candidate}); err == nil {
			clusters = append(clusters, cluster)
		}
	}
	return clusters
}

// keepLogs copies the logs of cluster into a new temporary directory, and prints the end of each.
func keepLogs(t testing.TB, cluster *devcluster.Cluster) {
	for _, process := range cluster.ListProcesses() {
		if tail := process.ReadLogTail(logTailLineCount); tail != "" {
			t.Logf("log of %s (%s):\n%s", process.Name, process.State, tail)
		}
	}
	logDirectory, err := os.MkdirTemp("", "shotfs-logs-")
	if err == nil {
		err = os.CopyFS(logDirectory, os.DirFS(filepath.Join(cluster.Directory(), "logs")))
	}
	if assert.NoError(t, err) {
		t.Logf("kept the logs of %s in %s", cluster.Directory(), logDirectory)
	}
}
