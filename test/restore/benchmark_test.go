package restore_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// BenchmarkRestoreTree times `restore --at` of 10,000 files after `rm -rf v1; mkdir v1`, at their owner and 100 ms from it.
func BenchmarkRestoreTree(b *testing.B) {
	const directoryCount, fileCount = 40, 10_000
	source := b.TempDir()
	for index := range fileCount {
		directory := filepath.Join(source, fmt.Sprint(index%directoryCount))
		require.NoError(b, os.MkdirAll(directory, 0o755))
		require.NoError(b, os.WriteFile(filepath.Join(directory, fmt.Sprint(index, ".exr")), fmt.Append(nil, index), 0o644))
	}
	cluster := harness.StartCluster(b, devcluster.Options{Topology: devcluster.NewUniformTopology(100*time.Millisecond, "lon", "van")})
	w := newWorkspace(b, cluster, "shot")
	w.Run(b, "import", source, w.getPath("v1"))
	goodTime := w.runScript("chmod 755 v1")
	for b.Loop() {
		for role, site := range map[string]string{"owner": "lon", "remote": "van"} {
			w.switchSite("lon").runScript("ls -d v1/* | xargs -P 40 -n 1 rm -r; rmdir v1; mkdir v1")
			caller := w.switchSite(site)
			measureRestore := func(unit string, flags ...string) {
				startTime := time.Now()
				require.Len(b, caller.restorePath("v1", append(flags, "--at", goodTime)...), directoryCount+fileCount)
				b.ReportMetric(time.Since(startTime).Seconds(), unit)
			}
			measureRestore(role+"-dry-run-s", "--dry-run")
			measureRestore(role + "-s")
		}
	}
}
