package volume

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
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
	byteCount := getBatchSize(batch)
	if err := s.replicateMemory.Acquire(ctx, batch.GetTrafficClass(), byteCount); err != nil {
		return nil, err
	}
	defer s.replicateMemory.Release(byteCount)
	for _, claimed := range s.fetchBatch(ctx, batch) {
		if claimed.hasBlocks() {
			defer s.fetcher.removeFetch(claimed)
		}
	}
	return &pb.ReplicateBatchResponse{Durable: s.storeBatchInSite(ctx, batch)}, ctx.Err()
}

// callWithParts concurrently passes each volume its part of batch, and cancels a call whose volume
// is silent. It returns the number of successful calls for each chunk.
func callWithParts(ctx context.Context, batch *pb.ChunkBatch, indexesByPeer map[*peers.Peer][]int, call func(context.Context, *peers.Peer, *pb.ChunkBatch) error) []int {
	successCounts := make([]int, len(batch.GetChunks()))
	var mutex sync.Mutex
	_ = volumeclient.ForEachPart(batch, indexesByPeer, func(peer *peers.Peer, part *pb.ChunkBatch) error {
		ctx, cancel := peer.CancelOnSilence(ctx)
		defer cancel()
		if err := call(ctx, peer, part); err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, index := range indexesByPeer[peer] {
			successCounts[index]++
		}
		return nil
	})
	return successCounts
}

// fetchBatch sets the InlineData of the chunks that are cached, that are being fetched, or that their nearest
// reachable site delivers. Reads join the returned fetches, which the caller removes once it has stored the chunks.
func (s *server) fetchBatch(ctx context.Context, batch *pb.ChunkBatch) map[*pb.Chunk]*fetch {
	sources := s.network.SortByDelay(s.network.GetReachableLocations().Without(core.LocationBucket), 0, wan.Inbound)
	priority := &transferPriority{urgentClass: batch.GetTrafficClass()}
	fetchByChunk, indexesByPeer := map[*pb.Chunk]*fetch{}, map[*peers.Peer][]int{}
	var joinedReads sync.WaitGroup
	defer joinedReads.Wait()
	for index, chunk := range batch.GetChunks() {
		r, source := newChunkRange(chunk, 0, batch.GetTrafficClass()), s.findBatchSource(chunk, sources)
		if source == nil || len(chunk.GetInlineData()) > 0 {
			continue
		}
		r.chunk, r.retainUntil = volumeclient.DescribeChunk(chunk, r.getLocations()), ctx.Done() // A fetch must not see InlineData change.
		if claimed := s.fetcher.claimFetch(r, priority); claimed != nil {
			fetchByChunk[chunk], indexesByPeer[source] = claimed, append(indexesByPeer[source], index)
			continue
		}
		joinedReads.Go(func() {
			if content, err := s.readCopy(ctx, r, store.Stamp{}); err == nil {
				chunk.InlineData = content.Data
			}
		})
	}
	callWithParts(ctx, batch, indexesByPeer, func(ctx context.Context, peer *peers.Peer, part *pb.ChunkBatch) error {
		return s.readBatch(ctx, peer, part, fetchByChunk)
	})
	return fetchByChunk
}

// findBatchSource returns the primary of chunk at the first of sites that has it, or nil.
func (s *server) findBatchSource(chunk *pb.Chunk, sites []core.Location) *peers.Peer {
	if index := slices.IndexFunc(sites, core.GetLocations(chunk).Contains); index >= 0 {
		return s.network.FindPrimary(core.SiteID(sites[index]), chunk.GetId())
	}
	return nil
}

// readBatch completes the fetch of each chunk of batch, without a result unless peer delivers it intact.
func (s *server) readBatch(ctx context.Context, peer *peers.Peer, batch *pb.ChunkBatch, fetchByChunk map[*pb.Chunk]*fetch) error {
	source, byteCount := peer.Node.Site.Location(), getBatchSize(batch)
	defer s.network.BeginTransfer(source, wan.Inbound, byteCount)()
	client, release := peer.Bulk.Acquire(byteCount)
	defer release()
	// The sender's pacer identifies a batch by its first chunk.
	go s.forwardPromotions(ctx, wan.Route{Location: source, Peer: peer, Scope: scopeSite}, fetchByChunk[batch.Chunks[0]], batch.GetTrafficClass())
	response, err := client.ReadBatch(ctx, batch)
	if len(response.GetContents()) == len(batch.GetChunks()) {
		s.network.CountBytes(source, wan.Inbound, batch.GetTrafficClass(), byteCount)
		for index, chunk := range batch.GetChunks() {
			if content, err := newChunkCopy(chunk, store.Stamp{}, response.Contents[index]); err == nil {
				chunk.InlineData, fetchByChunk[chunk].blocks = content.Data, content.Blocks
			}
		}
	}
	for _, chunk := range batch.GetChunks() {
		s.fetcher.completeFetch(fetchByChunk[chunk])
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
	if err := s.network.AcquirePieces(ctx, caller, batch.GetTrafficClass(), firstID, getBatchSize(batch)); err != nil {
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
		copies[index], err = newChunkCopy(chunk, store.Stamp{Generation: chunk.GetGeneration()}, chunk.GetInlineData())
		if err != nil {
			return nil, err
		}
		copies[index].IsPresync = isPresync(batch.GetTrafficClass())
	}
	return &pb.VolumeAcknowledgement{}, s.disk.putCopies(copies...)
}
