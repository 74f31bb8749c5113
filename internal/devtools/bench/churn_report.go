package bench

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
)

// ChurnReport is the result of RunChurn.
type ChurnReport struct {
	Target     Target             `json:"target"`
	Offered    ChurnOptions       `json:"offered"`
	KillCount  int                `json:"kill_count"` // Each kill is of a meta leader and a volume.
	WrongReads WrongReads         `json:"wrong_reads"`
	Phases     []ChurnPhaseReport `json:"phases"`
	// Baseline pools the phases without a rule change, and Changing the others.
	Baseline ChurnLatencies `json:"baseline"`
	Changing ChurnLatencies `json:"changing"`

	loadErr error
}

// ChurnPhaseReport covers the rounds of load during which one policy was being met.
type ChurnPhaseReport struct {
	Name             string  `json:"name"`
	AlignmentSeconds float64 `json:"alignment_seconds"`
	ChurnLatencies
}

// ChurnLatencies are the latencies of one phase, or of several.
type ChurnLatencies struct {
	Publish       LatencySummary `json:"publish"`
	SteadyPublish LatencySummary `json:"steady_publish"` // Without the half of each round that has its kill.
	Overwrite     LatencySummary `json:"overwrite"`      // Save, sync and verified read at another site.
}

func (l ChurnLatencies) listRows(name string) []latencyRow {
	return []latencyRow{{name + ": publish", l.Publish}, {name + ": publish between kills", l.SteadyPublish}, {name + ": overwrite", l.Overwrite}}
}

func (r *ChurnReport) listRows() (rows []latencyRow) {
	for _, phase := range r.Phases {
		rows = append(rows, phase.listRows(phase.Name)...)
	}
	return rows
}

// CheckResults returns an error if the run had a wrong read or a miss.
func (r *ChurnReport) CheckResults() error {
	return cmp.Or(r.WrongReads.checkNone(), errors.Join(r.loadErr, checkMisses(r.listRows())))
}

// WriteText prints the report, with tab-separated columns.
func (r *ChurnReport) WriteText(writer io.Writer) {
	fmt.Fprintf(writer, "%d sites, %d files of %d bytes under the rule, %.0f frames/min offered, %d kills\n",
		len(r.Target.Sites), r.Offered.FileCount, churnFileSize, r.Offered.Load.FramesPerMinute, r.KillCount)
	for _, phase := range r.Phases {
		fmt.Fprintf(writer, "%s: aligned after %.1f s\n", phase.Name, phase.AlignmentSeconds)
	}
	fmt.Fprintln(writer)
	writeLatencyTable(writer, slices.Concat(r.listRows(), r.Baseline.listRows("all without a change"), r.Changing.listRows("all with a change")))
}
