package proc

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitForProgress(t *testing.T) {
	isNeverCanceled := func() bool { return false }
	command := exec.CommandContext(t.Context(), "sh", "-c", "echo; while :; do :; done")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	thread := uint32(command.Process.Pid)
	for range 10 {
		startTime := readRunTime(thread)
		require.True(t, WaitForProgress(thread, isNeverCanceled))
		require.GreaterOrEqual(t, readRunTime(thread)-startTime, minProgressDuration)
	}
	require.False(t, WaitForProgress(thread, func() bool { return true }))
	require.NoError(t, command.Process.Kill())
	require.Error(t, command.Wait())
	require.False(t, WaitForProgress(thread, isNeverCanceled))
}
