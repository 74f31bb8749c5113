package volumeclient

import (
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CountCachedBytes returns how much of each chunk its primary would serve without a fetch. That is nothing if the primary does not answer.
func (c *Client) CountCachedBytes(ctx context.Context, chunks []*pb.Chunk) []uint32 {
	indexesByPrimary := map[*peers.Peer][]int{}
	for index, chunk := range chunks {
		if volumes := c.directory.RankByHealth(c.site, chunk.GetId()); len(volumes) > 0 {
			indexesByPrimary[volumes[0]] = append(indexesByPrimary[volumes[0]], index)
		}
	}
	byteCounts := make([]uint32, len(chunks))
	var calls sync.WaitGroup
	for primary, allIndexes := range indexesByPrimary {
		calls.Go(func() {
			ctx, cancel := primary.CancelOnSilence(ctx)
			defer cancel()
			for indexes := range slices.Chunk(allIndexes, core.MaxListCount) {
				batch := &pb.ChunkBatch{}
				for _, index := range indexes {
					batch.Chunks = append(batch.Chunks, DescribeChunk(chunks[index], core.GetLocations(chunks[index])))
				}
				if response, _ := primary.Control.CountCachedBytes(ctx, batch); len(response.GetByteCounts()) == len(indexes) {
					for position, index := range indexes {
						byteCounts[index] = min(response.GetByteCounts()[position], chunks[index].GetLength())
					}
				}
			}
		})
	}
	calls.Wait()
	return byteCounts
}
