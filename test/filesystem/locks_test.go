package filesystem_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestSharedFiles(t *testing.T) {
	runInParallel(t, testLockHolderThatLostItsLeaseCannotSave,
		testExclusiveCreateAcrossSites, testAppendsKeepEveryLine, testFlockSerializesUpdates, testByteRangeLocks,
		testLockMovesDescriptorToCurrentVersion, testLockLeavesOtherReadersTheirVersion, testUnlockCommits,
		testCloseReleasesLocks, testBlockedLockIsInterrupted, testWritersOnOneMountShareFile, testLocksOfUnlinkedNewFile)
}

func testExclusiveCreateAcrossSites(t *testing.T, w workspace) {
	const nameCount = 30
	creators := []directory{w.a, w.b, w.remote}
	var winnerCounts [nameCount]atomic.Int32
	runForEach(t, nameCount*len(creators), func(index int) error {
		nameIndex := index / len(creators)
		file, err := os.OpenFile(creators[index%len(creators)].getPath(strconv.Itoa(nameIndex)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if errors.Is(err, os.ErrExist) {
			return nil
		}
		winnerCounts[nameIndex].Add(1)
		return errors.Join(err, file.Close())
	})
	for index := range winnerCounts {
		require.EqualValues(t, 1, winnerCounts[index].Load(), "creators of name %d", index)
	}
}

func testAppendsKeepEveryLine(t *testing.T, w workspace) {
	outputs := runConcurrently(t, `for index in {1..40}; do echo "$$ $index" >> log; echo "$$ $index"; done`, w.a, w.a, w.a, w.b, w.remote)
	expected := slices.Sorted(strings.Lines(strings.Join(outputs, "")))
	for _, reader := range []directory{w.a, w.remote} {
		reader.syncSite(t)
		require.Equal(t, expected, slices.Sorted(strings.Lines(reader.runScript(t, "cat log"))))
	}
}

func testFlockSerializesUpdates(t *testing.T, w workspace) {
	w.a.writeFile(t, "counter", "0")
	runConcurrently(t, `for _ in {1..10}; do flock lock bash -c 'value=$(< counter); echo $((value + 1)) > counter'; done`, w.a, w.a, w.b, w.remote)
	w.a.requireContent(t, "counter", "40\n")
}

func setRangeLock(file *os.File, lockType int16, start, length int64) error {
	return unix.FcntlFlock(file.Fd(), unix.F_SETLK, &unix.Flock_t{Type: lockType, Start: start, Len: length})
}

func testLocksOfUnlinkedNewFile(t *testing.T, w workspace) {
	holder, waiter := w.remote.openFile(t, "f", os.O_RDWR|os.O_CREATE|os.O_EXCL), w.remote.openFile(t, "f", os.O_RDWR)
	require.NoError(t, os.Remove(w.remote.getPath("f")))
	require.NoError(t, unix.Flock(int(holder.Fd()), unix.LOCK_EX))
	require.ErrorIs(t, unix.Flock(int(waiter.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EAGAIN)
	writeString(t, holder, "scratch")
	require.NoError(t, holder.Close())
	require.NoError(t, unix.Flock(int(waiter.Fd()), unix.LOCK_EX))
	requireDescriptorContent(t, waiter, "scratch")
	require.NoError(t, errors.Join(unix.Flock(int(waiter.Fd()), unix.LOCK_UN), waiter.Close()))
	w.a.requireMissing(t, "f")
}

func testByteRangeLocks(t *testing.T, w workspace) {
	// Neither open is committed, so the locks must first join them to one file.
	local, remote := w.a.openFile(t, "f", os.O_RDWR|os.O_CREATE), w.remote.openFile(t, "f", os.O_RDWR|os.O_CREATE)
	require.NoError(t, setRangeLock(local, unix.F_WRLCK, 0, 10))
	require.ErrorIs(t, setRangeLock(remote, unix.F_RDLCK, 9, 1), unix.EAGAIN)
	require.NoError(t, setRangeLock(remote, unix.F_WRLCK, 10, 10))
	conflict := unix.Flock_t{Type: unix.F_RDLCK}
	require.NoError(t, unix.FcntlFlock(local.Fd(), unix.F_GETLK, &conflict))
	require.Equal(t, []int64{unix.F_WRLCK, 10, 10}, []int64{int64(conflict.Type), conflict.Start, conflict.Len})
	require.NoError(t, setRangeLock(local, unix.F_RDLCK, 0, 10))
	require.NoError(t, setRangeLock(remote, unix.F_RDLCK, 0, 10))
}

func requireDescriptorContent(t *testing.T, file *os.File, expected string) {
	t.Helper()
	info, err := file.Stat()
	require.NoError(t, err)
	require.EqualValues(t, len(expected), info.Size())
	content, err := io.ReadAll(io.NewSectionReader(file, 0, info.Size()+1))
	require.NoError(t, err)
	require.True(t, string(content) == expected, "the descriptor has %.20q, expected %.20q", content, expected)
}

func testLockMovesDescriptorToCurrentVersion(t *testing.T, w workspace) {
	for _, flags := range []int{os.O_RDONLY, os.O_RDWR} {
		content := generateContent(10_000)
		w.a.writeFile(t, "f", content)
		w.remote.syncSite(t)
		file := w.remote.openFile(t, "f", flags)
		for _, size := range []int{10_000, 200_001, 5000, 0, 1} {
			next := generateContent(size)
			w.a.writeFile(t, "f", next)
			requireDescriptorContent(t, file, content)
			require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_SH))
			content = next
			requireDescriptorContent(t, file, content)
			require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_UN))
		}
		require.NoError(t, file.Close())
		w.a.requireContent(t, "f", content)
	}
}

