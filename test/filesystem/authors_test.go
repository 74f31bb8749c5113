package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

// TestAuthors checks that a close or an unlock saves the changes of its caller, and no unfinished ones.
func TestAuthors(t *testing.T) {
	runInParallel(t, testTruncationBesideIdleChild, testDiscardedTruncationIsListed, testParentOutlivesJobWithoutOutput,
		testJobContinuesAfterHeader, testCopiesAmongManyOpens,
		testUnlockSavesALaterOpenOfItsHolder, testEarlierLockPublishesNoOverwrite, testLockedRewritesKeepEveryByte,
		testCopyInALargeDescriptorTable, testKilledAppenderByFcntl, testSavesHaveMappedPagesInFlight, testLateReleaseOfALockPublishesNoOverwrite,
		testExitOfAThreadWithItsOwnTable, testExitStatusDecidesKill)
}

func testTruncationBesideIdleChild(t *testing.T, w workspace) {
	for _, child := range []string{"sleep 60", "(exec 2>&-; kill -STOP $BASHPID)"} {
		w.a.writeFile(t, "f", "old")
		w.a.runScript(t, "exec 3>f; "+child+" & exec 3>&-; kill -KILL $!; wait -f $! || true")
		w.b.waitForContent(t, "f", "")
	}
	w.a.writeFile(t, "f", "old")
	parent := startAgent(t)
	descriptor := parent.makeCall("open", w.a.getPath("f"), os.O_WRONLY|os.O_TRUNC)
	fork := parent.forkChild()
	parent.makeCall("close", descriptor)
	killAgents(fork)
	w.b.waitForContent(t, "f", "")
}

func testDiscardedTruncationIsListed(t *testing.T, w workspace) {
	killAgents(spawnWithOutput(t, w, startAgent(t)))
	w.b.requireContent(t, "f", "old")
	require.Contains(t, requireExitCode(t, w.a.newScript(t, "shotfs errors ."), 1).Stdout, w.name+"/f")
}

func testParentOutlivesJobWithoutOutput(t *testing.T, w workspace) {
	const killedJob = `sh -c "kill -9 \$\$"`
	const runFromPython = `python3 -c 'import subprocess, sys
with open("f", "w") as output: subprocess.run(sys.argv[1:], stdout=output)' `
	for script, expected := range map[string]string{
		`dash -c '` + killedJob + ` >f; :'`:                  "old",
		`dash -c '` + killedJob + ` 3>f; :'`:                 "old",
		"! " + runFromPython + killedJob:                     "old", // The close fails.
		runFromPython + "/bin/true":                          "",
		`dash -c '/bin/true >f; :'`:                          "",
		`dash -c '{ ` + killedJob + `; /bin/true; } >f; :'`:  "",
		`dash -c '{ ` + killedJob + `; printf new; } >f; :'`: "new",
		`bash -c 'exec >f; ` + killedJob + `; :'`:            "",
	} {
		t.Log(script)
		w.a.writeFile(t, "f", "old")
		requireExitCode(t, w.a.newScript(t, script), 0)
		w.b.requireContent(t, "f", expected)
	}
}

func testExitStatusDecidesKill(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3", "dash", "flock")
	// The helper has started its program, and has printed its argument, once the shell has read from the FIFO.
	w.a.writeFile(t, "helper.sh", `printf "$1"; echo >"$READY"; while :; do :; done`)
	w.a.writeFile(t, "pool.py", `
import multiprocessing, os, sys
if __name__ == "__main__":
    with multiprocessing.get_context(sys.argv[1]).Pool(2) as pool:
        pool.starmap(os.write, [(1, b"x")] * 3)`)
	w.a.writeFile(t, "unfinished.py", `
import os, signal
if os.fork() == 0:
    os.write(1, b"half")
    os.kill(os.getpid(), signal.SIGTERM)
os.wait()`)
	w.a.writeFile(t, "killed.sh", `printf "$2"; kill -$1 $$`)
	prefix := fmt.Sprintf(`export READY=%q; test -p "$READY" || mkfifo "$READY"; `, t.TempDir()+"/ready")
	for script, expected := range map[string]string{
		`flock f sh killed.sh KILL >f`:                                                 "old",
		`timeout 60 sh killed.sh TERM >f`:                                              "old",
		`sh killed.sh TERM 3>f`:                                                        "old",
		`exec 3>f; sh killed.sh KILL >&3; /bin/true`:                                   "old",
		`exec 3>f; sh killed.sh KILL >&3 & wait`:                                       "old",
		`exec 3>f; timeout 60 flock . sh killed.sh KILL >&3`:                           "old",
		`exec 3>f; sh killed.sh KILL >&3; /bin/true >&3`:                               "",
		`exec >f; sh killed.sh KILL; /bin/true; exit 1`:                                "old",
		`exec 3>f; sh helper.sh "" & read _ <"$READY"; kill -KILL $!; wait; exec 3>&-`: "",
		`exec >f; sh helper.sh half & read _ <"$READY"; kill $!; wait`:                 "old",
		`exec >f; sh helper.sh half & read _ <"$READY"; kill $!`:                       "old",
		`exec >f; { sh -c "exec yes" | head -c 1; } 2>&1`:                              "y",
		`{ sh -c "exec yes" | head -c 1; } >f`:                                         "y",
		`{ sh -c "exec yes" | head -c 0; } >f 2>&1`:                                    "",
		`python3 unfinished.py >f`:                                                     "old",
		`exec >f; sh helper.sh half & read _ <"$READY"; kill -KILL $!; wait`:           "old",
		`{ sh killed.sh TERM half & wait; } >f`:                                        "old",
		`exec >f; sh killed.sh TERM half`:                                              "old",
		`exec >f; timeout 60 sh killed.sh TERM half`:                                   "old",
		`python3 pool.py fork >f`:                                                      "xxx",
		`python3 pool.py spawn >f`:                                                     "xxx",
		`python3 pool.py forkserver >f`:                                                "xxx",
	} {
		for _, shell := range []string{"bash", "dash"} {
			w.a.writeFile(t, "f", "old")
			w.a.runScript(t, prefix+shell+" -c '"+script+"; :' || true")
			assert.NoError(t, w.b.checkContent("f", expected), "%s -c %q", shell, script)
		}
	}
}

