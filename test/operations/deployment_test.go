package operations

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/test/harness"
)

// installBundle copies a bundle as docs/deployment.md does, and returns the path of the copy's configuration.
func installBundle(t *testing.T, configPath, name string) string {
	t.Helper()
	directory := filepath.Join(t.TempDir(), "etc")
	harness.RunProgram(t, "cp", "-rLp", filepath.Join(filepath.Dir(configPath), "bundles", name), directory)
	require.NoFileExists(t, filepath.Join(directory, "certificates/ca.key"))
	require.NoFileExists(t, filepath.Join(directory, "certificates/admin.pem"))
	return filepath.Join(directory, "shotfs.yaml")
}

func TestBundlesRunTwoSites(t *testing.T) {
	configPath := filepath.Join(t.TempDir(), "studio", "shotfs.yaml")
	hostBySite := map[string]string{"lon": transport.ChooseLoopbackHost(), "van": transport.ChooseLoopbackHost()}
	runShotfs(t, "init", "--config", configPath, "--site", "lon="+hostBySite["lon"], "--site", "van="+hostBySite["van"])
	// The two hosts share this machine's directories and wildcard address.
	harness.RunProgram(t, "sed", "-i", "s|/var/lib/shotfs|data|; /metrics_address/d", configPath)
	for site, host := range hostBySite {
		hostConfigPath := installBundle(t, configPath, host)
		startDaemon(t, nil, "meta", "--config", hostConfigPath, "--name", site+"-meta-1")
		startDaemon(t, []string{"SHOTFS_CONFIG=" + hostConfigPath}, "volume", "--name", site+"-volume-1")
	}
	waitUntilHealthy(t, configPath)

	runShotfs(t, "cert", "issue", "farm", "--site", "lon", "--config", configPath)
	runShotfs(t, "cert", "issue", "review", "--site", "van", "--read-only", "--config", configPath)
	runShotfs(t, "cert", "issue", "review", "--config", configPath)
	farm := connectClient(t, client.Options{ConfigPath: installBundle(t, configPath, "farm"), Certificate: "farm"})
	review := connectClient(t, client.Options{ConfigPath: installBundle(t, configPath, "review"), Certificate: "review"})
	require.NoError(t, deliverFrame(t.Context(), farm, review))
	require.ErrorContains(t, review.MkdirAll(t.Context(), "/notes", 0o755), "read-only", "a renewal keeps the restrictions")
}

func deliverFrame(ctx context.Context, writer, reader *client.Client) error {
	name, frame := "/"+rand.Text(), generateFrame()
	if err := writer.WriteFile(ctx, name, frame, 0o644); err != nil {
		return err
	}
	if err := reader.Sync(ctx, "/"); err != nil {
		return err
	}
	content, err := reader.ReadFile(ctx, name)
	if err == nil && !bytes.Equal(content, frame) {
		err = fmt.Errorf("%s has the wrong content", name)
	}
	return err
}

func TestRollingRestartWithRenewedCertificatesCausesNoClientError(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{
		Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van"), MountCount: devcluster.NoMounts,
	})
	lon := connectClient(t, client.Options{ConfigPath: cluster.ConfigPath(), Certificate: "lon-client"})
	van := connectClient(t, client.Options{ConfigPath: cluster.ConfigPath(), Certificate: "van-client"})
	var finished atomic.Bool
	var frameCount atomic.Int64
	load, ctx := errgroup.WithContext(t.Context())
	for writer, reader := range map[*client.Client]*client.Client{lon: van, van: lon} {
		load.Go(func() (err error) {
			for ; err == nil && !finished.Load(); frameCount.Add(1) {
				err = deliverFrame(ctx, writer, reader)
			}
			return err
		})
	}
	cluster.Run(t, "cert", "issue", "lon-client")
	for _, node := range cluster.Config().Sites[0].Nodes {
		cluster.Run(t, "cert", "issue", node.Name)
		require.NoError(t, cluster.Stop(t.Context(), node.Name))
		expectedCount := frameCount.Load() + 4
		harness.WaitUntil(t, func() error {
			if ctx.Err() == nil && frameCount.Load() < expectedCount {
				return errors.New("no frame is delivered while " + node.Name + " is stopped")
			}
			return nil
		})
		require.NoError(t, cluster.Start(t.Context(), node.Name))
		waitUntilHealthy(t, cluster.ConfigPath())
	}
	finished.Store(true)
	require.NoError(t, load.Wait())
}

