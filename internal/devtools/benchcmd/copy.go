package benchcmd

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchCopyCommand) }

func newBenchCopyCommand() *cobra.Command {
	command := &cobra.Command{Use: "copy", Short: "Measure copies of a sequence inside the file system, and their removal", Args: cobra.NoArgs}
	options, targetFlags := bench.CopyOptions{FrameSize: 13_000_000}, addBenchTargetFlags(command)
	command.Flags().IntVar(&options.FrameCount, "frames", 240, "`NUMBER` of frames")
	command.Flags().Var(&options.FrameSize, "frame-size", "`SIZE` of each frame")
	command.Flags().StringSliceVar(&options.Tools, "tools", []string{"shotfs", "cp", "python", "rsync"}, "the `PROGRAMS` that copy")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.Binary, err = os.Executable()
		if err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Copying")
			report, err := bench.RunCopy(command.Context(), target, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return console.PrintReport(command, report, report.WriteText)
		})
	}
	return command
}
