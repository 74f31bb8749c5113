package upgrade_test

import (
	"bytes"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/test/harness"
)

// getFixturePath returns the archive of a stopped dev cluster of release after populateCluster: its configuration,
// Raft logs, namespaces, placement checkpoints, volume stores, caches, bucket and failed saves. It has no private key.
func getFixturePath(release harness.Release) string {
	return fmt.Sprintf("testdata/version-%d-cluster.tar.gz", release.Version)
}

var writtenFixtureVersion = flag.Uint("write-fixture", 0, "first let the release of this cluster version write its fixture")

func writeFixture(t *testing.T, release harness.Release) {
	c := startReleaseCluster(t, release, 1, 1, "lon", "van").release
	populateCluster(t, c, release)
	require.NoError(t, c.Down(t.Context()))
	host, err := os.Hostname()
	require.NoError(t, err)
	for _, mount := range []string{"lon-mount-1", "van-mount-1"} {
		replaceText(t, filepath.Join(c.Directory(), "data", mount, "lease-v1"), host, "render001")
	}
	harness.RunProgram(t, "tar", "-czf", getFixturePath(release), "--xattrs", "--numeric-owner", "-C", c.Directory(), "data", "dev.yaml", "shotfs.yaml", "certificates/issued")
}

func replaceText(t *testing.T, path, previous, replacement string) {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.ReplaceAll(content, []byte(previous), []byte(replacement)), 0o644))
}

// extractFixture returns the stopped cluster, with a loopback address and credentials of its own.
func extractFixture(t *testing.T, release harness.Release) *harness.Cluster {
	directory := harness.CreateClusterDirectory(t)
	harness.RunProgram(t, "tar", "-xzf", getFixturePath(release), "--xattrs", "--no-same-owner", "-C", directory)
	previousHost, _, err := net.SplitHostPort(openCluster(t, directory, "").Config().Proxy.Address)
	require.NoError(t, err)
	host := transport.ChooseLoopbackHost()
	for _, name := range []string{"dev.yaml", "shotfs.yaml"} {
		replaceText(t, filepath.Join(directory, name), previousHost+":", host+":")
		replaceText(t, filepath.Join(directory, name), previousHost+"\n", host+"\n")
	}
	c := openCluster(t, directory, harness.BuildBinary(t))
	require.NoError(t, config.WriteYAML(c.Config().Bucket.CredentialsFile, config.BucketCredentials{AccessKey: rand.Text(), SecretKey: rand.Text()}, 0o600))
	issueCertificates(t, c)
	return c
}

func TestStoresOfTheReleaseOpenWhole(t *testing.T) {
	runWithEachRelease(t, testStoresOfTheReleaseOpenWhole)
}

func testStoresOfTheReleaseOpenWhole(t *testing.T, release harness.Release) {
	harness.RequireFUSE(t)
	if *writtenFixtureVersion == uint(release.Version) {
		writeFixture(t, release)
	}
	c := extractFixture(t, release)
	const silentNode = "van-volume-1"
	for _, name := range []string{"emulator", config.BucketName, "lon-volume-1", "van-meta-1", "lon-meta-1"} {
		require.NoError(t, c.Start(t.Context(), name))
	}
	waitForLog(t, c, "lon-meta-1", "cannot rise yet.*"+silentNode)
	require.NoError(t, checkClusterVersion(t, c, release.Version))

	require.NoError(t, c.Start(t.Context(), devcluster.AllProcesses))
	require.NoError(t, c.WaitUntilReady(t.Context()))
	waitForRaise(t, c)
	verifyHistory(t, c, release)
	verifyPopulatedCluster(t, c)
}

func TestCertificatesOfBothBuildsHaveOneIdentity(t *testing.T) {
	paths, err := filepath.Glob(filepath.Join(extractFixture(t, harness.Version2Release).Config().CertificateDirectory, "issued", "van-mount-1", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 2)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		block, _ := pem.Decode(content)
		certificate, err := x509.ParseCertificate(block.Bytes)
		require.NoError(t, err)
		identity, err := pki.ParseIdentity(certificate)
		require.NoError(t, err)
		require.Equal(t, pki.Identity{Name: "van-mount-1", Role: config.RoleMount, Site: 2}, identity)
	}
}
