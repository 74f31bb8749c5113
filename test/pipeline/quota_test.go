package pipeline

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

const mebibyte = 1 << 20

type quotaUsage struct{ Files, Bytes uint64 }

type quotaReport struct {
	quotaUsage
	ByteLimit         uint64 `json:"byte_limit"`
	Current, Retained quotaUsage
}

func showQuota(t *testing.T, cluster *harness.Cluster, path string) (report quotaReport) {
	t.Helper()
	cluster.RunJSON(t, &report, "quota", "show", path)
	return report
}

// overwriteFile returns the errors of the write and of the close separately.
func overwriteFile(t *testing.T, path string, content []byte) (writeErr, closeErr error) {
	t.Helper()
	file, err := os.Create(path)
	require.NoError(t, err)
	_, writeErr = file.Write(content)
	return writeErr, file.Close()
}

func requireQuotaRefusal(t *testing.T, cluster *harness.Cluster, arguments ...string) {
	t.Helper()
	result := harness.RunCommand(t, cluster.NewCommand(t, arguments...))
	require.Equal(t, 1, result.ExitCode, "%v: %s", arguments, result.Stderr)
	require.Contains(t, result.Stdout+result.Stderr, "quota exceeded", arguments)
}

func TestQuotaLimitsATreeAtEverySite(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	artist, show, outside := newUserShell(t, cluster, "lon", artistID), cluster.GetPath("lon", "show"), cluster.GetPath("lon", "outside")
	artist.runScript(t, "mkdir -p show/shot outside; head -c 3M /dev/urandom > outside/large; echo first > show/shot/frame")
	artist.requireRefusal(t, "shotfs quota set show --bytes 1TB")
	require.Equal(t, 2, harness.RunCommand(t, cluster.NewCommand(t, "quota", "set", show, "--bytes", "0")).ExitCode)
	cluster.Run(t, "quota", "set", show, "--bytes", "10 MiB", "--files", "8")

	frame, saved := cluster.GetPath("van", "show/shot/frame"), coretest.GenerateData(4*mebibyte)
	cluster.Run(t, "sync", cluster.GetPath("van"))
	require.NoError(t, os.WriteFile(frame, coretest.GenerateData(4*mebibyte), 0o644))
	require.NoError(t, os.WriteFile(frame, saved, 0o644))
	harness.WaitUntil(t, func() error { // The mount may reuse what it has read of the totals for a second.
		writeErr, closeErr := overwriteFile(t, frame, coretest.GenerateData(4*mebibyte))
		require.ErrorIs(t, closeErr, unix.EDQUOT)
		if !errors.Is(writeErr, unix.EDQUOT) {
			return fmt.Errorf("the write returned %w, expected EDQUOT", writeErr)
		}
		return nil
	})
	require.NoError(t, cluster.CheckContents("lon", harness.Contents{"show/shot/frame": saved}))
	report := showQuota(t, cluster, show)
	require.Equal(t, quotaReport{quotaUsage{4, 8*mebibyte + 6}, 10 * mebibyte, quotaUsage{2, 4 * mebibyte}, quotaUsage{2, 4*mebibyte + 6}}, report)
	var space unix.Statfs_t
	require.NoError(t, unix.Statfs(cluster.GetPath("van", "show/shot"), &space))
	require.Equal(t, []uint64{10 * mebibyte, 2*mebibyte - 4096, 8, 4}, []uint64{space.Blocks * 4096, space.Bavail * 4096, space.Files, space.Ffree})
	require.NoError(t, unix.Statfs(outside, &space))
	require.Greater(t, space.Blocks*4096, uint64(10*mebibyte))

	large, target := filepath.Join(outside, "large"), filepath.Join(show, "new")
	require.ErrorIs(t, os.Rename(large, target), unix.EDQUOT)
	require.ErrorIs(t, os.Rename(outside, target), unix.EDQUOT)
	require.ErrorIs(t, os.Link(large, target), unix.EDQUOT)
	requireQuotaRefusal(t, cluster, "cp", large, target)
	source := t.TempDir()
	require.NoError(t, os.Chmod(source, 0o777)) // The import copies it to the tree.
	require.NoError(t, os.WriteFile(filepath.Join(source, "large"), coretest.GenerateData(3*mebibyte), 0o644))
	requireQuotaRefusal(t, cluster, "import", source, show)
	require.Equal(t, report, showQuota(t, cluster, show))

	cluster.Run(t, "quota", "set", show, "--files", "4")
	requireQuotaRefusal(t, cluster, "restore", filepath.Join(show, "shot/frame"))
	require.ErrorIs(t, os.Mkdir(target, 0o755), unix.EDQUOT)
	require.ErrorIs(t, os.WriteFile(target, nil, 0o644), unix.EDQUOT)

	require.Contains(t, artist.runScript(t, "rm -r show/shot; shotfs quota purge show --json"), `"retained":{"files":0,"bytes":0}`)
	require.Contains(t, artist.runScript(t, "mv outside/large show; shotfs quota show show"), "3.0 MiB")
	cluster.Run(t, "fsck")
}

func TestChargeEndsAtExpiryDuringACut(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	show, remoteFrame := cluster.GetPath("lon", "show"), cluster.GetPath("mum", "show/mum/frame")
	require.NoError(t, os.Mkdir(show, 0o755))
	cluster.Run(t, "quota", "set", show, "--bytes", "5MiB")
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "name: short, match: /show/**, keep_versions: 10s"))
	cluster.Run(t, "sync", cluster.GetPath("mum"))
	require.NoError(t, os.Mkdir(filepath.Dir(remoteFrame), 0o755))
	require.NoError(t, os.WriteFile(remoteFrame, coretest.GenerateData(4*mebibyte), 0o644))
	require.NoError(t, os.WriteFile(remoteFrame, coretest.GenerateData(mebibyte), 0o644))
	cluster.Run(t, "sync", show)
	require.NoError(t, cluster.Partition(t.Context(), "mum", devcluster.Others))
	waitForCharge := func(site string, expected quotaUsage) {
		harness.WaitUntil(t, func() error {
			if report := showQuota(t, cluster, cluster.GetPath(site, "show")); report.quotaUsage != expected {
				return fmt.Errorf("%s reports %+v, expected a charge of %+v", site, report, expected)
			}
			return nil
		})
	}
	waitForCharge("mum", quotaUsage{2, mebibyte})
	waitForCharge("lon", quotaUsage{2, mebibyte})
	require.NoError(t, os.WriteFile(filepath.Join(show, "frame"), coretest.GenerateData(4*mebibyte), 0o644))
	require.NoError(t, cluster.Heal(t.Context()))
	for _, site := range []string{"mum", "van", "lon"} {
		waitForCharge(site, quotaUsage{3, 5 * mebibyte})
	}
}
