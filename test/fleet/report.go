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

// outputs are directories that hold the machines' output directories.
type outputs []string

// findPaths returns the paths of the given name in all machines' outputs. The report fails for a missing one.
func (o outputs) findPaths(elements ...string) (paths []string) {
	for _, directory := range o {
		matches, _ := filepath.Glob(filepath.Join(directory, "*", filepath.Join(elements...)))
		paths = append(paths, matches...)
	}
	return paths
}

// writeReport fails if any phase had a miss, a wrong read, a violation, or a missing result or audit.
func (p *plan) writeReport(output io.Writer, outputsDirectories ...string) (failures error) {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer writer.Flush()
	found := outputs(outputsDirectories)
	account := timeAccount{plan: p}
	account.samplesByAddress, failures = readSamples(found.findPaths(samplesFileName))
	for _, current := range p.Phases {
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
		if current.TCPDuration > 0 {
			var err error
			account.tcp, err = p.readTCPReport(found.findPaths(current.Name, tcpFileName), account.getEndTime())
			addSection("plain TCP", account.tcp, err)
		}
		if current.Duration == 0 {
			continue
		}
		for _, name := range p.listWorkerOutputs(current) {
			report, err := bench.MergeResults(found.findPaths(current.Name, name))
			addSection(name, report, err)
			if job, isJob := report.(*bench.DeliverReport); isJob && job.Farm != nil && name != backgroundName {
				account.job = job
				addSection("where the time went", account, nil)
				steps, err := readStepReport(p.Topology.Sites, found.findPaths(current.Name, metricsFileName))
				addSection("steps of the chunks' saves", steps, err)
			}
		}
		backlogs, err := p.readBacklogReport(current, found.findPaths(current.Name, backlogFileName))
		addSection("backlogs of placement and expiry", backlogs, err)
		if !p.IsMainJobOnly {
			report, err := p.checkHistories(found.findPaths(current.Name, "history"), found.findPaths(current.Name, faultsFileName))
			addSection("history", report, err)
		}
	}
	return failures
}

// listWorkerOutputs returns the names of the directories into which the benchmarks' workers of a phase write.
func (p *plan) listWorkerOutputs(current phase) []string {
	names := []string{"deliver"}
	if current.BackgroundFlags != "" {
		names = append(names, backgroundName)
	}
	for _, site := range p.Topology.Sites {
		if name := current.getClientsOutputName(site); !p.IsMainJobOnly && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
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
