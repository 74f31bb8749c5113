package filesystem_test

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The first handle of each file here is write-only, as that of a frame is.
func TestWriteOnlyHandles(t *testing.T) {
	runInParallel(t, testLaterHandlesShareWrites, testReadersOfWritesGetNoZeros, testSynchronousWriteIsSaved, testWriteRemovesCapabilities)
}

func testLaterHandlesShareWrites(t *testing.T, w workspace) {
	writer := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE)
	expected := bytes.Repeat([]byte("."), 3*os.Getpagesize())
	writeString(t, writer, string(expected))
	other := w.a.openFile(t, "f", os.O_RDWR)
	mapping, err := unix.Mmap(int(other.Fd()), 0, len(expected), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	for offset := 0; offset < len(expected)-2; offset += 500 {
		mapping[offset] = 'm'
		_, err := writer.WriteAt([]byte("d"), int64(offset+1))
		require.NoError(t, err)
		_, err = other.WriteAt([]byte("c"), int64(offset+2))
		require.NoError(t, err)
		copy(expected[offset:], "mdc")
		require.Equal(t, string(expected), string(mapping))
	}
	require.NoError(t, unix.Munmap(mapping))
	require.NoError(t, other.Close())
	require.NoError(t, writer.Close())
	w.b.requireContent(t, "f", string(expected))
}

func testReadersOfWritesGetNoZeros(t *testing.T, w workspace) {
	writer, reader := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE), w.a.openFile(t, "f", os.O_RDWR)
	pipeReader, pipeWriter, err := os.Pipe()
	require.NoError(t, err)
	defer pipeReader.Close()
	defer pipeWriter.Close()
	readBySplice := func(descriptor int, buffer []byte, offset int64) (int, error) {
		count, err := unix.Splice(descriptor, &offset, int(pipeWriter.Fd()), nil, len(buffer), 0)
		if count <= 0 {
			return 0, err
		}
		return pipeReader.Read(buffer[:count])
	}
	for _, read := range []func(int, []byte, int64) (int, error){unix.Pread, readBySplice} {
		offset, buffer := int64(0), make([]byte, 1<<12)
		stop := repeatInBackground(t, func() error {
			count, err := read(int(reader.Fd()), buffer, offset)
			if index := bytes.IndexByte(buffer[:max(count, 0)], 0); index >= 0 {
				return fmt.Errorf("read a zero at offset %d", offset+int64(index))
			}
			offset += int64(count)
			return err
		})
		for range 500 {
			writeString(t, writer, strings.Repeat("x", 100))
		}
		stop()
	}
}

func testSynchronousWriteIsSaved(t *testing.T, w workspace) {
	writer := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE)
	_, err := unix.Pwritev2(int(writer.Fd()), [][]byte{[]byte("saved")}, 0, unix.RWF_DSYNC)
	require.NoError(t, err)
	w.b.requireContent(t, "f", "saved")
}

func testWriteRemovesCapabilities(t *testing.T, w workspace) {
	if os.Geteuid() != 0 {
		t.Skip("only root can set a file's capabilities")
	}
	const name = "security.capability"
	revision2WithoutCapabilities := append([]byte{0, 0, 0, 2}, make([]byte, 16)...)
	writer := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE)
	require.NoError(t, unix.Fsetxattr(int(writer.Fd()), name, revision2WithoutCapabilities, 0))
	writeString(t, writer, "changed")
	_, err := unix.Fgetxattr(int(writer.Fd()), name, nil)
	require.ErrorIs(t, err, unix.ENODATA)
}
