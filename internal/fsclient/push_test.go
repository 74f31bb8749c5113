package fsclient

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/inprocess"
)

func TestFinalPathOfATemporaryName(t *testing.T) {
	for _, name := range []string{"a.exr.tmp", "a.exr.TMP", "a.exr.tmp.4711", "a.exr_temp", "a.exr.part", "a.exr.partial", ".a.exr.tmp", ".a.exr.Xy3Zq9"} {
		require.Equal(t, "/shot/a.exr", predictFinalPath("/shot/"+name), name)
	}
	for _, name := range []string{"a.exr", "a.exr.bak", "a.exr.json", "a.tmp/b", ".tmp", "a.exr.Xy3Zq9", ""} {
		require.Empty(t, predictFinalPath("/shot/"+name), name)
	}
}

// countPushedChunks returns the number of chunks that the volumes of site have from pushes.
func (f *fixture) countPushedChunks(site string) (count int) {
	for _, name := range []string{site + "-volume-1", site + "-volume-2"} {
		markers, _ := os.ReadDir(filepath.Join(f.GetNode(name).DataDirectory, "pushed")) // The first push creates it.
		count += len(markers)
	}
	return count
}

func TestOpenFileIsPushedAndFreed(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: inprocess.StartCluster(t, 1, "lon", "van", "mum")}
	f.applyPolicy(t, `rules: [{match: "/*.exr", place_on: [van, mum]}]`)
	writer, data := f.connectClient(t, "lon", t.TempDir()), coretest.GenerateData(2*core.MaxChunkSize)
	countChunks := func() int { return f.countPushedChunks("van") + f.countPushedChunks("mum") }
	waitForNoChunks := func(description string) {
		require.Eventually(t, func() bool { return countChunks() == 0 }, time.Minute, 10*time.Millisecond, description)
	}
	// rewriteUntilPushed tolerates a declined push, as from a volume that has only just started.
	rewriteUntilPushed := func(file *File) {
		for attempt := 0; countChunks() == 0; attempt++ {
			require.Less(t, attempt, 30, "no chunk was pushed")
			require.NoError(t, file.WriteAt(t.Context(), coretest.GenerateData(len(data)), 0))
			for deadline := time.Now().Add(2 * time.Second); countChunks() == 0 && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
		}
	}

	file := writer.openFile("a.exr.tmp", OpenOptions{Write: true})
	rewriteUntilPushed(file)
	require.NoError(t, file.Truncate(t.Context(), 0))
	waitForNoChunks("the discard of the truncated chunk")

	rewriteUntilPushed(file)
	require.NoError(t, file.WriteAt(t.Context(), data, 0))
	require.NoError(t, file.Close(t.Context()))
	require.NoError(t, writer.renameFile("a.exr.tmp", "a.exr"))
	waitForNoChunks("the instances")
	for _, site := range []string{"van", "mum"} {
		reader := f.connectClient(t, site, t.TempDir())
		require.NoError(t, reader.meta.Sync(t.Context(), core.RootInode))
		reader.requireContent("a.exr", data)
	}
}
