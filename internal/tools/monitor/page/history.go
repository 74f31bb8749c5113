package page

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

// The viewBox of a chart in page.html is historyLength by chartHeight.
const (
	historyLength = 150
	chartHeight   = 20
)

// series is an immutable sequence of at most historyLength values, oldest first.
type series []float64

func (s series) appendValue(value float64) series {
	return slices.Concat(s[max(0, len(s)+1-historyLength):], series{value})
}

// GetLatest returns the newest value, or zero.
func (s series) GetLatest() float64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1]
}

// GetPeak returns the highest value, or zero.
func (s series) GetPeak() float64 { return slices.Max(append(series{0}, s...)) }

// FormatPoints returns the points of an SVG polyline that ends at the right edge and has its peak at the top.
func (s series) FormatPoints() string {
	var points strings.Builder
	scale := chartHeight / max(s.GetPeak(), 1)
	for index, value := range s {
		fmt.Fprintf(&points, "%d,%.1f ", historyLength-len(s)+index+1, chartHeight-value*scale)
	}
	return points.String()
}

// linkHistory has rates in bytes per second.
type linkHistory struct {
	monitor.LinkStatus
	SendRates, ReceiveRates, LagRecordCounts series
}

func newSample(previous *sample, status *monitor.Status) *sample {
	previousByLink := map[[2]string]linkHistory{}
	for _, history := range previous.LinkHistories {
		previousByLink[[2]string{history.From, history.To}] = history
	}
	// A sum of counters jumps when a volume starts or stops answering. That is not traffic.
	hasSameNodes := previous.Status != nil && slices.EqualFunc(previous.Nodes, status.Nodes, func(a, b monitor.NodeStatus) bool {
		return a.Role != config.RoleVolume || a.State == b.State
	})
	computeRate := func(before, after config.Size, rates series) float64 {
		if !hasSameNodes || after < before {
			return rates.GetLatest()
		}
		return float64(after-before) / status.Time.Sub(previous.Time).Seconds()
	}
	next := &sample{Status: status}
	for _, link := range status.Links {
		history := previousByLink[[2]string{link.From, link.To}]
		next.LinkHistories = append(next.LinkHistories, linkHistory{
			LinkStatus:      link,
			SendRates:       history.SendRates.appendValue(computeRate(history.Sent.Value, link.Sent.Value, history.SendRates)),
			ReceiveRates:    history.ReceiveRates.appendValue(computeRate(history.Received.Value, link.Received.Value, history.ReceiveRates)),
			LagRecordCounts: history.LagRecordCounts.appendValue(float64(link.LagRecordCount.Value)),
		})
	}
	return next
}
