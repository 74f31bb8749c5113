// A clone is a new chunk with the bytes of an existing one. Each location makes it from its own copy of the
// source, so no byte crosses the WAN. From then on it is like a saved chunk: it has the stamp of the
// caller's lease, and is placed, repaired and deleted without regard to its source.

package volume

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/maintenance"
	"github.com/tallowmere/shotfs/internal/volume/s3"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// cloneMemoryLimit also bounds the writes that a large copy puts ahead of a save.
const cloneMemoryLimit = 64 << 20

// silenceCheckInterval is the period at which a clone checks that its location still answers.
const silenceCheckInterval = 250 * time.Millisecond

// CloneChunk implements pb.VolumeServer.
func (s *server) CloneChunk(ctx context.Context, request *pb.CloneChunkRequest) (*pb.SaveChunkResponse, error) {
	locations := core.NewLocationSet(s.location)
	err := validateRequest(ctx, request.GetScope(), request.GetSource(), request.GetClone().GetChunk())
	switch {
	case err != nil:
	case request.GetScope() == scopeNode:
		err = s.linkOnDisk(ctx, request)
	case request.GetScope() == scopeSite:
		err = s.cloneInSite(ctx, request)
	default:
		locations, err = s.cloneDurably(ctx, request)
	}
	return &pb.SaveChunkResponse{Locations: uint64(locations)}, err
}

func getCloneStamp(request *pb.CloneChunkRequest) store.Stamp {
	return store.Stamp{Lease: core.LeaseID(request.GetClone().GetLease())}
}

func forwardClone(ctx context.Context, peer *peers.Peer, request *pb.CloneChunkRequest, scope pb.VolumeScope) error {
	_, err := peer.Control.CloneChunk(ctx, &pb.CloneChunkRequest{Source: request.GetSource(), Clone: request.GetClone(), Scope: scope})
	return err
}

// listCloneLocations returns the reachable locations that have the source and may have the clone: this site, then the nearest.
func (s *server) listCloneLocations(request *pb.CloneChunkRequest) []core.Location {
	holders := core.GetLocations(request.GetSource()) & core.LocationSet(request.GetClone().GetAllowedLocations())
	locations := slices.Collect((holders & core.NewLocationSet(s.location)).All())
	if request.GetClone().GetSiteOnly() {
		return locations
	}
	holders &= s.network.GetSaveLocations() & s.network.GetReachableLocations()
	return append(locations, s.network.SortByDelay(holders, core.LocationSet(request.GetClone().GetPreferredLocations()), wan.Outbound)...)
}

// cloneDurably returns once as many locations have the clone as a save needs. The other preferred sites
// that have the source clone it too, without delaying the caller, so that their placement fetches nothing.
func (s *server) cloneDurably(ctx context.Context, request *pb.CloneChunkRequest) (cloned core.LocationSet, err error) {
	clone, requiredCount := request.GetClone(), core.FailureDomainCount
	if err := cmp.Or(s.validateLease(core.LeaseID(clone.GetLease())), s.validateResidency(core.LocationSet(clone.GetAllowedLocations()), s.location)); err != nil {
		return 0, err
	}
	if clone.GetSiteOnly() {
		requiredCount = 1
	}
	candidates := s.listCloneLocations(request)
	if len(candidates) < requiredCount {
		return 0, core.Errorf(core.KindUnprotected, "%d usable locations have the source of the clone, expected %d", len(candidates), requiredCount)
	}
	spares := make(chan core.Location, len(candidates))
	for _, location := range candidates[requiredCount:] {
		spares <- location
		if location.IsSite() && core.LocationSet(clone.GetPreferredLocations()).Contains(location) {
			go func() { _ = s.cloneAtLocation(s.fetcher.lifetime, request, location) }() // After a failure, placement fetches it.
		}
	}
	close(spares)
	var clones errgroup.Group
	for index := range requiredCount {
		clones.Go(func() error {
			for {
				err := s.cloneAtLocation(ctx, request, candidates[index])
				if err == nil {
					return nil
				}
				spare, exists := <-spares
				if !exists {
					return core.Errorf(core.KindUnprotected, "clone at %s: %w", s.getLocationName(candidates[index]), err)
				}
				candidates[index] = spare
			}
		})
	}
	if err := clones.Wait(); err != nil {
		return 0, err
	}
	return core.NewLocationSet(candidates[:requiredCount]...), nil
}

