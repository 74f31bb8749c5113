package bench

import (
	"cmp"
	_ "embed"
	"io"
	"math"
	"slices"
	"text/template"

	"github.com/tallowmere/shotfs/internal/core"
)

// The size of the area inside the axes, as in plot.svg.tmpl.
const (
	plotWidth    = 560
	plotHeight   = 280
	maxTickCount = 8
)

//go:embed plot.svg.tmpl
var plotTemplate string

type plotTick struct{ Value, Position float64 }

type plotSeries struct {
	Label, Color string
	Points       [][2]float64
	LegendX      int
	getLatency   func(*DeliverReport) float64
}

// computeTicks returns evenly spaced round values from zero to at least maxValue, and the pixels per unit.
func computeTicks(maxValue, length float64) (ticks []plotTick, scale float64) {
	maxValue = max(maxValue, maxTickCount)
	magnitude := math.Pow10(int(math.Log10(maxValue / maxTickCount)))
	factors := []float64{1, 2, 5, 10}
	step := magnitude * factors[slices.IndexFunc(factors, func(factor float64) bool { return factor*magnitude*maxTickCount >= maxValue })]
	stepCount := math.Ceil(maxValue / step)
	for index := 0.0; index <= stepCount; index++ {
		ticks = append(ticks, plotTick{Value: index * step, Position: index * length / stepCount})
	}
	return ticks, length / (stepCount * step)
}

// WritePlot draws publish latency against the achieved rate as SVG, with one point per report.
func WritePlot(writer io.Writer, reports []*DeliverReport) error {
	var maxRate, maxLatency float64
	for index, report := range reports {
		if report.Publish.Count == 0 || report.WrongReads != (WrongReads{}) {
			return core.Errorf(core.KindInvalid, "report %d has no publish samples, or is void after a wrong read", index+1)
		}
		maxRate, maxLatency = max(maxRate, report.AchievedFramesPerMinute), max(maxLatency, report.Publish.P99Milliseconds)
	}
	reports = slices.SortedFunc(slices.Values(reports), func(a, b *DeliverReport) int {
		return cmp.Compare(a.AchievedFramesPerMinute, b.AchievedFramesPerMinute)
	})
	rateTicks, rateScale := computeTicks(maxRate, plotWidth)
	latencyTicks, latencyScale := computeTicks(maxLatency, -plotHeight)
	allSeries := []*plotSeries{
		{Label: "p99", Color: "#d55e00", getLatency: func(r *DeliverReport) float64 { return r.Publish.P99Milliseconds }},
		{Label: "p50", Color: "#0072b2", getLatency: func(r *DeliverReport) float64 { return r.Publish.P50Milliseconds }},
		{Label: "p99 above the floor", Color: "#009e73", getLatency: func(r *DeliverReport) float64 { return r.PublishOverFloor.P99Milliseconds }},
	}
	for index, series := range allSeries {
		series.LegendX = index * plotWidth / (2 * len(allSeries))
		for _, report := range reports {
			series.Points = append(series.Points, [2]float64{report.AchievedFramesPerMinute * rateScale, series.getLatency(report) * latencyScale})
		}
	}
	return template.Must(template.New("plot").Parse(plotTemplate)).Execute(writer, map[string]any{"RateTicks": rateTicks, "LatencyTicks": latencyTicks, "Series": allSeries})
}
