package benchcmd

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchLocalCommand) }

func newBenchLocalCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "local",
		Short: "Measure warm stat, open, read and write on one client",
		Args:  cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.NewLocalOptions()
	command.Flags().DurationVar(&options.Duration, "duration", options.Duration, "duration of each measurement")
	command.Flags().DurationVar(&options.Warmup, "warmup", options.Warmup, "how long to read the small files before measuring")
	command.Flags().Var(&options.LargeFileSize, "size", "size of the file that is written and read sequentially")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Measuring")
			report, err := bench.RunLocal(command.Context(), target, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return console.PrintReport(command, report, report.WriteText)
		})
	}
	return command
}
