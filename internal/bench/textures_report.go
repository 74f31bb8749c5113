package bench

import (
	"fmt"
	"io"

	"github.com/bits-and-blooms/bitset"

	"github.com/tallowmere/shotfs/internal/config"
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
	var bandwidth config.Rate
	for site, link := range results[0].LinksBefore {
		first, last := link.SentBytes, link.SentBytes
		for _, result := range results {
			first, last = min(first, result.LinksBefore[site].SentBytes), max(last, result.LinksAfter[site].SentBytes)
		}
		if last > first {
			report.WANBytes += int64(last - first)
			bandwidth += link.Bandwidth
			report.WANFloorSeconds = float64(report.UniqueBytes) / float64(bandwidth)
		}
	}
	return report, nil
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
	fmt.Fprintf(writer, "Last reader: %.2f x the larger floor (WAN %.1f s; one machine at %v %.1f s)\n",
		r.ReaderEnd.MaxMilliseconds/1000/max(r.WANFloorSeconds, r.LANFloorSeconds), r.WANFloorSeconds, r.Options.LANBandwidth, r.LANFloorSeconds)
}
