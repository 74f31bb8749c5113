package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestLockedDrafts(t *testing.T) {
	runInParallel(t, testFileGrowsWithoutAWriteAfterATruncation, testWALDatabaseAdmitsOneMount,
		testLockContinuesAfterAKilledHolder, testMappedRecordsLoseNoUpdate)
}

func testFileGrowsWithoutAWriteAfterATruncation(t *testing.T, w workspace) {
	const size = 96_008
	for name, growFile := range map[string]func(file *os.File) (expected string){
		"locked": func(file *os.File) string {
			w.b.writeFile(t, "locked", strings.Repeat("b", size))
			require.NoError(t, unix.Flock(int(file.Fd()), unix.LOCK_EX))
			return strings.Repeat("b", size)
		},
		"extended": func(file *os.File) string {
			require.NoError(t, file.Truncate(size))
			return "a" + strings.Repeat("\x00", size-1)
		},
	} {
		w.a.writeFile(t, name, strings.Repeat("a", size/2))
		file := w.a.openFile(t, name, os.O_RDWR)
		require.NoError(t, errors.Join(file.Truncate(1), file.Sync()))
		expected := growFile(file)
		reader := exec.Command("cat") // Unlike the thread that truncated, it does not show that the truncation has returned.
		reader.Stdin = file
		actual, err := reader.Output()
		require.NoError(t, errors.Join(err, file.Close()), name)
		require.True(t, expected == string(actual), "%s: read %d bytes, expected %d", name, len(actual), size)
	}
}

func testWALDatabaseAdmitsOneMount(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "sqlite3")
	w.a.writeFile(t, "first.sql", fmt.Sprintf(`PRAGMA journal_mode=wal; CREATE TABLE t (v); PRAGMA synchronous=normal; INSERT INTO t VALUES (1);
.shell sqlite3 db < second.sql
.shell sqlite3 %s < second.sql 2> /dev/null || touch refused
INSERT INTO t VALUES (3);`, w.b.getPath("db")))
	w.a.writeFile(t, "second.sql", "INSERT INTO t VALUES (2);")
	w.a.runScript(t, "sqlite3 -bail db < first.sql")
	require.Equal(t, "ok\n1\n2\n3\n4\n", w.b.runScript(t, "sqlite3 db 'INSERT INTO t VALUES (4); PRAGMA integrity_check; SELECT v FROM t'"))
	require.FileExists(t, w.a.getPath("refused"))
}

func testLockContinuesAfterAKilledHolder(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	w.a.writeFile(t, "f", "0 idle")
	w.a.runScript(t, `python3 -c '
import fcntl, os, signal
descriptor = os.open("f", os.O_RDWR)
for count in range(3):
    if os.fork() == 0:
        os.close(descriptor)
        killed = os.open("f", os.O_RDWR)
        fcntl.flock(killed, fcntl.LOCK_EX)
        os.pwrite(killed, b"busy", 2)
        os.kill(os.getpid(), signal.SIGKILL)
    os.wait()
    fcntl.flock(descriptor, fcntl.LOCK_EX)
    assert os.pread(descriptor, 9, 0) == b"%d idle" % count
    os.pwrite(descriptor, b"%d" % (count + 1), 0)
    fcntl.flock(descriptor, fcntl.LOCK_UN)
os.close(descriptor)'`)
	w.b.requireContent(t, "f", "3 idle")
}

// testMappedRecordsLoseNoUpdate increments counters that share a page, which the kernel writes whole.
func testMappedRecordsLoseNoUpdate(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	w.a.writeFile(t, "f", strings.Repeat("00000000", 8))
	runConcurrently(t, `python3 -c '
import fcntl, mmap, os, random
descriptor = os.open("f", os.O_RDWR)
with mmap.mmap(descriptor, 64) as mapping:
    for offset in random.sample(range(0, 64, 8), 16, counts=[2] * 8):
        fcntl.lockf(descriptor, fcntl.LOCK_EX, 8, offset)
        mapping[offset:offset + 8] = b"%08d" % (int(mapping[offset:offset + 8]) + 1)
        fcntl.lockf(descriptor, fcntl.LOCK_UN, 8, offset)
os.close(descriptor)'`, w.a, w.a, w.b, w.b)
	w.a.requireContent(t, "f", strings.Repeat("00000008", 8))
}
