package diskcache

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
)

const testChunkCapacity = 300

func listChunkIDs(count int) (ids []core.ChunkID) {
	for range count {
		ids = append(ids, core.NewChunkID())
	}
	return ids
}

// playChunks uses each of ids ahead of a reader and then for it, and returns the number of misses.
func playChunks(x *index, ids []core.ChunkID) (missCount int) {
	const window = testChunkCapacity / 12
	cached := entry{Length: core.BlockSize, Blocks: 1}
	sizeLimit := testChunkCapacity * cached.getFileSize()
	for position := range len(ids) + window {
		for _, used := range []int{position, position - window} {
			if used >= 0 && used < len(ids) && x.useEntry(ids[used]).Blocks == 0 {
				missCount++
				x.setEntry(ids[used], cached)
			}
		}
		for x.countBytes() > sizeLimit {
			victim, _ := x.selectVictim(sizeLimit)
			x.setEntry(victim, entry{})
		}
	}
	return missCount
}

func TestLoopLargerThanTheCacheKeepsMostOfItsChunks(t *testing.T) {
	x, loop := newIndex(), listChunkIDs(testChunkCapacity*4/3)
	require.Equal(t, len(loop), playChunks(x, loop))
	for range 5 {
		require.Less(t, playChunks(x, loop), len(loop)*45/100)
	}
}

func TestNewWorkingSetReplacesALoopAtOnce(t *testing.T) {
	x, loop, next := newIndex(), listChunkIDs(testChunkCapacity*4/3), listChunkIDs(testChunkCapacity)
	playChunks(x, loop)
	playChunks(x, loop)
	playChunks(x, next)
	require.Zero(t, playChunks(x, next))
}

func TestEvictedWorkingSetReturns(t *testing.T) {
	for _, isExplicit := range []bool{false, true} {
		x, evicted := newIndex(), listChunkIDs(testChunkCapacity/2)
		playChunks(x, evicted)
		playChunks(x, listChunkIDs(testChunkCapacity))
		if isExplicit {
			for _, id := range evicted {
				x.endProbation(id)
			}
		} else {
			playChunks(x, evicted)
		}
		playChunks(x, evicted)
		require.Zero(t, playChunks(x, evicted), "isExplicit=%v", isExplicit)
	}
}
