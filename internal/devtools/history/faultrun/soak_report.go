package faultrun

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/devtools/history/workload"
)

// restartPrefix starts the kinds of the faults that make up a rolling restart.
const restartPrefix = "restart-"

// Interval describes the frames whose operations started in one part of a soak, except at a site that was cut off.
type Interval struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_seconds"`
	EndSeconds   float64 `json:"end_seconds"`
	// Rate is the successful saves a minute.
	Rate float64 `json:"frames_per_minute"`
	// Saves last from the open to the end of the close. A failed operation is a miss.
	Saves  bench.LatencySummary `json:"saves"`
	Closes bench.LatencySummary `json:"closes"`
	Reads  bench.LatencySummary `json:"reads"`
}

// SoakReport is the result of RunSoak.
type SoakReport struct {
	*history.Report
	OfferedRate int        `json:"offered_frames_per_minute"`
	Intervals   []Interval `json:"intervals"`
	Samples     []Sample   `json:"samples"`
}

func (s *soak) buildReport(checked *history.Report, offeredRate int) *SoakReport {
	report := &SoakReport{Report: checked, OfferedRate: offeredRate, Samples: s.samples}
	if s.end.Sub(s.start) < s.Duration { // It failed before its end.
		return report
	}
	addInterval := func(name string, start, end time.Time) {
		interval := s.summarizeInterval(start, end)
		interval.Name, interval.StartSeconds, interval.EndSeconds = name, start.Sub(s.start).Seconds(), end.Sub(s.start).Seconds()
		report.Intervals = append(report.Intervals, interval)
	}
	third := s.Duration / cutDivisor
	addInterval("first third", s.start, s.start.Add(third))
	addInterval("second third", s.start.Add(third), s.end.Add(-third))
	addInterval("last third", s.end.Add(-third), s.end)
	addInterval("before any fault", s.start, s.start.Add(s.Duration/faultStepDivisor))
	for _, fault := range s.faults {
		if !strings.HasPrefix(fault.Kind, restartPrefix) {
			addInterval(fault.Kind, fault.Start, fault.End)
		}
	}
	return report
}

// overlapsOwnOutage reports whether the site of operation was cut off at any time during it.
func (s *soak) overlapsOwnOutage(operation *history.Operation) bool {
	return slices.ContainsFunc(s.faults, func(fault history.Fault) bool {
		return slices.Contains(fault.Locations, operation.Site) && int64(operation.Start) <= fault.End.UnixNano() && fault.Start.UnixNano() <= int64(operation.End)
	})
}

func (s *soak) summarizeInterval(start, end time.Time) Interval {
	saves, closes, reads := bench.NewLatencySampler(history.SaveTimeout), bench.NewLatencySampler(history.SaveTimeout), bench.NewLatencySampler(history.SaveTimeout)
	for _, recorded := range s.histories {
		for _, operation := range recorded.Operations {
			if int64(operation.Start) < start.UnixNano() || int64(operation.Start) >= end.UnixNano() || !workload.IsTurnoverPath(operation.Path) || s.overlapsOwnOutage(operation) {
				continue
			}
			var err error
			if operation.Outcome != history.OutcomeOK && operation.Outcome != history.OutcomeAbsent {
				err = errors.New(string(operation.Outcome) + ": " + operation.Error)
			}
			switch callCount := len(operation.LaterCalls); operation.Kind {
			case history.KindRead:
				reads.AddSample(time.Duration(operation.End-operation.Start), err)
			case history.KindSave:
				saves.AddSample(time.Duration(operation.End-operation.Start), err)
				if callCount > 0 {
					closes.AddSample(time.Duration(operation.End-operation.LaterCalls[callCount-1].Start), err)
				}
			default:
			}
		}
	}
	interval := Interval{Saves: saves.BuildSummary(), Closes: closes.BuildSummary(), Reads: reads.BuildSummary()}
	interval.Rate = float64(interval.Saves.Count-interval.Saves.MissCount) / end.Sub(start).Minutes()
	return interval
}

// WriteText writes the report with tab-separated columns.
func (r *SoakReport) WriteText(writer io.Writer) {
	fmt.Fprintln(writer, SampleHeader)
	for _, sample := range r.Samples {
		fmt.Fprintln(writer, sample)
	}
	fmt.Fprintf(writer, "\nOffered: %d frames a minute. Latencies are p50, p99 and the maximum, in ms.\n\n", r.OfferedRate)
	fmt.Fprintln(writer, "INTERVAL\tSECONDS\tFRAMES/MIN\tFAILED SAVES\tSAVE\tCLOSE\tREAD")
	for _, interval := range r.Intervals {
		fmt.Fprintf(writer, "%s\t%.0f to %.0f\t%.0f\t%d", interval.Name, interval.StartSeconds, interval.EndSeconds, interval.Rate, interval.Saves.MissCount)
		for _, latency := range []bench.LatencySummary{interval.Saves, interval.Closes, interval.Reads} {
			fmt.Fprintf(writer, "\t%.0f, %.0f, %.0f", latency.P50Milliseconds, latency.P99Milliseconds, latency.MaxMilliseconds)
		}
		fmt.Fprintln(writer)
	}
	fmt.Fprintln(writer)
	r.Report.WriteText(writer)
}
