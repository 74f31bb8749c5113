package volume

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// transientRetryDuration is how long a fetch retries sources that refuse connections
// or fail transiently. It ends once an outage is known, so that the next fetch fails at once.
const transientRetryDuration = core.OutageTimeout + wan.HeartbeatInterval

// unlistedSearchDelay is how long a fetch waits for silent locations before it searches this site for an unlisted copy.
const unlistedSearchDelay = 2 * time.Second

// downloadPiece gets the blocks of f from another volume, another site or the bucket.
// Its error is never transient: callers would repeat the whole wait at the next volume.
func (s *server) downloadPiece(ctx context.Context, f *fetch) (core.Blocks, error) {
	if f.viaPrimary {
		return s.readThroughPrimary(ctx, f)
	}
	if blocks, ok := s.readFromSubstitute(ctx, f.getPromotedRange()); ok {
		return blocks, nil
	}
	deadline := time.Now().Add(transientRetryDuration)
	var unreachable core.LocationSet // At the start of the latest attempt.
	shouldRetry := func(err error) bool {
		// An attempt asks no volume again that it found down, and reads that began after that outage may have joined f.
		hasReturnedLocation := unreachable&s.network.GetReachableLocations() != 0
		return peers.IsTransient(err) && time.Now().Before(deadline) || core.GetKind(err) == core.KindUnreachable && hasReturnedLocation
	}
	blocks, err := peers.Retry(ctx, shouldRetry, func() (core.Blocks, error) {
		unreachable = f.getLocations() &^ s.network.GetReachableLocations()
		return s.readFromLocations(ctx, f)
	})
	switch {
	case err == nil:
		return blocks, nil
	case s.fetcher.lifetime.Err() != nil:
		return blocks, core.Errorf(core.KindUnavailable, "volume %s is stopping", s.node.Name)
	case peers.IsTransient(err):
		return blocks, core.Errorf(core.KindUnreachable, "fetch chunk %v: %w", f.getID(), err)
	}
	return blocks, core.Errorf(core.GetKind(err), "fetch chunk %v: %w", f.getID(), err)
}

// readFromLocations tries the listed locations, this site first, and then the
// others: the reader may have opened the file before placement moved the chunk, and a
// repair stays unlisted while the file's owner is unreachable.
func (s *server) readFromLocations(ctx context.Context, f *fetch) (core.Blocks, error) {
	listed := f.getLocations()
	if !listed.Contains(s.location) && s.mayBeCoded(f.chunk) && len(s.disk.listCopies(f.chunk)) > 0 {
		listed = listed.With(s.location) // Pre-sync has stored a stripe since the reader opened the file.
	}
	if blocks, ok := s.readAroundSilentHolders(ctx, f); ok {
		return blocks, nil
	}
	listedContext, cancelListed := context.WithCancel(ctx)
	defer cancelListed()
	readUnlisted := sync.OnceValues(func() (core.Blocks, error) { return s.readUnlistedCopy(ctx, f.chunkRange) })
	if !listed.Contains(s.location) {
		// The search overlaps the wait for the outage, because a slow volume would add seconds to it.
		defer time.AfterFunc(unlistedSearchDelay, func() {
			if s.waitForSilence(listedContext, listed) != nil {
				return
			}
			if _, err := readUnlisted(); err == nil {
				cancelListed()
			}
		}).Stop()
	}
	blocks, err := s.readFromLocationSet(listedContext, f, listed)
	if err == nil || ctx.Err() != nil {
		return blocks, err
	}
	others := s.network.GetReachableLocations().With(s.location) &^ listed
	if others.Contains(s.location) && (core.GetKind(err) == core.KindUnreachable || peers.IsTransient(err)) {
		if blocks, siteErr := readUnlisted(); siteErr == nil {
			return blocks, nil
		}
		others = others.Without(s.location)
	}
	if blocks, otherErr := s.readFromLocationSet(ctx, f, others); otherErr == nil {
		return blocks, nil
	}
	return core.Blocks{}, err
}

// waitForSilence returns once none of locations is reachable, or the error of ctx.
func (s *server) waitForSilence(ctx context.Context, locations core.LocationSet) error {
	for ctx.Err() == nil && locations&s.network.GetReachableLocations() != 0 {
		_ = core.Sleep(ctx, cutOffPollInterval) // The loop's condition tests ctx.
	}
	return ctx.Err()
}

// readUnlistedCopy is readFromSite for a chunk that the site probably lacks. It then waits for a slow volume once instead of five times.
func (s *server) readUnlistedCopy(ctx context.Context, piece chunkRange) (core.Blocks, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	hasCopies := make(chan bool, 1)
	go func() {
		hasCopies <- s.mayBeCoded(piece.chunk) && len(holding.SearchVolumes(ctx, s.network.List(s.node.Site), false, piece.chunk)) > 0
	}()
	blocks, err := s.readFromSiblings(ctx, piece, nil)
	if err != nil && <-hasCopies {
		return s.readFromSite(ctx, piece, err)
	}
	return blocks, err
}

