package wan

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestFastLinksCarrySmallPiecesBeforeVersion3(t *testing.T) {
	n := startNetwork(t, 2, func(cluster *config.Cluster) { cluster.Bandwidth = 1250e6 })
	n.SetSiteState(&pb.SiteState{ClusterVersion: core.MinClusterVersion})
	require.Equal(t, volumeclient.PieceSize, n.GetPieceSize())
	n.SetSiteState(&pb.SiteState{ClusterVersion: core.ClusterVersion3})
	require.Equal(t, MaxPieceSize, n.GetPieceSize())
}
