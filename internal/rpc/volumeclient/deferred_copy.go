package volumeclient

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// CopyOffSite makes the off-site copy that Save deferred, stamped with lease, and returns its location.
func (c *Client) CopyOffSite(ctx context.Context, chunk *pb.Chunk, lease core.LeaseID, allowed, preferred core.LocationSet) (core.LocationSet, error) {
	request := &pb.SaveChunkRequest{Chunk: chunk, Lease: uint64(lease), AllowedLocations: uint64(allowed), PreferredLocations: uint64(preferred)}
	response, err := callPrimary(ctx, c, chunk.GetId(), func(ctx context.Context, volume pb.VolumeClient) (*pb.SaveChunkResponse, error) {
		return volume.CopyChunkOffSite(ctx, request)
	})
	return core.LocationSet(response.GetLocations()), err
}
