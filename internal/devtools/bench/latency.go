package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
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

// latencyHistogram counts samples, each rounded up to three significant digits.
type latencyHistogram struct {
	Counts     map[time.Duration]int `json:"counts_by_nanoseconds,omitempty"`
	MissCount  int                   `json:"miss_count,omitempty"`
	FirstError string                `json:"first_error,omitempty"`
}

func (h *latencyHistogram) addCount(latency time.Duration, count int) {
	if h.Counts == nil {
		h.Counts = map[time.Duration]int{}
	}
	h.Counts[latency] += count
}

func (h *latencyHistogram) addSample(latency, timeout time.Duration, err error) {
	if err != nil || latency > timeout {
		h.MissCount++
		latency = max(latency, timeout)
	}
	if err != nil && h.FirstError == "" {
		h.FirstError = err.Error()
	}
	width := time.Microsecond
	for latency.Abs()/width >= 1000 {
		width *= 10
	}
	upperBound := latency.Truncate(width)
	if upperBound < latency {
		upperBound += width
	}
	h.addCount(upperBound, 1)
}

func (h *latencyHistogram) addHistogram(other latencyHistogram) {
	for latency, count := range other.Counts {
		h.addCount(latency, count)
	}
	h.MissCount += other.MissCount
	h.FirstError = cmp.Or(h.FirstError, other.FirstError)
}

func (h *latencyHistogram) buildSummary() LatencySummary {
	summary := LatencySummary{MissCount: h.MissCount, FirstError: h.FirstError}
	for _, count := range h.Counts {
		summary.Count += count
	}
	latencies := slices.Sorted(maps.Keys(h.Counts))
	getQuantile := func(quantile float64) float64 {
		rank := int(math.Ceil(quantile * float64(summary.Count)))
		for _, latency := range latencies {
			rank -= h.Counts[latency]
			if rank <= 0 {
				return float64(latency.Microseconds()) / 1000
			}
		}
		return 0
	}
	summary.P50Milliseconds, summary.P99Milliseconds, summary.MaxMilliseconds = getQuantile(0.5), getQuantile(0.99), getQuantile(1)
	return summary
}

// latencyRecorder is a latencyHistogram that is safe for concurrent use.
type latencyRecorder struct {
	timeout time.Duration

	mutex     sync.Mutex
	histogram latencyHistogram
}

func (r *latencyRecorder) recordSample(latency time.Duration, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.histogram.addSample(latency, r.timeout, err)
}

func (r *latencyRecorder) buildSummary() LatencySummary {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.histogram.buildSummary()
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
