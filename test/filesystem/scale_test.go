package filesystem_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
	"github.com/tallowmere/shotfs/test/harness"
)

func getLinkByteCount(t *testing.T, cluster *harness.Cluster) (byteCount int64) {
	status, err := cluster.GetStatus(t.Context())
	require.NoError(t, err)
	for _, link := range status.Links {
		byteCount += link.Bytes
	}
	return byteCount
}

// The file has as many chunks as a dense one, but only those around the change are full.
func TestChangingOneByteOfTenGigabytesMovesOneChunk(t *testing.T) {
	const size, changeOffset, denseSize = 10 << 30, 5<<30 + 12345, 8 * core.MaxChunkSize
	const denseOffset = 5<<30 - denseSize/2
	w := createWorkspace(t, harness.StartCluster(t, newClusterOptions()))
	dense := []byte(generateContent(denseSize))
	file := w.a.openFile(t, "f", os.O_WRONLY|os.O_CREATE)
	writeAt := func(data []byte, offset int64) {
		_, err := file.WriteAt(data, offset)
		require.NoError(t, err)
	}
	for offset := int64(0); offset < size; offset += core.MaxChunkSize {
		writeAt(dense[:4096], offset)
	}
	writeAt(dense, denseOffset)
	require.NoError(t, errors.Join(file.Truncate(size), file.Close()))

	byteCountBefore := getLinkByteCount(t, w.cluster)
	dense[changeOffset-denseOffset]++
	file = w.b.openFile(t, "f", os.O_WRONLY)
	writeAt(dense[changeOffset-denseOffset:][:1], changeOffset)
	require.NoError(t, file.Close())
	movedByteCount := getLinkByteCount(t, w.cluster) - byteCountBefore
	t.Logf("the change moved %d bytes between sites", movedByteCount)
	require.Less(t, movedByteCount, int64(core.MaxChunkSize*5/4))

	w.remote.syncSite(t)
	content, err := io.ReadAll(io.NewSectionReader(w.remote.openFile(t, "f", os.O_RDONLY), denseOffset, denseSize))
	require.NoError(t, err)
	require.True(t, string(content) == string(dense), "the content around the change differs")
}

func getPeakMemory(b *testing.B, cluster *harness.Cluster, processName string) uint64 {
	processes, err := cluster.FindProcesses(processName)
	require.NoError(b, err)
	process, err := procfs.NewProc(processes[0].PID)
	require.NoError(b, err)
	status, err := process.NewStatus()
	require.NoError(b, err)
	return status.VmHWM
}

// BenchmarkListMillionEntries reports the mount's peak resident memory before and after the listing.
func BenchmarkListMillionEntries(b *testing.B) {
	const entryCount = 1_000_000
	w := createWorkspace(b, harness.StartCluster(b, newClusterOptions()))
	endpoint, err := w.cluster.OpenClientEndpoint("lon")
	require.NoError(b, err)
	defer endpoint.Close()
	client, err := fsclient.Connect(b.Context(), fsclient.Options{Endpoint: endpoint})
	require.NoError(b, err)
	defer client.Close()
	parent, err := client.Resolve(b.Context(), "/"+w.name, false)
	require.NoError(b, err)
	runForEach(b, entryCount, func(index int) error {
		link := fsclient.Link{Parent: parent.ID(), Name: fmt.Sprintf("beauty.%07d.exr", index)}
		_, err := client.CreateInode(b.Context(), link, pb.FileType_FILE_TYPE_SYMLINK, &pb.AttributeChange{}, "target")
		return err
	})
	memoryBefore := getPeakMemory(b, w.cluster, "lon-mount-2")
	for b.Loop() {
		require.Equal(b, fmt.Sprintln(entryCount), w.b.runScript(b, "ls -U | uniq | wc -l"))
	}
	b.ReportMetric(float64(memoryBefore)/1e6, "MB-before")
	b.ReportMetric(float64(getPeakMemory(b, w.cluster, "lon-mount-2"))/1e6, "MB-after")
}

// BenchmarkSystemCalls compares a mount with the local file system.
func BenchmarkSystemCalls(b *testing.B) {
	w := createWorkspace(b, harness.StartCluster(b, newClusterOptions()))
	b.Run("local", func(b *testing.B) { benchmarkSystemCalls(b, directory(b.TempDir())) })
	b.Run("mount", func(b *testing.B) { benchmarkSystemCalls(b, w.a) })
}

func benchmarkSystemCalls(b *testing.B, root directory) {
	const largeSize = 128 << 20
	d := directory(root.getPath(strings.Repeat("d/", 6))) // Its files are at depth 8.
	require.NoError(b, os.MkdirAll(string(d), 0o755))
	content := []byte(generateContent(largeSize))
	d.writeFile(b, "small", string(content[:64<<10]))
	d.writeFile(b, "large", string(content))
	measure := func(name string, byteCount int64, operation func() error) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(byteCount)
			require.NoError(b, operation())
			for b.Loop() {
				require.NoError(b, operation())
			}
		})
	}
	buffer := make([]byte, 1<<20)
	measure("statfs", 0, func() error { return unix.Statfs(string(root), &unix.Statfs_t{}) }) // One bare round trip.
	measure("stat", 0, func() error { return unix.Stat(d.getPath("small"), &unix.Stat_t{}) })
	measure("read64KiB", 0, func() error { return readToEnd(d.getPath("small"), buffer, unix.FADV_NORMAL) })
	measure("warmRead", largeSize, func() error { return readToEnd(d.getPath("large"), buffer, unix.FADV_NORMAL) })
	measure("readWithoutPageCache", largeSize, func() error { return readToEnd(d.getPath("large"), buffer, unix.FADV_DONTNEED) })
	measure("overwriteSmall", 0, func() error { return os.WriteFile(d.getPath("tiny"), content[:100], 0o644) })
	measure("write4KiBAndClose", largeSize, func() error {
		file, err := os.Create(d.getPath("written"))
		for offset := 0; offset < largeSize && err == nil; offset += 4096 {
			_, err = file.Write(content[offset:][:4096])
		}
		return errors.Join(err, file.Close())
	})
}

func readToEnd(path string, buffer []byte, advice int) error {
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	err = unix.Fadvise(descriptor, 0, 0, advice)
	for length := 1; length > 0 && err == nil; {
		length, err = unix.Read(descriptor, buffer)
	}
	return errors.Join(err, unix.Close(descriptor))
}
