package promises_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestSnapshotsHoldUnderFaults(t *testing.T) {
	harness.RequireFUSE(t)
	output := harness.RunProgram(t, harness.BuildBinary(t), "bench", "faults", "--json", "--output", harness.CreateClusterDirectory(t),
		"--snapshots", "--faults", "3", "--kinds", "kill-leader,kill-mount", "--load", "0.3", "--mounts", "1")
	var report history.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Positive(t, report.BoundReadCounts[history.PromiseSnapshot])
}
