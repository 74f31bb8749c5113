package promises_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestPromisesHoldInOfflineMode(t *testing.T) {
	harness.RequireFUSE(t)
	output := harness.RunProgram(t, harness.BuildBinary(t), "bench", "faults", "--json", "--output", harness.CreateClusterDirectory(t),
		"--faults", "2", "--kinds", "offline-site,destroy-offline-site", "--load", "0.3", "--mounts", "2")
	var report history.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Equal(t, 2, report.FaultCount)
	require.Len(t, report.AuditedSites, 3)
}
