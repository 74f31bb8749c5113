package filesystem_test

import (
	"errors"
	"fmt"
	"os"
	"path"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestReadAheadInIdleTrees(t *testing.T) {
	const frameCount, assetCount = 200, 4
	options := newClusterOptions()
	options.Topology.RoundTripMilliseconds = devcluster.NewUniformTopology(200*time.Millisecond, "lon", "van").RoundTripMilliseconds
	cluster := harness.StartCluster(t, options)
	cluster.Run(t, "policy", "apply", harness.WritePolicy(t, "match: /*/**, durability: site"))
	w, layer := createWorkspace(t, cluster), generateContent(80_000)
	w.a.runScript(t, fmt.Sprintf("mkdir -p shot assets/{0..%d}", assetCount-1))
	getLayerName := func(index int) string { return fmt.Sprintf("assets/%d/asset.usda", index) }
	runForEach(t, frameCount, func(index int) error { return os.WriteFile(w.a.getPath(formatFrameName(index)), []byte("old"), 0o644) })
	runForEach(t, assetCount, func(index int) error { return os.WriteFile(w.a.getPath(getLayerName(index)), []byte(layer), 0o644) })
	w.remote.syncSite(t)
	saveTime := time.Now()
	harness.WaitUntil(t, func() error {
		if time.Since(saveTime) <= fsclient.MinIdleDuration {
			return errors.New("the files are not idle yet")
		}
		return nil
	})
	t.Run("ScanSeesChangesAfterItsListing", func(t *testing.T) {
		descriptor := int(w.b.openFile(t, "shot", os.O_RDONLY).Fd())
		initialCount, index := readDelegatedLookupCount(t, w), 0
		harness.WaitUntil(t, func() error { // Each name is looked up once, so only the scan can have delegated it.
			require.Less(t, index, frameCount-2)
			w.a.writeFile(t, fmt.Sprint("shot/added", index), "") // The directory stays busy.
			_, err := os.ReadDir(w.b.getPath("shot"))
			require.NoError(t, err)
			for end := index + 4; index < end; index++ {
				require.NoError(t, unix.Fstatat(descriptor, path.Base(formatFrameName(index)), &unix.Stat_t{}, 0))
			}
			if readDelegatedLookupCount(t, w) == initialCount {
				return fmt.Errorf("none of %d lookups was delegated", index)
			}
			return nil
		})
		alias := path.Base(formatFrameName(index)) // This path of the directory looks like that of a delegated file in it.
		w.a.runScript(t, "ln -s shot "+alias)
		for count := range 10 {
			require.NoError(t, os.Mkdir(w.a.getPath(fmt.Sprint("shot/directory", count)), 0o755))
			script := "stat shot/" + alias + " > /dev/null; stat -L -c %y " + alias
			require.Equal(t, w.a.runScript(t, script), w.b.runScript(t, script))
		}
		w.a.writeFile(t, formatFrameName(index), "newer")
		w.b.requireContent(t, formatFrameName(index), "newer")
		require.NoError(t, os.Remove(w.a.getPath(formatFrameName(index+1))))
		w.b.requireMissing(t, formatFrameName(index+1))
	})
	t.Run("RemoteReadFetchesOtherAssets", func(t *testing.T) {
		w.remote.requireContent(t, getLayerName(0), layer)
		processes, err := cluster.FindProcesses("van-mount-1")
		require.NoError(t, err)
		harness.WaitUntil(t, func() error {
			count, err := processes[0].ReadMetric(t.Context(), "shotfs_client_prefetched_files_total")
			if err == nil && count != assetCount-1 {
				return fmt.Errorf("%v files were fetched ahead, expected %d", count, assetCount-1)
			}
			return err
		})
		w.a.writeFile(t, getLayerName(1), "newer")
		w.remote.syncSite(t)
		w.remote.requireContent(t, getLayerName(1), "newer")
		w.remote.requireContent(t, getLayerName(2), layer)
	})
}
