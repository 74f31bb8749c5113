package bench

import (
	"errors"
	"fmt"
	"io"
)

// NamespaceReport is the result of RunNamespace.
type NamespaceReport struct {
	Target       Target                 `json:"target"`
	Offered      NamespaceOptions       `json:"offered"`
	FileCount    uint64                 `json:"file_count"`
	DiskBytes    uint64                 `json:"disk_bytes"` // The tables of one meta node, fully compacted.
	LoadSeconds  float64                `json:"load_seconds"`
	StartSeconds float64                `json:"start_seconds"` // Of the whole loaded cluster, mounts included.
	Phases       []NamespacePhaseReport `json:"phases"`
	Commits      *LatencySummary        `json:"commits,omitempty"` // Of the last phase "commits", with their lookups.

	loadErr error
}

// NamespacePhaseReport covers the rounds of load during one action.
type NamespacePhaseReport struct {
	Name              string         `json:"name"`
	Result            string         `json:"result"`
	PeakResidentBytes uint64         `json:"peak_resident_bytes"` // Of the largest meta node, since it started.
	Publish           LatencySummary `json:"publish"`
	ColdLookup        LatencySummary `json:"cold_lookup"`
}

func (r *NamespaceReport) listRows() (rows []latencyRow) {
	for _, phase := range r.Phases {
		rows = append(rows, latencyRow{phase.Name + ": publish", phase.Publish}, latencyRow{phase.Name + ": cold lookup", phase.ColdLookup})
	}
	if r.Commits != nil {
		rows = append(rows, latencyRow{"commits: lookup and commit", *r.Commits})
	}
	return rows
}

// CheckResults returns an error if the run had a wrong read or a miss.
func (r *NamespaceReport) CheckResults() error {
	return errors.Join(r.loadErr, checkMisses(r.listRows()))
}

// WriteText prints the report, with tab-separated columns.
func (r *NamespaceReport) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d sites, %d files of %d chunks without their bytes, %.0f frames/min offered\n", len(r.Target.Sites), r.FileCount, r.Offered.ChunkCount, r.Offered.Load.FramesPerMinute)
	fmt.Fprintf(writer, "loaded in %.1f s, %.1f bytes per file; the cluster started in %.1f s\n", r.LoadSeconds, float64(r.DiskBytes)/float64(r.FileCount), r.StartSeconds)
	for _, phase := range r.Phases {
		fmt.Fprintf(writer, "%s: %s; largest meta node %d MiB resident\n", phase.Name, phase.Result, phase.PeakResidentBytes>>20)
	}
	fmt.Fprintln(writer)
	writeLatencyTable(writer, r.listRows())
}
