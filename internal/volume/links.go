package volume

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/transfer"
	"github.com/tallowmere/shotfs/internal/volumeclient"
	"github.com/tallowmere/shotfs/internal/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// preferenceBonus is how much longer a save waits for a location that a rule wants anyway.
	preferenceBonus = 250 * time.Millisecond
	// bucketPenalty makes a site win a tie: S3 requests cost money, and may need a new connection.
	bucketPenalty = 30 * time.Millisecond
	// Transfers below minGrantSize share one grant per sharedGrantSize bytes, because a grant costs a call.
	minGrantSize    = 4 << 10
	sharedGrantSize = 16 << 10
	// minQueueDelay is the wait for a grant that shows a queue at the link.
	minQueueDelay = 100 * time.Millisecond
)

// direction is relative to this site.
type direction int

const (
	outbound direction = iota
	inbound
)

// link is the state of this site's link to one location, by direction.
type link [2]struct {
	// pacer is used only on the link's coordinator: the site's first responsive
	// volume in the link's rendezvous order. The sending site paces a link between
	// sites; the bucket paces nothing, so this site paces both of its directions.
	pacer          *transfer.Pacer
	bytesInFlight  atomic.Int64 // Of the transfers that this volume has started.
	byteCount      atomic.Uint64
	ungrantedBytes atomic.Int64 // Of the small transfers since the last shared grant.
	// demandProgress advances when a save completes, or a piece of its class leaves a queue.
	demandProgress core.Progress
}

func (n *network) getBandwidth(location core.Location) float64 {
	return float64(n.endpoint.Config().GetLink(n.node.Site.Location(), location).Bandwidth)
}

// sortByDelay orders locations by the expected duration of one more transfer: the
// round trip while the link has spare capacity, and beyond that the time to drain
// it. Chunks are spread evenly, so this volume's load stands for each volume's.
func (n *network) sortByDelay(locations, preferred core.LocationSet, d direction) []core.Location {
	sorted := slices.Collect(locations.All())
	volumeCount := len(n.List(n.node.Site))
	peers.SortByCost(sorted, func(location core.Location) float64 {
		siteBytes := float64(n.links[location][d].bytesInFlight.Load()) * float64(volumeCount)
		delay := max(n.getRoundTrip(location).Seconds(), siteBytes/n.getBandwidth(location))
		if location == core.LocationBucket {
			delay += bucketPenalty.Seconds()
		}
		if preferred.Contains(location) {
			delay -= preferenceBonus.Seconds()
		}
		return delay
	})
	return sorted
}

// beginTransfer counts byteCount as in flight until the caller calls end.
func (n *network) beginTransfer(location core.Location, d direction, byteCount int) (end func()) {
	n.links[location][d].bytesInFlight.Add(int64(byteCount))
	return func() { n.links[location][d].bytesInFlight.Add(-int64(byteCount)) }
}

func (n *network) countBytes(location core.Location, d direction, class pb.TrafficClass, byteCount int) {
	if location != n.node.Site.Location() {
		n.links[location][d].byteCount.Add(uint64(byteCount))
		linkBytes.WithLabelValues(n.endpoint.Config().GetLocationName(location), directionLabels[d], classLabels[class]).Add(float64(byteCount))
	}
}

// acquireBandwidth waits until the link's coordinator admits byteCount bytes of a chunk.
// While volumes disagree on the coordinator the link is briefly oversubscribed, which is harmless.
func (n *network) acquireBandwidth(ctx context.Context, location core.Location, d direction, class pb.TrafficClass, id core.ChunkID, byteCount int) error {
	if location == n.node.Site.Location() {
		return nil
	}
	var err error
	if ungranted := &n.links[location][d].ungrantedBytes; byteCount == 0 || byteCount >= minGrantSize {
		err = n.requestGrant(ctx, location, d, class, id, byteCount)
	} else if ungranted.Add(int64(byteCount)) >= sharedGrantSize {
		ungranted.Add(-sharedGrantSize)
		err = n.requestGrant(ctx, location, d, class, id, sharedGrantSize)
	}
	if err == nil && d == outbound {
		n.countBytes(location, d, class, byteCount)
	}
	return err
}

func (n *network) requestGrant(ctx context.Context, location core.Location, d direction, class pb.TrafficClass, id core.ChunkID, byteCount int) error {
	request := &pb.AcquireBandwidthRequest{Location: uint32(location), Inbound: d == inbound, ByteCount: uint32(byteCount), TrafficClass: class, ChunkId: id[:]}
	coordinators := n.Rank(n.node.Site, []byte{byte(location), byte(d)})
	start := time.Now()
	_, err := peers.Hedge(ctx, peers.NewAttempts(coordinators, func(ctx context.Context, peer *peers.Peer) (*pb.VolumeAcknowledgement, error) {
		if n.isSelf(peer) {
			return nil, n.links[location][d].pacer.Acquire(ctx, class, id, byteCount)
		}
		return peer.Control.AcquireBandwidth(ctx, request)
	}))
	if err == nil && class == classDemand && time.Since(start) > minQueueDelay {
		n.links[location][d].demandProgress.Record()
	}
	linkWaitSeconds.WithLabelValues(classLabels[class]).Observe(time.Since(start).Seconds())
	return err
}

// AcquireBandwidth implements pb.VolumeServer.
func (s *server) AcquireBandwidth(ctx context.Context, request *pb.AcquireBandwidthRequest) (*pb.VolumeAcknowledgement, error) {
	id, err := core.ParseChunkID(request.GetChunkId())
	if err != nil {
		return nil, err
	}
	if int(request.GetLocation()) >= len(s.network.links) || request.GetByteCount() > volumeclient.PieceSize {
		return nil, core.Errorf(core.KindInvalid, "invalid location %d or byte_count %d", request.GetLocation(), request.GetByteCount())
	}
	d := outbound
	if request.GetInbound() {
		d = inbound
	}
	pacer := s.network.links[request.GetLocation()][d].pacer
	return &pb.VolumeAcknowledgement{}, pacer.Acquire(ctx, request.GetTrafficClass(), id, int(request.GetByteCount()))
}
