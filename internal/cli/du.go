package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newDiskUsageCommand) }

type diskUsageReport struct {
	fileUsage
	Unprotected fileUsage       `json:"unprotected"`
	Archived    fileUsage       `json:"archived"` // Only in the bucket.
	Locations   []locationUsage `json:"locations"`
	Snapshots   []snapshotUsage `json:"snapshots"`
}

type locationUsage struct {
	Location string `json:"location"`
	fileUsage
	Retained fileUsage `json:"retained"`
}

func newDiskUsageCommand() *cobra.Command {
	return makePathOptional(newPathCommand("du [PATH]", "Show a tree's usage by location", runDiskUsage))
}

func runDiskUsage(command *cobra.Command, client siteClient, path string) error {
	inode, err := client.resolveInode(command.Context(), path)
	if err != nil {
		return err
	}
	survey, err := runSurvey(command, client, &pb.SurveyRequest{Inode: inode, WithDeleted: true, TotalsOnly: true})
	if err != nil {
		return err
	}
	snapshots, err := listSnapshotUsage(command.Context(), client, inode)
	if err != nil {
		return err
	}
	report := diskUsageReport{newFileUsage(survey.GetTotal()), newFileUsage(survey.GetUnprotected()), newFileUsage(survey.GetArchived()), []locationUsage{}, snapshots}
	for _, location := range slices.Sorted(maps.Keys(survey.GetLocations())) {
		usage := survey.GetLocations()[location]
		report.Locations = append(report.Locations, locationUsage{client.getLocationName(location), newFileUsage(usage.GetCurrent()), newFileUsage(usage.GetRetained())})
	}
	return console.PrintReport(command, report, func(output io.Writer) {
		fmt.Fprintln(output, "LOCATION\tCURRENT VERSIONS\tRETAINED VERSIONS")
		for _, usage := range report.Locations {
			fmt.Fprintf(output, "%s\t%s\t%s\n", usage.Location, usage.fileUsage, usage.Retained)
		}
		printSnapshotUsage(output, snapshots)
		fmt.Fprintf(output, "\ntotal: %s\nunprotected: %s\n", report.fileUsage, report.Unprotected)
		if report.Archived.Files > 0 {
			fmt.Fprintf(output, "only in the bucket: %s\n", report.Archived)
		}
	})
}
