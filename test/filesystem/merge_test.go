package filesystem_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/test/harness"
)

func TestLockedRanges(t *testing.T) {
	runInParallel(t, testDisjointRangesMerge, testRangesBeyondTheEndMerge, testLockedTruncationMerges,
		testUnlockedChangeBesideALockedRangeMerges, testSecondLockShowsAnotherWritersRange, testRecordLocksLoseNoUpdate, testRecordLocksExtendTheFile,
		testUnlockSavesRecordInWriteback)
}

func writeLockedRange(t *testing.T, file *os.File, offset int, content string) {
	t.Helper()
	require.NoError(t, setRangeLock(file, unix.F_WRLCK, int64(offset), int64(len(content))))
	_, err := file.WriteAt([]byte(content), int64(offset))
	require.NoError(t, err)
}

// openAtBothMounts saves the file f, and opens it at a and at b.
func (w workspace) openAtBothMounts(t *testing.T, content string) (a, b *os.File) {
	w.a.writeFile(t, "f", content)
	return w.a.openFile(t, "f", os.O_RDWR), w.b.openFile(t, "f", os.O_RDWR)
}

func testDisjointRangesMerge(t *testing.T, w workspace) {
	for _, distance := range []int{0, 100, 100_000, 9 << 20} { // The ranges share a page, a chunk, or neither.
		gap := generateContent(distance)
		a, b := w.openAtBothMounts(t, "--"+gap+"--end")
		writeLockedRange(t, a, 0, "A1")
		writeLockedRange(t, b, 2+distance, "B1")
		require.NoError(t, errors.Join(a.Sync(), b.Sync()))
		w.remote.syncSite(t)
		w.remote.requireContent(t, "f", "A1"+gap+"B1end")

		// Without a new lock, each mount's pages still lack the other's write.
		_, firstError := a.WriteAt([]byte("2"), 1)
		_, secondError := b.WriteAt([]byte("2"), int64(3+distance))
		require.NoError(t, errors.Join(firstError, secondError, a.Close(), b.Close()))
		w.a.requireContent(t, "f", "A2"+gap+"B2end")
	}
}

func testRangesBeyondTheEndMerge(t *testing.T, w workspace) {
	a, b := w.a.openFile(t, "f", os.O_RDWR|os.O_CREATE), w.remote.openFile(t, "f", os.O_RDWR|os.O_CREATE)
	writeLockedRange(t, a, 9000, "A")
	writeLockedRange(t, b, 0, "B")
	writeLockedRange(t, b, 5000, "B")
	require.NoError(t, errors.Join(a.Sync(), b.Sync()))
	w.b.requireContent(t, "f", "B"+strings.Repeat("\x00", 4999)+"B"+strings.Repeat("\x00", 3999)+"A")
}

func testLockedTruncationMerges(t *testing.T, w workspace) {
	a, b := w.openAtBothMounts(t, "--kept, removed")
	writeLockedRange(t, a, 0, "AA")
	require.NoError(t, errors.Join(setRangeLock(b, unix.F_WRLCK, 2, 0), b.Truncate(6), a.Close(), b.Close()))
	w.a.requireContent(t, "f", "AAkept")
}

func testUnlockedChangeBesideALockedRangeMerges(t *testing.T, w workspace) {
	a, b := w.openAtBothMounts(t, "------")
	writeLockedRange(t, a, 0, "AA")
	writeLockedRange(t, b, 2, "BB")
	_, err := b.WriteAt([]byte("bb"), 4)
	require.NoError(t, errors.Join(err, a.Close(), b.Close()))
	w.a.requireContent(t, "f", "AABBbb")
}

func testSecondLockShowsAnotherWritersRange(t *testing.T, w workspace) {
	a, b := w.openAtBothMounts(t, "--")
	writeLockedRange(t, a, 0, "AA")
	writeLockedRange(t, b, 2, "BB")
	require.NoError(t, errors.Join(b.Close(), setRangeLock(a, unix.F_RDLCK, 2, 2)))
	requireDescriptorContent(t, a, "AABB")
}

