package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
)

func BenchmarkPut(b *testing.B) {
	for _, length := range []int{100_000, core.MaxChunkSize} {
		for _, writerCount := range []int{1, 32} {
			b.Run(fmt.Sprintf("length=%d/writers=%d", length, writerCount), func(b *testing.B) {
				s := openStore(b, vfs.Default, b.TempDir())
				measurePuts(b, s, length, writerCount)
				measureListAndDelete(b, s)
			})
		}
	}
}

func measurePuts(b *testing.B, s *Store, length, writerCount int) {
	b.Helper()
	data := coretest.GenerateData(length)
	content := core.Blocks{Table: core.ComputeChecksumTable(data), Data: data}
	latencies := make([]time.Duration, b.N)
	var startedCount atomic.Int64
	var writers sync.WaitGroup
	b.SetBytes(int64(length))
	b.ResetTimer()
	for range writerCount {
		writers.Go(func() {
			for count := startedCount.Add(1); count <= int64(b.N); count = startedCount.Add(1) {
				start := time.Now()
				if err := s.Put(Copy{Info: Info{ID: core.NewChunkID(), Length: uint32(length), Checksum: content.Table.Digest()}, Blocks: content}); err != nil {
					b.Error(err)
				}
				latencies[count-1] = time.Since(start)
			}
		})
	}
	writers.Wait()
	b.StopTimer()
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e3, "p99-ms")
}

func measureListAndDelete(b *testing.B, s *Store) {
	b.Helper()
	start := time.Now()
	infos, err := s.List(nil, b.N)
	require.NoError(b, err)
	b.ReportMetric(time.Since(start).Seconds()*1e6/float64(b.N), "list-µs/chunk")
	var deletions []Deletion
	for _, info := range infos {
		deletions = append(deletions, Deletion{ID: info.ID, Condition: func(Stamp) bool { return true }})
	}
	start = time.Now()
	require.NoError(b, s.Delete(deletions))
	b.ReportMetric(time.Since(start).Seconds()*1e6/float64(b.N), "delete-µs/chunk")
}

// BenchmarkPutDuringErasure measures the latency of Put while duplicate saves punch holes in the active segment.
func BenchmarkPutDuringErasure(b *testing.B) {
	s := openStore(b, vfs.Default, b.TempDir())
	var isDone atomic.Bool
	var duplicates errgroup.Group
	for range 40 {
		duplicates.Go(func() (err error) {
			for c := newTestCopy(20_000); err == nil && !isDone.Load(); {
				err = s.Put(c)
			}
			return err
		})
	}
	for b.Loop() {
		c := newTestCopy(20_000)
		require.NoError(b, s.Put(c))
	}
	isDone.Store(true)
	require.NoError(b, duplicates.Wait())
}
