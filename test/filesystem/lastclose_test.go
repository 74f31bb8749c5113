package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

// lastCloseTests have several opens of one file, or several processes with one open.
var lastCloseTests = []workspaceTest{
	testTwoOpensAndASubprocess, testChildOpensItsOutputByPath, testRedirectUnderFlock, testOverlappingRedirects, testOutputOfKilledChild,
	testOutputOfDetachedChild, testDescriptorLeakedToIdleChild, testKilledScriptBetweenCommands, testKilledWriterBesideAnotherOpen,
	testKilledProcessGroup, testOpenerExecsWithRedirect, testSharedMappingOfAppender, testReadableAppendersKeepEveryLine,
	testDatabaseSurvivesKilledPeer, testConcurrentCreators, testOverwriteOfOpenNewFile, testRandomCloses,
}

func TestLastClose(t *testing.T) {
	runInParallel(t, append(lastCloseTests, testSavesSurviveTheMount, testCloseOfCopyRacesWithLastClose, testWatchedFileLeavesTheMountIdle, testClosingManyFiles)...)
}

func testTwoOpensAndASubprocess(t *testing.T, w workspace) {
	for _, firstFlags := range []int{os.O_RDWR, os.O_WRONLY, os.O_WRONLY | os.O_APPEND} {
		for _, secondFlags := range []int{os.O_WRONLY | os.O_TRUNC, os.O_WRONLY} {
			w.b.requireContent(t, "f", saveThroughSecondOpen(t, w.a, firstFlags, secondFlags))
		}
	}
}

func saveThroughSecondOpen(t *testing.T, d directory, firstFlags, secondFlags int) (content string) {
	d.writeFile(t, "f", "old")
	first, second := d.openFile(t, "f", firstFlags), d.openFile(t, "f", secondFlags)
	d.runScript(t, "true")
	content = generateContent(1 << 20)
	writeString(t, second, content)
	require.NoError(t, first.Close())
	require.NoError(t, second.Close())
	return content
}

func testSavesSurviveTheMount(t *testing.T, w workspace) {
	m := startExtraMount(t, w, false)
	content := saveThroughSecondOpen(t, m.directory, os.O_RDWR, os.O_WRONLY|os.O_TRUNC)
	m.killProcess(t)
	w.b.requireContent(t, "f", content)
}

func testWatchedFileLeavesTheMountIdle(t *testing.T, w workspace) {
	m := startExtraMount(t, w, false)
	m.runScript(t, "dd if=/dev/zero of=f bs=1 count=1000")
	harness.WaitUntil(t, func() error { return unix.Unmount(string(m.directory), 0) })
	w.b.requireContent(t, "f", string(make([]byte, 1000)))
}

// The copy's FLUSH can find no descriptor while the last close is still writing the pages back.
func testCloseOfCopyRacesWithLastClose(t *testing.T, w workspace) {
	for range 100 { // They make the mount's scan slower.
		directory("/dev").openFile(t, "null", os.O_RDONLY)
	}
	content := generateContent(60_000)
	runForEach(t, repetitionCount, func(index int) error {
		name := strconv.Itoa(index)
		file, err := os.Create(w.a.getPath(name))
		if err != nil {
			return err
		}
		duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		result := make(chan error)
		go func() {
			closeError, readError := unix.Close(duplicate), w.b.checkContent(name, content)
			if errors.Is(readError, os.ErrNotExist) {
				readError = nil
			}
			result <- errors.Join(closeError, readError)
		}()
		_, writeError := file.WriteString(content)
		return errors.Join(err, writeError, file.Close(), <-result)
	})
}

// spawnWithOutput returns a child of parent that has the only descriptor of f, which is truncated.
func spawnWithOutput(t *testing.T, w workspace, parent *agent) *agent {
	w.a.writeFile(t, "f", "old")
	descriptor := parent.makeCall("open", w.a.getPath("f"), os.O_WRONLY|os.O_TRUNC)
	child := parent.spawnChild(descriptor)
	parent.makeCall("close", descriptor)
	w.b.requireContent(t, "f", "old")
	return child
}

func testChildOpensItsOutputByPath(t *testing.T, w workspace) {
	parent := startAgent(t)
	for _, flags := range []int{os.O_WRONLY | os.O_TRUNC, os.O_WRONLY, os.O_RDWR, os.O_WRONLY | os.O_APPEND} {
		child := spawnWithOutput(t, w, parent)
		descriptor := child.makeCall("open", w.a.getPath("f"), flags)
		child.makeCall("write", descriptor, 0, "new")
		child.makeCall("close", descriptor)
		w.b.requireContent(t, "f", "new")
		child.exitProcess()
		w.b.requireContent(t, "f", "new")
	}
}

