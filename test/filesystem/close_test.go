package filesystem_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/test/harness"
)

var closeTests = []workspaceTest{
	testFlushFromDupOrFork, testShellRedirect, testSharedMapping,
	testKilledWriter, testKilledWriterWithThreads, testKilledChildThatWrote, testKilledChildThatDidNotWrite,
	testKilledChildThatOverwrote, testKilledAppender, testCloseOnExec, testRenameAndLinkCommitOpenFile, testReopenThroughProc, testCloseOfSecondOpen,
}

func TestClose(t *testing.T) {
	runInParallel(t, append(closeTests, testReopenAfterClose, testInterrupts)...)
}

func testFlushFromDupOrFork(t *testing.T, w workspace) {
	file := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE)
	writeString(t, file, "first half, ")
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	require.NoError(t, unix.Close(duplicate))
	w.b.requireMissing(t, "f")
	child := w.a.newScript(t, "true")
	child.ExtraFiles = []*os.File{file}
	require.NoError(t, child.Run())
	w.b.requireMissing(t, "f")
	writeString(t, file, "second half")
	require.NoError(t, file.Close())
	w.b.requireContent(t, "f", "first half, second half")
}

func testShellRedirect(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old\n")
	script := fmt.Sprintf("{ /bin/echo one; cat %[1]q >&3; /bin/echo two; } 3>&1 > f; cat %[1]q", w.b.getPath("f"))
	require.Equal(t, "old\none\ntwo\n", w.a.runScript(t, script))
	w.a.runScript(t, ": > placeholder")
	w.b.requireContent(t, "placeholder", "")
}

func testReopenAfterClose(t *testing.T, w workspace) {
	runForEach(t, repetitionCount, func(index int) error {
		name := strconv.Itoa(index)
		path := w.a.getPath(name)
		return errors.Join(os.WriteFile(path, []byte("the first version"), 0o644), os.WriteFile(path, []byte(name), 0o644), w.b.checkContent(name, name))
	})
}

func testSharedMapping(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "0000")
	file := w.a.openFile(t, "f", os.O_RDWR)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	copy(mapping, "11")
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	w.b.requireContent(t, "f", "1100")
	copy(mapping, "222")
	require.NoError(t, unix.Munmap(mapping))
	harness.WaitUntil(t, func() error { return w.b.checkContent("f", "2220") })
}

// The system calls are made directly, because package os repeats them after EINTR.
func testInterrupts(t *testing.T, w workspace) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	ctx, stopSignals := context.WithCancel(t.Context())
	defer stopSignals()
	thread := unix.Gettid()
	go core.RunPeriodically(ctx, time.Millisecond, func() { _ = unix.Tgkill(os.Getpid(), thread, unix.SIGURG) })
	for index := range repetitionCount {
		name, content := strconv.Itoa(index), generateContent(100)
		descriptor, err := unix.Open(w.a.getPath(name), unix.O_WRONLY|unix.O_CREAT|unix.O_CLOEXEC, 0o644)
		require.NoError(t, err)
		_, err = unix.Write(descriptor, []byte(content))
		require.NoError(t, err)
		require.NoError(t, unix.Close(descriptor))
		w.b.requireContent(t, name, content)
	}
}

// runTask runs script under `shotfs exec`, which returns only once the mount has
// released the files that script wrote.
func (d directory) runTask(t *testing.T, script string, expectedExitCode int) harness.Result {
	t.Helper()
	command := d.newScript(t, `shotfs exec --mount . -- bash -c "$1"`)
	command.Args = append(command.Args, script)
	return requireExitCode(t, command, expectedExitCode)
}

func testKilledWriter(t *testing.T, w workspace) {
	w.a.writeFile(t, "existing", "old")
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM, syscall.SIGSEGV} {
		script := fmt.Sprintf("ulimit -c 0; exec 3>existing 4>new; head -c 9M /dev/urandom >&3; echo half >&4; kill -%d $$", signal)
		require.Contains(t, w.a.runTask(t, script, 128+int(signal)).Stderr, "/existing failed: the writer was killed")
		for _, reader := range []directory{w.a, w.b} {
			reader.requireContent(t, "existing", "old")
			reader.requireMissing(t, "new")
		}
	}
}

