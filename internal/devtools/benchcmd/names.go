package benchcmd

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchNamesCommand) }

func newBenchNamesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "names",
		Short: "Measure concurrent rename, link, unlink, mkdir, symlink and O_EXCL on one client",
		Args:  cobra.NoArgs,
	}
	targetFlags, callCount := addBenchTargetFlags(command), command.Flags().Int("calls", 10, "`NUMBER` of calls of each thread in each row")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Measuring")
			report, err := bench.RunNames(command.Context(), target, *callCount)
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
