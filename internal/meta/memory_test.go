package meta

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
)

func TestBlockCacheFollowsTheMemoryLimit(t *testing.T) {
	for limit, expected := range map[config.Size]int64{0: 2 << 30, config.MinMemoryLimit: 512 << 20, 16 << 30: 6 << 30, 64 << 30: 30 << 30} {
		require.Equal(t, expected, chooseBlockCacheSize(config.Node{MemoryLimit: limit}), "memory_limit %v", limit)
	}
}
