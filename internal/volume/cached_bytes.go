package volume

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CountCachedBytes implements pb.VolumeServer. A copy that the namespace does not list yet counts once it does.
func (s *server) CountCachedBytes(_ context.Context, request *pb.ChunkBatch) (*pb.CachedBytes, error) {
	if chunkCount := len(request.GetChunks()); chunkCount > core.MaxListCount {
		return nil, core.Errorf(core.KindTooLarge, "request has %d chunks, the limit is %d", chunkCount, core.MaxListCount)
	}
	response := &pb.CachedBytes{}
	for _, chunk := range request.GetChunks() {
		if err := core.ValidateChunk(chunk); err != nil {
			return nil, err
		}
		response.ByteCounts = append(response.ByteCounts, uint32(s.disk.cache.CountBytes(chunk)))
	}
	return response, nil
}
