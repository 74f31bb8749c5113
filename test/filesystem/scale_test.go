package filesystem_test

import (
	"errors"
	"fmt"
	"io"
	"os"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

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

// directoryClient is a client at lon that changes many names of a directory at
// once, which the kernel's directory lock would not let a mount do.
type directoryClient struct {
	client *fsclient.Client
	inode  core.InodeID
}

func connectDirectoryClient(t testing.TB, cluster *harness.Cluster, path string) directoryClient {
	endpoint, err := cluster.OpenClientEndpoint("lon")
	require.NoError(t, err)
	client, err := fsclient.Connect(t.Context(), fsclient.Options{Endpoint: endpoint})
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(client.Close(), endpoint.Close()) })
	entry, err := client.Resolve(t.Context(), path, false)
	require.NoError(t, err)
	return directoryClient{client: client, inode: entry.ID()}
}

func (c directoryClient) createSymlinks(t testing.TB, count int) {
	runForEach(t, count, func(index int) error {
		link := fsclient.Link{Parent: c.inode, Name: fmt.Sprintf("%07d.exr", index)}
		_, err := c.client.CreateInode(t.Context(), link, pb.FileType_FILE_TYPE_SYMLINK, &pb.AttributeChange{}, "target")
		return err
	})
}

func (c directoryClient) removeNames(t testing.TB, names []string) {
	runForEach(t, len(names), func(index int) error {
		return c.client.Remove(t.Context(), fsclient.Link{Parent: c.inode, Name: names[index]}, false)
	})
}

// BenchmarkListMillionEntries reports the mount's peak resident memory before and after the listing.
func BenchmarkListMillionEntries(b *testing.B) {
	const entryCount = 1_000_000
	w := createWorkspace(b, harness.StartCluster(b, newClusterOptions()))
	connectDirectoryClient(b, w.cluster, "/"+w.name).createSymlinks(b, entryCount)
	memoryBefore := getPeakMemory(b, w.cluster, "lon-mount-2")
	for b.Loop() {
		require.Equal(b, fmt.Sprintln(entryCount), w.b.runScript(b, "ls -U | uniq | wc -l"))
	}
	b.ReportMetric(float64(memoryBefore)/1e6, "MB-before")
	b.ReportMetric(float64(getPeakMemory(b, w.cluster, "lon-mount-2"))/1e6, "MB-after")
}
