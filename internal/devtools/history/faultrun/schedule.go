package faultrun

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
)

const (
	// Most faults last up to a maximum duration. One in each divisor outlasts leases and save_timeout.
	maxSiteFaultDuration = 12 * time.Second
	maxNodeFaultDuration = 3 * time.Second
	longFaultDuration    = core.LeaseTimeout + 5*time.Second
	longSiteFaultDivisor = 12
	longNodeFaultDivisor = 250

	nodeFaultsPerRound = 3 // At each site.
)

// faultKind is one type of fault. inject returns once the cluster has recovered from it.
type faultKind struct {
	name   string
	inject func(context.Context, *injection) error
}

// plannedFault has every random choice of one fault.
type plannedFault struct {
	kind            faultKind
	site, otherSite string
	newSite         string // Replaces site, if the fault destroys it.
	choice          int    // Selects a node or mount.
	duration        time.Duration
}

// A round is the most that the promises tolerate at once: one fault that affects a whole
// location or its data, and meanwhile, at each other site, one node fault after another.
// Each element is a sequence, and the sequences run concurrently.
type round [][]plannedFault

// kindCycle returns each kind once, in random order, before it repeats any.
type kindCycle struct {
	kinds, remaining []faultKind
}

func (c *kindCycle) takeKind(random *rand.Rand) faultKind {
	if len(c.remaining) == 0 {
		c.remaining = slices.Clone(c.kinds)
	}
	index := random.IntN(len(c.remaining))
	kind := c.remaining[index]
	c.remaining = slices.Delete(c.remaining, index, index+1)
	return kind
}

// schedule generates rounds. They depend only on the seed, the kinds and the sites.
type schedule struct {
	random               *rand.Rand
	sites                []string
	totalSiteCount       int // Retired sites included.
	siteKinds, nodeKinds kindCycle
	remainingCount       int
}

// ListKinds returns the name of every kind of fault.
func ListKinds() []string {
	var names []string
	for _, kind := range slices.Concat(listSiteFaults(), listNodeFaults()) {
		names = append(names, kind.name)
	}
	return names
}

func newSchedule(options Options) *schedule {
	isExcluded := func(kind faultKind) bool { return len(options.Kinds) > 0 && !slices.Contains(options.Kinds, kind.name) }
	return &schedule{
		random:         rand.New(rand.NewPCG(options.Seed, 0)),
		sites:          slices.Clone(options.Cluster.Topology.Sites),
		totalSiteCount: len(options.Cluster.Topology.Sites),
		siteKinds:      kindCycle{kinds: slices.DeleteFunc(listSiteFaults(), isExcluded)},
		nodeKinds:      kindCycle{kinds: slices.DeleteFunc(listNodeFaults(), isExcluded)},
		remainingCount: options.FaultCount,
	}
}

// planRound returns the next round, or nil after the last.
func (s *schedule) planRound() round {
	if s.remainingCount == 0 {
		return nil
	}
	var sequences round
	sites, affectedIndex := slices.Clone(s.sites), s.random.IntN(len(s.sites))
	for index := range sites {
		var sequence []plannedFault
		if index == affectedIndex && len(s.siteKinds.kinds) > 0 && s.remainingCount > 0 {
			fault := s.planFault(&s.siteKinds, sites, index, maxSiteFaultDuration, longSiteFaultDivisor)
			if fault.kind.name == destroySiteName || fault.kind.name == destroyOfflineSiteName {
				s.totalSiteCount++
				fault.newSite = fmt.Sprint("site", s.totalSiteCount)
				s.sites[index] = fault.newSite
			}
			sequences = append(sequences, []plannedFault{fault})
			continue
		}
		for len(sequence) < nodeFaultsPerRound && len(s.nodeKinds.kinds) > 0 && s.remainingCount > 0 {
			sequence = append(sequence, s.planFault(&s.nodeKinds, sites, index, maxNodeFaultDuration, longNodeFaultDivisor))
		}
		sequences = append(sequences, sequence)
	}
	return sequences
}

func (s *schedule) planFault(kinds *kindCycle, sites []string, siteIndex int, maxDuration time.Duration, longDivisor int) plannedFault {
	s.remainingCount--
	fault := plannedFault{
		kind: kinds.takeKind(s.random), site: sites[siteIndex], otherSite: sites[(siteIndex+1+s.random.IntN(len(sites)-1))%len(sites)],
		choice: int(s.random.Int32()), duration: time.Duration(s.random.Int64N(int64(maxDuration))),
	}
	if s.random.IntN(longDivisor) == 0 {
		fault.duration = longFaultDuration
	}
	return fault
}
