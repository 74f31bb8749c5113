package bench

import (
	"bytes"
	"encoding/xml"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlotOrdersReportsByRateAndScalesThem(t *testing.T) {
	var output bytes.Buffer
	require.NoError(t, WritePlot(&output, []*DeliverReport{
		{AchievedFramesPerMinute: 40_000, Publish: LatencySummary{Count: 1, P99Milliseconds: 800}},
		{AchievedFramesPerMinute: 10_000, Publish: LatencySummary{Count: 1, P99Milliseconds: 400}},
	}))
	require.NoError(t, xml.Unmarshal(output.Bytes(), new(struct{})))
	require.Contains(t, output.String(), `points="140.0,-140.0 560.0,-280.0 "`)
}

func TestPlotRefusesEmptyAndVoidReports(t *testing.T) {
	require.Error(t, WritePlot(io.Discard, []*DeliverReport{{}}))
	require.Error(t, WritePlot(io.Discard, []*DeliverReport{{Publish: LatencySummary{Count: 1}, WrongReads: WrongReads{Stale: 1}}}))
}