func testRedirectUnderFlock(t *testing.T, w workspace) {
	for ending, expected := range map[string]string{"echo rest": "half\nrest\n", "kill -KILL $$": "old"} {
		w.a.writeFile(t, "f", "old")
		command := w.a.newScript(t, `( flock 9; sh -c 'echo >&2; read _; echo half; echo >&2; read _; `+ending+`' > f ) 9>>f || true`)
		input, inputError := command.StdinPipe()
		progress, progressError := command.StderrPipe()
		require.NoError(t, errors.Join(inputError, progressError, command.Start()))
		for range 2 {
			_, err := fmt.Fscanln(progress)
			require.NoError(t, err)
			w.a.runScript(t, "( ! flock --nonblock 9 ) 9>>f")
			w.b.requireContent(t, "f", "old")
			_, err = fmt.Fprintln(input)
			require.NoError(t, err)
		}
		require.NoError(t, command.Wait())
		w.b.requireContent(t, "f", expected)
	}
}

func testOverlappingRedirects(t *testing.T, w workspace) {
	shell := startAgent(t)
	startWriters := func(name string) (first, second *agent) {
		first = shell.spawnRedirected(w.a.getPath(name))
		first.makeCall("write", standardOutput, 0, "first")
		second = shell.spawnRedirected(w.a.getPath(name))
		second.makeCall("write", standardOutput, 0, "2nd")
		return first, second
	}
	w.a.writeFile(t, "existing", "old")
	killAgents(startWriters("existing"))
	killAgents(startWriters("new"))
	w.b.requireContent(t, "existing", "old")
	w.b.requireMissing(t, "new")
	require.Contains(t, requireExitCode(t, w.a.newScript(t, "shotfs errors ."), 1).Stdout, "/existing")
	for _, name := range []string{"existing", "new"} {
		first, second := startWriters(name)
		killAgents(first)
		second.exitProcess()
		w.b.requireContent(t, name, "2nd")
	}
}

func testConcurrentCreators(t *testing.T, w workspace) {
	const flags = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	for firstClosed := range 2 {
		name, contents := strconv.Itoa(firstClosed), []string{"the first", "2nd"}
		files := []*os.File{w.a.openFile(t, name, flags), w.a.openFile(t, name, flags)}
		for index, file := range files {
			writeString(t, file, contents[index])
		}
		for _, index := range []int{firstClosed, 1 - firstClosed} {
			require.NoError(t, files[index].Close())
			w.b.requireContent(t, name, contents[index])
		}
		w.a.requireContent(t, name, contents[1-firstClosed])
	}
}

// A program creates a file, as mkstemp does, and has another one fill it by path.
func testOverwriteOfOpenNewFile(t *testing.T, w workspace) {
	for name, flags := range map[string]int{"exclusive": os.O_EXCL, "plain": 0, "appended": os.O_APPEND} {
		file := w.a.openFile(t, name, os.O_RDWR|os.O_CREATE|flags)
		w.a.writeFile(t, name, "content")
		w.a.requireContent(t, name, "content")
		require.NoError(t, file.Close())
		w.b.requireContent(t, name, "content")
	}
	w.a.runScript(t, "sh -c 'echo content > output' > output")
	w.b.requireContent(t, "output", "content\n")
}

func testOutputOfKilledChild(t *testing.T, w workspace) {
	parent := startAgent(t)
	for _, writes := range []bool{true, false} {
		child := spawnWithOutput(t, w, parent)
		if writes {
			child.makeCall("write", standardOutput, 0, "half")
		}
		killAgents(child)
		w.a.requireContent(t, "f", "old")
		w.b.requireContent(t, "f", "old")
	}
}

func testOutputOfDetachedChild(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	parent := startAgent(t)
	descriptor := parent.makeCall("open", w.a.getPath("f"), os.O_WRONLY|os.O_TRUNC)
	child := parent.forkChild()
	daemon := child.forkChild()
	child.exitProcess()
	parent.makeCall("close", descriptor)
	w.b.requireContent(t, "f", "old")
	daemon.makeCall("write", descriptor, 0, "new")
	daemon.makeCall("close", descriptor)
	w.b.requireContent(t, "f", "new")
}

func testDescriptorLeakedToIdleChild(t *testing.T, w workspace) {
	writer := startAgent(t)
	descriptor := writer.makeCall("open", w.a.getPath("f"), os.O_WRONLY|os.O_CREATE)
	forked, spawned := writer.forkChild(), writer.spawnChild(descriptor)
	writer.makeCall("write", descriptor, 0, "new")
	writer.makeCall("close", descriptor)
	w.b.requireContent(t, "f", "new")
	killAgents(forked, spawned)
	w.a.requireContent(t, "f", "new")

	descriptor = writer.makeCall("open", w.a.getPath("placeholder"), os.O_WRONLY|os.O_CREATE)
	writer.forkChild()
	writer.makeCall("close", descriptor)
	w.b.requireContent(t, "placeholder", "")
}

