// The receiving side of a push. Package push describes the protocol.

package volume

import (
	"cmp"
	"context"
	"log/slog"
	"path/filepath"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/push"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// Pushed chunks without an instance take at most 1/pushCacheDivisor of the cache, so that they do not evict each other.
	pushCacheDivisor = 2
	// slowDiskPushLimit also bounds them while saves are slow. The page cache absorbs that much.
	slowDiskPushLimit = 1 << 30
)

var pushedChunks = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "shotfs_volume_pushed_chunks_total",
	Help: "Pushes to one site: received, unneeded, declined or failed at the receiver, substituted at a lagging primary, or skipped by a distributor without memory.",
}, []string{"result"})

// pushState is a volume's part in pushes.
type pushState struct {
	planner        push.Planner
	outbox         *push.Outbox
	inbox          *push.Inbox
	arrivalMemory  *semaphore.Weighted
	substituteByID *lru.Cache[core.ChunkID, *peers.Peer]
}

// openPushState returns a state that holds at most three times linkMemory bytes.
func openPushState(d *disk, linkMemory int64) (*pushState, error) {
	inbox, err := push.OpenInbox(filepath.Join(d.node.DataDirectory, "pushed"), d.cache)
	substituteByID, _ := lru.New[core.ChunkID, *peers.Peer](maxSubstitutionCount) // It fails only for a size below 1.
	return &pushState{outbox: push.NewOutbox(2 * linkMemory), inbox: inbox, arrivalMemory: semaphore.NewWeighted(linkMemory), substituteByID: substituteByID}, err
}

// runPushCollections frees the pushed chunks that are no longer needed.
func (s *server) runPushCollections(ctx context.Context) {
	core.RunPeriodically(ctx, push.CheckInterval, func() {
		if err := s.pushes.inbox.CollectChunks(ctx, func(ctx context.Context, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error) {
			return s.checkChunks(ctx, s.location, stamps)
		}); err != nil {
			slog.Debug("cannot check the pushed chunks", "error", err)
		}
	})
}

// OfferChunk implements pb.VolumeServer.
func (s *server) OfferChunk(ctx context.Context, request *pb.OfferChunkRequest) (*pb.VolumeAcknowledgement, error) {
	order := request.GetOrder()
	sites := core.LocationSet(order.GetSites())
	if err := cmp.Or(core.ValidateChunk(request.GetChunk()), validatePushOrder(order, sites), s.validateResidency(sites, s.location)); err != nil {
		return nil, err
	}
	sources, err := s.listPushSources(ctx, request)
	if err != nil {
		return nil, err
	}
	if request.GetSubstitute() != "" {
		return &pb.VolumeAcknowledgement{}, s.recordSubstitute(request)
	}
	result, err := s.receivePush(ctx, newChunkRange(request.GetChunk(), sites, order.GetTrafficClass()), request, sources)
	pushedChunks.WithLabelValues(result).Inc()
	return &pb.VolumeAcknowledgement{}, err
}

// listPushSources returns the planned source, and then the caller if that is another.
func (s *server) listPushSources(ctx context.Context, request *pb.OfferChunkRequest) ([]wan.Route, error) {
	caller, source, origin := transport.GetPeerIdentity(ctx), core.Location(request.GetSourceSite()), core.LeaseID(request.GetLease()).Site().Location()
	distributor := s.network.Find(caller.Site, caller.Name)
	if distributor == nil || caller.Site == s.node.Site || !origin.IsSite() || !source.IsSite() || source == s.location {
		return nil, core.Errorf(core.KindInvalid, "got an offer from %q with source site %d and lease %#x, expected those of other sites", caller.Name, source, request.GetLease())
	}
	routes := []wan.Route{{Location: caller.Site.Location(), Peer: distributor, Scope: scopeNode}}
	primary, unlagged := s.findPushReceiver(source, request.GetChunk().GetId())
	switch {
	case source == caller.Site.Location() || primary == nil:
		return routes, nil
	case source == origin: // Any of its volumes can read the stripe.
		return append([]wan.Route{{Location: source, Peer: unlagged, Scope: scopeSite}}, routes...), nil
	}
	return append([]wan.Route{{Location: source, Peer: primary, Scope: scopeNode}}, routes...), nil
}

