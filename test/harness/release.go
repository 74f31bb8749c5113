package harness

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

// Release is an earlier build that users have installed.
type Release struct {
	// Version is the highest cluster version that it supports.
	Version        core.ClusterVersion
	commit         string
	binaryVariable string
}

// The last release of each earlier cluster version.
var (
	Version2Release = Release{core.ClusterVersion2, "8c0a23f2fe12171730851fef13d02fec3797f68c", "SHOTFS_TEST_RELEASE_BINARY"}
	Version3Release = Release{core.ClusterVersion3, "1c2dda9e1fdd213ef19bd705a15652cb2a1523f9", "SHOTFS_TEST_VERSION3_BINARY"}
	Version4Release = Release{core.ClusterVersion4, "846fcedd82df4cb67061ebc952280ccf58f0ee5f", "SHOTFS_TEST_VERSION4_BINARY"}
)

// BuildBinary returns the value of the environment variable r.binaryVariable, or else builds r.commit.
// In a checkout without that commit it skips the test, even in CI: the tests of the fixtures remain.
func (r Release) BuildBinary(t testing.TB) string {
	if binary := os.Getenv(r.binaryVariable); binary != "" {
		return binary
	}
	outputDirectory := filepath.Join(filepath.Dir(BuildBinary(t)), r.commit)
	require.NoError(t, os.MkdirAll(outputDirectory, 0o755))
	unlock, err := core.LockPath(outputDirectory)
	require.NoError(t, err)
	defer unlock()
	binary, sourceDirectory := filepath.Join(outputDirectory, "shotfs"), t.TempDir()
	if _, err := os.Stat(binary); err == nil {
		return binary
	}
	archivePath := filepath.Join(sourceDirectory, "source.tar")
	if output, err := exec.Command("git", "-C", "../..", "archive", "--output", archivePath, r.commit).CombinedOutput(); err != nil {
		t.Skipf("set %s, or fetch commit %s: %v: %s", r.binaryVariable, r.commit, err, output)
	}
	RunProgram(t, "tar", "-xf", archivePath, "-C", sourceDirectory)
	RunProgram(t, "go", "build", "-C", sourceDirectory, "-buildvcs=false", "-o", binary, "./cmd/shotfs")
	return binary
}
