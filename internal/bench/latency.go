package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"
)

// LatencySummary describes one kind of operation. A miss is an operation that failed
// or exceeded the timeout. It enters the percentiles with at least the timeout.
type LatencySummary struct {
	Count           int     `json:"count"`
	MissCount       int     `json:"miss_count"`
	FirstError      string  `json:"first_error,omitempty"`
	P50Milliseconds float64 `json:"p50_ms"`
	P99Milliseconds float64 `json:"p99_ms"`
	MaxMilliseconds float64 `json:"max_ms"`
}

// latencyRecorder keeps every sample, so percentiles are exact. It is safe for concurrent use.
type latencyRecorder struct {
	timeout time.Duration

	mutex      sync.Mutex
	samples    []time.Duration
	missCount  int
	firstError string
}

func (r *latencyRecorder) recordSample(latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || latency > r.timeout {
		r.missCount++
		latency = max(latency, r.timeout)
	}
	if err != nil && r.firstError == "" {
		r.firstError = err.Error()
	}
	r.samples = append(r.samples, latency)
}

func (r *latencyRecorder) buildSummary() LatencySummary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.samples) == 0 {
		return LatencySummary{}
	}
	slices.Sort(r.samples)
	getQuantile := func(quantile float64) float64 {
		rank := int(math.Ceil(quantile * float64(len(r.samples))))
		return float64(r.samples[rank-1].Microseconds()) / 1000
	}
	return LatencySummary{
		Count: len(r.samples), MissCount: r.missCount, FirstError: r.firstError,
		P50Milliseconds: getQuantile(0.5), P99Milliseconds: getQuantile(0.99), MaxMilliseconds: getQuantile(1),
	}
}

// latencyRow is one line of a report.
type latencyRow struct {
	operation string
	LatencySummary
}

func writeLatencyTable(writer io.Writer, rows []latencyRow) {
	fmt.Fprintln(writer, "OPERATION\tCOUNT\tMISSES\tP50 (ms)\tP99 (ms)\tMAX (ms)")
	for _, row := range rows {
		if row.Count > 0 {
			fmt.Fprintf(writer, "%s\t%d\t%d\t%.1f\t%.1f\t%.1f\n", row.operation, row.Count, row.MissCount, row.P50Milliseconds, row.P99Milliseconds, row.MaxMilliseconds)
		}
	}
}

func checkMisses(rows []latencyRow) (err error) {
	for _, row := range rows {
		if row.MissCount > 0 {
			err = errors.Join(err, fmt.Errorf("%s: %d of %d operations missed: %s", row.operation, row.MissCount, row.Count, cmp.Or(row.FirstError, "timeout")))
		}
	}
	return err
}
