package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

const (
	// minStallDuration tells a frame that waited for the WAN from one that the site had. The shortest round trip is 80 ms.
	minStallDuration = 60 * time.Millisecond
	// maxTraceRowCount is the number of slowest deliveries that a report lists.
	maxTraceRowCount = 3
	maxListedStalls  = 8
)

// frameStall is a frame of a delivery that took at least minStallDuration.
type frameStall struct {
	Offset   int           `json:"offset"` // Within the shot.
	Duration time.Duration `json:"nanoseconds"`
}

// DeliveryTrace divides the delivery of one shot to one site.
type DeliveryTrace struct {
	Route      string        `json:"route"` // The publisher and the reader.
	IsRerender bool          `json:"is_rerender,omitempty"`
	Manifest   time.Duration `json:"manifest_nanoseconds"`
	Stalls     []frameStall  `json:"stalls,omitempty"`
	// OtherFrames is the time of the frames that did not stall.
	OtherFrames time.Duration `json:"other_frames_nanoseconds"`
	// Version is the time to verify the frames' copies or links in the published version.
	Version time.Duration `json:"version_nanoseconds"`
}

func (t *DeliveryTrace) recordFrame(offset int, duration time.Duration) {
	if duration >= minStallDuration {
		t.Stalls = append(t.Stalls, frameStall{Offset: offset, Duration: duration})
	} else {
		t.OtherFrames += duration
	}
}

func (t *DeliveryTrace) sumStalls() (total time.Duration) {
	for _, stall := range t.Stalls {
		total += stall.Duration
	}
	return total
}

func (t *DeliveryTrace) sumStages() time.Duration {
	return t.Manifest + t.sumStalls() + t.OtherFrames + t.Version
}

// listDeliveryTraces returns the traces of each shot's slowest site, slowest first.
func listDeliveryTraces(outcomes map[string]publishOutcome) (traces []DeliveryTrace) {
	for _, outcome := range outcomes {
		if outcome.Trace != nil {
			trace := *outcome.Trace
			trace.Route, trace.IsRerender = outcome.Publisher+">"+trace.Route, outcome.Kind == manifestOfRerender
			trace.Manifest -= outcome.Preparation
			traces = append(traces, trace)
		}
	}
	slices.SortFunc(traces, func(a, b DeliveryTrace) int { return cmp.Compare(b.sumStages(), a.sumStages()) })
	return traces
}

// writeDeliveryTraces prints the median and the slowest of traces, with tab-separated columns.
func writeDeliveryTraces(writer io.Writer, traces []DeliveryTrace) {
	if len(traces) == 0 {
		return
	}
	fmt.Fprintln(writer, "\nDELIVERY (publisher>reader)\tms\tmanifest\tstalls\tother frames\tversion\tstall count (frame:ms)")
	writeRow := func(label string, trace DeliveryTrace) {
		var stalls []string
		for _, stall := range trace.Stalls[:min(len(trace.Stalls), maxListedStalls)] {
			stalls = append(stalls, fmt.Sprintf("%d:%d", stall.Offset, stall.Duration.Milliseconds()))
		}
		if trace.IsRerender {
			label += "re-render "
		}
		fmt.Fprintf(writer, "%s%s\t%d\t%d\t%d\t%d\t%d\t%d (%s)\n", label, trace.Route, trace.sumStages().Milliseconds(), trace.Manifest.Milliseconds(),
			trace.sumStalls().Milliseconds(), trace.OtherFrames.Milliseconds(), trace.Version.Milliseconds(), len(trace.Stalls), strings.Join(stalls, " "))
	}
	writeRow("median: ", traces[len(traces)/2])
	for _, trace := range traces[:min(len(traces), maxTraceRowCount)] {
		writeRow("", trace)
	}
}
