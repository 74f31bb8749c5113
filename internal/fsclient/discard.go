package fsclient

import (
	"context"
	"log/slog"
	"maps"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// abortedUploadDelay lets the bytes of a failed or canceled upload arrive before they are discarded.
const abortedUploadDelay = 2 * time.Second

// discardChunks deletes chunks that no commit names, in the background and after delay.
func (c *Client) discardChunks(lease core.LeaseID, chunks []*pb.Chunk, delay time.Duration) {
	ctx, cancel := context.WithTimeout(c.lifetime, delay+core.RemoteTimeout)
	c.discards.Store(ctx, nil)
	go func() {
		defer c.discards.Delete(ctx)
		defer cancel()
		_ = core.Sleep(ctx, delay) // Discard reports the end of ctx.
		if err := c.volumes.Discard(ctx, lease, chunks); err != nil {
			slog.Debug("unused chunks remain until the lease ends", "count", len(chunks), "error", err)
		}
	}()
}

// waitForDiscards returns once the discards that were running at the call have ended.
func (c *Client) waitForDiscards() {
	for running := range maps.Collect(c.discards.Range) {
		<-running.(context.Context).Done()
	}
}
