// The sending side of a push. Package push describes the protocol.

package volume

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/push"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// pushTimeout bounds how long a chunk occupies the outbox while a link is saturated.
	pushTimeout = 30 * time.Second
	// relayTimeout bounds a relay's wait for a chunk. The requester then asks the distributor, so two trees cannot wait for each other.
	relayTimeout = 2 * time.Second
)

// validatePushOrder accepts nil, which orders no push.
func validatePushOrder(order *pb.PushOrder, allowed core.LocationSet) error {
	if order == nil {
		return nil
	}
	if class := order.GetTrafficClass(); class <= classDemand || class >= classRepair || core.LocationSet(order.GetSites())&^allowed != 0 {
		return core.Errorf(core.KindInvalid, "got a push with class %v to sites %#x, expected a class of pre-sync and a subset of %#x", class, order.GetSites(), uint64(allowed))
	}
	return nil
}

// startPush offers content, a whole chunk under its writer's lease, to the sites of order that lack it. It does not wait.
func (s *server) startPush(content chunkCopy, order *pb.PushOrder) {
	origin := content.Stamp.Lease.Site().Location()
	targets := (core.LocationSet(order.GetSites()) & s.network.GetSaveLocations()).Without(core.LocationBucket).Without(origin)
	if targets == 0 || !origin.IsSite() || !s.disk.store.HasClusterVersion(core.ClusterVersion5) {
		return
	}
	if !s.pushes.outbox.AddChunk(content.ID, content.Blocks) {
		pushedChunks.WithLabelValues("skipped").Add(float64(targets.Len()))
		return
	}
	go func() {
		defer s.pushes.outbox.RemoveChunk(content.ID)
		var offers sync.WaitGroup
		defer offers.Wait()
		for _, hop := range s.planPush(content, origin, targets) {
			offers.Go(func() {
				defer s.pushes.planner.EndHop(hop, len(content.Data))
				s.offerChunk(&pb.OfferChunkRequest{Chunk: content.DescribeChunk(), Lease: uint64(content.Stamp.Lease), Order: order, SourceSite: uint32(hop.Source)}, hop.Target)
			})
		}
	}()
}

func (s *server) planPush(content chunkCopy, origin core.Location, targets core.LocationSet) []push.Hop {
	reachable := s.network.GetReachableLocations()
	var reachableBySource [core.LocationBucket + 1]core.LocationSet
	reachableBySource[s.location] = reachable
	for source := range (targets.With(origin) & reachable).All() {
		// A site is asked at its primary, so one that has a substitute is no relay.
		if primary, receiver := s.findPushReceiver(source, content.ID[:]); primary != nil && !holding.IsFull(primary) && (receiver == primary || source == origin) {
			reachableBySource[source] = core.LocationSet(primary.GetStatus().GetReachableLocations())
		}
	}
	return s.pushes.planner.PlanHops(push.Distribution{
		Length: len(content.Data), Distributor: s.location, Origin: origin, Targets: targets & reachable,
		DistributorCount: s.network.CountVolumes(s.node.Site), Cluster: s.endpoint.Config(),
		IsUsable: func(hop push.Hop) bool { return reachableBySource[hop.Source].Contains(hop.Target) },
	})
}

// offerChunk returns once target no longer needs this volume's copy.
func (s *server) offerChunk(request *pb.OfferChunkRequest, target core.Location) {
	primary, receiver := s.findPushReceiver(target, request.GetChunk().GetId())
	if primary == nil {
		return
	}
	if receiver != primary {
		notice := proto.CloneOf(request)
		notice.Substitute = receiver.Node.Name
		go s.sendOffer(notice, primary)
	}
	s.sendOffer(request, receiver)
}

func (s *server) sendOffer(request *pb.OfferChunkRequest, peer *peers.Peer) {
	ctx, cancel := context.WithTimeout(s.fetcher.lifetime, pushTimeout)
	defer cancel()
	ctx, cancel = peer.CancelOnSilence(ctx)
	defer cancel()
	if _, err := peer.Control.OfferChunk(ctx, request); err != nil {
		peer.StartProbe()
		slog.Debug("a push has failed, so pre-sync will fetch the chunk", "volume", peer.Node.Name, "error", err)
	}
}

// servePushedPiece is servePiece for another site's request to this volume alone.
func (s *server) servePushedPiece(ctx context.Context, r chunkRange, caller core.Location, send func(core.Blocks) error) error {
	if arrived, getClass := s.pushes.inbox.JoinArrival(r.getID(), r.class); arrived != nil && r.length > 0 {
		select {
		case <-arrived:
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(relayTimeout):
			return core.Errorf(core.KindChunkMissing, "chunk %v has not reached the relay within %v", r.getID(), relayTimeout)
		}
		r.class = getClass()
	}
	// A miss is detected before the grant, so that it takes none of the link's time.
	blocks, isInMemory := s.pushes.outbox.ReadRange(r.chunk, r.offset, r.length)
	defer blocks.Buffer.Release()
	if !isInMemory && r.getBlocks()&^s.disk.cache.GetBlocks(r.chunk) != 0 && !s.disk.holdsChunk(r.chunk) {
		return core.Errorf(core.KindChunkMissing, "volume %s does not have chunk %v", s.node.Name, r.getID())
	}
	if err := s.network.AcquireForRead(ctx, caller, r.getRemoteRange()); err != nil || r.length == 0 {
		return err
	}
	if isInMemory {
		return send(blocks)
	}
	cached, err := s.readPieceFromDisk(r)
	if err != nil {
		return err
	}
	defer cached.Buffer.Release()
	return send(cached)
}
