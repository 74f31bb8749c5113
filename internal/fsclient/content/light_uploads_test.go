package content

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// gatedStore saves once gate is closed.
type gatedStore struct {
	memoryStore
	flow                     uint64
	gate                     chan struct{}
	startedCount, lightCount atomic.Int64
}

func (s *gatedStore) GetFlow() uint64 { return s.flow }

func (s *gatedStore) SaveChunk(ctx context.Context, target Target, chunk *pb.Chunk, data core.Blocks, onProgress func()) (core.LocationSet, error) {
	if s.startedCount.Add(1); target.IsLight {
		s.lightCount.Add(1)
	}
	<-s.gate
	return s.memoryStore.SaveChunk(ctx, target, chunk, data, onProgress)
}

func TestLightFlowOvertakesAFlowThatFillsTheUploadBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memorySize, heavyCount = 256 << 20, 50
		pool, data := NewPool(t.TempDir(), memorySize), make([]byte, core.MaxChunkSize)
		heavy, light := &gatedStore{flow: 1, gate: make(chan struct{})}, &gatedStore{flow: 2, gate: make(chan struct{})}
		close(light.gate)
		saveChunk := func(store Store) error {
			buffer := pool.NewBuffer(store, nil)
			defer buffer.Close()
			if err := buffer.WriteAt(t.Context(), data, 0); err != nil {
				return err
			}
			_, err := buffer.BuildVersion(t.Context(), Target{})
			return err
		}
		results := make(chan error, heavyCount)
		for range heavyCount {
			go func() { results <- saveChunk(heavy) }()
		}
		synctest.Wait()
		require.EqualValues(t, (memorySize/2+maxLightFlowBytes)/core.MaxChunkSize, heavy.startedCount.Load())
		require.EqualValues(t, maxLightFlowBytes/core.MaxChunkSize, heavy.lightCount.Load())
		require.NoError(t, saveChunk(light))
		require.EqualValues(t, 1, light.lightCount.Load())
		close(heavy.gate)
		for range heavyCount {
			require.NoError(t, <-results)
		}
		synctest.Wait()
		require.Empty(t, pool.lightUploads.bytesByFlow)
	})
}
