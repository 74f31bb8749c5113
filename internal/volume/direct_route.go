package volume

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/volume/holding"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

// On the direct route every fragment of a save, parity included, is forwarded to its holder at the other site. That
// site's volumes then receive 1.25 bytes per saved byte instead of 2.1, and the link carries 1.25 instead of 1. So it is
// used where those volumes are scarcer than the link. See journal/direct-route.md.

// congestionLifetime is how long a grant that found a queue keeps the direct route off its link, unless a later one finds none.
const congestionLifetime = time.Second

// planDirectRoute returns nil if the save needs an assembler at s.location.
func (s *stripeSave) planDirectRoute() *pb.DirectRoute {
	site := core.SiteID(s.location)
	volumes := s.network.List(site)
	needsWholeChunk := s.header.GetPush().GetSites() != 0 // The assembler passes it on.
	congestionTime := s.network.GetLink(s.location, wan.Outbound).CongestionTime.Load()
	hasRoom := congestionTime == nil || time.Since(*congestionTime) > congestionLifetime
	if needsWholeChunk || !hasRoom || s.network.CountAssemblers(site) < len(volumes) || s.getFragmentInterval() > 0 {
		return nil
	}
	usable := slices.DeleteFunc(volumes, func(peer *peers.Peer) bool {
		return s.network.IsInactive(peer) || isUnableToStore(peer) || peer.GetStatus().GetStripeLayout() != s.layout.GetFragment(0).Pack()
	})
	if len(peers.SelectMachines(usable)) < s.layout.GetWidth() {
		return nil
	}
	return &pb.DirectRoute{
		Site:            uint32(site),
		LaggingVolumes:  s.network.ListSiteNames(site, func(peer *peers.Peer) bool { return peer.GetCondition() != peers.ConditionGood }),
		ExcludedVolumes: s.network.ListSiteNames(site, func(peer *peers.Peer) bool { return s.network.IsUnavailable(peer) || holding.IsFull(peer) }),
	}
}

// waitForReport returns the writer's report, which on the direct route covers both sites.
func (s *stripeSave) waitForReport(ctx context.Context) (*pb.SaveStripeRequest, error) {
	var report *pb.SaveStripeRequest
	received := make(chan error, 1)
	go func() { // It ends with the call.
		var err error
		report, err = s.stream.Recv()
		received <- err
	}()
	select {
	case err := <-received:
		return report, err
	case <-ctx.Done():
		return nil, core.Errorf(core.KindUnavailable, "the writer has not stored its stripe at %s: %s", s.getLocationName(s.location), ctx.Err().Error())
	}
}
