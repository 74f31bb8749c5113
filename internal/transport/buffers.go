package transport

import (
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"
)

// gRPC's default pool has no size between 32 KiB and 1 MiB and clears each buffer
// in full, so every message with a 100 KB frame would clear a megabyte.
func init() {
	pool, _ := mem.NewBinaryTieredBufferPool(8, 10, 12, 14, 15, 16, 17, 18, 19, 20) // It fails only for an exponent above the word size.
	experimental.SetDefaultBufferPool(pool)
}
