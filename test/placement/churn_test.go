package placement_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
)

func TestRuleIsAppliedChangedAndWithdrawnUnderLoadAndKills(t *testing.T) {
	c := startCluster(t, devcluster.Options{})
	load := bench.NewDeliverOptions()
	load.Duration, load.FramesPerMinute, load.LookupsPerSecond, load.PublishesPerSecond = 2*time.Second, 600, 20, 5
	sites, err := bench.ListDevSites(c.Cluster.Cluster)
	require.NoError(t, err)
	target := bench.Target{Sites: sites, DevCluster: c.Cluster.Cluster}
	report, err := bench.RunChurn(t.Context(), target, c.ConfigPath(), bench.ChurnOptions{
		FileCount: 2000, KillNodes: true, Load: load, ReportProgress: func(int64, int64, string) {},
	})
	require.NoError(t, err)
	require.NoError(t, report.CheckResults())
	require.GreaterOrEqual(t, report.KillCount, len(report.Phases))
}
