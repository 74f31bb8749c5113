package wan

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// preferenceBonus is how much longer a save waits for a location that a rule wants anyway.
	preferenceBonus = 250 * time.Millisecond
	// bucketPenalty makes a site win a tie: S3 requests cost money, and may need a new connection.
	bucketPenalty = 30 * time.Millisecond
)

// Direction is relative to this site.
type Direction int

// The values of direction.
const (
	Outbound Direction = iota
	Inbound
)

// Link is the state of this site's link to one location, in one direction.
type Link struct {
	// pacer is used only on the link's coordinator: the site's first responsive
	// volume in the link's rendezvous order. The sending site paces a link between
	// sites; the bucket paces nothing, so this site paces both of its directions.
	pacer            *pacer.Pacer
	BytesInFlight    atomic.Int64  // Of the transfers that this volume has started.
	queuedReadBytes  atomic.Int64  // Of the demand reads that wait at this volume for their grant.
	TransferredBytes atomic.Uint64 // Of chunk data, since the start.
	ungrantedBytes   atomic.Int64  // Of the small transfers that went ahead of their grant.
	isGrantPending   atomic.Bool   // A grant for ungrantedBytes has been requested.
	// DemandProgress advances when a save completes, or a piece of its class leaves a queue.
	DemandProgress core.Progress
	// CongestionTime is when the latest request for a grant found a queue, or nil if it found none.
	CongestionTime atomic.Pointer[time.Time]
}

// GetLink returns the state of the link to location in direction d.
func (n *Network) GetLink(location core.Location, d Direction) *Link { return &n.links[location][d] }

// GetBandwidth returns the configured bytes per second of the link to location.
func (n *Network) GetBandwidth(location core.Location) float64 {
	return float64(n.endpoint.Config().GetLink(n.node.Site.Location(), location).Bandwidth)
}

// SortByDelay orders locations by the expected duration of one more transfer: the
// round trip while the link has spare capacity, and beyond that the time to drain
// it, after the reads that wait for it. Chunks are spread evenly, so this volume's
// load stands for each volume's.
func (n *Network) SortByDelay(locations, preferred core.LocationSet, d Direction) []core.Location {
	sorted := slices.Collect(locations.All())
	volumeCount := len(n.List(n.node.Site))
	peers.SortByCost(sorted, func(location core.Location) float64 {
		siteBytes := float64(n.links[location][d].BytesInFlight.Load()) * float64(volumeCount)
		delay := max(n.GetRoundTrip(location).Seconds(), siteBytes/n.GetBandwidth(location))
		delay += float64(n.links[location][d].queuedReadBytes.Load()) * float64(volumeCount) / n.GetBandwidth(location)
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

// BeginTransfer counts byteCount as in flight until the caller calls end.
func (n *Network) BeginTransfer(location core.Location, d Direction, byteCount int) (end func()) {
	n.links[location][d].BytesInFlight.Add(int64(byteCount))
	return func() { n.links[location][d].BytesInFlight.Add(-int64(byteCount)) }
}

// CountBytes adds byteCount to the totals and the metrics of the link to location.
func (n *Network) CountBytes(location core.Location, d Direction, class pb.TrafficClass, byteCount int) {
	if location != n.node.Site.Location() {
		n.links[location][d].TransferredBytes.Add(uint64(byteCount))
		linkBytes.WithLabelValues(n.endpoint.Config().GetLocationName(location), directionLabels[d], classLabels[class]).Add(float64(byteCount))
	}
}
