package proc

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func openFile(t *testing.T, path string, flags int) (*os.File, Target) {
	file, err := os.OpenFile(path, flags|os.O_CREATE, 0o644)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	id, err := GetFileID(unix.AT_FDCWD, path)
	require.NoError(t, err)
	return file, Target{FileID: id}
}

func duplicateFile(t *testing.T, file *os.File) int {
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	t.Cleanup(func() { _ = unix.Close(duplicate) })
	return duplicate
}

func TestRunProbeReturnsZeroAfterTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results, startTime := make(chan int), time.Now()
		require.Zero(t, RunProbe(func() int { return <-results }))
		require.Equal(t, probeTimeout, time.Since(startTime))
		results <- 1
		require.Equal(t, 2, RunProbe(func() int { return 2 }))
	})
}

func TestParseStatus(t *testing.T) {
	const header = "Name:\tPPid: 1\nTgid:\t5\nPPid:\t4\n"
	for content, expected := range map[string]Status{
		"": {Thread: 6},
		header + "State:\tR (running)\nFDSize:\t64\nVmExe:\t      20 kB\n":  {Thread: 6, Process: 5, Parent: 4},
		header + "State:\tS (sleeping)\nFDSize:\t64\nVmExe:\t       0 kB\n": {Thread: 6, Process: 5, Parent: 4, IsInExecve: true},
		header + "State:\tD (disk sleep)\nFDSize:\t0\n":                     {Thread: 6, Process: 5, Parent: 4, IsExiting: true, IsInUninterruptibleWait: true},
	} {
		require.Equal(t, expected, parseStatus(6, content))
	}
}

func TestIsKilled(t *testing.T) {
	require.False(t, ReadStatus(Self).IsKilled())
	for script, expected := range map[string]bool{"exit 9": false, "kill -KILL $$": true, "kill -TERM $$": true} {
		command := exec.Command("sh", "-c", script)
		require.NoError(t, command.Start())
		for unix.Waitid(unix.P_PID, command.Process.Pid, nil, unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
			continue
		}
		child := uint32(command.Process.Pid)
		require.Equal(t, expected, ReadStatus(child).IsKilled(), script)
		require.Equal(t, []uint32{child}, ListDescendants(Self, 10))
		require.Error(t, command.Wait())
	}
}

func TestDescriptionsAreCountedOnce(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f")
	first, target := openFile(t, path, os.O_WRONLY)
	second, _ := openFile(t, path, os.O_RDWR)
	openFile(t, path, os.O_RDONLY)
	duplicateFile(t, first)
	var descriptors []Descriptor
	for _, isInExecve := range []bool{true, false} {
		descriptors = new(Scanner).FindWriteDescriptors(Status{Thread: Self, Process: Self, IsInExecve: isInExecve}, target, time.Now())
		require.Len(t, descriptors, 3)
		require.True(t, HaveDescriptions(descriptors, 2))
		require.False(t, HaveDescriptions(descriptors, 3))
	}
	other, _ := openFile(t, path+"2", os.O_RDWR)
	require.NoError(t, unix.Dup3(int(other.Fd()), int(second.Fd()), unix.O_CLOEXEC))
	require.False(t, HaveDescriptions(descriptors, 2), "a reused number is no description of the file")
}

// This keeps the tests off the main thread, whose descriptor table is that of Self.
func init() { runtime.LockOSThread() }

// unshareDescriptorTable gives the test's thread its own table. Otherwise glibc, which opens a file
// as the runtime starts a thread, can occupy a number for a moment. The thread ends with the test.
func unshareDescriptorTable(t *testing.T) (thread uint32) {
	runtime.LockOSThread()
	require.NoError(t, unix.Unshare(unix.CLONE_FILES))
	return uint32(unix.Gettid())
}

func TestScannerReadsALargeTableOnce(t *testing.T) {
	thread, directory := unshareDescriptorTable(t), t.TempDir()
	files, targets := make([]*os.File, 2*maxUncachedCount), make([]Target, 2*maxUncachedCount)
	for index := range files {
		files[index], targets[index] = openFile(t, filepath.Join(directory, strconv.Itoa(index)), os.O_WRONLY)
	}
	var scanner Scanner
	owner, openTime := ReadStatus(thread), time.Now().Add(-maxInstallDelay)
	require.Len(t, scanner.FindWriteDescriptors(owner, targets[0], openTime), 1)
	duplicateFile(t, os.Stdin) // It takes the number that the scan itself had open.
	cached := scanner.indexesByProcess[Self]
	cached.expiryTime = openTime.Add(time.Hour)
	for index, file := range files {
		expectedCount := 0
		if index%2 == 0 {
			duplicateFile(t, file)
			expectedCount = 1
		}
		require.NoError(t, file.Close())
		require.Len(t, scanner.FindWriteDescriptors(owner, targets[index], openTime), expectedCount, "file %d", index)
	}
	require.Same(t, cached, scanner.indexesByProcess[Self])
	scanner.FindWriteDescriptors(owner, targets[1], cached.startTime.Add(-time.Millisecond))
	require.NotSame(t, cached, scanner.indexesByProcess[Self], "an index that has the file, but may precede its first descriptor")
}
