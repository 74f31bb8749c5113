// Package push holds the state of the chunks that reach the sites of a `place_on` rule before their file is committed.
// See journal/push.md.
//
//  1. The volume that receives a chunk's off-site copy, the distributor, keeps it in its Outbox.
//  2. Its Planner gives each other site a source: the distributor, the writer's site, or another of those sites.
//  3. It offers the chunk to the primary of each site at once. The primary fetches it from its source into the
//     cache, as a fetch that reads and pre-sync join, and records it in its Inbox.
//  4. After the commit, pre-sync makes the instance from the cache, and the Inbox frees the cached copy.
//
// No save waits for a push, and nothing relies on one: pre-sync fetches whatever has not arrived.
package push

import (
	"cmp"
	"math"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// assumedRoundTrip stands for that of a link without round_trip.
	assumedRoundTrip = 100 * time.Millisecond
	// originPenalty makes the writer's site the last choice among idle links. It reads its disks, and has the saves to carry.
	originPenalty = 100 * time.Millisecond
)

// Hop is the transfer of a chunk from one site to another.
type Hop struct{ Source, Target core.Location }

// Distribution describes a chunk that is to reach Targets.
type Distribution struct {
	Length              int
	Distributor, Origin core.Location // Both have the chunk. They may be the same.
	Targets             core.LocationSet
	// DistributorCount is the number of volumes whose load that of this Planner stands for.
	DistributorCount int
	Cluster          *config.Cluster
	// IsUsable reports whether the link of a hop works.
	IsUsable func(Hop) bool
}

// Planner balances the pushes of one volume over the links between all sites. Its zero value is ready, and safe for concurrent use.
type Planner struct {
	mutex         sync.Mutex
	bytesInFlight map[Hop]int
}

// PlanHops returns a hop to each target that a working link reaches, after the hop to its source. It adds the hop that
// is expected to end first, repeatedly. So idle links give a star, and busy ones a tree. The caller passes each hop to EndHop.
func (p *Planner) PlanHops(d Distribution) (hops []Hop) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.bytesInFlight == nil {
		p.bytesInFlight = map[Hop]int{}
	}
	var arrivalSeconds [core.LocationBucket + 1]float64
	arrivalSeconds[d.Origin] = originPenalty.Seconds()
	arrivalSeconds[d.Distributor] = 0
	for sources := core.NewLocationSet(d.Distributor, d.Origin); ; {
		best, bestSeconds := Hop{}, math.Inf(1)
		for source := range sources.All() {
			for target := range (d.Targets &^ sources).All() {
				hop := Hop{source, target}
				if seconds := arrivalSeconds[source] + p.estimateSecondsLocked(d, hop); seconds < bestSeconds && d.IsUsable(hop) {
					best, bestSeconds = hop, seconds
				}
			}
		}
		if best == (Hop{}) {
			return hops
		}
		hops, sources, arrivalSeconds[best.Target] = append(hops, best), sources.With(best.Target), bestSeconds
		p.bytesInFlight[best] += d.Length
	}
}

func (p *Planner) estimateSecondsLocked(d Distribution, hop Hop) float64 {
	link := d.Cluster.GetLink(hop.Source, hop.Target)
	queuedBytes := p.bytesInFlight[hop]*d.DistributorCount + d.Length
	return cmp.Or(time.Duration(link.RoundTrip), assumedRoundTrip).Seconds()/2 + float64(queuedBytes)/float64(link.Bandwidth)
}

// EndHop records that a hop of PlanHops for a chunk of length bytes has ended.
func (p *Planner) EndHop(hop Hop, length int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.bytesInFlight[hop] -= length
}