func (s *server) getPushLimit() int64 {
	limit := s.disk.getSpace().cacheLimit / pushCacheDivisor
	if s.disk.saves.hasSlowSaves() {
		return min(limit, slowDiskPushLimit)
	}
	return limit
}

// receivePush fetches into the cache the blocks of r that are neither there nor being fetched. It returns a label of pushedChunks.
func (s *server) receivePush(ctx context.Context, r chunkRange, request *pb.OfferChunkRequest, sources []wan.Route) (result string, err error) {
	if !s.pushes.arrivalMemory.TryAcquire(int64(r.length)) {
		return "declined", nil
	}
	defer s.pushes.arrivalMemory.Release(int64(r.length))
	if len(s.disk.listCopies(r.chunk)) > 0 {
		return "unneeded", nil
	}
	priority := &transferPriority{urgentClass: r.class}
	end := s.pushes.inbox.BeginArrival(push.Arrival{
		ID: r.getID(), Length: int64(r.length), Lease: core.LeaseID(request.GetLease()), ResidencyRevision: request.GetOrder().GetResidencyRevision(),
		Promote: func(class pb.TrafficClass) pb.TrafficClass {
			priority.promoteTo(class)
			return priority.getClass()
		},
	}, s.getPushLimit())
	if end == nil {
		return "declined", nil
	}
	defer end()
	fetches := s.fetcher.claimMissingPieces(r, priority)
	if len(fetches) == 0 {
		return "unneeded", nil
	}
	var transfers errgroup.Group
	for _, claimed := range fetches {
		transfers.Go(func() error { return s.fetchPushedPiece(ctx, claimed, sources) })
	}
	if err := transfers.Wait(); err != nil {
		return "failed", err
	}
	return "received", nil
}

func (p *transferPriority) getClass() pb.TrafficClass {
	p.classMutex.Lock()
	defer p.classMutex.Unlock()
	return p.urgentClass
}

// claimMissingPieces is claimFetch for any range. The caller also ends its use of each fetch.
func (f *fetcher) claimMissingPieces(r chunkRange, priority *transferPriority) (claimed []*fetch) {
	pieceSize := f.getPieceSize()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	joined, missing := f.joinFetches(r, nil, r.getBlocks())
	for _, running := range joined {
		running.endUse()
	}
	pieces, _ := r.splitIntoPieces(missing, pieceSize)
	for _, piece := range pieces {
		claimed = append(claimed, f.addFetch(piece, priority))
	}
	return claimed
}

// fetchPushedPiece tries each of sources once. After a failure, the requests that have joined claimed start fetches
// of their own, because their chunk lists locations and that of claimed does not.
func (s *server) fetchPushedPiece(ctx context.Context, claimed *fetch, sources []wan.Route) error {
	defer claimed.endUse()
	for _, source := range sources {
		if claimed.blocks, claimed.err = s.readPushedPiece(ctx, claimed, source); claimed.err == nil {
			break
		}
	}
	s.fetcher.completeFetch(claimed)
	if claimed.hasBlocks() {
		s.fetcher.cacheResult(claimed)
		s.fetcher.removeFetch(claimed)
	}
	return claimed.err
}

func (s *server) readPushedPiece(ctx context.Context, claimed *fetch, source wan.Route) (core.Blocks, error) {
	ctx, cancel := source.Peer.CancelOnSilence(ctx)
	defer cancel()
	piece := claimed.getPromotedRange()
	go s.forwardPromotions(ctx, source, claimed, piece.class)
	return s.network.ReadPiece(ctx, source, piece.getRemoteRange())
}
