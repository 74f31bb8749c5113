package benchcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchTexturesCommand) }

func newBenchTexturesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "textures",
		Short: "Read one cold texture set with thousands of readers, and count the WAN bytes",
		Long: `On a dev cluster, save a texture set at one end of the longest link, and read and
verify it at the other. On separate machines, give the set's directory "durability: site",
save it with --save-only, and then run workers at another site. They need the
administrator's certificate to read the counters of the links.`,
		Args: cobra.NoArgs,
	}
	targetFlags, workerFlags, options := addBenchTargetFlags(command), addBenchWorkerFlags(command), bench.NewTexturesOptions()
	console.AddConfigFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.TextureCount, "textures", options.TextureCount, "`NUMBER` of textures")
	flags.Var(&options.TextureSize, "texture-size", "size of a texture")
	flags.IntVar(&options.ReaderCount, "readers", options.ReaderCount, "`NUMBER` of readers, spread over all mounts of the site")
	flags.IntVar(&options.TilesPerReader, "tiles", 0, "`NUMBER` of random tiles of 64 KiB per reader (default: the whole set, in order)")
	flags.Var(&options.LANBandwidth, "lan-bandwidth", "bandwidth of one machine, for comparison")
	flags.StringVar(&options.Directory, "set", options.Directory, "with --site: `NAME` of the set's directory")
	isSaveOnly := flags.Bool("save-only", false, "with --site: save the set and do not read it")
	var killDelay config.Duration
	flags.Var(&killDelay, "kill-volume-after", "on a dev cluster: kill a volume of the reading site this long after the start")
	command.MarkFlagsMutuallyExclusive("save-only", "start", "kill-volume-after")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(int(workerFlags.count)); err != nil {
			return err
		}
		if workerFlags.isWorker() {
			return workerFlags.runWorkerWithEndpoint(command, targetFlags, func(target bench.Target, endpoint *transport.Endpoint, worker bench.Worker) (any, error) {
				return bench.RunTexturesWorker(command.Context(), target, endpoint, options, worker)
			})
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			if *isSaveOnly {
				return options.SaveTextures(command.Context(), target)
			}
			progress := console.StartProgress(command, "Saving and reading the textures")
			report, err := bench.RunTextures(command.Context(), target, options, time.Duration(killDelay))
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
