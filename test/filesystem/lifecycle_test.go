package filesystem_test

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/mount/mountpoint"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
	"github.com/tallowmere/shotfs/test/harness"
)

const testCacheSize = 32 << 20

func TestLifecycle(t *testing.T) {
	runInParallel(t, testSIGTERMWithOpenFile, testStaleMountPoint, testRestartNeverExposesTheLocalDirectory,
		testStaleMountPointBehindSymlinks, testSecondMountIsRefused, testReadOnlyCertificate, testSubtreeCertificate)
}

// extraMount is a mount at lon of one workspace's subtree, whose process the test controls.
type extraMount struct {
	directory
	symlinkPath    string // If set, the command names the directory by this path.
	cacheDirectory string
	newCommand     func() *exec.Cmd
	command        *exec.Cmd
}

func startExtraMount(t *testing.T, w workspace, isReadOnly bool) *extraMount {
	m := prepareExtraMount(t, w, isReadOnly)
	m.startUntilCleanup(t)
	return m
}

func prepareExtraMount(t *testing.T, w workspace, isReadOnly bool) *extraMount {
	authority, err := pki.OpenAuthority(w.cluster.Config().CertificateDirectory)
	require.NoError(t, err)
	name := strings.ToLower(w.name)
	require.NoError(t, authority.Issue(pki.Identity{
		Name: name, Role: config.RoleMount, Site: w.cluster.Config().Sites[0].ID, Subtree: "/" + w.name, ReadOnly: isReadOnly,
	}, pki.DefaultValidity))
	m := &extraMount{directory: directory(t.TempDir()), cacheDirectory: t.TempDir()}
	m.newCommand = func() *exec.Cmd {
		return w.cluster.NewCommand(t, "mount", cmp.Or(m.symlinkPath, string(m.directory)), "--name", name,
			"--cache-dir", m.cacheDirectory, "--cache-size", config.Size(testCacheSize).String())
	}
	return m
}

func (m *extraMount) startUntilCleanup(t *testing.T) {
	t.Cleanup(func() {
		_ = m.command.Wait() // The end of the test has killed it.
		require.NoError(t, mountpoint.Detach(string(m.directory)))
	})
	m.startProcess(t)
}

func (m *extraMount) startProcess(t *testing.T) {
	m.command = m.newCommand()
	m.command.Stderr = t.Output()
	require.NoError(t, m.command.Start())
	harness.WaitUntil(t, func() error {
		if !m.isMounted(t) {
			return errors.New("not mounted")
		}
		var status unix.Statfs_t
		if err := unix.Statfs(string(m.directory), &status); err != nil || status.Type != unix.FUSE_SUPER_MAGIC {
			return errors.Join(errors.New("the stale mount is not yet replaced"), err)
		}
		return nil
	})
}

func (m *extraMount) isMounted(t *testing.T) bool {
	isMounted, err := mountpoint.IsMounted(string(m.directory))
	require.NoError(t, err)
	return isMounted
}

func (m *extraMount) stopProcess(t *testing.T) {
	require.NoError(t, m.command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, m.command.Wait())
	require.False(t, m.isMounted(t))
}

func (m *extraMount) killProcess(t *testing.T) {
	require.NoError(t, m.command.Process.Kill())
	require.ErrorContains(t, m.command.Wait(), "killed")
}

func testSIGTERMWithOpenFile(t *testing.T, w workspace) {
	m := startExtraMount(t, w, false)
	m.writeFile(t, "f", "saved")
	file := m.openFile(t, "f", os.O_WRONLY|os.O_TRUNC)
	writeString(t, file, "half")
	m.stopProcess(t)
	require.Error(t, file.Close())
	w.a.requireContent(t, "f", "saved")
}

func testStaleMountPoint(t *testing.T, w workspace) {
	m := startExtraMount(t, w, false)
	m.writeFile(t, "f", "saved")
	m.killProcess(t)
	requireExitCode(t, wrapCommand(m.newCommand(), `"$@" --cache-dir /dev/null`), 1) // A failed start must not expose the local directory.
	require.ErrorIs(t, m.checkContent("f", "saved"), unix.ENOTCONN)
	m.startProcess(t)
	m.requireContent(t, "f", "saved")
	m.stopProcess(t)
}

