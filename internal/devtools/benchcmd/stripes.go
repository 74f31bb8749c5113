package benchcmd

import (
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchStripesCommand) }

func newBenchStripesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "stripes",
		Short: "Measure the stored bytes, closes and reads of one site's frames",
		Long: `At the first site, save frames at a fixed rate, then read random tiles of 64 KiB, then whole
frames, and verify every byte. Give the site one mount per phase, so that reads find no cache.
To measure a fault, run --phases save, and inject it before or during the other phases.`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.NewStripesOptions()
	console.AddConfigFlag(command)
	flags := command.Flags()
	flags.StringVar(&options.Shot.Directory, "shot", options.Shot.Directory, "`NAME` of the frames' directory")
	flags.IntVar(&options.Shot.FrameCount, "frames", options.Shot.FrameCount, "`NUMBER` of frames")
	flags.Var(&options.Shot.FrameSize, "frame-size", "mean size of a frame")
	flags.Float64Var(&options.FramesPerSecond, "frame-rate", options.FramesPerSecond, "`FRAMES` per second, which sets the duration of every phase")
	flags.Float64Var(&options.TilesPerSecond, "tile-rate", options.TilesPerSecond, "`TILES` per second")
	flags.StringSliceVar(&options.Phases, "phases", options.Phases, "run only these `PHASES`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			openAdminEndpoint := func() (*transport.Endpoint, error) { return console.OpenEndpoint(command, "") }
			if target.DevCluster != nil {
				openAdminEndpoint = target.DevCluster.OpenAdminEndpoint
			}
			endpoint, err := openAdminEndpoint()
			if err != nil {
				return err
			}
			defer endpoint.Close()
			report, err := bench.RunStripes(command.Context(), target, endpoint, options)
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
