package benchcmd

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchSaveCommand) }

func newBenchSaveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "save",
		Short: "Save large frames from one site at or above the rate of its links",
		Long: `Offer frames at the first site, at a multiple of the sum of its links, while every
site publishes manifests. Then verify every byte. Each frame is stored four times and
cached twice. The exit code is 1 after a wrong read or a failed operation.`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.NewSaveOptions()
	flags := command.Flags()
	flags.Var((*config.Duration)(&options.Duration), "duration", "length of the load")
	flags.Var(&options.FrameSize, "frame-size", "size of a frame")
	flags.Var(&options.Bandwidth, "bandwidth", "sum of the first site's links; required with --site")
	flags.Float64Var(&options.Load, "load", options.Load, "offer this `MULTIPLE` of the bandwidth")
	flags.IntVar(&options.WriterCount, "writers", options.WriterCount, "`NUMBER` of frames that are saved at once")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Saving and verifying")
			report, err := bench.RunSave(command.Context(), target, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
