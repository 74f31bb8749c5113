package filesystem_test

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestReadCacheYieldsItsDisk(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can mount a small tmpfs")
	}
	const diskSize = testCacheSize // So the cache could fill the disk.
	options := newClusterOptions()
	options.Configure = func(cluster *config.Cluster) { cluster.SaveTimeout = config.Duration(10 * time.Second) }
	w := createWorkspace(t, harness.StartCluster(t, options))
	m := prepareExtraMount(t, w, false)
	require.NoError(t, unix.Mount("tmpfs", m.cacheDirectory, "tmpfs", 0, fmt.Sprint("size=", diskSize)))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(m.cacheDirectory, unix.MNT_DETACH)) })
	m.startUntilCleanup(t)
	fillCache := func(name string) {
		texture := generateContent(2 * diskSize)
		w.a.writeFile(t, name, texture)
		m.requireContent(t, name, texture)
		harness.WaitUntil(t, func() error {
			var status unix.Statfs_t
			require.NoError(t, unix.Statfs(m.cacheDirectory, &status))
			if status.Bavail > status.Blocks/2 {
				return fmt.Errorf("%d of the disk's %d blocks are free", status.Bavail, status.Blocks)
			}
			return nil
		})
	}

	fillCache("first.tx")
	movie := strings.Repeat(generateContent(1<<20), (fsclient.DefaultWriteBufferSize+diskSize*3/4)>>20) // The excess is spilled.
	m.writeFile(t, "movie", movie)
	w.b.requireContent(t, "movie", movie)

	fillCache("second.tx")
	frame := generateContent(diskSize * 3 / 4)
	require.NoError(t, w.cluster.Partition(t.Context(), "lon", devcluster.Others))
	require.ErrorIs(t, os.WriteFile(m.getPath("frame"), []byte(frame), 0o644), unix.EIO)
	harness.WaitUntil(t, func() error {
		var report struct {
			FailedSaves []struct {
				DataPath string `json:"data_path"`
			} `json:"failed_saves"`
		}
		output := harness.RunCommand(t, m.newScript(t, "shotfs errors --json .")).Stdout
		if json.Unmarshal([]byte(output), &report) != nil || len(report.FailedSaves) != 1 {
			return fmt.Errorf("expected one failed save in %s", output)
		}
		return directory("").checkContent(report.FailedSaves[0].DataPath, frame)
	})
}
