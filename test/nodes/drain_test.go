// Package nodes tests taking nodes out of service, on a cluster of real processes.
package nodes

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core/coretest"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devcluster/emulator"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestSiteKeepsItsFilesWhileNodesAreReplaced(t *testing.T) {
	const frameCount = 30
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van"), MountCount: 2})
	contentByName := map[string][]byte{}
	for frame := range frameCount {
		name, content := fmt.Sprintf("frame.%d.exr", frame), coretest.GenerateData(200_000)
		require.NoError(t, os.WriteFile(cluster.GetPath("lon", name), content, 0o644))
		contentByName[name] = content
	}
	for _, role := range []config.Role{config.RoleVolume, config.RoleMeta} {
		_, err := cluster.AddNode(t.Context(), "lon", config.Node{Role: role})
		require.NoError(t, err)
	}
	leader, err := cluster.FindLeader(t.Context(), "lon")
	require.NoError(t, err)
	require.Contains(t, cluster.Run(t, "node", "drain", "lon-volume-3"), "lon-volume-3 is drained")
	require.Contains(t, cluster.Run(t, "node", "drain", "--cancel", "lon-volume-3"), "lon-volume-3 is active")
	for _, name := range []string{leader, "lon-volume-1"} {
		require.Contains(t, cluster.Run(t, "node", "remove", name), name+" is removed")
		require.NoError(t, cluster.Kill(t.Context(), name))
	}

	require.NoError(t, cluster.Kill(t.Context(), "lon-volume-2"))
	require.Contains(t, harness.RunCommand(t, cluster.NewCommand(t, "node", "remove", "lon-volume-2")).Stderr, "--force")
	cluster.Run(t, "node", "remove", "--force", "lon-volume-2")
	require.Contains(t, harness.RunCommand(t, cluster.NewCommand(t, "node", "drain", "lon-volume-3")).Stderr, "add a node first")

	endpoint, err := cluster.OpenAdminEndpoint()
	require.NoError(t, err)
	defer endpoint.Close()
	harness.WaitUntil(t, func() error {
		for _, node := range endpoint.Config().ListNodes(1, config.RoleVolume)[2:] {
			if chunkCount := monitor.ProbeNode(t.Context(), endpoint, node).Volume.GetChunkCount(); chunkCount != frameCount {
				return fmt.Errorf("%s has %d chunks, expected %d", node.Name, chunkCount, frameCount)
			}
		}
		return nil
	})

	// Only the added volume is left to serve the second mount, whose cache is empty.
	require.NoError(t, cluster.Partition(t.Context(), "lon", emulator.Others))
	require.NoError(t, cluster.Kill(t.Context(), "lon-volume-3"))
	for name, expected := range contentByName {
		content, err := os.ReadFile(cluster.GetMountPoint("lon", 2) + "/" + name)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content), name)
	}
}
