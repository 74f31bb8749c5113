package volume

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
	pacer           *pacer.Pacer
	bytesInFlight   atomic.Int64 // Of the transfers that this volume has started.
	queuedReadBytes atomic.Int64 // Of the demand reads that wait at this volume for their grant.
	byteCount       atomic.Uint64
	ungrantedBytes  atomic.Int64 // Of the small transfers that went ahead of their grant.
	isGrantPending  atomic.Bool  // A grant for ungrantedBytes has been requested.
	// demandProgress advances when a save completes, or a piece of its class leaves a queue.
	demandProgress core.Progress
	// congestionTime is when the latest request for a grant found a queue, or nil if it found none.
	congestionTime atomic.Pointer[time.Time]
}

func (n *network) getBandwidth(location core.Location) float64 {
	return float64(n.endpoint.Config().GetLink(n.node.Site.Location(), location).Bandwidth)
}

// sortByDelay orders locations by the expected duration of one more transfer: the
// round trip while the link has spare capacity, and beyond that the time to drain
// it, after the reads that wait for it. Chunks are spread evenly, so this volume's
// load stands for each volume's.
func (n *network) sortByDelay(locations, preferred core.LocationSet, d direction) []core.Location {
	sorted := slices.Collect(locations.All())
	volumeCount := len(n.List(n.node.Site))
	peers.SortByCost(sorted, func(location core.Location) float64 {
		siteBytes := float64(n.links[location][d].bytesInFlight.Load()) * float64(volumeCount)
		delay := max(n.getRoundTrip(location).Seconds(), siteBytes/n.getBandwidth(location))
		delay += float64(n.links[location][d].queuedReadBytes.Load()) * float64(volumeCount) / n.getBandwidth(location)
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
