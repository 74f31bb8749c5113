// Package upgrade_test runs this build with the binary and the stored data of the previous release.
package upgrade_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const releaseCommit = "8c0a23f2fe12171730851fef13d02fec3797f68c"

// buildRelease returns $SHOTFS_TEST_RELEASE_BINARY, or else builds releaseCommit. In a checkout
// without that commit it skips the test, even in CI: the tests of the fixtures remain.
func buildRelease(t *testing.T) string {
	if binary := os.Getenv("SHOTFS_TEST_RELEASE_BINARY"); binary != "" {
		return binary
	}
	outputDirectory := filepath.Join(filepath.Dir(harness.BuildBinary(t)), releaseCommit)
	require.NoError(t, os.MkdirAll(outputDirectory, 0o755))
	unlock, err := core.LockPath(outputDirectory)
	require.NoError(t, err)
	defer unlock()
	binary, sourceDirectory := filepath.Join(outputDirectory, "shotfs"), t.TempDir()
	if _, err := os.Stat(binary); err == nil {
		return binary
	}
	archivePath := filepath.Join(sourceDirectory, "source.tar")
	if output, err := exec.Command("git", "-C", "../..", "archive", "--output", archivePath, releaseCommit).CombinedOutput(); err != nil {
		t.Skipf("set SHOTFS_TEST_RELEASE_BINARY, or fetch commit %s: %v: %s", releaseCommit, err, output)
	}
	harness.RunProgram(t, "tar", "-xf", archivePath, "-C", sourceDirectory)
	harness.RunProgram(t, "go", "build", "-C", sourceDirectory, "-buildvcs=false", "-o", binary, "./cmd/shotfs")
	return binary
}

// mixedCluster is one dev cluster. The embedded Cluster starts processes of this build, and release those of the release.
type mixedCluster struct {
	*harness.Cluster
	release *harness.Cluster
}

func openCluster(t *testing.T, directory, binary string) *harness.Cluster {
	cluster, err := devcluster.Open(devcluster.Options{Directory: directory, Binary: binary})
	require.NoError(t, err)
	return &harness.Cluster{Cluster: cluster}
}

// startReleaseCluster lets the release create everything, the configuration and the certificate authority included.
func startReleaseCluster(t *testing.T, metaCount, volumeCount int, sites ...string) mixedCluster {
	harness.RequireFUSE(t)
	binary, directory := buildRelease(t), harness.CreateClusterDirectory(t)
	topology, topologyPath := devcluster.NewUniformTopology(harness.DefaultRoundTrip, sites...), filepath.Join(t.TempDir(), "topology.yaml")
	topology.MetaCount, topology.VolumeCount = metaCount, volumeCount
	require.NoError(t, config.WriteYAML(topologyPath, topology, 0o644))
	harness.RunProgram(t, binary, "dev", "up", "--dir", directory, "--topology", topologyPath)
	return mixedCluster{Cluster: openCluster(t, directory, harness.BuildBinary(t)), release: openCluster(t, directory, binary)}
}

// restartProcess starts the process called name with the binary of c.
func restartProcess(t *testing.T, c *harness.Cluster, name string) {
	t.Helper()
	require.NoError(t, c.Stop(t.Context(), name))
	require.NoError(t, c.Start(t.Context(), name))
	require.NoError(t, c.WaitUntilReady(t.Context()), "after the restart of %s", name)
}

// issueCertificates creates the certificate authority and the certificates that c lacks.
func issueCertificates(t *testing.T, c *harness.Cluster) {
	require.NoError(t, c.UpdateConfig(func(*config.Cluster) {}))
}