func testStaleMountPointBehindSymlinks(t *testing.T, w workspace) {
	m, linkDirectory := prepareExtraMount(t, w, false), t.TempDir()
	m.symlinkPath = filepath.Join(linkDirectory, "relative")
	require.NoError(t, os.Symlink("absolute", m.symlinkPath))
	require.NoError(t, os.Symlink(string(m.directory)+"/", filepath.Join(linkDirectory, "absolute")))
	m.startUntilCleanup(t)
	m.writeFile(t, "f", "saved")
	m.killProcess(t)
	m.startProcess(t)
	m.requireContent(t, "f", "saved")
	require.Contains(t, requireExitCode(t, m.newCommand(), 1).Stderr, "already mounted")
	m.stopProcess(t)
}

func testRestartNeverExposesTheLocalDirectory(t *testing.T, w workspace) {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount over a stale mount")
	}
	m := startExtraMount(t, w, false)
	ctx, stopPolling := context.WithCancel(t.Context())
	defer stopPolling()
	var poller errgroup.Group
	poller.Go(func() error {
		for ctx.Err() == nil {
			var status unix.Statfs_t
			if unix.Statfs(string(m.directory), &status) == nil && status.Type != unix.FUSE_SUPER_MAGIC {
				return errors.New("the local directory was exposed")
			}
		}
		return nil
	})
	for range 5 {
		m.killProcess(t)
		m.startProcess(t)
	}
	stopPolling()
	require.NoError(t, poller.Wait())
	m.writeFile(t, "f", "saved")
	w.a.requireContent(t, "f", "saved")

	mountCount, err := mountpoint.CountMounts(string(m.directory))
	require.NoError(t, err)
	require.Equal(t, 2, mountCount, "stale mounts must not accumulate")
	require.NoError(t, unix.Unmount(string(m.directory), unix.MNT_DETACH))
	require.NoError(t, m.command.Wait())
	require.False(t, m.isMounted(t))
}

func testSecondMountIsRefused(t *testing.T, w workspace) {
	m := startExtraMount(t, w, false)
	require.Contains(t, requireExitCode(t, m.newCommand(), 1).Stderr, "already mounted")
	require.NoError(t, mountpoint.Detach(string(m.directory)))
	require.NoError(t, m.command.Wait())
}

func testReadOnlyCertificate(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "content")
	m := startExtraMount(t, w, true)
	for _, script := range []string{"echo > f", "echo >> f", "touch g", "mkdir d", "rm -f f", "mv f g", "ln f g", "ln -s f g", "chmod 600 f"} {
		require.Contains(t, requireExitCode(t, m.newScript(t, script), 1).Stderr, "Read-only file system")
	}
	m.requireContent(t, "f", "content")
}

func testSubtreeCertificate(t *testing.T, w workspace) {
	m := startExtraMount(t, w, false)
	m.runScript(t, "mkdir d; echo content > d/f; mv d/f d/g; shotfs verify .; shotfs errors .")
	w.a.requireContent(t, "d/g", "content\n")
}

func TestDiskCacheSurvivesRestartWithinItsLimit(t *testing.T) {
	w := createWorkspace(t, harness.StartCluster(t, newClusterOptions()))
	large, small := generateContent(3*testCacheSize), generateContent(testCacheSize/8)
	w.a.writeFile(t, "large", large)
	w.a.writeFile(t, "small", small)
	m := startExtraMount(t, w, false)
	m.requireContent(t, "large", large)
	m.stopProcess(t)
	m.startProcess(t)
	m.requireContent(t, "small", small)
	m.stopProcess(t)

	var cachedSize int64
	require.NoError(t, filepath.Walk(m.cacheDirectory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			cachedSize += info.Size()
		}
		return err
	}))
	require.LessOrEqual(t, cachedSize, int64(testCacheSize))
	for _, process := range w.cluster.ListProcesses() {
		if process.Role == config.RoleVolume {
			require.NoError(t, w.cluster.Kill(t.Context(), process.Name))
		}
	}
	m.startProcess(t)
	m.requireContent(t, "small", small)
}
