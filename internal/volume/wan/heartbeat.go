package wan

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

// Heartbeats make outages known before a request needs them. Each probes the bucket, the volumes of the own
// site, and one sample volume of every other site. The sample's answer has a digest of that site's own
// heartbeats. All volumes of that site are probed only if the digest has changed or the answer is overdue.

// HeartbeatInterval is the time between two heartbeats of a volume.
const HeartbeatInterval = time.Second

// sampleMargin is how much longer than its round trip a sample may take.
const sampleMargin = HeartbeatInterval / 20

// siteSampler is the state of the heartbeats to one other site.
type siteSampler struct {
	mutex  sync.Mutex // Held during a sample.
	digest uint64     // Of the previous sample.
}

// RunHeartbeats also keeps the bulk connections open.
func (n *Network) RunHeartbeats(ctx context.Context) {
	var samplers [core.LocationBucket]siteSampler
	var samples sync.WaitGroup
	defer samples.Wait()
	core.RunPeriodically(ctx, HeartbeatInterval, func() {
		for location := range n.GetRemoteLocations().With(n.node.Site.Location()).All() {
			isSampled := location.IsSite() && location != n.node.Site.Location()
			for _, monitor := range n.ListMonitors(location) {
				if !isSampled || monitor.IsSuspected() || !monitor.HasRoundTripSamples() {
					monitor.StartProbe()
				}
			}
			if isSampled {
				samples.Go(func() { samplers[location].probeSample(ctx, n.List(core.SiteID(location))) })
				n.connectAssemblers(ctx, core.SiteID(location))
			}
			if location.IsSite() {
				n.warmPools(ctx, core.SiteID(location))
			}
		}
	})
}

func (s *siteSampler) probeSample(ctx context.Context, volumes []*peers.Peer) {
	if len(volumes) == 0 || !s.mutex.TryLock() {
		return
	}
	defer s.mutex.Unlock()
	sample := volumes[rand.N(len(volumes))]
	sample.StartProbe()
	if core.Sleep(ctx, min(sample.GetRoundTrip(), HeartbeatInterval/2)+sampleMargin) != nil {
		return
	}
	previousDigest := s.digest
	s.digest = sample.GetStatus().GetSiteHealthDigest()
	if s.digest == 0 || s.digest != previousDigest || sample.IsAnswerPending() {
		for _, peer := range volumes {
			peer.StartProbe()
		}
	}
}

// GetSiteHealthDigest returns a value other than zero that is equal on volumes with the same view of their site.
// ownReachable is this volume's result of GetReachableLocations.
func (n *Network) GetSiteHealthDigest(ownReachable core.LocationSet) uint64 {
	encoded := binary.AppendUvarint(nil, uint64(ownReachable))
	for _, peer := range n.List(n.node.Site) {
		encoded = append(encoded, byte(n.GetState(peer)))
		encoded = binary.AppendUvarint(encoded, peer.GetStatus().GetReachableLocations())
		if peer.IsSuspected() {
			encoded = append(encoded, peer.Node.Name...)
		}
	}
	return xxhash.Sum64(encoded) | 1
}
