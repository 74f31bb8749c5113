package promises_test

import (
	"encoding/json"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestPromisesHoldOnCodedSites(t *testing.T) {
	harness.RequireFUSE(t)
	topology, topologyPath := devcluster.NewThreeSiteTopology(), filepath.Join(t.TempDir(), "topology.yaml")
	topology.MetaCount, topology.VolumeCount = 1, 6
	require.NoError(t, config.WriteYAML(topologyPath, topology, 0o644))
	output := harness.RunProgram(t, harness.BuildBinary(t), "bench", "faults", "--json", "--output", harness.CreateClusterDirectory(t), "--topology", topologyPath,
		"--faults", "21", "--kinds", "flip-chunk-bits,empty-volume-disk,old-volume-disk,kill-volume,pause-volume,full-volume-disk", "--load", "0.3")
	var report history.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Len(t, report.AuditedSites, 3)
	require.Positive(t, report.BoundReadCounts[history.PromiseDurable])
}
