package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/wan"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestHeartbeatsSampleAnotherSiteUntilItsDigestChanges(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 6})
	observer, reporter := c.servers["lon-volume-1"], c.servers["mtl-volume-1"]
	volumes := observer.network.List(core.SiteID(mtl))
	c.waitUntil("two heartbeats skip most volumes of mtl", func() bool {
		statuses := map[*pb.VolumeStatus]bool{}
		for _, peer := range volumes {
			statuses[peer.GetStatus()] = true
		}
		err := core.Sleep(t.Context(), 2*wan.HeartbeatInterval)
		for _, peer := range volumes {
			statuses[peer.GetStatus()] = true
		}
		return err == nil && len(statuses) <= len(volumes)*3/2
	})

	healthyDigest, stopped := reporter.getStatus(false).GetSiteHealthDigest(), volumes[len(volumes)-1]
	c.stopVolume(stopped.Node.Name)
	c.waitUntil("the digest changes", func() bool { return reporter.getStatus(false).GetSiteHealthDigest() != healthyDigest })
	c.waitUntil("lon suspects the stopped volume without a request", stopped.IsSilent)
	c.startVolume(stopped.Node.Name)
	c.waitUntil("lon notices the restart", func() bool { return !stopped.IsSilent() })
	require.True(t, observer.network.IsReachable(mtl))
}
