package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
)

const backlogFileName = "backlog.json"

// backlogColumns are the gauges of the leaders' background work. A backlog is drained from the first sample
// after the load from which it stays at or below drainedValue.
var backlogColumns = []struct {
	title, metricName string
	drainedValue      float64
}{
	{"PLACEMENT FEED (records)", "shotfs_placement_feed_lag_records", 100},
	{"PLACEMENT QUEUES (files)", "shotfs_placement_queued_files", 0},
	{"EXPIRY LAG (s)", "shotfs_collector_expiry_lag_seconds", 1},
	{"DELETION QUEUE (chunks)", "shotfs_collector_queued_deletions", 0},
}

// backlogHistory has one voter's sample for each second from the start of a load. A sample is nil if the voter did not answer.
type backlogHistory struct {
	Site    string      `json:"site"`
	Samples [][]float64 `json:"samples"` // In the order of backlogColumns.
	// The growth of two counters, which shows that there was work.
	ExpiryCount float64 `json:"expiry_count"`
	CopiedBytes float64 `json:"copied_bytes"`
}

// sumSeries adds up the series of a metric, whatever their labels.
func sumSeries(series map[string]float64, metricName string) (sum float64) {
	for name, value := range series {
		if name, _, _ = strings.Cut(name, "{"); name == metricName {
			sum += value
		}
	}
	return sum
}

// storeBacklog samples the machine's meta node until the phase ends.
func (r phaseRun) storeBacklog(ctx context.Context) error {
	history := backlogHistory{Site: r.site}
	var previous map[string]float64
	for offset := time.Duration(0); offset <= time.Duration(r.Duration+r.Audit); offset += time.Second {
		if sleepUntil(ctx, r.loadTime.Add(offset)) != nil {
			break // The servers are stopped once the last audit has ended.
		}
		var values []float64
		if page, err := r.fetchPage(ctx, "metrics"); err == nil {
			series := parseSeries(page)
			for _, column := range backlogColumns {
				values = append(values, sumSeries(series, column.metricName))
			}
			if getGrowth := func(name string) float64 { return max(0, sumSeries(series, name)-sumSeries(previous, name)) }; previous != nil {
				history.ExpiryCount += getGrowth("shotfs_collector_expiries_total")
				history.CopiedBytes += getGrowth("shotfs_placement_copied_bytes_total")
			}
			previous = series
		}
		history.Samples = append(history.Samples, values)
	}
	encoded, err := json.Marshal(history)
	return errors.Join(err, r.writeOutput(backlogFileName, encoded))
}

// backlogReport is the bench.Report of all voters' backlogs.
type backlogReport struct {
	sites           []string
	loadSeconds     int
	historiesBySite map[string][]backlogHistory
}

func (p *plan) readBacklogReport(current phase, paths []string) (report backlogReport, failures error) {
	report = backlogReport{sites: p.Topology.Sites, loadSeconds: int(time.Duration(current.Duration).Seconds()), historiesBySite: map[string][]backlogHistory{}}
	for _, path := range paths {
		var history backlogHistory
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(encoded, &history)
		}
		report.historiesBySite[history.Site], failures = append(report.historiesBySite[history.Site], history), errors.Join(failures, err)
	}
	return report, failures
}

func (r backlogReport) CheckResults() error { return nil }

func (r backlogReport) WriteText(writer io.Writer) {
	fmt.Fprintln(writer, "Each cell has the maximum in the load's first half, that in its second half, and the time from its end until the backlog was drained.")
	fmt.Fprint(writer, "SITE")
	for _, column := range backlogColumns {
		fmt.Fprint(writer, "\t", column.title)
	}
	fmt.Fprintln(writer, "\tEXPIRIES\tCOPIED (MB)")
	for _, site := range r.sites {
		fmt.Fprint(writer, site)
		for index := range backlogColumns {
			fmt.Fprint(writer, "\t", r.describeBacklog(r.historiesBySite[site], index))
		}
		var expiryCount, copiedBytes float64
		for _, history := range r.historiesBySite[site] {
			expiryCount, copiedBytes = expiryCount+history.ExpiryCount, copiedBytes+history.CopiedBytes
		}
		fmt.Fprintf(writer, "\t%.0f\t%.0f\n", expiryCount, copiedBytes/1e6)
	}
}

func (r backlogReport) describeBacklog(histories []backlogHistory, columnIndex int) string {
	var maxByHalf [2]float64
	lastSecond, lastBackloggedSecond := -1, -1
	for _, history := range histories {
		for second, values := range history.Samples {
			if len(values) <= columnIndex {
				continue
			}
			if half := 2 * second / (r.loadSeconds + 1); half < len(maxByHalf) {
				maxByHalf[half] = max(maxByHalf[half], values[columnIndex])
			}
			if lastSecond = max(lastSecond, second); values[columnIndex] > backlogColumns[columnIndex].drainedValue {
				lastBackloggedSecond = max(lastBackloggedSecond, second)
			}
		}
	}
	if lastSecond < 0 {
		return "no samples"
	}
	drainTime := fmt.Sprint(max(0, lastBackloggedSecond+1-r.loadSeconds), " s")
	if lastBackloggedSecond == lastSecond {
		drainTime = fmt.Sprint("not within ", max(0, lastSecond-r.loadSeconds), " s")
	}
	return fmt.Sprintf("%.1f, %.1f, %s", maxByHalf[0], maxByHalf[1], drainTime)
}
