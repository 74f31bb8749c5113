package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	metricsFileName = "metrics.json"
	// metricsDelay follows a load, so that the metrics include its last saves.
	metricsDelay = 10 * time.Second
)

// metricGrowth is how much each series of a machine's first daemon grew during one load.
type metricGrowth struct {
	Site   string             `json:"site"`
	Name   string             `json:"name"`
	Series map[string]float64 `json:"series"`
}

// storeMetrics does not fail for a daemon that does not answer, since a fault may have stopped it.
func (r phaseRun) storeMetrics(ctx context.Context) error {
	growth := metricGrowth{Site: r.site, Name: r.getName(), Series: map[string]float64{}}
	var initial map[string]float64
	for _, sampleTime := range []time.Time{r.loadTime.Add(-time.Second), r.getEndTime().Add(min(metricsDelay, time.Duration(r.Audit)))} {
		if err := sleepUntil(ctx, sampleTime); err != nil {
			return err
		}
		page, err := r.fetchPage(ctx, "metrics")
		if err != nil {
			slog.Warn("cannot fetch the metrics", "phase", r.Name, "error", err)
			return nil
		}
		initial, growth.Series = growth.Series, parseSeries(page)
	}
	for name, value := range initial {
		if growth.Series[name] >= value { // Otherwise the daemon has restarted.
			growth.Series[name] -= value
		}
	}
	maps.DeleteFunc(growth.Series, func(_ string, value float64) bool { return value == 0 })
	encoded, err := json.Marshal(growth)
	return errors.Join(err, r.writeOutput(metricsFileName, encoded))
}

var seriesPattern = regexp.MustCompile(`(?m)^(shotfs_.*) ([0-9.e+-]+)$`)

func parseSeries(page []byte) map[string]float64 {
	series := map[string]float64{}
	for _, match := range seriesPattern.FindAllSubmatch(page, -1) {
		series[string(match[1])], _ = strconv.ParseFloat(string(match[2]), 64) // The pattern admits only numbers.
	}
	return series
}

// stepReport is the bench.Report of the metric shotfs_save_step_seconds.
type stepReport struct {
	sites        []string
	seriesBySite map[string]map[string]float64
}

func readStepReport(sites, paths []string) (report stepReport, failures error) {
	report = stepReport{sites: sites, seriesBySite: map[string]map[string]float64{}}
	for _, site := range sites {
		report.seriesBySite[site] = map[string]float64{}
	}
	for _, path := range paths {
		var growth metricGrowth
		encoded, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(encoded, &growth)
		}
		if err != nil || !slices.Contains(sites, growth.Site) {
			failures = errors.Join(failures, fmt.Errorf("%s has no metrics of a site of the plan", path), err)
			continue
		}
		for name, value := range growth.Series {
			report.seriesBySite[growth.Site][name] += value
		}
	}
	return report, failures
}

func (r stepReport) CheckResults() error { return nil }

func (r stepReport) WriteText(writer io.Writer) {
	const prefix = "shotfs_save_step_seconds"
	fmt.Fprintln(writer, "SITE\tSTEP\tCOUNT\tMEAN (ms)\tOVER 0.26 s (%)\tOVER 1 s (%)\tOVER 4 s (%)")
	for _, site := range r.sites {
		series := r.seriesBySite[site]
		for _, name := range slices.Sorted(maps.Keys(series)) {
			labels, isCount := strings.CutPrefix(name, prefix+"_count")
			if !isCount {
				continue
			}
			count := series[name]
			fmt.Fprintf(writer, "%s\t%s\t%.0f\t%.0f", site, strings.Split(labels, `"`)[1], count, 1000*series[prefix+"_sum"+labels]/count)
			for _, bound := range []string{"0.256", "1.024", "4.096"} {
				fmt.Fprintf(writer, "\t%.1f", 100*(1-series[fmt.Sprintf(`%s_bucket%s,le=%q}`, prefix, strings.TrimSuffix(labels, "}"), bound)]/count))
			}
			fmt.Fprintln(writer)
		}
	}
}
