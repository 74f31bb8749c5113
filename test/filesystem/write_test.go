package filesystem_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestWrites(t *testing.T) {
	runInParallel(t, testReaderOfAppendsGetsNoZeros, testSaveSplitsNoAppend, testUnlinkReachesEveryOpenVersion, testReaderKeepsItsTimes, testWriteFlagsSelectAppends,
		testReaderOfDraftBypassesPageCache, testDetachedMountSavesABusyLog)
}

// repeatInBackground calls action until the returned function is called.
func repeatInBackground(t *testing.T, action func() error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group errgroup.Group
	group.Go(func() (err error) {
		for ctx.Err() == nil && err == nil {
			err = action()
		}
		return err
	})
	return func() {
		cancel()
		require.NoError(t, group.Wait())
	}
}

// A lock request makes the mount drop the cached pages of a file that can be mapped.
func testReaderOfAppendsGetsNoZeros(t *testing.T, w workspace) {
	line := strings.Repeat("x", 99) + "\n"
	appender, reader := w.a.openFile(t, "f", os.O_RDWR|os.O_CREATE|os.O_APPEND), w.a.openFile(t, "f", os.O_RDONLY)
	writeString(t, appender, line)
	defer repeatInBackground(t, func() error { return unix.Flock(int(reader.Fd()), unix.LOCK_UN) })()
	var offset int64
	buffer := make([]byte, 1<<16)
	defer repeatInBackground(t, func() error {
		count, err := unix.Pread(int(reader.Fd()), buffer, offset)
		if index := bytes.IndexByte(buffer[:max(count, 0)], 0); index >= 0 {
			return fmt.Errorf("read a zero at offset %d", offset+int64(index))
		}
		offset += int64(count)
		return err
	})()
	for range 10_000 {
		writeString(t, appender, line)
	}
}

// A read from the page cache can return zeros if a lock drops the page meanwhile.
func testReaderOfDraftBypassesPageCache(t *testing.T, w workspace) {
	var system unix.Utsname
	require.NoError(t, unix.Uname(&system))
	var major, minor int
	_, err := fmt.Sscanf(unix.ByteSliceToString(system.Release[:]), "%d.%d", &major, &minor)
	require.NoError(t, err)
	allowsDirectReads := major > 6 || major == 6 && minor >= 6

	const content = "first line\n"
	require.NoError(t, os.WriteFile(w.b.getPath("f"), []byte(content), 0o600))
	w.a.openFile(t, "f", os.O_WRONLY|os.O_APPEND) // A reader that finds an O_RDWR handle uses the page cache.
	reader, writer := w.a.openFile(t, "f", os.O_RDONLY), w.a.openFile(t, "f", os.O_RDWR|os.O_APPEND)
	mapContent := func(file *os.File, protection int) []byte {
		mapping, err := unix.Mmap(int(file.Fd()), 0, len(content), protection, unix.MAP_SHARED)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
		return mapping
	}
	readContent := func() string {
		buffer := make([]byte, 100)
		count, err := unix.Pread(int(reader.Fd()), buffer, 0)
		require.NoError(t, err)
		return string(buffer[:count])
	}
	writable, readable := mapContent(writer, unix.PROT_READ|unix.PROT_WRITE), mapContent(reader, unix.PROT_READ)
	require.Equal(t, content, readContent())
	if allowsDirectReads {
		var cache unix.Cachestat_t
		require.NoError(t, unix.Cachestat(uint(writer.Fd()), &unix.CachestatRange{}, &cache, 0))
		require.Zero(t, cache.Cache, "the number of cached pages after a read")
	}
	writable[0] = 'F'
	require.Equal(t, "First line\n", readContent())
	writeString(t, writer, "second line\n")
	require.Equal(t, "First line\nsecond line\n", readContent())
	require.Equal(t, "First line\n", string(readable))
}

// An unlock saves without the kernel's lock of the file, as a periodic save and a close do.
func testSaveSplitsNoAppend(t *testing.T, w workspace) {
	for name, recordSize := range map[string]int{"small": 5000, "large": 2<<20 + 1} {
		record := []byte(generateContent(recordSize))
		appender := w.a.openFile(t, name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		for range 10 {
			require.NoError(t, unix.Flock(int(appender.Fd()), unix.LOCK_EX))
			writeString(t, appender, string(record))
			var writer errgroup.Group
			writer.Go(func() (err error) {
				for size := 0; size < 1<<19 && err == nil; size += recordSize {
					_, err = appender.Write(record)
				}
				return err
			})
			require.NoError(t, errors.Join(unix.Flock(int(appender.Fd()), unix.LOCK_UN), writer.Wait()))
			info, err := os.Stat(w.b.getPath(name))
			require.NoError(t, err)
			require.Zero(t, info.Size()%int64(recordSize), "a version of %d bytes ends inside a record of %d", info.Size(), recordSize)
		}
	}
}

func getStatus(t *testing.T, file *os.File) (status syscall.Stat_t) {
	t.Helper()
	require.NoError(t, syscall.Fstat(int(file.Fd()), &status))
	return status
}

func testUnlinkReachesEveryOpenVersion(t *testing.T, w workspace) {
	w.a.runScript(t, "echo old > f; ln f second; ln f third")
	older := w.a.openFile(t, "f", os.O_RDONLY)
	w.a.writeFile(t, "f", "new")
	newer := w.a.openFile(t, "f", os.O_RDONLY)
	for index, script := range []string{"rm second", "touch other; mv other third", "rm f"} {
		w.a.runScript(t, script)
		for _, file := range []*os.File{older, newer} {
			require.EqualValues(t, 2-index, getStatus(t, file).Nlink, "after %q", script)
		}
	}
}

func testReaderKeepsItsTimes(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "old")
	reader := w.a.openFile(t, "f", os.O_RDONLY)
	opened := getStatus(t, reader)
	w.b.writeFile(t, "f", "a newer version")
	require.NoError(t, reader.Chmod(0o600)) // The reply has the attributes of the newer version.
	current := getStatus(t, reader)
	require.Equal(t, []any{opened.Size, opened.Mtim}, []any{current.Size, current.Mtim})
}

func testWriteFlagsSelectAppends(t *testing.T, w workspace) {
	w.a.writeFile(t, "f", "first")
	appender := w.a.openFile(t, "f", os.O_RDWR|os.O_APPEND)
	_, err := unix.Pwritev2(int(appender.Fd()), [][]byte{[]byte("F")}, 0, unix.RWF_NOAPPEND)
	if errors.Is(err, unix.ENOTSUP) {
		t.Skip("RWF_NOAPPEND needs Linux 6.9")
	}
	_, appendError := io.WriteString(appender, " line")
	require.NoError(t, errors.Join(err, appendError, appender.Close()))
	w.b.requireContent(t, "f", "First line")
}

// Such a mount cannot read the kernel's size, which shows whether an append has ended.
func testDetachedMountSavesABusyLog(t *testing.T, w workspace) {
	m := startExtraMount(t, w, false)
	log := m.openFile(t, "task.log", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	require.NoError(t, unix.Unmount(string(m.directory), unix.MNT_DETACH))
	defer repeatInBackground(t, func() error {
		_, err := log.WriteString("x")
		return err
	})()
	harness.WaitUntil(t, func() error { return unix.Access(w.b.getPath("task.log"), unix.F_OK) })
}
