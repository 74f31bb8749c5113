package wan

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Range is a run of whole blocks of a chunk that another volume or the bucket is asked for.
type Range struct {
	Chunk          *pb.Chunk
	Offset, Length int
	Allowed        core.LocationSet
	Class          pb.TrafficClass
}

func (r Range) getID() core.ChunkID { return core.ChunkID(r.Chunk.GetId()) }

// EncodeRequest returns the request for r with scope, whose chunk lists only locations.
func (r Range) EncodeRequest(scope pb.VolumeScope, locations core.LocationSet) *pb.ReadChunkRequest {
	return &pb.ReadChunkRequest{
		Chunk:            volumeclient.DescribeChunk(r.Chunk, locations),
		AllowedLocations: uint64(r.Allowed),
		Offset:           uint32(r.Offset),
		Length:           uint32(r.Length),
		TrafficClass:     r.Class,
		Scope:            scope,
	}
}

// ReadPiece reads piece over r. An empty piece promotes the chunk's queued transfers.
func (n *Network) ReadPiece(ctx context.Context, r Route, piece Range) (blocks core.Blocks, err error) {
	defer n.BeginTransfer(r.getFirstHop(), Inbound, piece.Length)()
	if r.Peer != nil {
		blocks, err = n.readFromPeer(ctx, r, piece)
	} else {
		err = n.AcquireBandwidth(ctx, r.Location, Inbound, piece.Class, piece.getID(), piece.Length)
		if err == nil && piece.Length > 0 {
			blocks, err = n.Bucket.ReadChunk(ctx, piece.Chunk, piece.Offset, piece.Length)
		}
	}
	n.CountBytes(r.getFirstHop(), Inbound, piece.Class, len(blocks.Data))
	return blocks, err
}

// readFromPeer queues demand reads from other sites here. The other classes queue only at the
// sender's pacer, which orders the classes and can promote a waiting piece.
func (n *Network) readFromPeer(ctx context.Context, r Route, piece Range) (blocks core.Blocks, err error) {
	var client pb.VolumeClient
	var release func()
	getMeanBacklog := func() int64 {
		return n.links[r.getFirstHop()][Inbound].BytesInFlight.Load() / int64(n.CountVolumes(r.Peer.Node.Site))
	}
	if piece.Class != classDemand || piece.Length == 0 || r.Peer.Node.Site == n.node.Site {
		client, release = r.Peer.Bulk.Acquire(piece.Length)
	} else {
		client, release, err = r.Peer.Bulk.AcquireInOrder(ctx, piece.getID(), piece.Length, getMeanBacklog)
		if err != nil {
			return core.Blocks{}, err
		}
	}
	defer release()
	return volumeclient.ReadBlocks(ctx, client, piece.EncodeRequest(r.Scope, core.NewLocationSet(r.Location)))
}
