package promises_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestArchiveHoldsUnderFaults(t *testing.T) {
	harness.RequireFUSE(t)
	output := harness.RunProgram(t, harness.BuildBinary(t), "bench", "faults", "--json", "--output", harness.CreateClusterDirectory(t),
		"--archive", "--faults", "3", "--kinds", "kill-leader,kill-bucket", "--load", "0.3", "--mounts", "1")
	var report history.Report
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Positive(t, report.ArchivedFileCount)
}
