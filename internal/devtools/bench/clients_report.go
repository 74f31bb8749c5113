package bench

import (
	"cmp"
	"fmt"
	"io"
	"sync"
	"time"
)

// A second is degraded if over 1% of the operations scheduled in it failed or took longer than slowLatency.
const slowLatency = 100 * time.Millisecond

func init() { registerMerger("clients", mergeClientsResults) }

// TimelineSecond counts the operations that were scheduled in one second of a run.
type TimelineSecond struct {
	Count     int `json:"count"`
	SlowCount int `json:"slow_count"`
}

type timelineRecorder struct {
	mutex   sync.Mutex
	seconds []TimelineSecond
}

func (r *timelineRecorder) recordSample(second int, latency time.Duration, err error) {
	sample := TimelineSecond{Count: 1}
	if err != nil || latency > slowLatency {
		sample.SlowCount = 1
	}
	r.addCounts(second, sample)
}

func (r *timelineRecorder) addCounts(second int, counts TimelineSecond) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for len(r.seconds) <= second {
		r.seconds = append(r.seconds, TimelineSecond{})
	}
	r.seconds[second].Count += counts.Count
	r.seconds[second].SlowCount += counts.SlowCount
}

// ClientsResult is what one worker measured.
type ClientsResult struct {
	Site             string           `json:"site"`
	Offered          ClientsOptions   `json:"offered"`
	ClientCount      int              `json:"client_count"`
	KernelMountCount int              `json:"kernel_mount_count"`
	Duration         time.Duration    `json:"duration_nanoseconds"` // Until the last operation ended.
	WrongReads       WrongReads       `json:"wrong_reads"`
	Lookup           latencyHistogram `json:"lookup"`
	Read             latencyHistogram `json:"read"`
	Timeline         []TimelineSecond `json:"timeline"`
}

// ClientsReport is the result of RunClients. Counts and latencies cover all sites.
type ClientsReport struct {
	Offered          ClientsOptions `json:"offered"`
	SiteCount        int            `json:"site_count"`
	ClientCount      int            `json:"client_count"`
	KernelMountCount int            `json:"kernel_mount_count"`
	// LookupsPerSecondPerSite divides the successful lookups by the time until the last operation ended.
	LookupsPerSecondPerSite float64        `json:"lookups_per_second_per_site"`
	WrongReads              WrongReads     `json:"wrong_reads"`
	Lookup                  LatencySummary `json:"lookup"`
	Read                    LatencySummary `json:"read"`
	// DegradedSeconds lists, by site, the seconds of the run whose p99 exceeded 100 ms.
	DegradedSeconds map[string][]int `json:"degraded_seconds"`
}

func mergeClientsResults(results []*ClientsResult) (*ClientsReport, error) {
	report := &ClientsReport{Offered: results[0].Offered, DegradedSeconds: map[string][]int{}}
	var total ClientsResult
	timelinesBySite := map[string]*timelineRecorder{}
	for _, result := range results {
		report.ClientCount += result.ClientCount
		report.KernelMountCount += result.KernelMountCount
		report.WrongReads.addCounts(result.WrongReads)
		total.Duration = max(total.Duration, result.Duration)
		total.Lookup.addHistogram(result.Lookup)
		total.Read.addHistogram(result.Read)
		if timelinesBySite[result.Site] == nil {
			timelinesBySite[result.Site] = &timelineRecorder{}
		}
		for second, counts := range result.Timeline {
			timelinesBySite[result.Site].addCounts(second, counts)
		}
	}
	for site, timeline := range timelinesBySite {
		for second, counts := range timeline.seconds {
			if counts.SlowCount*100 > counts.Count {
				report.DegradedSeconds[site] = append(report.DegradedSeconds[site], second)
			}
		}
	}
	report.SiteCount, report.Lookup, report.Read = len(timelinesBySite), total.Lookup.buildSummary(), total.Read.buildSummary()
	report.LookupsPerSecondPerSite = float64(report.Lookup.Count-report.Lookup.MissCount) / total.Duration.Seconds() / float64(report.SiteCount)
	return report, nil
}

func (r *ClientsReport) listRows() []latencyRow {
	return []latencyRow{{"lookup", r.Lookup}, {"open, read and close", r.Read}}
}

// CheckResults implements Report.
func (r *ClientsReport) CheckResults() error {
	return cmp.Or(r.WrongReads.checkNone(), checkMisses(r.listRows()))
}

// WriteText implements Report.
func (r *ClientsReport) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d sites, %d clients (%d kernel mounts), %v\n", r.SiteCount, r.ClientCount, r.KernelMountCount, r.Offered.Duration)
	fmt.Fprintf(writer, "Lookups per site: %.0f/s achieved, %.0f/s offered\n",
		r.LookupsPerSecondPerSite, r.Offered.LookupsPerSecond*float64(r.ClientCount)/float64(r.SiteCount))
	if len(r.DegradedSeconds) > 0 {
		fmt.Fprintf(writer, "Seconds with p99 over %v, by site: %v\n", slowLatency, r.DegradedSeconds)
	}
	fmt.Fprintf(writer, "Wrong reads: %d stale, %d torn, %d dangling\n\n", r.WrongReads.Stale, r.WrongReads.Torn, r.WrongReads.Dangling)
	writeLatencyTable(writer, r.listRows())
}
