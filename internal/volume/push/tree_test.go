package push

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	lon core.Location = iota + 1
	sof
	mtl
	van
	mum
	sel
)

// newDistribution describes a chunk from lon that sof has assembled, on links of 10 Gbit/s.
func newDistribution() Distribution {
	cluster := &config.Cluster{Bandwidth: 1_250_000_000}
	for index, name := range []string{"lon", "sof", "mtl", "van", "mum", "sel"} {
		cluster.Sites = append(cluster.Sites, config.Site{ID: core.SiteID(index + 1), Name: name})
	}
	return Distribution{
		Length: core.MaxChunkSize, Distributor: sof, Origin: lon, Targets: core.NewLocationSet(mtl, van, mum, sel),
		DistributorCount: 17, Cluster: cluster, IsUsable: func(Hop) bool { return true },
	}
}

func TestIdleLinksGiveAStar(t *testing.T) {
	planner, expected := &Planner{}, []Hop{{sof, mtl}, {sof, van}, {sof, mum}, {sof, sel}}
	for range 3 {
		hops := planner.PlanHops(newDistribution())
		require.Equal(t, expected, hops)
		for _, hop := range hops {
			planner.EndHop(hop, core.MaxChunkSize)
		}
	}
}

func TestBusyLinksShareTheLoad(t *testing.T) {
	const chunkCount = 20
	planner, distribution, countByHop := &Planner{}, newDistribution(), map[Hop]int{}
	for range chunkCount {
		holders := core.NewLocationSet(lon, sof)
		for _, hop := range planner.PlanHops(distribution) {
			require.True(t, holders.Contains(hop.Source), "%v precedes the hop to its source", hop)
			require.False(t, holders.Contains(hop.Target), "%v repeats a target", hop)
			holders = holders.With(hop.Target)
			countByHop[hop]++
		}
		require.Equal(t, distribution.Targets.With(lon).With(sof), holders)
	}
	for hop, count := range countByHop {
		require.LessOrEqual(t, count, chunkCount*2/3, "chunks over %v, of which a star would send all", hop)
	}
}

func TestSlowAndBrokenLinksAreAvoided(t *testing.T) {
	distribution := newDistribution()
	distribution.Targets = core.NewLocationSet(mtl, van, sel)
	distribution.Cluster.Links = []config.Link{{Between: []string{"sof", "mtl"}, Bandwidth: 1_000_000, RoundTrip: config.Duration(time.Millisecond)}}
	distribution.IsUsable = func(hop Hop) bool { return hop.Target != sel && hop != Hop{sof, van} && hop != Hop{lon, van} }
	require.Equal(t, []Hop{{lon, mtl}, {mtl, van}}, new(Planner).PlanHops(distribution))
}
