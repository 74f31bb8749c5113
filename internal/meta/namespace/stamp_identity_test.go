package namespace

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func TestStampBeforeTheFirstRecordRefusesANamespaceWithoutStreamIDs(t *testing.T) {
	c := newTestCluster(t)
	founded := c.openSite(c.lon.id)
	founded.requireApply(&pb.BootstrapCommand{Sites: testSites, ClusterVersion: core.MaxClusterVersion})
	stamp := founded.buildStamp()
	require.NoError(t, founded.newView().CompleteStamp(stamp, nil, []byte("cluster"), 0, 0))
	require.Empty(t, stamp.GetStreamIds())

	require.Equal(t, StampCovered, founded.compareStamp(stamp))
	require.Equal(t, StampCovered, c.lon.compareStamp(stamp), "after the first records")
	require.Equal(t, StampForeign, newTestClusterAt(t, core.ClusterVersion2).lon.compareStamp(stamp))
}
