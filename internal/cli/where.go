package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newWhereCommand) }

type whereReport struct {
	Path      string           `json:"path"`
	Version   uint64           `json:"version"`
	Size      uint64           `json:"size"`
	Owner     string           `json:"owner"`
	Instances []instanceReport `json:"instances"`
	// Partial are the locations that hold only some chunks: a large save spreads its off-site copy over several links.
	Partial    []instanceReport `json:"partial,omitempty"`
	Pending    []string         `json:"pending"`
	ConfinedTo []string         `json:"confined_to,omitempty"`
	Rules      []string         `json:"rules"`
	Aligned    bool             `json:"aligned"`
	Problem    string           `json:"problem,omitempty"`
}

type instanceReport struct {
	Location string `json:"location"`
	Bytes    uint64 `json:"bytes"`
	Reason   string `json:"reason"`
}

func newWhereCommand() *cobra.Command {
	return newPathCommand("where PATH", "Show a file's version, owner and instances, and the rules behind them", runWhere)
}

func runWhere(command *cobra.Command, client siteClient, path string) error {
	inode, err := client.resolveInode(command.Context(), path)
	if err != nil {
		return err
	}
	located, err := client.placement.LocateFile(command.Context(), inode)
	if err != nil {
		return err
	}
	report := whereReport{
		Path: path, Version: located.GetVersionNumber(), Size: located.GetSize(), Owner: client.getLocationName(located.GetOwner()),
		Instances: []instanceReport{}, Pending: client.listLocationNames(located.GetMissing()), Rules: append([]string{}, located.GetRules()...),
		Aligned: located.GetMissing()|located.GetSurplus() == 0, Problem: located.GetProblem(),
	}
	if !core.LocationSet(located.GetAllowed()).Contains(core.LocationInline) {
		report.ConfinedTo = client.listLocationNames(located.GetAllowed())
	}
	for _, location := range slices.Sorted(maps.Keys(located.GetBytesByLocation())) {
		instance := instanceReport{client.getLocationName(location), located.GetBytesByLocation()[location], explainInstance(located, core.Location(location))}
		if core.LocationSet(located.GetInstances()).Contains(core.Location(location)) {
			report.Instances = append(report.Instances, instance)
		} else {
			report.Partial = append(report.Partial, instance)
		}
	}
	return printReport(command, report, report.printText)
}

func explainInstance(located *pb.FileLocation, location core.Location) string {
	switch {
	case core.LocationSet(located.GetSurplus()).Contains(location):
		return "to be dropped"
	case location == core.LocationInline:
		return "small file, held by every site"
	case core.LocationSet(located.GetPlaceOn()).Contains(location):
		return "place_on"
	case location == core.Location(located.GetOrigin()):
		return "origin"
	}
	return "second failure domain"
}

func (r whereReport) printText(output io.Writer) {
	printField := func(label, value string) {
		if value != "" {
			fmt.Fprintf(output, "%s\t%s\n", label, escapeText(value))
		}
	}
	printField("path", r.Path)
	if r.Version > 0 {
		printField("version", fmt.Sprintf("%d (%s)", r.Version, config.Size(r.Size)))
	}
	printField("owner", r.Owner)
	for _, instance := range r.Instances {
		printField("instance", fmt.Sprintf("%s (%s)", instance.Location, instance.Reason))
	}
	for _, instance := range r.Partial {
		printField("partial", fmt.Sprintf("%s, %s (%s)", instance.Location, config.Size(instance.Bytes), instance.Reason))
	}
	printField("pending", strings.Join(r.Pending, ", "))
	printField("confined to", strings.Join(r.ConfinedTo, ", "))
	printField("rules", strings.Join(r.Rules, ", "))
	printField("problem", r.Problem)
}
