package filesystem_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

const repetitionCount = 1000

func TestKernelCaches(t *testing.T) {
	runInParallel(t, testSameSizeOverwrite, testSizeChange, testTwoVersionsOpen, testNotifyDeadlock,
		testMissingNameIsNotCached, testMountSeesItsUncommittedWrites, testLastCloseWinsWhole, testReadDuringTruncationReturnsNoZeros)
}

func testSameSizeOverwrite(t *testing.T, w workspace) {
	restoredTime := time.Unix(1_700_000_000, 0)
	for iteration := range repetitionCount {
		content := fmt.Sprintf("%08d", iteration)
		file := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
		writeString(t, file, content)
		if iteration >= repetitionCount/2 {
			require.NoError(t, os.Chtimes(file.Name(), restoredTime, restoredTime))
		}
		require.NoError(t, file.Close())
		w.b.requireContent(t, "f", content)
	}
	require.Equal(t, "1700000000\n", w.b.runScript(t, "stat -c %Y f"))
}

func testSizeChange(t *testing.T, w workspace) {
	for _, size := range []int{10, 5000, 300_000} {
		first, suffix := generateContent(size), generateContent(size)
		w.a.writeFile(t, "f", first)
		w.b.requireContent(t, "f", first)
		file := w.a.openFile(t, "f", os.O_WRONLY|os.O_APPEND)
		writeString(t, file, suffix)
		require.NoError(t, file.Close())
		w.b.requireContent(t, "f", first+suffix)
		w.a.writeFile(t, "f", suffix[:size/2])
		w.b.requireContent(t, "f", suffix[:size/2])
	}
}

func testReadDuringTruncationReturnsNoZeros(t *testing.T, w workspace) {
	for range 10 {
		w.a.writeFile(t, "f", "12345678")
		result := make(chan error, 1)
		go func() { result <- os.Truncate(w.a.getPath("f"), 4) }()
		for len(result) == 0 {
			content, err := os.ReadFile(w.a.getPath("f"))
			require.NoError(t, err)
			require.Contains(t, []string{"12345678", "1234"}, string(content))
		}
		require.NoError(t, <-result)
	}
}

func testTwoVersionsOpen(t *testing.T, w workspace) {
	const size, pieceSize = 24 << 20, 1 << 20
	for _, writer := range []directory{w.a, w.b} {
		for _, flags := range []int{os.O_WRONLY | os.O_TRUNC, os.O_WRONLY} {
			contents := []string{generateContent(size), generateContent(size)}
			w.a.writeFile(t, "f", contents[0])
			readers := []*os.File{w.b.openFile(t, "f", os.O_RDONLY)}
			_, err := io.CopyN(io.Discard, readers[0], size/2)
			require.NoError(t, err)
			file := writer.openFile(t, "f", flags)
			writeString(t, file, contents[1])
			require.NoError(t, file.Close())
			readers = append(readers, w.b.openFile(t, "f", os.O_RDONLY))
			piece := make([]byte, pieceSize)
			for offset := 0; offset < size; offset += pieceSize {
				for index, reader := range readers {
					_, err := reader.ReadAt(piece, int64(offset))
					require.NoError(t, err)
					require.True(t, strings.HasPrefix(contents[index][offset:], string(piece)), "descriptor %d at offset %d", index, offset)
				}
			}
		}
	}
}

// readWhileWriting repeats read on threadCount goroutines until all writers have returned.
func readWhileWriting(t *testing.T, threadCount int, read func() error, writers ...func() error) {
	t.Helper()
	ctx, stopReaders := context.WithCancel(t.Context())
	var readerGroup, writerGroup errgroup.Group
	for range threadCount {
		readerGroup.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				err = read()
			}
			return err
		})
	}
	for _, write := range writers {
		writerGroup.Go(write)
	}
	err := writerGroup.Wait()
	stopReaders()
	require.NoError(t, errors.Join(err, readerGroup.Wait()))
}

// The readers share a mount with one writer, so they may see a prefix of its version.
func testNotifyDeadlock(t *testing.T, w workspace) {
	const size = 300_000
	overwrite := func(writer directory, firstByte byte) func() error {
		return func() (err error) {
			for index := byte(0); index < 100 && err == nil; index++ {
				err = os.WriteFile(writer.getPath("f"), bytes.Repeat([]byte{firstByte + index}, size), 0o644)
			}
			return err
		}
	}
	w.a.writeFile(t, "f", "")
	w.remote.syncSite(t)
	readWhileWriting(t, 16, func() error {
		content, readError := os.ReadFile(w.b.getPath("f"))
		if len(content) > 0 && (content[0] == 0 || bytes.Count(content, content[:1]) != len(content) || content[0] < 128 && len(content) != size) {
			return fmt.Errorf("read %d bytes, of which %d are %#x", len(content), bytes.Count(content, content[:1]), content[0])
		}
		_, statError := os.Stat(w.b.getPath("f"))
		_, listError := os.ReadDir(string(w.b))
		return errors.Join(readError, statError, listError)
	}, overwrite(w.a, 1), overwrite(w.remote, 1), overwrite(w.b, 128))
}

func testMissingNameIsNotCached(t *testing.T, w workspace) {
	w.b.requireMissing(t, "f")
	w.a.writeFile(t, "f", "content")
	w.b.requireContent(t, "f", "content")
	require.NoError(t, os.Remove(w.a.getPath("f")))
	w.b.requireMissing(t, "f")
}

func testMountSeesItsUncommittedWrites(t *testing.T, w workspace) {
	w.a.writeFile(t, "existing", "old version")
	for _, name := range []string{"new", "existing"} {
		writeString(t, w.a.openFile(t, name, os.O_WRONLY|os.O_CREATE|os.O_TRUNC), "draft")
		w.a.requireContent(t, name, "draft")
	}
	require.Equal(t, "existing\nnew\n", w.a.runScript(t, "ls"))
	w.b.requireMissing(t, "new")
	w.b.requireContent(t, "existing", "old version")
}

func testLastCloseWinsWhole(t *testing.T, w workspace) {
	for _, other := range []directory{w.a, w.b} {
		w.a.writeFile(t, "f", "old")
		first, second := w.a.openFile(t, "f", os.O_WRONLY|os.O_TRUNC), other.openFile(t, "f", os.O_WRONLY|os.O_TRUNC)
		writeString(t, first, "first")
		writeString(t, second, "the second")
		require.NoError(t, second.Close())
		require.NoError(t, first.Close())
		other.requireContent(t, "f", "first")
	}
}
