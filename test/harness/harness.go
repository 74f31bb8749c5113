// Package harness gives a test the shotfs binary and a dev cluster of real processes.
package harness

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
)

const (
	// DefaultRoundTrip is the round trip of every link unless a test chooses a topology.
	DefaultRoundTrip = 10 * time.Millisecond
	// WaitTimeout is the timeout of WaitUntil. It is far above any expected wait, for loaded machines.
	WaitTimeout = 90 * time.Second

	pollInterval = 20 * time.Millisecond
)

// Cluster is a running dev cluster that belongs to one test.
type Cluster struct {
	*devcluster.Cluster
}

// StartCluster starts a cluster and removes it when the test ends. The default
// topology has the sites lon, van and mum, DefaultRoundTrip apart. The test fails
// if a process panics, and a failed test keeps every log and prints its end. A test that
// needs mounts is skipped, as by RequirePrograms, where FUSE is unavailable.
//
// With SHOTFS_TEST_KEEP set, a failed test's data is kept too.
func StartCluster(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	if options.MountCount != devcluster.NoMounts {
		RequireFUSE(t)
	}
	if len(options.Topology.Sites) == 0 {
		defaults := devcluster.NewUniformTopology(DefaultRoundTrip, "lon", "van", "mum")
		options.Topology.Sites, options.Topology.RoundTripMilliseconds = defaults.Sites, defaults.RoundTripMilliseconds
	}
	options.Binary = BuildBinary(t)
	options.Directory = CreateClusterDirectory(t)
	cluster, err := devcluster.Up(t.Context(), options)
	require.NoError(t, err)
	return &Cluster{cluster}
}

// GetPath returns a path inside the first mount of site.
func (c *Cluster) GetPath(site string, elements ...string) string {
	return filepath.Join(c.GetMountPoint(site, 1), filepath.Join(elements...))
}

// WaitUntil polls check until it returns nil. After WaitTimeout it fails the test with check's last error.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	deadline := time.Now().Add(WaitTimeout)
	for {
		startTime := time.Now()
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("condition not met within %v: %v", WaitTimeout, err)
		}
		time.Sleep(pollInterval + min(time.Since(startTime), time.Second)) // An expensive check must not starve the cluster.
	}
}

// RequireFUSE skips the test, as by RequirePrograms, if this user cannot mount FUSE file systems.
func RequireFUSE(t testing.TB) {
	t.Helper()
	skipIfMissing(t, mountpoint.CheckAvailable())
}

// RequireRoot skips the test, as by RequirePrograms, for any other user.
func RequireRoot(t testing.TB) {
	t.Helper()
	if os.Geteuid() != 0 {
		skipIfMissing(t, errors.New("the effective UID is not 0"))
	}
}

func skipIfMissing(t testing.TB, err error) {
	t.Helper()
	if err != nil && os.Getenv("SHOTFS_TEST_NO_SKIP") == "" {
		t.Skipf("missing prerequisite: %v", err)
	}
	require.NoError(t, err)
}
