package main

import (
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/devtools/history"
)

// writeReport fails if any phase had a miss, a wrong read, a violation, or a missing result or audit.
func (p *plan) writeReport(output io.Writer, outputsDirectory string) (failures error) {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer writer.Flush()
	for _, current := range p.Phases {
		findOutputs := func(name string) []string {
			paths, _ := filepath.Glob(filepath.Join(outputsDirectory, "*", current.Name, name)) // A missing output fails below.
			return paths
		}
		names := []string{"deliver"}
		for _, site := range p.Topology.Sites {
			if name := current.getClientsOutputName(site); !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		addSection := func(name string, report bench.Report, err error) {
			fmt.Fprintf(writer, "\n== %s: %s\n", current.Name, name)
			if report != nil {
				report.WriteText(writer)
				err = errors.Join(err, report.CheckResults())
			}
			if err != nil {
				failures = errors.Join(failures, fmt.Errorf("%s: %s: %w", current.Name, name, err))
			}
		}
		for _, name := range names {
			report, err := bench.MergeResults(findOutputs(name))
			addSection(name, report, err)
		}
		report, err := p.checkHistories(findOutputs("history"), findOutputs(faultsFileName))
		addSection("history", report, err)
	}
	return failures
}

func (p *plan) checkHistories(directories, faultPaths []string) (bench.Report, error) {
	histories, err := history.ReadDirectories(directories...)
	var faults []history.Fault
	for _, path := range faultPaths {
		intervals, readErr := history.ReadFaults(path)
		faults, err = append(faults, intervals...), errors.Join(err, readErr)
	}
	if err != nil {
		return nil, err
	}
	report := history.Check(histories, faults, time.Duration(p.ClockUncertainty))
	if report.ClientCount != len(p.listRecorders()) || report.IncompleteHistoryCount > 0 || len(report.AuditedSites) != len(p.Topology.Sites) {
		err = fmt.Errorf("%d of %d recorders have a history, %d histories are incomplete, and the audited sites are %v",
			report.ClientCount, len(p.listRecorders()), report.IncompleteHistoryCount, report.AuditedSites)
	}
	return report, err
}