// cloneAtLocation fails as soon as location is silent, because the caller can upload instead.
func (s *server) cloneAtLocation(ctx context.Context, request *pb.CloneChunkRequest, location core.Location) error {
	if location == s.location {
		return s.cloneInSite(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go core.RunPeriodically(ctx, silenceCheckInterval, func() {
		if !s.network.IsReachable(location) {
			cancel()
		}
	})
	clone := request.GetClone().GetChunk()
	routes := s.network.ListDirectRoutes([]core.Location{location}, request.GetSource().GetId())
	_, err := wan.HedgeRoutes(ctx, s.network, routes, func(ctx context.Context, r wan.Route) (struct{}, error) {
		if r.Peer != nil {
			return struct{}{}, forwardClone(ctx, r.Peer, request, scopeSite)
		}
		object := newInfo(clone, store.Stamp{}, stripe.Fragment{}).DescribeChunk()
		isVerified, err := s.network.Bucket.CloneChunk(ctx, request.GetSource(), object, s3.ObjectInfo{Lease: getCloneStamp(request).Lease, Site: s.node.Site})
		if err == nil && !isVerified {
			err = s.verifyObject(ctx, object, classDemand)
		}
		return struct{}{}, err
	})
	return err
}

// cloneInSite links the clone if it can. Otherwise it reads the source, whatever its layout, and stores it like a new chunk.
func (s *server) cloneInSite(ctx context.Context, request *pb.CloneChunkRequest) error {
	if s.linkInSite(ctx, request) {
		maintenance.MaintainedChunks.WithLabelValues("linked").Inc()
		return nil
	}
	source := newChunkRange(request.GetSource(), 0, classDemand)
	if err := s.cloneMemory.Acquire(ctx, int64(source.length)); err != nil {
		return err
	}
	defer s.cloneMemory.Release(int64(source.length))
	blocks, err := s.readWholeInSite(ctx, source)
	if err != nil {
		return err
	}
	if s.migrateCloneSource(ctx, request.GetSource(), blocks) && s.linkInSite(ctx, request) {
		maintenance.MaintainedChunks.WithLabelValues("linked").Inc()
		return nil
	}
	content, err := newChunkCopy(request.GetClone().GetChunk(), getCloneStamp(request), blocks.Data)
	if err != nil {
		return err
	}
	maintenance.MaintainedChunks.WithLabelValues("cloned").Inc()
	return s.storeInSite(ctx, content)
}

// linkInSite reports whether each volume that should have a whole copy of the clone has linked it to one of the source.
func (s *server) linkInSite(ctx context.Context, request *pb.CloneChunkRequest) bool {
	volumes := s.rankForStoring(core.ChunkID(request.GetClone().GetChunk().GetId()))
	var links errgroup.Group
	for _, peer := range volumes[:holding.GetCopyCount(volumes)] {
		links.Go(func() error {
			if s.network.IsSelf(peer) {
				return s.linkOnDisk(ctx, request)
			}
			ctx, cancel := peer.CancelOnSilence(ctx)
			defer cancel()
			return forwardClone(ctx, peer, request, scopeNode)
		})
	}
	return links.Wait() == nil && len(volumes) > 0
}

func (s *server) linkOnDisk(ctx context.Context, request *pb.CloneChunkRequest) error {
	sourceID := core.ChunkID(request.GetSource().GetId())
	if s.repairer.IsCorrupt(store.Key{ID: sourceID}) {
		return core.Errorf(core.KindCorrupt, "the copy of chunk %v on volume %s waits for repair", sourceID, s.node.Name)
	}
	source := newCopyRange(request.GetSource(), stripe.Fragment{})
	if err := s.cloneMemory.Acquire(ctx, int64(source.length)); err != nil {
		return err
	}
	blocks, err := s.readDurableCopy(source) // A link would share any corruption.
	blocks.Buffer.Release()
	s.cloneMemory.Release(int64(source.length))
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	return s.disk.store.Link(sourceID, newInfo(request.GetClone().GetChunk(), getCloneStamp(request), stripe.Fragment{}))
}

// migrateCloneSource stores the whole chunk in blocks on its present holders, if its former holders have it, and reports
// whether it did. Each clone of a shared record, which no pass migrates, would otherwise get its own bytes.
func (s *server) migrateCloneSource(ctx context.Context, source *pb.Chunk, blocks core.Blocks) bool {
	if !s.network.MayHaveUngroupedChunks() || s.getSaveLayout(int(source.GetLength())).IsCoded() {
		return false
	}
	chunksByPeer := map[*peers.Peer][]*pb.Chunk{}
	for _, peer := range s.network.NewPlacer(s.network.IsUnavailable).WithoutGroups().SelectHolders(source.GetId(), stripe.Layout{}) {
		if peer != nil {
			chunksByPeer[peer] = []*pb.Chunk{source}
		}
	}
	for held, stamp := range holding.QueryAll(ctx, chunksByPeer, true) {
		if !held.Fragment.IsCoded() {
			return s.storeInSite(ctx, chunkCopy{Info: newInfo(source, stamp, stripe.Fragment{}), Blocks: blocks}) == nil
		}
	}
	return false
}