// At the shell's close, `{ echo header; job & } > f` cannot be told from `{ echo all; daemon & } > f`.
func testJobContinuesAfterHeader(t *testing.T, w workspace) {
	shell := startAgent(t)
	startJob := func(name string) *agent {
		w.a.writeFile(t, name, "old")
		descriptor := shell.makeCall("open", w.a.getPath(name), os.O_WRONLY|os.O_TRUNC)
		shell.makeCall("write", descriptor, 0, "header")
		job := shell.spawnChild(descriptor)
		shell.makeCall("close", descriptor)
		job.makeCall("write", standardOutput, len("header"), "+body")
		job.forkChild().exitProcess()
		w.b.requireContent(t, name, "header")
		return job
	}
	startJob("finished").exitProcess()
	w.b.requireContent(t, "finished", "header+body")
	killAgents(startJob("killed"))
	w.b.requireContent(t, "killed", "header")
	require.Contains(t, requireExitCode(t, w.a.newScript(t, "shotfs errors ."), 1).Stdout, w.name+"/killed")
}

func testCopiesAmongManyOpens(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	writer, other := startAgent(t), startAgent(t)
	for range 100 {
		other.makeCall("open", w.a.getPath("f"), os.O_WRONLY)
	}
	descriptor := writer.makeCall("open", w.a.getPath("f"), os.O_WRONLY)
	writer.makeCall("write", descriptor, 0, "n")
	writer.makeCall("close", writer.makeCall("dup", descriptor))
	writer.forkChild().exitProcess()
	w.b.requireContent(t, "f", "old")
	writer.makeCall("write", descriptor, 1, "ew")
	writer.makeCall("close", descriptor)
	w.b.requireContent(t, "f", "new")
}

func testUnlockSavesALaterOpenOfItsHolder(t *testing.T, w workspace) {
	for _, lockerFlags := range []int{os.O_RDONLY, os.O_RDWR} {
		for _, writerFlags := range []int{os.O_WRONLY, os.O_WRONLY | os.O_TRUNC} {
			for _, isFlock := range []bool{true, false} {
				name := fmt.Sprint(lockerFlags, writerFlags, isFlock)
				w.a.writeFile(t, name, "old")
				locker := w.a.openFile(t, name, lockerFlags)
				unlock := locker.Close
				if isFlock || lockerFlags == os.O_RDONLY {
					require.NoError(t, syscall.Flock(int(locker.Fd()), syscall.LOCK_EX))
					unlock = func() error { return syscall.Flock(int(locker.Fd()), syscall.LOCK_UN) }
				} else {
					require.NoError(t, syscall.FcntlFlock(locker.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}))
				}
				writeString(t, w.a.openFile(t, name, writerFlags), "new")
				require.NoError(t, unlock())
				w.b.requireContent(t, name, "new")
			}
		}
	}
}

func testEarlierLockPublishesNoOverwrite(t *testing.T, w workspace) {
	for _, flags := range []int{os.O_WRONLY, os.O_WRONLY | os.O_TRUNC} {
		w.a.writeFile(t, "f", "old")
		locker := w.a.newScript(t, "exec 9<f; flock 9; echo; read _; flock --unlock 9")
		input, inputError := locker.StdinPipe()
		progress, progressError := locker.StdoutPipe()
		require.NoError(t, errors.Join(inputError, progressError, locker.Start()))
		_, err := fmt.Fscanln(progress)
		require.NoError(t, err)
		writer := startAgent(t)
		descriptor := writer.makeCall("open", w.a.getPath("f"), flags)
		writer.makeCall("write", descriptor, 0, "half")
		_, err = fmt.Fprintln(input)
		require.NoError(t, errors.Join(err, locker.Wait()))
		w.b.requireContent(t, "f", "old")
		writer.makeCall("close", descriptor)
		w.b.requireContent(t, "f", "half")
	}
}

