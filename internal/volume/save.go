package volume

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/store"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// queueReportDelay lets the heartbeats detect an outage before a save's wait is reported as a queue.
const queueReportDelay = 2 * wan.HeartbeatInterval

// SaveChunk implements pb.VolumeServer. The data is requested only once memory is
// reserved for it, which is the backpressure on writers.
func (s *server) SaveChunk(stream pb.Volume_SaveChunkServer) error {
	defer prometheus.NewTimer(saveSeconds).ObserveDuration()
	ctx := stream.Context()
	header, err := stream.Recv()
	if err != nil {
		return err
	}
	chunk, lease, allowed := header.GetChunk(), core.LeaseID(header.GetLease()), core.LocationSet(header.GetAllowedLocations())
	if err := s.validateSave(ctx, header); err != nil {
		return err
	}
	var candidates core.LocationSet
	if !header.GetSiteOnly() {
		candidates = s.network.GetSaveLocations() & allowed
		if err := s.checkOffSiteCandidates(candidates); core.GetKind(err) == core.KindUnreachable && header.GetMayDeferOffSiteCopy() {
			candidates = 0
		} else if err != nil {
			return err
		}
	}
	startTime := time.Now()
	reportQueue := func() (stop func()) {
		return s.reportQueueProgress(candidates, startTime, func() error { return stream.Send(&pb.SaveChunkResponse{Queued: true}) })
	}
	stopReports := reportQueue()
	progress, releaseShare, err := s.senders.uploadShares.reserveBytes(ctx, core.ChunkID(chunk.GetId()), int64(chunk.GetLength()))
	if err == nil {
		defer releaseShare()
		err = s.saveMemory.AcquireForChunk(ctx, classDemand, core.ChunkID(chunk.GetId()), int(chunk.GetLength()))
	}
	stopReports()
	if err != nil {
		return err
	}
	defer s.saveMemory.Release(int(chunk.GetLength()))
	releaseSlot := s.senders.acquireSlot(ctx, getCallerAddress(ctx), int(chunk.GetLength()))
	defer releaseSlot()
	if err := stream.Send(&pb.SaveChunkResponse{}); err != nil {
		return err
	}
	content, err := receiveUnlessIdle(ctx, progress, func() (chunkCopy, error) {
		return receiveCopy(&pb.StoreChunkRequest{Chunk: chunk}, store.Stamp{Lease: lease}, stream, &pb.SaveChunkRequest{}, func() {
			releaseSlot()
			progress.Record()
		})
	})
	releaseShare()
	if err != nil {
		return err
	}
	defer content.Buffer.Release()
	locations, abandoned, err := s.saveCopy(ctx, content, candidates, header, reportQueue)
	if err != nil {
		return err
	}
	if locations.Without(core.LocationBucket).Len() == 1 { // No other site has the order.
		s.startPush(content, header.GetPush())
	}
	return stream.Send(&pb.SaveChunkResponse{Locations: uint64(locations), AbandonedLocations: uint64(abandoned)})
}

// reportQueueProgress tells the writer, until stop is called, whenever the saves to a reachable
// one of candidates advance. That restarts the writer's timeout.
func (s *server) reportQueueProgress(candidates core.LocationSet, startTime time.Time, sendReport func() error) (stop func()) {
	return core.WatchProgress(func() (latest time.Time) {
		if time.Since(startTime) < queueReportDelay {
			return latest
		}
		for location := range (candidates & s.network.GetReachableLocations()).All() {
			if progressTime := s.network.GetLink(location, wan.Outbound).DemandProgress.GetTime(); progressTime.After(startTime) && progressTime.After(latest) {
				latest = progressTime
			}
		}
		return latest
	}, func() { _ = sendReport() }) // A failure cancels the save.
}

// checkOffSiteCandidates fails before admission, so that the saves that wait out an
// outage occupy no memory here and those under `durability: site` proceed.
func (s *server) checkOffSiteCandidates(candidates core.LocationSet) error {
	if candidates == 0 {
		return core.Errorf(core.KindUnprotected, "no other site or bucket may hold a second copy; add one, or use `durability: site`")
	}
	if !slices.ContainsFunc(slices.Collect(candidates.All()), s.network.IsReachable) {
		return core.NewOutageError(s.network.GetOutageDuration(candidates), "no other site or bucket is reachable for the off-site copy")
	}
	return nil
}

// saveCopy stores content in this site and, in parallel, at one of candidates if there are any.
// abandoned is the set of the other candidates that it tried.
func (s *server) saveCopy(ctx context.Context, content chunkCopy, candidates core.LocationSet, header *pb.SaveChunkRequest, reportQueue func() (stop func())) (locations, abandoned core.LocationSet, err error) {
	locations = core.NewLocationSet(s.location)
	var attempted atomic.Uint64
	copies, ctx := errgroup.WithContext(ctx)
	copies.Go(func() error { return s.storeInSite(ctx, content) })
	if candidates != 0 {
		copies.Go(func() error {
			defer reportQueue()()
			routes := s.network.ListDirectRoutes(s.sortSaveLocations(candidates, core.LocationSet(header.GetPreferredLocations())), content.ID[:])
			location, err := wan.HedgeRoutes(ctx, s.network, routes, func(ctx context.Context, r wan.Route) (core.Location, error) {
				attempted.Or(uint64(core.NewLocationSet(r.Location)))
				return r.Location, s.network.SendCopyForPush(ctx, r, content, classDemand, header.GetPush())
			})
			locations = locations.With(location)
			return err
		})
	}
	err = copies.Wait()
	return locations, core.LocationSet(attempted.Load()) &^ locations, err
}

// sortSaveLocations orders candidates by delay, except that a site whose heartbeats
// show that it cannot store its copies goes last, after the transit sites of other sites.
func (s *server) sortSaveLocations(candidates, preferred core.LocationSet) []core.Location {
	var unable core.LocationSet
	for location := range candidates.Without(core.LocationBucket).All() {
		volumes := slices.DeleteFunc(s.network.List(core.SiteID(location)), s.network.IsInactive)
		if requiredCount := holding.GetCopyCount(volumes); holding.GetCopyCount(slices.DeleteFunc(volumes, isUnableToStore)) < requiredCount {
			unable = unable.With(location)
		}
	}
	transit := candidates & s.network.GetForeignTransitSites() &^ unable
	return slices.Concat(s.network.SortByDelay(candidates&^unable&^transit, preferred, wan.Outbound), slices.Collect(transit.All()), slices.Collect(unable.All()))
}

func isUnableToStore(peer *peers.Peer) bool { return peer.IsSuspected() || holding.IsFull(peer) }
