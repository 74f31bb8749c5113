package volume

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/proto/pb"
)

// startWANCluster starts three sites and the bucket, 250 ms apart at 1 Gbit/s.
func startWANCluster(b *testing.B) *testCluster {
	b.Helper()
	return startCluster(b, clusterOptions{siteCount: 3, volumeCount: 3, withBucket: true, edit: func(cluster *config.Cluster) {
		names := append(slices.Clone(siteNames[:3]), config.BucketName)
		for index, first := range names {
			for _, second := range names[index+1:] {
				cluster.Links = append(cluster.Links, config.Link{Between: []string{first, second}, RoundTrip: config.Duration(250 * time.Millisecond)})
			}
		}
	}})
}

func createChunks(b *testing.B, length int) []testChunk {
	b.SetBytes(int64(length))
	chunks := make([]testChunk, b.N)
	for index := range chunks {
		chunks[index] = newTestChunk(length)
	}
	return chunks
}

// runTransfers runs transfer for every chunk, with 256 MiB in flight, and returns the longest duration.
func runTransfers(b *testing.B, chunks []testChunk, transfer func(testChunk) error) time.Duration {
	b.Helper()
	durations := make([]time.Duration, len(chunks))
	var transfers errgroup.Group
	transfers.SetLimit(256 << 20 / len(chunks[0].data))
	for index, chunk := range chunks {
		transfers.Go(func() error {
			defer func(start time.Time) { durations[index] = time.Since(start) }(time.Now())
			return transfer(chunk)
		})
	}
	require.NoError(b, transfers.Wait())
	return slices.Max(durations)
}

// measureTransfers times runTransfers, and reports the round trip that small calls from lon to van had meanwhile.
func measureTransfers(b *testing.B, c *testCluster, chunks []testChunk, transfer func(testChunk) error) {
	b.Helper()
	var roundTrips []time.Duration
	stop := c.Start(func(ctx context.Context) (err error) {
		for start := time.Now(); err == nil; start = time.Now() {
			_, err = c.servers["lon-volume-1"].network.List(core.SiteID(van))[0].Control.GetVolumeStatus(ctx, &pb.VolumeStatusRequest{})
			roundTrips = append(roundTrips, time.Since(start))
		}
		return err
	})
	b.ResetTimer()
	longest := runTransfers(b, chunks, transfer)
	b.StopTimer()
	stop()
	slices.Sort(roundTrips)
	b.ReportMetric(longest.Seconds()*1e3, "transfer-max-ms")
	b.ReportMetric(roundTrips[len(roundTrips)/2].Seconds()*1e3, "echo-p50-ms")
	b.ReportMetric(roundTrips[len(roundTrips)-1].Seconds()*1e3, "echo-max-ms")
}

func BenchmarkSaveOverThreeLinks(b *testing.B) {
	c := startWANCluster(b)
	measureTransfers(b, c, createChunks(b, core.MaxChunkSize), func(chunk testChunk) error {
		return c.trySave(b.Context(), chunk, mtl, van, core.LocationBucket)
	})
}

func BenchmarkFetch(b *testing.B) {
	for _, length := range []int{frameSize, core.MaxChunkSize} {
		for _, offSite := range [][]core.Location{nil, {mtl}} {
			b.Run(fmt.Sprintf("length=%d/locations=%d", length, len(offSite)+1), func(b *testing.B) {
				c, chunks := startWANCluster(b), createChunks(b, length)
				runTransfers(b, chunks, func(chunk testChunk) error { return c.trySave(b.Context(), chunk, offSite...) })
				measureTransfers(b, c, chunks, func(chunk testChunk) error { return c.checkRead(van, chunk) })
			})
		}
	}
}

func BenchmarkSaveWithASilentVolume(b *testing.B) {
	for _, name := range []string{"lon-volume-1", "lon-volume-2", "lon-volume-3", "mtl-volume-1"} {
		b.Run(name, func(b *testing.B) {
			c, chunks := startWANCluster(b), createChunks(b, frameSize)
			c.cutLink(name, emulator.Others)
			b.ResetTimer()
			longest := runTransfers(b, chunks, func(chunk testChunk) error { return c.trySave(b.Context(), chunk, mtl) })
			b.ReportMetric(longest.Seconds()*1e3, "transfer-max-ms")
		})
	}
}

// BenchmarkRebalancingScan measures the search for copies to repair, in a site of 12 volumes that has none.
func BenchmarkRebalancingScan(b *testing.B) {
	const copyCount = 20 * maintenance.BatchSize
	c := startCluster(b, clusterOptions{siteCount: 1, volumeCount: 12})
	s := c.servers["lon-volume-1"]
	placer := s.network.NewPlacer(s.network.IsUnavailable)
	var writers errgroup.Group
	writers.SetLimit(256)
	for storedCount := 0; storedCount < copyCount; {
		chunk := newTestChunk(1)
		if holders := placer.SelectHolders(chunk.GetId(), stripe.Layout{}); slices.ContainsFunc(holders, s.network.IsSelf) {
			storedCount++
			writers.Go(func() error { return c.trySave(b.Context(), chunk) })
		}
	}
	require.NoError(b, writers.Wait())
	for b.Loop() {
		require.NoError(b, s.rebalancer.RebalanceDisk(b.Context()))
	}
	b.ReportMetric(float64(b.N*copyCount)/b.Elapsed().Seconds(), "copies/s")
}
