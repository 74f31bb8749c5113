package volume

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/storage/stripe"
	"github.com/tallowmere/shotfs/internal/volume/wan"
)

// isLocationDown reports whether s has found every volume of location down.
func isLocationDown(s *server, location core.Location) bool {
	return !slices.ContainsFunc(s.network.ListMonitors(location), func(monitor *peers.Monitor) bool { return !monitor.IsDown() })
}

func TestUnlistedCopyIsFoundWhileTheListedSiteIsSilent(t *testing.T) {
	t.Parallel()
	for name, length := range map[string]int{"whole": stripe.MinChunkLength - 1, "stripe": stripe.MinChunkLength} {
		t.Run(name, func(t *testing.T) {
			c := startCodedCluster(t, 2, 6)
			chunk := c.saveChunk(length, mtl)
			primary := c.rankVolumes(lon, chunk)[0]
			c.waitUntil("every copy", func() bool {
				return len(c.listHolders(lon, chunk)) == stripe.ChooseLayout(6).ForChunk(length).GetWidth()
			})
			c.deleteCopies(chunk, primary)
			chunk.Locations = uint64(core.NewLocationSet(mtl))
			c.cutLink("lon", "mtl")
			require.NoError(t, c.checkRead(lon, chunk))
			require.False(t, isLocationDown(c.servers[primary], mtl), "the search began only after the outage")
		})
	}
}

func TestFetchReturnsToASiteThatWasDownAtItsStart(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 3, volumeCount: 1})
	chunk, s := c.saveChunk(frameSize, mtl), c.servers["van-volume-1"]
	c.cutLink("van", "lon")
	c.waitUntil("the outage of lon", func() bool { return isLocationDown(s, lon) })
	c.cutLink("van", "mtl")
	c.waitUntil("the silence of mtl", func() bool { return !s.network.IsReachable(mtl) })
	const queuedBytes = 1 << 30 // The fetch then tries lon first.
	defer s.network.BeginTransfer(mtl, wan.Inbound, queuedBytes)()
	result := make(chan error, 1)
	go func() { result <- c.checkRead(van, chunk) }()
	c.waitUntil("the request to mtl", func() bool { return s.network.GetLink(mtl, wan.Inbound).BytesInFlight.Load() > queuedBytes })
	require.NoError(t, c.links.ClearPartitions(t.Context(), emulator.Partition{From: "van", To: "lon"}, emulator.Partition{From: "lon", To: "van"}))
	require.NoError(t, <-result)
}
