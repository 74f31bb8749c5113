package benchcmd

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchVolumesCommand) }

func newBenchVolumesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "volumes",
		Short: "Measure the throughput of one site's volumes, and their rebalancing and repair",
		Long: `Save frames as fast as possible, and read and verify them on another mount. With --spare,
then add that volume, and time the repair after its loss. A dev cluster kills the spare
itself. On separate machines, give /volumes-*/** "durability: site", and kill the spare
when worker 0 asks for it; that worker needs the administrator's certificate.`,
		Args: cobra.NoArgs,
	}
	targetFlags, workerFlags, options := addBenchTargetFlags(command), addBenchWorkerFlags(command), bench.NewVolumesOptions()
	console.AddConfigFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.FrameCount, "frames", options.FrameCount, "`NUMBER` of frames per worker")
	flags.Var(&options.FrameSize, "frame-size", "size of a frame")
	flags.IntVar(&options.StreamCount, "streams", options.StreamCount, "`NUMBER` of frames that a worker saves or reads at once")
	flags.StringVar(&options.SpareVolume, "spare", "", "an empty `VOLUME` to add, and then to remove from the site")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return err
		}
		if workerFlags.isWorker() {
			return workerFlags.runWorkerWithEndpoint(command, targetFlags, func(target bench.Target, endpoint *transport.Endpoint, worker bench.Worker) (any, error) {
				return bench.RunVolumesWorker(command.Context(), target, endpoint, options, worker, func() error {
					_, err := fmt.Fprintf(command.ErrOrStderr(), "Kill %s now\n", options.SpareVolume)
					return err
				})
			})
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Loading the volumes")
			report, err := bench.RunVolumes(command.Context(), target, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
