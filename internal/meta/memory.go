package meta

import (
	"cmp"
	"os"
	"runtime/debug"

	"github.com/tallowmere/shotfs/internal/config"
)

// uncachedMemorySize is what a large memory_limit leaves for the memtables, the queues and the clients.
const uncachedMemorySize = 2 << 30

// chooseBlockCacheSize takes at most half of the limit. Without cgo the cache is on the Go heap, and
// the garbage collector runs no more often than usual for as long as the heap can double.
func chooseBlockCacheSize(node config.Node) int64 {
	limit := int64(cmp.Or(node.MemoryLimit, config.DefaultMemoryLimit))
	return max(limit/4, limit/2-uncachedMemorySize)
}

// limitMemory makes the garbage collector keep the process within a memory_limit that is set. $GOMEMLIMIT takes precedence.
func limitMemory(node config.Node) {
	if node.MemoryLimit != 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(node.MemoryLimit))
	}
}
