package volumeclient

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Limits of a pb.ChunkBatch. The calls that move a chunk of this size cost more than its bytes.
const (
	MaxBatchCount       = 256
	MaxBatchedChunkSize = 4 << 10
)

// ForEachPart concurrently calls visit with each volume and its chunks of batch. It waits for all the calls,
// and returns the first error.
func ForEachPart(batch *pb.ChunkBatch, indexesByPeer map[*peers.Peer][]int, visit func(*peers.Peer, *pb.ChunkBatch) error) error {
	var visits errgroup.Group
	for peer, indexes := range indexesByPeer {
		part := &pb.ChunkBatch{TrafficClass: batch.GetTrafficClass()}
		for _, index := range indexes {
			part.Chunks = append(part.Chunks, batch.Chunks[index])
		}
		visits.Go(func() error { return visit(peer, part) })
	}
	return visits.Wait()
}

// ReplicateBatch is a best-effort Replicate of chunks, with this site as the target, and reports for each
// chunk whether it is durable, also with an error. Residency must allow the site. Pass the other
// chunks to Replicate. Each chunk goes to its primary, where it shares its transfer with reads.
func (c *Client) ReplicateBatch(ctx context.Context, chunks []*pb.Chunk, class pb.TrafficClass) ([]bool, error) {
	indexesByPeer, isDurable := map[*peers.Peer][]int{}, make([]bool, len(chunks))
	for index, chunk := range chunks {
		if primary := c.directory.FindPrimary(c.site, chunk.GetId()); primary != nil {
			indexesByPeer[primary] = append(indexesByPeer[primary], index)
		}
	}
	return isDurable, ForEachPart(&pb.ChunkBatch{Chunks: chunks, TrafficClass: class}, indexesByPeer, func(primary *peers.Peer, part *pb.ChunkBatch) error {
		response, err := callPrimary(ctx, c, part.Chunks[0].GetId(), func(ctx context.Context, volume pb.VolumeClient) (*pb.ReplicateBatchResponse, error) {
			return volume.ReplicateBatch(ctx, part)
		})
		if err == nil && len(response.GetDurable()) != len(part.Chunks) {
			return core.Errorf(core.KindInternal, "the volume did not answer for each of %d chunks", len(part.Chunks))
		}
		for position, result := range response.GetDurable() {
			isDurable[indexesByPeer[primary][position]] = result
		}
		return err
	})
}
