package replication

import (
	"context"

	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// LocateChunks is protocol.Engine.LocateChunks, on any replica.
func (r *Replicator) LocateChunks(ctx context.Context, chunks []*pb.Chunk) ([]*pb.Chunk, error) {
	connection, err := r.getLeaderConnection()
	if err != nil {
		return nil, err
	}
	located, err := pb.NewPeerClient(connection).LocateChunks(ctx, &pb.ChunkList{Chunks: chunks})
	return located.GetChunks(), err
}

func (s peerService) LocateChunks(ctx context.Context, request *pb.ChunkList) (*pb.ChunkList, error) {
	if err := s.checkOwnSite(ctx); err != nil {
		return nil, err
	}
	located, err := callEngine(ctx, s.replicator, func(engine *protocol.Engine, done func([]*pb.Chunk, error)) func() {
		return engine.LocateChunks(request.GetChunks(), done)
	})
	return &pb.ChunkList{Chunks: located}, err
}
