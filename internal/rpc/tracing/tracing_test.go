package tracing

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRingKeepsTheLatestSpans(t *testing.T) {
	KeepRecentSpans()
	for inode := range uint64(ringSpanCount + 1) {
		RecordSpan(TraceID{Inode: inode + 1}, StageRaft, time.Unix(0, 1), time.Unix(0, 2))
	}
	server := httptest.NewServer(http.HandlerFunc(ServeRecentSpans))
	defer server.Close()
	spans, err := FetchRecentSpans(t.Context(), strings.TrimPrefix(server.URL, "http://"), []uint64{2, 1})
	require.NoError(t, err)
	require.Equal(t, []Span{{TraceID: TraceID{Inode: 2}, Stage: StageRaft, Start: 1, End: 2}}, spans)
	_, err = postJSON(t.Context(), server.URL, "text")
	require.ErrorContains(t, err, "400")
}

func TestExporterSamplesWholeTracesAndKeepsSlowSpans(t *testing.T) {
	sampler := &exporter{sampleRatio: 0.1, queue: make(chan Span, exportQueueLength)}
	for inode := range uint64(10_000) {
		sampler.offerSpan(Span{TraceID: TraceID{Inode: inode}, Stage: StageRaft})
		sampler.offerSpan(Span{TraceID: TraceID{Inode: inode}, Stage: StageImport})
		require.Zero(t, len(sampler.queue)%2)
	}
	require.InDelta(t, 2000, len(sampler.queue), 200)

	sampler.sampleRatio = 0
	for range exportQueueLength { // A full queue drops spans.
		sampler.offerSpan(Span{End: int64(slowSpanDuration)})
	}
	require.Len(t, sampler.queue, exportQueueLength)
}

func TestExporterRefusesInvalidSettings(t *testing.T) {
	t.Setenv(endpointVariable, "no-scheme")
	require.ErrorContains(t, StartExporter(t.Context(), "meta", "lon-meta-1"), endpointVariable)
	collector := httptest.NewServer(http.NotFoundHandler())
	defer collector.Close()
	t.Setenv(endpointVariable, collector.URL)
	for _, ratio := range []string{"1.5", "NaN", "1%"} {
		t.Setenv(sampleRatioVariable, ratio)
		require.ErrorContains(t, StartExporter(t.Context(), "meta", "lon-meta-1"), sampleRatioVariable)
	}
}

func BenchmarkRecordSpan(b *testing.B) {
	KeepRecentSpans()
	for start := time.Now(); b.Loop(); {
		RecordSpan(TraceID{Inode: 1}, StageRaft, start, time.Now())
	}
}
