package volume

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/volume/wan"
)

func TestFastLinksCarryLargePiecesFromVersion3(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{siteCount: 2, volumeCount: 3, clusterVersion: core.ClusterVersion3, edit: func(cluster *config.Cluster) { cluster.Bandwidth = 1250e6 }})
	for name, s := range c.servers {
		c.waitUntil(name+" uses large pieces", func() bool { return s.network.GetPieceSize() == wan.MaxPieceSize })
	}
	var reads errgroup.Group
	for index := range 3 {
		chunk := c.saveChunk(core.MaxChunkSize - index)
		for range 3 {
			reads.Go(func() error { return c.checkRead(mtl, chunk) })
		}
	}
	require.NoError(t, reads.Wait())
}
