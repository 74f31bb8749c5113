package benchcmd

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchColdCommand) }

func newBenchColdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "cold",
		Short: "Read a shot that only distant sites hold, in order, on one thread",
		Long: `On a dev cluster, place a shot at the sites farthest from the reader, then read and
verify it. With --site, save it at the first site and read it at the last, under the
cluster's own rules; --save-only and --read-only split that between two machines.`,
		Args: cobra.NoArgs,
	}
	targetFlags, shot := addBenchTargetFlags(command), bench.NewColdShot()
	flags := command.Flags()
	flags.IntVar(&shot.FrameCount, "frames", shot.FrameCount, "`NUMBER` of frames")
	flags.Var(&shot.FrameSize, "frame-size", "size of a frame")
	flags.Var(&shot.Bandwidth, "bandwidth", "bandwidth of one link, for comparison")
	holderCount := flags.Int("holders", 1, "`NUMBER` of sites of the dev cluster that hold the shot")
	flags.StringVar(&shot.Directory, "shot", shot.Directory, "with --site: `NAME` of the shot's directory")
	isSaveOnly, isReadOnly := flags.Bool("save-only", false, "with --site: do not read"), flags.Bool("read-only", false, "with --site: do not save")
	command.MarkFlagsMutuallyExclusive("holders", "site")
	command.MarkFlagsMutuallyExclusive("save-only", "read-only", "dir", "topology")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := shot.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) (err error) {
			if target.DevCluster == nil && !*isReadOnly {
				if err := shot.SaveFrames(command.Context(), target); err != nil || *isSaveOnly {
					return err
				}
			}
			var report bench.ColdReport
			progress := console.StartProgress(command, "Delivering")
			if target.DevCluster == nil {
				report, err = shot.ReadFrames(command.Context(), target)
			} else {
				report, err = bench.RunCold(command.Context(), target, shot, *holderCount)
			}
			progress.Stop()
			if err != nil {
				return err
			}
			return console.PrintReport(command, report, report.WriteText)
		})
	}
	return command
}
