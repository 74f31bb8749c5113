package benchcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchOverwriteCommand) }

func newBenchOverwriteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "overwrite",
		Short: "Overwrite the same files continuously, and report disk and memory use over time",
		Long: `Overwrite the same files from all sites of a dev cluster, verify each generation at
another site, and report the disk and memory use of each role over time. Under a policy
with keep_versions: 0, both level off once the caches are full and 10 minutes have passed.`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.OverwriteOptions{Load: bench.NewDeliverOptions()}
	options.Load.Duration = 30 * time.Minute
	flags := command.Flags()
	flags.IntVar(&options.FileCount, "files", 3000, "`NUMBER` of files")
	flags.Var((*config.Duration)(&options.Load.Duration), "duration", "length of the load")
	flags.Float64Var(&options.Load.FramesPerMinute, "rate", 10_000, "`OVERWRITES` per minute")
	frameSize := config.Size(options.Load.FrameSize)
	flags.Var(&frameSize, "frame-size", "size of a file")
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Load.FrameSize = int64(frameSize)
		if err := options.Load.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Overwriting")
			options.Load.ReportProgress = progress.SetCompleted
			report, err := bench.RunOverwrite(command.Context(), target, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
