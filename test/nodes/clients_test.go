package nodes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestClientsWorkloadReadsThroughMountsAndLibraryClients(t *testing.T) {
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")})
	sites, err := bench.ListDevSites(cluster.Cluster)
	require.NoError(t, err)
	report, err := bench.RunClients(t.Context(), bench.Target{Sites: sites}, bench.ClientsOptions{
		Duration: time.Second, ClientCount: 20, ThreadCount: 2, AssetCount: 10, LookupsPerSecond: 10, ReadsPerSecond: 5, Timeout: time.Minute,
		OpenEndpoint: cluster.OpenClientEndpoint,
	})
	require.NoError(t, err)
	require.NoError(t, report.CheckResults())
	require.Equal(t, 40, report.ClientCount)
	require.Equal(t, 2, report.KernelMountCount)
	require.Positive(t, report.Lookup.Count)
	require.Positive(t, report.Read.Count)
}
