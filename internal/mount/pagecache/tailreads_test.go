package pagecache

import (
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/mount/proc"
)

// startBusyLoop returns a process that never sleeps, and runs only on processors.
func startBusyLoop(t *testing.T, processors *unix.CPUSet) *os.Process {
	command := exec.CommandContext(t.Context(), "sh", "-c", "echo; while :; do :; done")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	_, err = output.Read(make([]byte, 1))
	require.NoError(t, err)
	require.NoError(t, unix.SchedSetaffinity(command.Process.Pid, processors))
	return command.Process
}

func TestWaitForReadsHasNoTimeoutForStarvedThread(t *testing.T) {
	const competitorCount, starvationDuration = 8, 3 * time.Second
	var processors unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &processors))
	for index := 0; processors.Count() > 1; index++ {
		processors.Clear(index)
	}
	reader := startBusyLoop(t, &processors)
	require.NoError(t, unix.SchedSetAttr(reader.Pid, &unix.SchedAttr{Policy: unix.SCHED_IDLE}, 0))
	for range competitorCount {
		startBusyLoop(t, &processors)
	}
	readRunTime := func() string {
		content, err := os.ReadFile(proc.GetPath(uint32(reader.Pid), "schedstat"))
		require.NoError(t, err)
		return strings.Fields(string(content))[0]
	}
	firstRunTime := readRunTime() // A time slice is followed by the longest wait.
	for startTime := time.Now(); readRunTime() == firstRunTime && time.Since(startTime) < starvationDuration; {
		time.Sleep(10 * time.Millisecond)
	}
	var readers tailReaders
	readers.recordRead(uint32(reader.Pid))
	runTime, startTime := readRunTime(), time.Now()
	nextRead := time.AfterFunc(starvationDuration, func() { readers.recordRead(uint32(reader.Pid)) })
	defer nextRead.Stop()
	readers.waitForReads(nil)
	if time.Since(startTime) < starvationDuration {
		require.NotEqual(t, runTime, readRunTime(), "waitForReads returned before the thread had run")
	}
}
