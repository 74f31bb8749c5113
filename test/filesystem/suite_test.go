// Package filesystem_test tests kernel mounts of a dev cluster.
package filesystem_test

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/test/harness"
)

// roundTrip is short because most tests make thousands of saves, one after another.
const roundTrip = 2 * time.Millisecond

// directory is a local path of a test's directory.
type directory string

// workspace is one directory of the namespace, owned by lon, at three mounts.
type workspace struct {
	cluster *harness.Cluster
	name    string
	a, b    directory // Two mounts of lon.
	remote  directory // A mount of van.
}

type workspaceTest func(*testing.T, workspace)

var metaCount = flag.Int("meta-nodes", 3, "voters per site; 1 suits an emulated machine")

func newClusterOptions() devcluster.Options {
	topology := devcluster.NewUniformTopology(roundTrip, "lon", "van")
	topology.MetaCount = *metaCount
	return devcluster.Options{MountCount: 2, Topology: topology}
}

func getTestName(test workspaceTest) string {
	return strings.TrimPrefix(filepath.Ext(runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()), ".test")
}

// runInParallel runs each function testName as the subtest Name, in its own workspace of one cluster.
func runInParallel(t *testing.T, tests ...workspaceTest) {
	cluster := harness.StartCluster(t, newClusterOptions())
	for _, test := range tests {
		t.Run(getTestName(test), func(t *testing.T) {
			t.Parallel()
			test(t, createWorkspace(t, cluster))
		})
	}
}

func createWorkspace(t testing.TB, cluster *harness.Cluster) workspace {
	root := workspace{
		cluster: cluster,
		a:       directory(cluster.GetPath("lon")),
		b:       directory(cluster.GetMountPoint("lon", 2)),
		remote:  directory(cluster.GetPath("van")),
	}
	return root.createChild(t, filepath.Base(t.Name()))
}

func (w workspace) createChild(t testing.TB, name string) workspace {
	w.name = filepath.Join(w.name, name)
	w.a, w.b, w.remote = directory(w.a.getPath(name)), directory(w.b.getPath(name)), directory(w.remote.getPath(name))
	require.NoError(t, os.Mkdir(string(w.a), 0o755))
	w.remote.syncSite(t)
	return w
}

func (d directory) getPath(name string) string { return filepath.Join(string(d), name) }

// syncSite returns once the site of d shows every earlier change in d.
func (d directory) syncSite(t testing.TB) {
	t.Helper()
	require.NoError(t, mountcontrol.Sync(t.Context(), string(d)))
}

func (d directory) writeFile(t testing.TB, name, content string) {
	t.Helper()
	require.NoError(t, os.WriteFile(d.getPath(name), []byte(content), 0o644))
}

// openFile returns a file that is closed, at the latest, when the test ends.
func (d directory) openFile(t testing.TB, name string, flags int) *os.File {
	t.Helper()
	file, err := os.OpenFile(d.getPath(name), flags, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func (d directory) checkContent(name, expected string) error {
	content, err := os.ReadFile(d.getPath(name))
	if err == nil && string(content) != expected {
		err = fmt.Errorf("%s has %d bytes %.40q, expected %d bytes %.40q", d.getPath(name), len(content), content, len(expected), expected)
	}
	return err
}

func (d directory) requireContent(t testing.TB, name, expected string) {
	t.Helper()
	require.NoError(t, d.checkContent(name, expected))
}

func (d directory) requireMissing(t testing.TB, name string) {
	t.Helper()
	_, err := os.Lstat(d.getPath(name))
	require.ErrorIs(t, err, os.ErrNotExist)
}

// newScript returns a command that runs script in d, with shotfs on the PATH. It stops at the first failure.
func (d directory) newScript(t testing.TB, script string) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", `umask 022; cd "$0"; `+script, string(d))
	command.Env = []string{"PATH=" + filepath.Dir(harness.BuildBinary(t)) + ":" + os.Getenv("PATH"), "HOME=" + t.TempDir(), "LC_ALL=C"}
	return command
}

// runScript requires that script succeeds, and returns its standard output.
func (d directory) runScript(t testing.TB, script string) string {
	t.Helper()
	return requireExitCode(t, d.newScript(t, script), 0).Stdout
}

func requireExitCode(t testing.TB, command *exec.Cmd, expected int) harness.Result {
	t.Helper()
	result := harness.RunCommand(t, command)
	require.Equal(t, expected, result.ExitCode, "exit code of %q\n%s%s", command.Args, result.Stdout, result.Stderr)
	return result
}

// runConcurrently runs script in all directories at once, and returns their combined outputs.
func runConcurrently(t *testing.T, script string, directories ...directory) []string {
	t.Helper()
	var commands []*exec.Cmd
	for _, d := range directories {
		command := d.newScript(t, script)
		command.Stdout = &bytes.Buffer{}
		command.Stderr = command.Stdout
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	var outputs []string
	for _, command := range commands {
		err := command.Wait()
		require.NoError(t, err, "%q\n%s", command.Args, command.Stdout)
		outputs = append(outputs, fmt.Sprint(command.Stdout))
	}
	return outputs
}

func writeString(t testing.TB, file *os.File, content string) {
	t.Helper()
	_, err := file.WriteString(content)
	require.NoError(t, err)
}

func generateContent(size int) string { return string(coretest.GenerateData(size)) }
