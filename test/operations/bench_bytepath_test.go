package operations

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/test/harness"
)

func TestBytePathBenchmarkMeasuresAndVerifiesItsLoad(t *testing.T) {
	harness.RequireFUSE(t)
	var report bench.BytePathReport
	require.NoError(t, json.Unmarshal([]byte(runShotfs(t, "bench", "bytepath", "--json", "--binary", harness.BuildBinary(t), "--volumes", "3,4", "--mounts", "2",
		"--bytes", "10MB", "--frame-size", "500KB", "--call-size", "0", "--light-rate", "10", "--light-size", "1KB",
		"--fault", "slow", "--fault-share", "0.3", "--slow-fraction", "0.5", "--fault-lead", "1ms", "--quiet", "100ms",
	)), &report))
	require.Equal(t, []string{"lon-volume-1", "van-volume-1"}, report.FaultyVolumes)
	require.GreaterOrEqual(t, report.SaveCost.ByteCount, int64(10e6))
	require.Equal(t, report.WarmUp.Count+report.Save.Count+report.LightAlone.Count+report.LightOwn.Count+report.LightBusy.Count, report.Read.Count)
	require.Equal(t, 2, report.LightAlone.Count)
	require.Greater(t, report.VolumeBytesPerByte, 2.0)
	require.Greater(t, report.LinkBytesPerByte, 1.0)
	require.Positive(t, report.SaveCost.MaxSocketCount)
}