func testKilledScriptBetweenCommands(t *testing.T, w workspace) {
	script := spawnWithOutput(t, w, startAgent(t))
	command := script.forkChild()
	command.makeCall("write", standardOutput, 0, "half")
	command.exitProcess()
	killAgents(script)
	w.a.requireContent(t, "f", "old")
	w.b.requireContent(t, "f", "old")
}

func testKilledWriterBesideAnotherOpen(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	writer := startAgent(t)
	other := w.a.openFile(t, "f", os.O_RDWR)
	writer.makeCall("write", writer.makeCall("open", w.a.getPath("f"), os.O_WRONLY), 0, "x")
	killAgents(writer)
	require.ErrorIs(t, other.Close(), syscall.EIO)
	w.b.requireContent(t, "f", "old")
}

// The FLUSH of an idle process can arrive first, when the others already show no descriptor.
func testKilledProcessGroup(t *testing.T, w workspace) {
	parent := startAgent(t)
	for range 5 {
		writer := spawnWithOutput(t, w, parent)
		writer.makeCall("write", standardOutput, 0, "half")
		killAgents(writer.forkChild(), writer.forkChild(), writer)
		w.b.requireContent(t, "f", "old")
	}
}

// The proof must come from the process that is inside execve.
func testOpenerExecsWithRedirect(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	writer := startAgent(t)
	writer.makeCall("redirect", writer.makeCall("open", w.a.getPath("f"), os.O_WRONLY|os.O_TRUNC))
	writer.execProgram()
	w.b.requireContent(t, "f", "old")
	writer.makeCall("write", standardOutput, 0, "new")
	writer.exitProcess()
	w.b.requireContent(t, "f", "new")
}

func testSharedMappingOfAppender(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "0000")
	file := w.a.openFile(t, "f", os.O_RDWR|os.O_APPEND)
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	copy(mapping, "11")
	require.NoError(t, unix.Munmap(mapping))
	writeString(t, file, "2")
	require.NoError(t, file.Close())
	w.b.requireContent(t, "f", "11002")
}

func testReadableAppendersKeepEveryLine(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "first\n")
	readable, writeOnly := w.a.openFile(t, "f", os.O_RDWR|os.O_APPEND), w.a.openFile(t, "f", os.O_WRONLY|os.O_APPEND)
	large := generateContent(5<<20 + 1) // Several concurrent WRITE requests.
	writeString(t, readable, large)
	writeString(t, writeOnly, "third\n")
	writeString(t, readable, "fourth\n")
	w.b.runScript(t, "echo second >> f")
	require.NoError(t, readable.Close())
	w.b.requireContent(t, "f", "first\nsecond\n"+large+"third\nfourth\n")
}

func testDatabaseSurvivesKilledPeer(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "sqlite3")
	const peer = `PRAGMA cache_size=1; BEGIN; INSERT INTO t VALUES (zeroblob(100000));
.shell kill -KILL $PPID
`
	const survivor = `PRAGMA journal_mode=%[1]s; CREATE TABLE t (v); INSERT INTO t VALUES (1);
.shell sqlite3 %[1]s.db < peer.sql || true
INSERT INTO t VALUES (2);`
	w.a.writeFile(t, "peer.sql", peer)
	for _, mode := range []string{"delete", "wal"} {
		w.a.writeFile(t, "survivor.sql", fmt.Sprintf(survivor, mode))
		w.a.runScript(t, "sqlite3 -bail "+mode+".db < survivor.sql")
		require.Equal(t, "ok\n1\n2\n", w.b.runScript(t, "sqlite3 "+mode+".db 'PRAGMA integrity_check; SELECT v FROM t'"))
	}
}

// TestScannerReadsALargeTableOnce, in package proc, checks the cost without a clock.
func testClosingManyFiles(t *testing.T, w workspace) {
	const fileCount = 4000
	const savedInterval = 100 // The others are deleted, so that their closes cost only the decision.
	writer := startAgent(t)
	var limit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_NOFILE, &limit))
	require.NoError(t, unix.Prlimit(writer.processID, unix.RLIMIT_NOFILE, &limit, nil))
	descriptors := make([]int, fileCount)
	for index := range descriptors {
		path := w.a.getPath(strconv.Itoa(index))
		descriptors[index] = writer.makeCall("open", path, os.O_WRONLY|os.O_CREATE)
		writer.makeCall("write", descriptors[index], 0, index)
		if index%savedInterval != 0 {
			require.NoError(t, os.Remove(path))
		}
	}
	startTime := time.Now()
	for index, descriptor := range descriptors {
		if index%savedInterval != 0 {
			writer.makeCall("close", descriptor)
			continue
		}
		name, duplicate := strconv.Itoa(index), writer.makeCall("dup", descriptor)
		writer.makeCall("close", descriptor)
		w.b.requireMissing(t, name)
		writer.makeCall("close", duplicate)
		w.b.requireContent(t, name, name)
	}
	t.Logf("closed %d files in %v", fileCount, time.Since(startTime))
}
