// Package upgrade_test runs this build with the binaries and the stored data of earlier releases.
package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// runWithEachRelease runs test in parallel for each earlier cluster version.
func runWithEachRelease(t *testing.T, test func(*testing.T, harness.Release)) {
	runWithReleases(t, test, harness.Version2Release, harness.Version3Release, harness.Version4Release)
}

func runWithReleases(t *testing.T, test func(*testing.T, harness.Release), releases ...harness.Release) {
	t.Parallel()
	for _, release := range releases {
		t.Run(fmt.Sprint("Version", release.Version), func(t *testing.T) {
			t.Parallel()
			test(t, release)
		})
	}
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
func startReleaseCluster(t *testing.T, release harness.Release, metaCount, volumeCount int, sites ...string) mixedCluster {
	harness.RequireFUSE(t)
	binary, directory := release.BuildBinary(t), harness.CreateClusterDirectory(t)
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

// upgradeTogether stops every process and starts it with this build, as a release below core.MinWireVersion requires.
func (c mixedCluster) upgradeTogether(t *testing.T) {
	t.Helper()
	restartProcess(t, c.Cluster, devcluster.AllProcesses)
	waitForRaise(t, c.Cluster)
}

// upgradeFrom restarts one node at a time if release can run beside this build, and is upgradeTogether otherwise.
func (c mixedCluster) upgradeFrom(t *testing.T, release harness.Release) {
	t.Helper()
	if release.Version < core.MinWireVersion {
		c.upgradeTogether(t)
		return
	}
	for _, name := range listNodeNames(c.Cluster) {
		restartProcess(t, c.Cluster, name)
	}
	waitForRaise(t, c.Cluster)
}

// issueCertificates follows the manual's steps for a new certificate authority.
func issueCertificates(t *testing.T, c *harness.Cluster) {
	clusterIDPaths, err := filepath.Glob(filepath.Join(c.Directory(), "data/*/group/cluster-id"))
	require.NoError(t, err)
	for _, path := range clusterIDPaths {
		require.NoError(t, os.Remove(path))
	}
	require.NoError(t, c.UpdateConfig(func(*config.Cluster) {}))
}
