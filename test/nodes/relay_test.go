package nodes

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestReplicaRelaysSavesAndDelegations(t *testing.T) {
	const holderName = "lon-mount-2"
	topology := devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")
	topology.MetaCount, topology.ReadReplicaCount = 1, 1
	cluster := harness.StartCluster(t, devcluster.Options{Topology: topology, MountCount: 2})
	leaderName, err := cluster.FindLeader(t.Context(), "lon")
	require.NoError(t, err)
	readMetric := func(processName, series string) float64 {
		processes, err := cluster.FindProcesses(processName)
		require.NoError(t, err)
		value, err := processes[0].ReadMetric(t.Context(), series)
		require.NoError(t, err)
		return value
	}
	path, holderPath := cluster.GetPath("lon", "scene"), filepath.Join(cluster.GetMountPoint("lon", 2), "scene")

	harness.WaitUntil(t, func() error { // A mount leaves the leader at a renewal of its lease.
		initialCount := readMetric(leaderName, "shotfs_meta_relayed_mutations_total")
		require.NoError(t, os.WriteFile(path, []byte("old"), 0o644))
		if readMetric(leaderName, "shotfs_meta_relayed_mutations_total") == initialCount {
			return fmt.Errorf("the save of %s was not relayed", path)
		}
		return nil
	})
	harness.WaitUntil(t, func() error {
		initialCount := readMetric(holderName, "shotfs_client_delegated_lookups_total")
		for range 20 {
			require.FileExists(t, holderPath)
		}
		if readMetric(holderName, "shotfs_client_delegated_lookups_total") == initialCount || readMetric(leaderName, "shotfs_delegation_keys") > 0 {
			return fmt.Errorf("%s is not delegated by the replica", holderPath)
		}
		return nil
	})

	initialCount := readMetric(leaderName, "shotfs_delegation_blocking_recalls_total")
	require.NoError(t, cluster.Pause(t.Context(), holderName))
	err = os.WriteFile(path, []byte("new"), 0o644)
	require.NoError(t, cluster.Resume(t.Context(), holderName))
	require.NoError(t, err)
	content, err := os.ReadFile(holderPath)
	require.NoError(t, err)
	require.Equal(t, "new", string(content))
	require.Equal(t, initialCount, readMetric(leaderName, "shotfs_delegation_blocking_recalls_total"))
}
