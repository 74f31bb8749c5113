package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/rpc/tracing"
)

func newSiteSpan(site string, stage tracing.Stage, startMilliseconds, endMilliseconds int64) siteSpan {
	return siteSpan{Site: site, Span: tracing.Span{Stage: stage, Start: startMilliseconds * 1e6, End: endMilliseconds * 1e6}}
}

func TestStagesFollowTheCriticalPathAcrossWorkers(t *testing.T) {
	var publishes publishRecorder
	publishes.addOutcome("manifest", publishOutcome{
		ScheduledTime: time.Unix(0, 0), Preparation: 10 * time.Millisecond, publishRoute: publishRoute{Publisher: "lon", Owner: "lon"},
		Spans: []siteSpan{
			newSiteSpan("lon", tracing.StageAdmission, 20, 21), newSiteSpan("lon", tracing.StageReplication, 21, 110), newSiteSpan("lon", tracing.StageRaft, 22, 25),
			newSiteSpan("lon", tracing.StageAdmission, 115, 116), newSiteSpan("lon", tracing.StageReplication, 116, 200), newSiteSpan("lon", tracing.StageRaft, 116, 120),
		},
	})
	publishes.addOutcome("manifest", publishOutcome{publishRoute: publishRoute{Reader: "sel"}, Published: slowestResult{Latency: 600 * time.Millisecond}})
	publishes.addOutcome("manifest", publishOutcome{
		publishRoute: publishRoute{Reader: "sof"}, Published: slowestResult{Latency: 200 * time.Millisecond},
		Spans: []siteSpan{newSiteSpan("sof", tracing.StageImport, 160, 190)},
	})
	expected := StageMilliseconds{stageCreate: 10, tracing.StageAdmission: 2, tracing.StageReplication: 86, tracing.StageRaft: 7, stageRename: 5, stageUnexplained: 480}
	require.Equal(t, expected, buildStageReport(publishes.outcomes).SlowestMean)

	publishes.addOutcome("manifest", publishOutcome{Spans: []siteSpan{
		newSiteSpan("sel", tracing.StageWAN, 22, 145), newSiteSpan("sel", tracing.StageImport, 145, 230), // The close is off the path.
		newSiteSpan("sel", tracing.StageWAN, 116, 240), newSiteSpan("sel", tracing.StageImportQueue, 240, 510),
		newSiteSpan("sel", tracing.StageRecall, 240, 500), newSiteSpan("sel", tracing.StageImport, 510, 520),
	}})
	delete(expected, stageUnexplained)
	expected[tracing.StageWAN], expected[tracing.StageRecall], expected[tracing.StageImportQueue] = 120, 260, 10
	expected[tracing.StageImport], expected[stageReader] = 10, 80
	slowest := buildStageReport(publishes.outcomes).Slowest[0]
	require.Equal(t, expected, slowest.Stages)
	require.Equal(t, publishRoute{Publisher: "lon", Owner: "lon", Reader: "sel"}, slowest.publishRoute)
}
