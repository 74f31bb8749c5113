package operations

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/moby/sys/mountinfo"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/test/harness"
)

// newDemoCommand also checks, when the test ends, that the demo has left no process, mount or file.
func newDemoCommand(t *testing.T) (command *exec.Cmd, temporaryDirectory string) {
	t.Helper()
	temporaryDirectory = t.TempDir()
	command = exec.Command(harness.BuildBinary(t), "demo")
	command.Dir, command.Env = "/", append(os.Environ(), "TMPDIR="+temporaryDirectory)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	t.Cleanup(func() {
		requireNothingRunsIn(t, temporaryDirectory)
		require.NoError(t, os.Remove(temporaryDirectory))
	})
	return command, temporaryDirectory
}

func requireNothingRunsIn(t *testing.T, directory string) {
	t.Helper()
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(directory))
	require.NoError(t, err)
	require.Empty(t, mounts)
	processes, err := procfs.AllProcs()
	require.NoError(t, err)
	for _, process := range processes {
		arguments, _ := process.CmdLine()
		require.NotContains(t, strings.Join(arguments, " "), directory)
	}
}

func TestDemoDeliversAndRerendersShot(t *testing.T) {
	command, _ := newDemoCommand(t)
	result := harness.RunCommand(t, command)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Contains(t, result.Stdout, "lon re-rendered 12 frames")
	require.Equal(t, 4, strings.Count(result.Stdout, "all 48 frames verified"), result.Stdout)
}

func TestDemoCleansUpAfterInterruptDuringStart(t *testing.T) {
	command, directory := newDemoCommand(t)
	require.NoError(t, command.Start())
	waitForGlob(t, directory+"/*/run/lon-meta-1.pid")
	require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGINT))
	require.EqualError(t, command.Wait(), "exit status 1")
}

func TestDemoCleansUpAfterInterruptDuringDelivery(t *testing.T) {
	command, _ := newDemoCommand(t)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "lon rendered") {
			require.NoError(t, syscall.Kill(-command.Process.Pid, syscall.SIGINT))
		}
	}
	require.EqualError(t, command.Wait(), "exit status 1")
}
