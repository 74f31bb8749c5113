package nodes

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/test/harness"
)

// startTraceCollector makes the processes that the test starts export all traces. getStages returns the stages of each.
func startTraceCollector(t *testing.T) (getStages func() [][]tracing.Stage) {
	var mutex sync.Mutex
	stagesByTrace := map[string][]tracing.Stage{}
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var export struct {
			ResourceSpans [1]struct {
				ScopeSpans [1]struct {
					Spans []struct {
						TraceID string
						Name    tracing.Stage
					}
				}
			}
		}
		assert.Equal(t, "/v1/traces", request.URL.Path)
		_ = json.NewDecoder(request.Body).Decode(&export) // A process that stops may truncate its last request.
		mutex.Lock()
		defer mutex.Unlock()
		for _, span := range export.ResourceSpans[0].ScopeSpans[0].Spans {
			stagesByTrace[span.TraceID] = append(stagesByTrace[span.TraceID], span.Name)
		}
	}))
	t.Cleanup(collector.Close)
	t.Setenv("OTEL_EXPORTER_OTLP_ENDPOINT", collector.URL)
	t.Setenv("OTEL_TRACES_SAMPLER_ARG", "1")
	return func() [][]tracing.Stage {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Collect(maps.Values(stagesByTrace))
	}
}

func TestPublishesAreTracedAndExplained(t *testing.T) {
	getStages := startTraceCollector(t)
	cluster := harness.StartCluster(t, devcluster.Options{Topology: devcluster.NewUniformTopology(harness.DefaultRoundTrip, "lon", "van")})
	sites, err := bench.ListDevSites(cluster.Cluster)
	require.NoError(t, err)
	options := bench.NewDeliverOptions()
	options.Mix, options.Duration, options.FramesPerMinute, options.PublishesPerSecond, options.LookupsPerSecond = bench.MixStudio, 2*time.Second, 300, 8, 0
	report, err := bench.RunDeliver(t.Context(), bench.Target{Sites: sites}, options)
	require.NoError(t, err)
	require.NoError(t, report.CheckResults())

	require.InEpsilon(t, report.Publish.MaxMilliseconds, report.Stages.Slowest[0].Milliseconds, 0.02)
	require.Zero(t, report.Stages.Mean["unexplained"])
	metaStages := []tracing.Stage{tracing.StageAdmission, tracing.StageReplication, tracing.StageRaft, tracing.StageWAN, tracing.StageImportQueue, tracing.StageImport}
	for _, stage := range metaStages {
		require.Positive(t, report.Stages.Mean[stage], stage)
	}
	expected := slices.Concat(metaStages, []tracing.Stage{tracing.StageMount, tracing.StageBarrier})
	harness.WaitUntil(t, func() error {
		for _, stages := range getStages() {
			if !slices.ContainsFunc(expected, func(stage tracing.Stage) bool { return !slices.Contains(stages, stage) }) {
				return nil
			}
		}
		return fmt.Errorf("no trace has all of %v: %v", expected, getStages())
	})
}
