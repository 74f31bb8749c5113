package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
)

func TestConfirmationAsksALaggingVolumeInALaterRound(t *testing.T) {
	network := startCluster(t, clusterOptions{siteCount: 1, volumeCount: 2}).servers["lon-volume-1"].network
	site := network.node.Site
	network.AdoptLagReport(site, []string{"lon-volume-2"})
	own, lagging := network.Find(site, "lon-volume-1"), network.Find(site, "lon-volume-2")
	c := &confirmation{locations: []uint64{0}, remainingVolumes: map[int][]*peers.Peer{0: {own, lagging}}, roundSizes: map[int]int{0: 2}}
	for _, expected := range []*peers.Peer{own, lagging} {
		round := c.planRound(site.Location())
		require.Len(t, round, 1)
		require.Equal(t, []int{0}, round[expected])
	}
}
