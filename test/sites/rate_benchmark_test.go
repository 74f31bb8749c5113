package sites

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

// fileWriter saves new files of 16 bytes through the Go client, in a directory that its site owns.
type fileWriter struct {
	b         *testing.B
	clients   []*client.Client
	directory string
}

func newFileWriter(b *testing.B, cluster *harness.Cluster, site string) fileWriter {
	const clientCount = 8
	writer := fileWriter{b: b, directory: "/" + site}
	for range clientCount {
		connected, err := client.Connect(b.Context(), client.Options{ConfigPath: cluster.ConfigPath(), Certificate: site + "-client"})
		require.NoError(b, err)
		b.Cleanup(func() { require.NoError(b, connected.Close()) })
		writer.clients = append(writer.clients, connected)
	}
	require.NoError(b, writer.clients[0].MkdirAll(b.Context(), writer.directory, 0o777))
	return writer
}

// writeFiles keeps concurrency saves in progress.
func (w fileWriter) writeFiles(fileCount, concurrency int) error {
	var nextIndex atomic.Int64
	var workers errgroup.Group
	for workerIndex := range concurrency {
		workers.Go(func() (err error) {
			data := make([]byte, 16)
			for index := nextIndex.Add(1); index <= int64(fileCount) && err == nil; index = nextIndex.Add(1) {
				rand.Read(data)
				err = w.clients[workerIndex%len(w.clients)].WriteFile(w.b.Context(), fmt.Sprintf("%s/beauty.%08d.exr", w.directory, index), data, 0o644)
			}
			return err
		})
	}
	return workers.Wait()
}

// BenchmarkCommitRate saves files at one of two sites with three voters each. Use -benchtime 400000x.
func BenchmarkCommitRate(b *testing.B) {
	cluster := harness.StartCluster(b, devcluster.Options{Topology: devcluster.NewUniformTopology(80*time.Millisecond, "lon", "mum")})
	writer := newFileWriter(b, cluster, "lon")
	b.ResetTimer()
	require.NoError(b, writer.writeFiles(b.N, 8000))
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "commits/s")
}

// BenchmarkCatchUpRate cuts van off while lon and mum save files, and times van's return. Use -benchtime 2000000x.
func BenchmarkCatchUpRate(b *testing.B) {
	topology := devcluster.NewThreeSiteTopology()
	topology.MetaCount, topology.Bandwidth = 1, 1e9/8
	cluster, ctx := harness.StartCluster(b, devcluster.Options{Topology: topology}), b.Context()
	writers := []fileWriter{newFileWriter(b, cluster, "lon"), newFileWriter(b, cluster, "mum")}
	lon, van := newCommitter(b, cluster, "lon"), newCommitter(b, cluster, "van")
	require.NoError(b, cluster.Partition(ctx, "van", devcluster.Others))
	var saves errgroup.Group
	for _, writer := range writers {
		saves.Go(func() error { return writer.writeFiles(b.N/len(writers), 4000) })
	}
	require.NoError(b, saves.Wait())
	expected := lon.getAppliedVector()
	b.ResetTimer()
	require.NoError(b, cluster.Heal(ctx))
	for !van.getAppliedVector().Covers(expected) {
		time.Sleep(20 * time.Millisecond)
	}
	b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "records/s")
}