// Each overwrite is closed after its unlock, so that its rebase of the other drafts overlaps the next holder's writes.
func testLockedRewritesKeepEveryByte(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	w.a.writeFile(t, "f", "00000000")
	runConcurrently(t, `python3 -c '
import fcntl, os
encode = lambda count: b"%08d" % count * (1 + count * 4 % 5 * 3000)
descriptor = os.open("f", os.O_RDWR)
for index in range(50):
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    content = os.pread(descriptor, 1 << 20, 0)
    count = int(content[:8])
    assert content == encode(count), (count, len(content), content.count(0))
    writer = os.open("f", os.O_RDWR | os.O_TRUNC) if index % 2 else os.dup(descriptor)
    os.ftruncate(writer, os.pwrite(writer, encode(count + 1), 0))
    fcntl.flock(descriptor, fcntl.LOCK_UN)
    os.close(writer)'`, w.a, w.a, w.a, w.b)
	w.b.requireContent(t, "f", "00000200")
}

// The first close makes the mount index the table, and the copy gets a number that the index does not suggest.
func testCopyInALargeDescriptorTable(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	require.Equal(t, "old\n", w.a.runScript(t, fmt.Sprintf(`python3 -c '
import os, sys, time
descriptor = os.open("f", os.O_WRONLY)
os.write(descriptor, b"n")
others = [os.open(os.devnull, os.O_RDONLY) for _ in range(900)]
time.sleep(1.1)
os.close(os.dup(descriptor))
os.dup2(descriptor, others[500])
os.close(descriptor)
print(open(sys.argv[1]).read())' %q`, w.b.getPath("f"))))
}

func testKilledAppenderByFcntl(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	w.a.runScript(t, `! python3 -c '
import fcntl, os
descriptor = os.open("f", os.O_WRONLY)
fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_APPEND)
os.write(descriptor, b"+new")
os.kill(os.getpid(), 9)'`)
	w.b.requireContent(t, "f", "old+new")
}

func testSavesHaveMappedPagesInFlight(t *testing.T, w workspace) {
	const size = 4 << 20
	for name, save := range map[string]func(*os.File) error{
		"rename":     func(file *os.File) error { return os.Rename(file.Name(), w.a.getPath("rename")) },
		"link":       func(file *os.File) error { return os.Link(file.Name(), w.a.getPath("link")) },
		"unlock.tmp": func(file *os.File) error { return setRangeLock(file, unix.F_UNLCK, 0, 0) },
	} {
		file := w.a.openFile(t, strings.TrimSuffix(name, ".tmp")+".tmp", os.O_RDWR|os.O_CREATE)
		require.NoError(t, errors.Join(setRangeLock(file, unix.F_WRLCK, 0, 0), file.Truncate(size)))
		mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, err)
		content := generateContent(size)
		copy(mapping, content)
		require.NoError(t, errors.Join(unix.SyncFileRange(int(file.Fd()), 0, size/2, unix.SYNC_FILE_RANGE_WRITE), save(file)))
		require.NoError(t, errors.Join(w.b.checkContent(name, content), unix.Munmap(mapping)))
	}
}

func testLateReleaseOfALockPublishesNoOverwrite(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	require.Equal(t, "old", w.a.runScript(t, fmt.Sprintf(`python3 -c '
import fcntl, os, socket, subprocess, sys
locker = os.open("f", os.O_RDONLY)
fcntl.flock(locker, fcntl.LOCK_EX)
sender, receiver = socket.socketpair()
socket.send_fds(sender, [b"x"], [locker])  # That delays RELEASE.
os.close(locker)
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"half")
receiver.close()
subprocess.run(["flock", sys.argv[1], "cat", sys.argv[1]])' %q`, w.b.getPath("f"))))
}

func testExitOfAThreadWithItsOwnTable(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	require.Equal(t, "old\n", w.a.runScript(t, fmt.Sprintf(`python3 -c '
import ctypes, os, sys, threading, time
os.write(os.open("f", os.O_WRONLY | os.O_TRUNC), b"half")
threading.Thread(target=ctypes.CDLL(None).unshare, args=[%d]).start()
while len(os.listdir("/proc/self/task")) > 1:
    time.sleep(0.01)
print(open(sys.argv[1]).read())' %q`, unix.CLONE_FILES, w.b.getPath("f"))))
	w.b.requireContent(t, "f", "half")
}
