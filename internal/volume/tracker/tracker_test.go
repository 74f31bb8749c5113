package tracker

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/storage/diskcache"
)

func newMount(index int) Mount { return Mount{Address: strconv.Itoa(index)} }

// newHotChunk returns a chunk whose blocks have been requested by the first HotClientCount mounts.
func newHotChunk(t *testing.T, blocks diskcache.BlockMask) *Chunk {
	chunk := New().GetChunk(core.NewChunk(0, []byte{1}))
	for index := range HotClientCount {
		for range 2 {
			_, isHot := chunk.AssignSource(newMount(index), blocks)
			require.False(t, isHot)
		}
	}
	return chunk
}

func TestReadersFormAShallowTreeOfEarlierReaders(t *testing.T) {
	chunk, depths := newHotChunk(t, 1), make([]int, 3000)
	for index := HotClientCount; index < len(depths); index++ {
		source, isHot := chunk.AssignSource(newMount(index), 1)
		require.True(t, isHot)
		sourceIndex, _ := strconv.Atoi(source.Address)
		require.Less(t, sourceIndex, index)
		depths[index] = depths[sourceIndex] + 1
		require.Less(t, depths[index], int(25/branchProbability))
	}
	require.LessOrEqual(t, len(chunk.holders), maxHolderCount)
}

func TestSourceHoldsEveryRequestedBlock(t *testing.T) {
	chunk := newHotChunk(t, 0b0110)
	_, isHot := chunk.AssignSource(newMount(10), 0b1100)
	require.False(t, isHot)
	source, _ := chunk.AssignSource(newMount(11), 0b0010)
	require.Equal(t, newMount(0), source)
}

func TestExcludedAndExpiredHoldersAreNotSources(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		chunk := newHotChunk(t, 1)
		chunk.tracker.ExcludeMount(newMount(0).Address)
		for index := range 10 {
			source, _ := chunk.AssignSource(newMount(10+index), 1)
			require.NotEqual(t, newMount(0), source)
		}
		time.Sleep(holderLifetime + time.Second)
		_, isHot := chunk.AssignSource(newMount(20), 1)
		require.False(t, isHot)
	})
}

func BenchmarkColdRead(b *testing.B) {
	tracker := New()
	for b.Loop() {
		chunk := core.NewChunk(0, []byte{1})
		tracker.GetChunk(chunk).RecordRead("client", 1)
		tracker.GetChunk(chunk).AssignSource(newMount(0), 1)
	}
}

func TestConcurrentReferralsReadEachBlockOnce(t *testing.T) {
	data := coretest.GenerateData(3*core.BlockSize + 1)
	chunk, tail := New().GetChunk(core.NewChunk(0, data)), data[core.BlockSize:]
	var readCount atomic.Int64
	var referrals errgroup.Group
	results := make([][]byte, 16)
	for index := range results {
		referrals.Go(func() (err error) {
			results[index], _, err = chunk.GetDigests(t.Context(), core.BlockSize, len(tail), func(consume func(core.Blocks) error) error {
				readCount.Add(1)
				return errors.Join(consume(core.Blocks{Data: tail[:core.BlockSize]}), consume(core.Blocks{Data: tail[core.BlockSize:]}))
			})
			return err
		})
	}
	require.NoError(t, referrals.Wait())
	require.EqualValues(t, 1, readCount.Load())
	for _, digests := range results {
		require.Equal(t, core.ComputeBlockDigests(tail), digests)
	}
}
