package store

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
)

// BenchmarkSavesDuringDeletions stores 200 copies a second for 10 s, without and with the deletions that one of 110
// volumes receives at the studio's peak: 1,333 twice a second, of which it has one in 33. Run it with -benchtime 1x.
func BenchmarkSavesDuringDeletions(b *testing.B) {
	const batchCount, batchSize, heldShare, saveInterval = 20, 1333, 33, 5 * time.Millisecond
	s := openStore(b, vfs.Default, b.TempDir())
	require.NoError(b, s.RaiseClusterVersion(core.ClusterVersion5))
	var released []Info
	var held []Copy
	for index := range batchCount * batchSize {
		c := newTestCopy(5000)
		if released = append(released, c.Info); index%heldShare == 0 {
			held = append(held, c)
		}
	}
	require.NoError(b, s.Put(held...))
	measureSaves := func(released []Info) float64 {
		latencies, startTime := make([]time.Duration, batchCount*time.Second/2/saveInterval), time.Now()
		var tasks errgroup.Group
		tasks.Go(func() (err error) {
			for index := 0; err == nil && index*batchSize < len(released); index++ {
				_ = core.Sleep(context.Background(), time.Until(startTime.Add(time.Duration(index)*time.Second/2)))
				err = deleteCopies(s, released[index*batchSize:][:batchSize]...)
			}
			return err
		})
		for index := range latencies {
			c, dueTime := newTestCopy(64<<10), startTime.Add(time.Duration(index)*saveInterval)
			time.Sleep(time.Until(dueTime))
			tasks.Go(func() error {
				defer func() { latencies[index] = time.Since(dueTime) }()
				return s.Put(c)
			})
		}
		require.NoError(b, tasks.Wait())
		slices.Sort(latencies)
		return latencies[len(latencies)*99/100].Seconds() * 1e3
	}
	b.ReportMetric(measureSaves(nil), "p99-ms-without")
	b.ReportMetric(measureSaves(released), "p99-ms-with")
}
