package tracker

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/diskcache"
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
		require.Less(t, depths[index], 100)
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
