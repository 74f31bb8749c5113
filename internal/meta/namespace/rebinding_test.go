package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestRulesApplyToASiteThatIsAddedAgain(t *testing.T) {
	for _, version := range []core.ClusterVersion{core.ClusterVersion3, core.ClusterVersion4} {
		cluster := newTestClusterAt(t, version)
		lon, addition := cluster.lon, &pb.AddSite{Site: 4, Name: "mum"}
		lon.applyPolicy("{match: /finale/**, exclude_from: mum}")
		cluster.retireSite(cluster.mum, lon)
		require.NoError(t, lon.newView().CheckSiteAddition(&pb.AddSite{Site: 4, Name: "syd"}))
		require.Equal(t, version < core.ClusterVersion4, lon.newView().CheckSiteAddition(addition) != nil)
		lon.requireSuccess(addition)
		lon.requireSuccess(&pb.RaiseClusterVersion{Version: core.ClusterVersion4})
		cluster.requireConvergence()
		require.False(t, mustGet(cluster.van.newView().GetPolicy()).GetAllowed("/finale").Contains(4), "added at version %d", version)
	}
}
