package fsclient

import (
	"cmp"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/test/harness"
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

// listPushMarkers returns a path for each chunk that a volume has from a push.
func (f *fixture) listPushMarkers() (paths []string) {
	for _, site := range f.Config().Sites {
		for _, node := range site.Nodes {
			matches, _ := filepath.Glob(filepath.Join(node.DataDirectory, "pushed", "*")) // The pattern is valid.
			paths = append(paths, matches...)
		}
	}
	return paths
}

// repeatUntil calls attempt until condition holds soon after it. A volume that has just started, or looks silent on a busy machine, misses a push or a discard.
func repeatUntil(t *testing.T, description string, attempt func(), condition func() bool) {
	const attemptCount, attemptTimeout = 20, 3 * time.Second
	for range attemptCount {
		attempt()
		for deadline := time.Now().Add(attemptTimeout); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			if condition() {
				return
			}
		}
	}
	require.Fail(t, "no attempt has succeeded", description)
}

func TestOpenFileIsPushedAndFreed(t *testing.T) {
	t.Parallel()
	f := &fixture{Cluster: inprocess.StartCluster(t, 1, "lon", "van", "mum")}
	f.applyPolicy(t, `rules: [{match: "/*.exr", place_on: [van, mum]}]`)
	writer := f.connectClient(t, "lon", t.TempDir())
	file := writer.openFile("a.exr.tmp", OpenOptions{Write: true})
	var data []byte
	var markerPath string
	isFreed := func() bool { return !slices.Contains(f.listPushMarkers(), markerPath) }
	writeUntilPushed := func() {
		var earlierPaths []string
		repeatUntil(t, "the push of the second chunk", func() {
			data, earlierPaths = coretest.GenerateData(2*core.MaxChunkSize), f.listPushMarkers()
			require.NoError(t, file.WriteAt(t.Context(), data, 0))
		}, func() bool {
			added := slices.DeleteFunc(f.listPushMarkers(), func(path string) bool { return slices.Contains(earlierPaths, path) })
			markerPath = cmp.Or(added...)
			return markerPath != ""
		})
	}
	repeatUntil(t, "the discard of a truncated chunk", func() {
		writeUntilPushed()
		require.NoError(t, file.Truncate(t.Context(), 0))
	}, isFreed)

	writeUntilPushed()
	require.NoError(t, file.Close(t.Context()))
	require.NoError(t, writer.renameFile("a.exr.tmp", "a.exr"))
	for _, site := range []string{"van", "mum"} {
		reader := f.connectClient(t, site, t.TempDir())
		harness.WaitUntil(t, func() error { return reader.meta.Sync(t.Context(), core.RootInode) })
		reader.requireContent("a.exr", data)
	}
	writer.expireLease() // If the marker is that of a rewritten chunk, the end of the lease frees it.
	require.Eventually(t, isFreed, 2*time.Minute, 10*time.Millisecond)
}
