package pipeline

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// createMixedTree writes directories of 100 files. Of those, 10 have up to 100 KB
// and the rest up to 8 KB; one has an xattr, one a symbolic link, and one file in
// 1,000 a hard link. One file in 2,000 has 13 MB.
func createMixedTree(t testing.TB, fileCount int) string {
	root, source := t.TempDir(), rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for index := range fileCount {
		path := filepath.Join(root, fmt.Sprintf("sq%02d/sh%03d/file%02d", index/10_000, index/100%100, index%100))
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		size := random.IntN(8_000)
		if index%2000 == 500 {
			size = 13_000_000
		} else if index%10 == 0 {
			size = random.IntN(100_000)
		}
		content := make([]byte, size)
		_, _ = source.Read(content)
		require.NoError(t, os.WriteFile(path, content, 0o640))
		switch {
		case index%100 == 1:
			require.NoError(t, unix.Setxattr(path, "user.status", []byte("approved"), 0))
		case index%100 == 2:
			require.NoError(t, os.Symlink(filepath.Base(path), path+".latest"))
		case index%1000 == 3:
			require.NoError(t, os.Link(path, path+".published"))
		}
	}
	return root
}

// requireIdenticalExport compares content, owners, modes, times, links and xattrs.
func requireIdenticalExport(t testing.TB, cluster *harness.Cluster, source, name string) {
	destination := t.TempDir()
	cluster.Run(t, "sync", cluster.GetPath("van"))
	cluster.Run(t, "export", cluster.GetPath("van", name), destination)
	differences := harness.RunProgram(t, "rsync", "-aHX", "--checksum", "--modify-window=-1", "--delete", "--dry-run", "--itemize-changes", source+"/", destination)
	require.Empty(t, differences)
}

func TestImportResumesAfterItIsKilled(t *testing.T) {
	cluster, source := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewThreeSiteTopology()}), createMixedTree(t, 2000)
	command := cluster.NewCommand(t, "import", source, cluster.GetPath("lon", "show"))
	require.NoError(t, command.Start())
	harness.WaitUntil(t, func() error {
		if paths, _ := filepath.Glob(cluster.GetPath("lon", "show/sq00/sh000/*")); len(paths) == 0 {
			return errors.New("no file is imported yet")
		}
		return nil
	})
	require.NoError(t, command.Process.Kill())
	require.ErrorContains(t, command.Wait(), "killed")

	cluster.Run(t, "import", source, cluster.GetPath("lon", "show"))
	requireIdenticalExport(t, cluster, source, "show")
}

// BenchmarkImport gives rsync a smaller tree of the same mix, because 100,000 files would take it hours.
func BenchmarkImport(b *testing.B) {
	const importFileCount, rsyncFileCount = 100_000, 600
	cluster := harness.StartCluster(b, devcluster.Options{Topology: devcluster.NewThreeSiteTopology()})
	source, sample := createMixedTree(b, importFileCount), createMixedTree(b, rsyncFileCount)
	for index := 0; b.Loop(); index++ {
		name, startTime := fmt.Sprint("import", index), time.Now()
		cluster.Run(b, "import", source, cluster.GetPath("lon", name))
		b.ReportMetric(importFileCount/time.Since(startTime).Seconds(), "import-files/s")
		requireIdenticalExport(b, cluster, source, name)

		startTime = time.Now()
		harness.RunProgram(b, "rsync", "-a", sample+"/", cluster.GetPath("lon", fmt.Sprint("rsync", index)))
		b.ReportMetric(rsyncFileCount/time.Since(startTime).Seconds(), "rsync-files/s")
	}
}