// When one thread calls exit, the kernel kills the others, and any of them may close the files.
func testKilledWriterWithThreads(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	const script = `ulimit -c 0; exec python3 -c '
import os, threading, time
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"new")
for _ in range(8):
    threading.Thread(target=time.sleep, args=[60]).start()
threading.Thread(target=lambda: %s).start()'`
	for range 5 {
		w.a.writeFile(t, "f", "old")
		w.a.runTask(t, fmt.Sprintf(script, "os.abort()"), 128+int(syscall.SIGABRT))
		w.b.requireContent(t, "f", "old")
		w.a.runTask(t, fmt.Sprintf(script, "os._exit(0)"), 0)
		w.b.requireContent(t, "f", "new")
	}
}

func testKilledChildThatWrote(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	file := w.a.openFile(t, "f", os.O_WRONLY|os.O_TRUNC)
	writeString(t, file, "header")
	child := w.a.newScript(t, "echo half; kill -KILL $$")
	child.Stdout = file
	require.ErrorContains(t, child.Run(), "killed")
	require.ErrorIs(t, file.Close(), syscall.EIO, "the last close must not succeed with nothing saved")
	w.b.requireContent(t, "f", "old")
}

// The child neither execs nor closes, and the parent has just written at a high rate.
func testKilledChildThatOverwrote(t *testing.T, w workspace) {
	parent := startAgent(t)
	for _, writeCount := range []int{0, 1, 2, 100} {
		for _, offset := range []int{0, len("new")} {
			w.a.writeFile(t, "f", "old")
			descriptor := parent.makeCall("open", w.a.getPath("f"), os.O_WRONLY)
			parent.makeCall("race", descriptor, writeCount, descriptor, offset)
			require.Equal(t, -int(syscall.EIO), parent.tryCall("close", descriptor), "after %d writes", writeCount)
			w.b.requireContent(t, "f", "old")
		}
		descriptor := parent.makeCall("open", w.a.getPath("f"), os.O_WRONLY)
		parent.makeCall("race", descriptor, writeCount+1, standardOutput, 0)
		parent.makeCall("close", descriptor)
		w.b.requireContent(t, "f", "new")
	}
}

func testKilledChildThatDidNotWrite(t *testing.T, w workspace) {
	file := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE)
	writeString(t, file, "content")
	child := w.a.newScript(t, "kill -KILL $$")
	child.Stdout = file
	require.ErrorContains(t, child.Run(), "killed")
	require.NoError(t, file.Close())
	w.b.requireContent(t, "f", "content")
}

func testKilledAppender(t *testing.T, w workspace) {
	w.a.runTask(t, "exec >>log; echo line; kill -KILL $$", 128+int(syscall.SIGKILL))
	w.b.requireContent(t, "log", "line\n")
}

// The opener sends FLUSH from inside execve, where it holds locks that parts of /proc need.
func testCloseOnExec(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	w.a.runScript(t, `python3 -c 'import os; os.write(os.open("f", os.O_WRONLY | os.O_CREAT), b"content"); os.execlp("true", "true")'`)
	w.b.requireContent(t, "f", "content")
}

func testRenameAndLinkCommitOpenFile(t *testing.T, w workspace) {
	for name, publish := range map[string]func(string, string) error{"renamed": os.Rename, "linked": os.Link} {
		content := generateContent(6 << 20)
		file := w.a.openFile(t, name+".tmp", os.O_WRONLY|os.O_CREATE)
		writeString(t, file, content)
		require.NoError(t, unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE)) // The pages are now in flight.
		require.NoError(t, publish(file.Name(), w.a.getPath(name)))
		w.b.requireContent(t, name, content)
		writeString(t, file, "more")
		require.NoError(t, file.Close())
		w.b.requireContent(t, name, content+"more")
	}
}

func testReopenThroughProc(t *testing.T, w workspace) {
	w.a.runScript(t, "{ echo discarded; echo first > /dev/stdout; } > f")
	w.b.requireContent(t, "f", "first\n")
	w.a.runScript(t, "exec 3< f; echo second > /dev/fd/3")
	w.b.requireContent(t, "f", "second\n")
}

// Each open is saved by its own last close, whatever else the process has open.
func testCloseOfSecondOpen(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "0")
	w.a.openFile(t, "f", os.O_RDONLY)
	w.a.writeFile(t, "f", "1")
	w.b.requireContent(t, "f", "1")
	w.a.openFile(t, "f", os.O_RDWR)
	second := w.a.openFile(t, "f", os.O_RDWR)
	writeString(t, second, "2")
	require.NoError(t, second.Close())
	w.b.requireContent(t, "f", "2")
}