func testLockLeavesOtherReadersTheirVersion(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	reader, locker := w.b.openFile(t, "f", os.O_RDONLY), w.b.openFile(t, "f", os.O_RDONLY)
	w.a.writeFile(t, "f", "newer")
	require.ErrorIs(t, unix.Flock(int(locker.Fd()), unix.LOCK_SH), unix.ESTALE)
	requireDescriptorContent(t, reader, "old")
	require.NoError(t, reader.Close())
	require.NoError(t, unix.Flock(int(locker.Fd()), unix.LOCK_SH))
	requireDescriptorContent(t, locker, "newer")
}

func testUnlockCommits(t *testing.T, w workspace) {
	file := w.a.openFile(t, "f", os.O_RDWR|os.O_CREATE)
	require.NoError(t, setRangeLock(file, unix.F_WRLCK, 0, 0))
	writeString(t, file, "written under the lock")
	require.NoError(t, setRangeLock(file, unix.F_UNLCK, 0, 0))
	w.b.requireContent(t, "f", "written under the lock")
}

func testCloseReleasesLocks(t *testing.T, w workspace) {
	for name, lockFile := range map[string]func(*os.File) error{
		"fcntl": func(file *os.File) error { return setRangeLock(file, unix.F_WRLCK, 0, 0) },
		"flock": func(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB) },
		"ofd": func(file *os.File) error {
			return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
		},
	} {
		holder, waiter := w.a.openFile(t, name, os.O_RDWR|os.O_CREATE), w.b.openFile(t, name, os.O_RDWR|os.O_CREATE)
		require.NoError(t, lockFile(holder), name)
		require.ErrorIs(t, lockFile(waiter), unix.EAGAIN, name)
		require.NoError(t, holder.Close())
		harness.WaitUntil(t, func() error { return lockFile(waiter) })
	}
}

func testLockHolderThatLostItsLeaseCannotSave(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	w.a.writeFile(t, "f", "original")
	paused := startExtraMount(t, w, false)
	holder := paused.newScript(t, `python3 -uc '
import fcntl, os, sys
descriptor = os.open("f", os.O_RDWR)
fcntl.flock(descriptor, fcntl.LOCK_EX)
os.write(descriptor, b"outdated")
print("locked")
sys.stdin.read()
for call in lambda: os.fsync(descriptor), lambda: os.close(descriptor), lambda: os.rename("f", "published"):
    try:
        call()
    except OSError as error:
        print(error.strerror)'`)
	input, inputError := holder.StdinPipe()
	outputPipe, outputError := holder.StdoutPipe()
	require.NoError(t, errors.Join(inputError, outputError, holder.Start()))
	output := bufio.NewReader(outputPipe)
	_, err := output.ReadString('\n')
	require.NoError(t, errors.Join(err, paused.command.Process.Signal(unix.SIGSTOP)))

	w.remote.syncSite(t)
	w.remote.runScript(t, "flock f sh -c 'printf current > f'") // It blocks until the lease expires.
	require.NoError(t, errors.Join(paused.command.Process.Signal(unix.SIGCONT), input.Close()))
	results, err := io.ReadAll(output)
	require.NoError(t, errors.Join(err, holder.Wait()))
	require.Equal(t, strings.Repeat("Input/output error\n", 3), string(results), "results of fsync, close and rename")
	w.a.requireContent(t, "f", "current")
	w.a.requireMissing(t, "published")
}

func testBlockedLockIsInterrupted(t *testing.T, w workspace) {
	require.NoError(t, unix.Flock(int(w.a.openFile(t, "f", os.O_RDWR|os.O_CREATE).Fd()), unix.LOCK_EX))
	requireExitCode(t, w.b.newScript(t, "flock --timeout 0.2 --conflict-exit-code 42 f true"), 42)
}

func testWritersOnOneMountShareFile(t *testing.T, w workspace) {
	const writerCount = 200
	w.a.writeFile(t, "f", strings.Repeat("-", writerCount))
	runForEach(t, writerCount, func(index int) error {
		file, err := os.OpenFile(w.a.getPath("f"), os.O_WRONLY, 0)
		if err != nil {
			return fmt.Errorf("writer %d: %w", index, err)
		}
		_, err = file.WriteAt([]byte("x"), int64(index))
		return errors.Join(err, file.Close())
	})
	w.b.requireContent(t, "f", strings.Repeat("x", writerCount))
}