func startSingleMachineSite(t *testing.T) *harness.Cluster {
	t.Helper()
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon")
	topology.MetaCount, topology.VolumeCount = 1, 1
	return harness.StartCluster(t, devcluster.Options{Topology: topology, MountCount: devcluster.NoMounts})
}

func TestVolumeLogsWhyTheBucketIsUnreachable(t *testing.T) {
	cluster := startSingleMachineSite(t)
	require.NoError(t, cluster.Stop(t.Context(), "lon-volume-1"))
	require.NoError(t, os.WriteFile(cluster.Config().Bucket.CredentialsFile, []byte("{access_key: wrong, secret_key: wrong}"), 0o600))
	require.NoError(t, cluster.Start(t.Context(), "lon-volume-1"))
	waitForFileText(t, filepath.Join(cluster.Directory(), "logs/lon-volume-1.log"), "the bucket is unreachable", "Access Denied")
}

func TestMountHelperMountsAndReportsErrors(t *testing.T) {
	harness.RequireFUSE(t)
	cluster := startSingleMachineSite(t)
	directory := t.TempDir()
	mountPoint := filepath.Join(directory, "studio files")
	require.NoError(t, os.Mkdir(mountPoint, 0o755))
	newHelper := func(certificateName, option string) *exec.Cmd {
		options := fmt.Sprintf("%s,_netdev,config=%s,cache_dir=%[3]s/cache,log=%[3]s/log", option, cluster.ConfigPath(), cluster.Directory())
		command := exec.Command("../../packaging/mount.shotfs", certificateName, mountPoint, "-o", options)
		command.Env = append(os.Environ(), "PATH="+filepath.Dir(harness.BuildBinary(t)))
		return command
	}
	runHelper := func(certificateName, option string) harness.Result {
		return harness.RunCommand(t, newHelper(certificateName, option))
	}
	require.Contains(t, runHelper("lon-client", "ro").Stderr, "issue the certificate with --read-only")
	require.Contains(t, runHelper("missing", "rw").Stderr, `load certificate "missing"`)

	t.Cleanup(func() { require.NoError(t, mountpoint.Detach(mountPoint)) })
	require.Equal(t, harness.Result{}, runHelper("lon-client", "rw"))
	require.Equal(t, harness.Result{}, runHelper("lon-client", "rw"), "mounting twice")
	require.NoError(t, os.WriteFile(filepath.Join(mountPoint, "frame.exr"), generateFrame(), 0o644))
	require.Contains(t, cluster.Run(t, "where", filepath.Join(mountPoint, "frame.exr")), "bucket")

	pid := findProcess(t, "--cache-dir="+cluster.Directory()+"/cache")
	if exec.Command("choom", "-n", "-999", "true").Run() == nil {
		waitForFileText(t, fmt.Sprintf("/proc/%d/oom_score_adj", pid), "-999")
	}
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	waitForFileText(t, filepath.Join(cluster.Directory(), "log"), "the mount ended with status 137")
	waitForGlob(t, filepath.Join(mountPoint, "frame.exr"))

	// The test holds the cache directory's lock, as the previous mount's process does until it exits.
	require.NoError(t, mountpoint.Detach(mountPoint))
	cacheLock, err := os.Open(filepath.Join(cluster.Directory(), "cache"))
	require.NoError(t, err)
	require.NoError(t, syscall.Flock(int(cacheLock.Fd()), syscall.LOCK_EX))
	remount := newHelper("lon-client", "rw")
	require.NoError(t, remount.Start())
	waitForFileText(t, filepath.Join(cluster.Directory(), "log"), "waiting for another client")
	require.NoError(t, cacheLock.Close())
	require.NoError(t, remount.Wait())
	require.FileExists(t, filepath.Join(mountPoint, "frame.exr"))
}

// findProcess returns the ID of the process that has argument on its command line.
func findProcess(t *testing.T, argument string) (pid int) {
	t.Helper()
	paths, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	for _, path := range paths {
		if commandLine, _ := os.ReadFile(path); strings.Contains(string(commandLine), "\x00"+argument+"\x00") {
			_, err = fmt.Sscanf(path, "/proc/%d/", &pid)
			require.NoError(t, err)
		}
	}
	require.Positive(t, pid, "no process has the argument %s", argument)
	return pid
}
