package volume

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const backlogPollInterval = 10 * time.Millisecond

// getPacingBandwidth returns the configured bandwidth or, with estimate_bandwidth, the estimate.
func (n *network) getPacingBandwidth(location core.Location) float64 {
	if n.endpoint.Config().EstimateBandwidth && location.IsSite() {
		return n.estimators[location].GetBandwidth()
	}
	return n.getBandwidth(location)
}

// runEstimators samples the delay of each link to a site while this volume's pacer of it is backlogged.
func (n *network) runEstimators(ctx context.Context) {
	var estimators sync.WaitGroup
	defer estimators.Wait()
	for location := range n.getRemoteLocations().Without(core.LocationBucket).All() {
		if n.endpoint.Config().EstimateBandwidth {
			estimators.Go(func() { core.RunPeriodically(ctx, backlogPollInterval, func() { n.sampleDelay(ctx, location) }) })
		}
	}
}

func (n *network) sampleDelay(ctx context.Context, location core.Location) {
	if !n.links[location][outbound].pacer.IsBacklogged() {
		return
	}
	start := time.Now()
	if _, err := n.RankByHealth(core.SiteID(location), nil)[0].Control.GetVolumeStatus(ctx, &pb.VolumeStatusRequest{}); err == nil {
		roundTrip := n.getRoundTrip(location)
		n.estimators[location].AddSample(time.Since(start)-roundTrip, roundTrip, n.getBandwidth(location))
	}
}
