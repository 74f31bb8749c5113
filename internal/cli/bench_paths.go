//go:build !nodevtools

package cli

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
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
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := startProgress(command, "Measuring")
			report, err := bench.RunPaths(command.Context(), target, *names)
			progress.stop()
			if err != nil {
				return err
			}
			return printReport(command, report, report.WriteText)
		})
	}
	return command
}
