package volume

import (
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// classBacklog leaves the link to reads and new saves first.
const classBacklog = pb.TrafficClass_TRAFFIC_CLASS_PRESYNC_HIGH

// CopyChunkOffSite implements pb.VolumeServer.
func (s *server) CopyChunkOffSite(ctx context.Context, request *pb.SaveChunkRequest) (*pb.SaveChunkResponse, error) {
	lease, allowed := core.LeaseID(request.GetLease()), core.LocationSet(request.GetAllowedLocations())
	candidates := s.network.GetSaveLocations() & allowed
	if err := cmp.Or(validateRequest(ctx, scopeGlobal, request.GetChunk()), s.validateLease(lease), s.checkOffSiteCandidates(candidates)); err != nil {
		return nil, err
	}
	// A site that a new rule excludes may move out what it holds.
	source := newChunkRange(request.GetChunk(), allowed.With(s.location), classBacklog)
	if err := s.replicateMemory.Acquire(ctx, source.class, source.length); err != nil {
		return nil, err
	}
	defer s.replicateMemory.Release(source.length)
	content, err := s.readCopy(ctx, source, store.Stamp{Lease: lease})
	if err != nil {
		return nil, err
	}
	routes := s.network.ListDirectRoutes(s.sortSaveLocations(candidates, core.LocationSet(request.GetPreferredLocations())), content.ID[:])
	location, err := wan.HedgeRoutes(ctx, s.network, routes, func(ctx context.Context, r wan.Route) (core.Location, error) {
		return r.Location, s.network.SendCopy(ctx, r, content, classBacklog)
	})
	return &pb.SaveChunkResponse{Locations: uint64(core.NewLocationSet(location))}, err
}