// readAroundSilentHolders serves a stripe of this site that has more silent holders than parity. It tries the
// responsive volumes and then the other locations, because readFromSite would wait until those holders are down.
func (s *server) readAroundSilentHolders(ctx context.Context, f *fetch) (core.Blocks, bool) {
	if !f.getLocations().Contains(s.location) || !s.mayBeCoded(f.chunk) {
		return core.Blocks{}, false
	}
	layout, others := s.guessLayout(f.chunk), f.getLocations()&s.network.GetReachableLocations()
	holders := s.network.NewPlacer(s.network.IsUnavailable).SelectHolders(f.chunk.GetId(), layout)
	silent := slices.DeleteFunc(holders, func(holder *peers.Peer) bool { return holder == nil || !holder.IsSilent() })
	if !layout.IsCoded() || others == 0 || len(silent) <= int(layout.ParityCount) {
		return core.Blocks{}, false
	}
	blocks, err := s.readFromResponsive(ctx, f.chunkRange, layout)
	if err != nil {
		blocks, err = s.readFromLocationSet(ctx, f, others)
	}
	return blocks, err == nil
}

func (s *server) readFromLocationSet(ctx context.Context, f *fetch, locations core.LocationSet) (blocks core.Blocks, err error) {
	siteErr := core.Errorf(core.KindChunkMissing, "no location has an intact copy of chunk %x", f.chunk.GetId())
	if locations.Contains(s.location) {
		blocks, siteErr = s.readFromSite(ctx, f.chunkRange, siteErr)
		if siteErr == nil {
			return blocks, nil
		}
	}
	sorted := s.network.SortByDelay(locations&s.network.GetRemoteLocations(), 0, wan.Inbound)
	// The attempts run on other goroutines. Until the first counts its own bytes, a reservation shows this choice to concurrent fetches.
	endReservation := func() {}
	if len(sorted) > 1 {
		endReservation = sync.OnceFunc(s.network.BeginTransfer(sorted[0], wan.Inbound, f.length))
		defer endReservation()
	}
	routes := s.network.PreferHolders(s.network.ListRoutes(sorted, f.chunk.GetId(), f.allowed), f.getRemoteRange())
	blocks, err = wan.HedgeRoutes(ctx, s.network, routes, func(ctx context.Context, r wan.Route) (core.Blocks, error) {
		piece := f.getPromotedRange()
		if r.Location == core.LocationBucket && !f.getLocations().Contains(r.Location) {
			piece.chunk = volumeclient.DescribeUnlistedCopies(piece.chunk, locations)
		}
		if piece.class != classDemand {
			go s.forwardPromotions(ctx, r, f, piece.class)
		}
		endReservation()
		return s.network.ReadPiece(ctx, r, piece.getRemoteRange())
	})
	if err != nil {
		return core.Blocks{}, peers.SelectError(siteErr, err)
	}
	if (locations & f.getLocations()).Contains(s.location) && core.GetKind(siteErr) == core.KindChunkMissing && f.retainUntil == nil {
		s.repairer.AddCopy(f.chunk, f.allowed, f.fragment, siteErr)
	}
	return blocks, nil
}

// forwardPromotions tells the pacer on r, until ctx ends, when a more urgent request joins f.
func (s *server) forwardPromotions(ctx context.Context, r wan.Route, f *fetch, class pb.TrafficClass) {
	for f.classChanged.WaitUntil(ctx, func() bool { return f.getPromotedRange().class < class }) == nil {
		promotion := f.getPromotedRange().limitLength(0)
		class = promotion.class
		_, _ = s.network.ReadPiece(ctx, r, promotion.getRemoteRange()) // Without it the transfer only stays in its class.
	}
}

// readFromSiblings reads piece from a whole copy on the site's other volumes. localErr is why this volume could not.
func (s *server) readFromSiblings(ctx context.Context, piece chunkRange, localErr error) (core.Blocks, error) {
	siblings := s.network.Rank(s.node.Site, piece.chunk.GetId())
	if len(siblings) > core.SiteCopyCount && s.network.MayHaveUngroupedChunks() {
		formerHolders := s.network.NewPlacer(s.network.IsUnavailable).WithoutGroups().SelectHolders(piece.chunk.GetId(), stripe.Layout{})
		peers.MoveToEnd(siblings[core.SiteCopyCount:], func(peer *peers.Peer) bool { return !slices.Contains(formerHolders, peer) })
	}
	siblings = slices.DeleteFunc(siblings, s.network.IsSelf)
	blocks, err := peers.Hedge(ctx, peers.NewAttempts(siblings, func(ctx context.Context, peer *peers.Peer) (core.Blocks, error) {
		return s.network.ReadPiece(ctx, wan.Route{Location: s.location, Peer: peer, Scope: scopeNode}, piece.getRemoteRange())
	}))
	if err != nil {
		return core.Blocks{}, peers.SelectError(localErr, err)
	}
	return blocks, nil
}

// relayPiece reads piece from its locations for a volume that cannot reach them.
func (s *server) relayPiece(ctx context.Context, piece chunkRange) (core.Blocks, error) {
	locations := slices.Collect((piece.getLocations() & s.network.GetRemoteLocations()).All())
	return wan.HedgeRoutes(ctx, s.network, s.network.ListDirectRoutes(locations, piece.chunk.GetId()), func(ctx context.Context, r wan.Route) (core.Blocks, error) {
		return s.network.ReadPiece(ctx, r, piece.getRemoteRange())
	})
}
