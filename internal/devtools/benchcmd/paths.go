package benchcmd

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchPathsCommand) }

func newBenchPathsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "paths",
		Short: "Time programs that walk deep paths, scan trees or read many cold files",
		Long: `Save files at the first site, then use them at its second client and at the second
site. It runs du, ls and python3, and replaces the policy of a dev cluster.`,
		Args: cobra.NoArgs,
	}
	targetFlags := addBenchTargetFlags(command)
	names := command.Flags().StringSlice("work", bench.ListPathsWorkloads(), "`NAMES` of the workloads to run")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runFigureWorkloads(command, targetFlags, bench.RunPaths, *names)
	}
	return command
}

// runFigureWorkloads calls run with the names of workloads, and prints its figures.
func runFigureWorkloads(command *cobra.Command, targetFlags *benchTargetFlags, run func(context.Context, bench.Target, []string) (*bench.PathsReport, error), names []string) error {
	return targetFlags.runOnTarget(command, func(target bench.Target) error {
		progress := console.StartProgress(command, "Measuring")
		report, err := run(command.Context(), target, names)
		progress.Stop()
		if err != nil {
			return err
		}
		return console.PrintReport(command, report, report.WriteText)
	})
}