// testRecordLocksLoseNoUpdate has several processes of each mount increment counters that share a page.
func testRecordLocksLoseNoUpdate(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	const recordCount, roundCount = 16, 2
	writers := []directory{w.a, w.a, w.a, w.b, w.b, w.remote, w.remote}
	w.a.writeFile(t, "f", strings.Repeat("00000000", recordCount))
	w.remote.syncSite(t)
	runConcurrently(t, fmt.Sprintf(`python3 -c '
import fcntl, os, random
descriptor = os.open("f", os.O_RDWR)
offsets = list(range(0, 8 * %d, 8)) * %d
random.shuffle(offsets)
for offset in offsets:
    fcntl.lockf(descriptor, fcntl.LOCK_EX, 8, offset)
    os.pwrite(descriptor, b"%%08d" %% (int(os.pread(descriptor, 8, offset)) + 1), offset)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, 8, offset)
os.close(descriptor)'`, recordCount, roundCount), writers...)
	require.Equal(t, strings.Repeat(fmt.Sprintf("%08d", roundCount*len(writers)), recordCount), w.a.runScript(t, "cat f"))
}

// testUnlockSavesRecordInWriteback increments a counter from two mounts in turn. Each unlock finds its page clean, but queued in the
// kernel behind the pages of another file. Linux 6.1 does not wait for such a page when it invalidates it.
func testUnlockSavesRecordInWriteback(t *testing.T, w workspace) {
	const roundCount, queuedPageCount = 4, 512
	a, b := w.openAtBothMounts(t, "0")
	for round := range roundCount {
		file, other := []*os.File{a, b}[round%2], []directory{w.a, w.b}[round%2].openFile(t, "other", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		require.NoError(t, setRangeLock(file, unix.F_WRLCK, 0, 1))
		requireDescriptorContent(t, file, fmt.Sprint(round))
		_, err := file.WriteAt(fmt.Append(nil, round+1), 0)
		require.NoError(t, err)
		for index := range queuedPageCount { // Each page needs its own request.
			_, err := other.WriteAt([]byte("x"), int64(2*index*os.Getpagesize()))
			require.NoError(t, err)
		}
		for _, written := range []*os.File{other, file} {
			require.NoError(t, unix.SyncFileRange(int(written.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		}
		require.NoError(t, errors.Join(setRangeLock(file, unix.F_UNLCK, 0, 1), other.Close()))
	}
	w.a.requireContent(t, "f", fmt.Sprint(roundCount))
}

// testRecordLocksExtendTheFile has several processes of each mount write interleaved records beyond the end.
func testRecordLocksExtendTheFile(t *testing.T, w workspace) {
	harness.RequirePrograms(t, "python3")
	const processCount, roundCount, recordSize = 6, 30, 700
	runForEach(t, processCount, func(index int) error {
		output, err := []directory{w.a, w.remote}[index%2].newScript(t, fmt.Sprintf(`python3 -c '
import fcntl, os, sys
index, process_count, round_count, size = map(int, sys.argv[1:])
descriptor = os.open("f", os.O_RDWR | os.O_CREAT)
for record in range(index, process_count * round_count, process_count):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, size, record * size)
    os.pwrite(descriptor, b"x" * size, record * size)
    fcntl.lockf(descriptor, fcntl.LOCK_UN, size, record * size)
os.close(descriptor)' %d %d %d %d`, index, processCount, roundCount, recordSize)).CombinedOutput()
		if err != nil {
			return fmt.Errorf("process %d: %w: %s", index, err, output)
		}
		return nil
	})
	w.b.requireContent(t, "f", strings.Repeat("x", processCount*roundCount*recordSize))
}

// testDistantMergeIsNotStarved needs a cluster whose round trip exceeds a save at the owner.
func testDistantMergeIsNotStarved(t *testing.T, w workspace) {
	w.a.writeFile(t, "scratch/f", "--00000000")
	w.remote.syncSite(t)
	local, remote := w.a.openFile(t, "scratch/f", os.O_RDWR), w.remote.openFile(t, "scratch/f", os.O_RDWR)
	require.NoError(t, setRangeLock(local, unix.F_WRLCK, 2, 8))
	ctx, stopWriter := context.WithCancel(t.Context())
	defer stopWriter()
	var writer errgroup.Group
	saveCount := 0
	writer.Go(func() (err error) {
		for ctx.Err() == nil && err == nil {
			saveCount++
			_, err = local.WriteAt(fmt.Appendf(nil, "%08d", saveCount), 2)
			err = errors.Join(err, local.Sync())
		}
		return err
	})
	writeLockedRange(t, remote, 0, "RR")
	require.NoError(t, remote.Close())
	stopWriter()
	require.NoError(t, writer.Wait())
	w.b.requireContent(t, "scratch/f", fmt.Sprintf("RR%08d", saveCount))
}
