package volumeclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// PrefetchRange returns once the site holds the blocks that contain length bytes at offset within chunk, at least in its cache.
func (c *Client) PrefetchRange(ctx context.Context, chunk *pb.Chunk, allowed core.LocationSet, offset, length int) error {
	start := offset / core.BlockSize * core.BlockSize
	end := min((offset+length+core.BlockSize-1)/core.BlockSize*core.BlockSize, int(chunk.GetLength()))
	request := NewReadRequest(chunk, allowed, start, end-start)
	request.Prefetch = true
	_, err := c.readInOrder(ctx, func() []*peers.Peer { return c.rankForReading(request) }, request, &readProgress{})
	return err
}
