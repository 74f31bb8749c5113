package volume

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/transport"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volumeclient"
	"github.com/tallowmere/shotfs/internal/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

func validateBatch(ctx context.Context, batch *pb.ChunkBatch) error {
	chunks := batch.GetChunks()
	isTooLarge := func(chunk *pb.Chunk) bool { return chunk.GetLength() > volumeclient.MaxBatchedChunkSize }
	if len(chunks) == 0 || len(chunks) > volumeclient.MaxBatchCount || slices.ContainsFunc(chunks, isTooLarge) {
		return core.Errorf(core.KindInvalid, "the batch has %d chunks, expected 1 to %d of at most %d bytes each",
			len(chunks), volumeclient.MaxBatchCount, volumeclient.MaxBatchedChunkSize)
	}
	return cmp.Or(validateRequest(ctx, scopeGlobal, chunks...), validateClass(batch.GetTrafficClass()))
}

func getBatchSize(batch *pb.ChunkBatch) (byteCount int) {
	for _, chunk := range batch.GetChunks() {
		byteCount += int(chunk.GetLength())
	}
	return byteCount
}

// ReplicateBatch implements pb.VolumeServer. It makes one call per source volume and one
// per holder, where ReplicateChunk makes two per chunk.
func (s *server) ReplicateBatch(ctx context.Context, batch *pb.ChunkBatch) (*pb.ReplicateBatchResponse, error) {
	if err := validateBatch(ctx, batch); err != nil {
		return nil, err
	}
	byteCount := int64(getBatchSize(batch))
	if err := s.replicateMemory.Acquire(ctx, byteCount); err != nil {
		return nil, err
	}
	defer s.replicateMemory.Release(byteCount)
	s.fetchBatch(ctx, batch)
	return &pb.ReplicateBatchResponse{Durable: s.storeBatchInSite(ctx, batch)}, ctx.Err()
}

// callWithParts concurrently passes each volume its part of batch, and cancels a call whose volume
// is silent. It returns the number of successful calls for each chunk.
func callWithParts(ctx context.Context, batch *pb.ChunkBatch, indexesByPeer map[*peers.Peer][]int, call func(context.Context, *peers.Peer, *pb.ChunkBatch) error) []int {
	successCounts := make([]int, len(batch.GetChunks()))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for peer, indexes := range indexesByPeer {
		calls.Go(func() {
			part := &pb.ChunkBatch{TrafficClass: batch.GetTrafficClass()}
			for _, index := range indexes {
				part.Chunks = append(part.Chunks, batch.Chunks[index])
			}
			ctx, cancel := peer.CancelOnSilence(ctx)
			defer cancel()
			if call(ctx, peer, part) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				for _, index := range indexes {
					successCounts[index]++
				}
			}
		})
	}
	calls.Wait()
	return successCounts
}

// fetchBatch sets the InlineData of the chunks that their nearest reachable site delivers.
func (s *server) fetchBatch(ctx context.Context, batch *pb.ChunkBatch) {
	sources := s.network.sortByDelay(s.network.getReachableLocations().Without(core.LocationBucket), 0, inbound)
	indexesByPeer := map[*peers.Peer][]int{}
	for index, chunk := range batch.GetChunks() {
		sourceIndex := slices.IndexFunc(sources, core.GetLocations(chunk).Contains)
		if sourceIndex < 0 || len(chunk.GetInlineData()) > 0 {
			continue
		}
		if volumes := s.network.RankByHealth(core.SiteID(sources[sourceIndex]), chunk.GetId()); len(volumes) > 0 {
			indexesByPeer[volumes[0]] = append(indexesByPeer[volumes[0]], index)
		}
	}
	callWithParts(ctx, batch, indexesByPeer, s.network.readBatch)
}

func (n *network) readBatch(ctx context.Context, peer *peers.Peer, batch *pb.ChunkBatch) error {
	source, byteCount := peer.Node.Site.Location(), getBatchSize(batch)
	defer n.beginTransfer(source, inbound, byteCount)()
	client, release := peer.Bulk.Acquire(byteCount)
	defer release()
	response, err := client.ReadBatch(ctx, batch)
	if len(response.GetContents()) == len(batch.GetChunks()) {
		n.countBytes(source, inbound, batch.GetTrafficClass(), byteCount)
		for index, data := range response.GetContents() {
			batch.Chunks[index].InlineData = data // Each holder verifies it.
		}
	}
	return err
}

// storeBatchInSite stores the chunks that have InlineData, and reports those that all their holders took.
func (s *server) storeBatchInSite(ctx context.Context, batch *pb.ChunkBatch) []bool {
	indexesByPeer, holderCounts := map[*peers.Peer][]int{}, make([]int, len(batch.GetChunks()))
	for index, chunk := range batch.GetChunks() {
		if len(chunk.GetInlineData()) > 0 {
			volumes := s.rankForStoring(core.ChunkID(chunk.GetId()))
			holderCounts[index] = min(len(volumes), core.SiteCopyCount)
			for _, peer := range volumes[:holderCounts[index]] {
				indexesByPeer[peer] = append(indexesByPeer[peer], index)
			}
		}
	}
	successCounts := callWithParts(ctx, batch, indexesByPeer, func(ctx context.Context, peer *peers.Peer, part *pb.ChunkBatch) error {
		client, release := peer.Bulk.Acquire(getBatchSize(part))
		defer release()
		_, err := client.StoreBatch(ctx, part)
		return err
	})
	isDurable := make([]bool, len(holderCounts))
	for index, holderCount := range holderCounts {
		isDurable[index] = holderCount > 0 && successCounts[index] == holderCount
	}
	return isDurable
}

// ReadBatch implements pb.VolumeServer.
func (s *server) ReadBatch(ctx context.Context, batch *pb.ChunkBatch) (*pb.ReadBatchResponse, error) {
	if err := validateBatch(ctx, batch); err != nil {
		return nil, err
	}
	caller, firstID := transport.GetPeerIdentity(ctx).Site.Location(), core.ChunkID(batch.Chunks[0].GetId())
	if err := s.network.acquirePieces(ctx, caller, batch.GetTrafficClass(), firstID, getBatchSize(batch)); err != nil {
		return nil, err
	}
	response := &pb.ReadBatchResponse{}
	for _, chunk := range batch.GetChunks() {
		blocks, _ := s.readDurableCopy(newChunkRange(chunk, 0, batch.GetTrafficClass())) // The caller tries other sources.
		response.Contents = append(response.Contents, blocks.Data)
	}
	return response, nil
}

// StoreBatch implements pb.VolumeServer.
func (s *server) StoreBatch(ctx context.Context, batch *pb.ChunkBatch) (*pb.VolumeAcknowledgement, error) {
	if err := validateBatch(ctx, batch); err != nil {
		return nil, err
	}
	copies := make([]chunkCopy, len(batch.GetChunks()))
	for index, chunk := range batch.GetChunks() {
		var err error
		if copies[index], err = newChunkCopy(chunk, store.Stamp{Generation: chunk.GetGeneration()}, chunk.GetInlineData()); err != nil {
			return nil, err
		}
	}
	return &pb.VolumeAcknowledgement{}, s.disk.putCopies(copies...)
}
