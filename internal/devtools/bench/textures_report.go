package bench

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/bits-and-blooms/bitset"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

func init() { registerMerger("textures", mergeTexturesResults) }

// TexturesResult is what one worker measured.
type TexturesResult struct {
	Options     TexturesOptions        `json:"options"`
	ClientCount int                    `json:"client_count"`
	ReaderEnd   latencyHistogram       `json:"reader_end"`
	Tiles       *bitset.BitSet         `json:"tiles"`        // Those that any of its readers read.
	ClientBytes int64                  `json:"client_bytes"` // The sum of each client's unique bytes.
	LinksBefore map[string]linkCounter `json:"links_before"`
	LinksAfter  map[string]linkCounter `json:"links_after"`
}

// TexturesReport is the result of the textures workload.
type TexturesReport struct {
	Options      TexturesOptions `json:"options"`
	MachineCount int             `json:"machine_count"`
	ClientCount  int             `json:"client_count"`
	ReaderEnd    LatencySummary  `json:"reader_end"` // From the common start.
	UniqueBytes  int64           `json:"unique_bytes"`
	ClientBytes  int64           `json:"client_bytes"`
	WANBytes     int64           `json:"wan_bytes"` // From other sites; the bucket is not counted.
	// UncountedVolumes were down before or after the run, or restarted, so WANBytes lacks what they sent.
	UncountedVolumes []string `json:"uncounted_volumes,omitempty"`
	// WANFloorSeconds is the time that the links which carried bytes need for UniqueBytes.
	WANFloorSeconds float64 `json:"wan_floor_seconds"`
	// LANFloorSeconds is the time that the busiest machine needs to receive its clients' bytes.
	LANFloorSeconds float64 `json:"lan_floor_seconds"`
}

func mergeTexturesResults(results []*TexturesResult) (*TexturesReport, error) {
	report := &TexturesReport{Options: results[0].Options, MachineCount: len(results)}
	var readerEnd latencyHistogram
	var tiles bitset.BitSet
	for _, result := range results {
		if result.Options != report.Options || result.Tiles == nil {
			return nil, fmt.Errorf("a result has no tiles or has options %+v, expected %+v", result.Options, report.Options)
		}
		readerEnd.addHistogram(result.ReaderEnd)
		tiles.InPlaceUnion(result.Tiles)
		report.ClientCount += result.ClientCount
		report.ClientBytes += result.ClientBytes
		report.LANFloorSeconds = max(report.LANFloorSeconds, float64(result.ClientBytes)/float64(report.Options.LANBandwidth))
	}
	report.ReaderEnd, report.UniqueBytes = readerEnd.buildSummary(), int64(tiles.Count())*tileSize
	report.countWANBytes(results)
	return report, nil
}

// countWANBytes sums the growth of each sender's counter from its earliest to its latest reading.
func (r *TexturesReport) countWANBytes(results []*TexturesResult) {
	var bandwidth config.Rate
	hasSent := map[core.SiteID]bool{}
	for _, volume := range slices.Sorted(maps.Keys(results[0].LinksBefore)) {
		var before, after []uint64
		for _, result := range results {
			before, after = result.LinksBefore[volume].appendReading(before), result.LinksAfter[volume].appendReading(after)
		}
		if len(before) == 0 || len(after) == 0 || slices.Max(after) < slices.Min(before) {
			r.UncountedVolumes = append(r.UncountedVolumes, volume)
			continue
		}
		sentBytes, link := slices.Max(after)-slices.Min(before), results[0].LinksBefore[volume]
		r.WANBytes += int64(sentBytes)
		if sentBytes > 0 && !hasSent[link.Site] {
			hasSent[link.Site] = true
			bandwidth += link.Bandwidth
			r.WANFloorSeconds = float64(r.UniqueBytes) / float64(bandwidth)
		}
	}
}

func (c linkCounter) appendReading(readings []uint64) []uint64 {
	if c.IsUnknown {
		return readings
	}
	return append(readings, c.SentBytes)
}

func (r *TexturesReport) listRows() []latencyRow { return []latencyRow{{"reader", r.ReaderEnd}} }

// CheckResults implements Report.
func (r *TexturesReport) CheckResults() error { return checkMisses(r.listRows()) }

// WriteText implements Report.
func (r *TexturesReport) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d readers on %d clients on %d machines: %.0f MB unique, %.0f MB to the clients\n\n",
		r.Options.ReaderCount, r.ClientCount, r.MachineCount, float64(r.UniqueBytes)/1e6, float64(r.ClientBytes)/1e6)
	writeLatencyTable(writer, r.listRows())
	fmt.Fprintf(writer, "\nWAN bytes: %.3f x unique bytes\n", float64(r.WANBytes)/float64(r.UniqueBytes))
	if len(r.UncountedVolumes) > 0 {
		fmt.Fprintf(writer, "Not counted, because they were down or restarted: %s\n", strings.Join(r.UncountedVolumes, ", "))
	}
	fmt.Fprintf(writer, "Last reader: %.2f x the larger floor (WAN %.1f s; one machine at %v %.1f s)\n",
		r.ReaderEnd.MaxMilliseconds/1000/max(r.WANFloorSeconds, r.LANFloorSeconds), r.WANFloorSeconds, r.Options.LANBandwidth, r.LANFloorSeconds)
}
