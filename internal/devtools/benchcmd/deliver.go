package benchcmd

import (
	"cmp"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

// deliverMountCount stands for a farm: the kernel lets each mount create one file at a time in a directory.
const deliverMountCount = 12

func newBenchDeliverCommand(watchPath bench.WatchFunc) *cobra.Command {
	command := &cobra.Command{
		Use:   "deliver",
		Short: "Render, publish and read shots across sites, and verify every byte",
		Long: `Render frames at a fixed rate, 75% of them into one directory of the first site,
while every site publishes manifests and all others read them and the frames that
they name. Delivered shots are re-rendered and delivered again. The exit code is 1
after a stale, torn or dangling read, or an operation that failed or timed out.

Mixes:
  farm    The default with --start. Log-normal frames of 13 MB, written as by OpenEXR.
          Many machines render each shot, and sites may differ in their --workers.
  studio  The default otherwise. Frames of 250 KB, with logs and many ways to publish.
  plain   Frames of 100 KB that are overwritten in place.`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.NewDeliverOptions()
	workerFlags := addBenchWorkerFlags(command)
	console.AddConfigFlag(command)
	flags := command.Flags()
	targetFlags.setDefaultMountCount(command, deliverMountCount)
	flags.Var((*config.Duration)(&options.Duration), "duration", "length of the load")
	flags.Float64Var(&options.FramesPerMinute, "rate", options.FramesPerMinute, "`FRAMES` per minute")
	flags.StringVar(&options.Mix, "mix", "", "`MIX` of operations: farm, studio or plain")
	var frameSize config.Size
	flags.Var(&frameSize, "frame-size", "mean size of a frame (default: that of the mix)")
	flags.IntVar(&options.ShotFrameCount, "shot-frames", options.ShotFrameCount, "`FRAMES` per shot")
	flags.Float64Var(&options.PublishesPerSecond, "publish-rate", options.PublishesPerSecond, "`MANIFESTS` per second")
	flags.Float64Var(&options.LookupsPerSecond, "lookup-rate", options.LookupsPerSecond, "background `LOOKUPS` per second")
	flags.Var((*config.Duration)(&options.Timeout), "timeout", "count an operation as a miss after this time")
	flags.IntVar(&options.Farm.ReadPeriod, "read-period", options.Farm.ReadPeriod, "in the farm mix, deliver one of this `NUMBER` of shots")
	// --read-everywhere times a shot at the slowest site. It is off because the main job reads a shot at one site, and each
	// further one repeats its bytes. Turn it on to measure a place_on rule. See journal/shot-delivery.md.
	flags.BoolVar(&options.Farm.ReadsEverywhere, "read-everywhere", false, "in the farm mix, deliver a shot to every other site instead of one")
	flags.Var((*config.Duration)(&options.Farm.RerenderDelay), "rerender-after", "in the farm mix, re-render every second delivered shot after this time; 0s for never")
	// --rerender-all makes half of all saves replace a frame. It is off because the main job re-renders only delivered shots.
	// Turn it on to measure expiry. See journal/background-rates.md.
	flags.BoolVar(&options.Farm.RerendersAll, "rerender-all", false, "in the farm mix, also re-render the shots that are not delivered")
	flags.IntVar(&options.Farm.AuditPeriod, "verify-period", options.Farm.AuditPeriod, "in the farm mix, finally verify one of this `NUMBER` of shots")
	flags.IntVar(&options.PresyncSiteCount, "presync", 0, "saturate the first site's links to its `NUMBER` farthest sites with a pre-sync")
	flags.StringVar(&options.Kill, "kill", "", "kill this `NODE` halfway: leader, follower or volume")
	flags.StringVar(&options.Pause, "pause", "", "pause this `NODE` from halfway until the load has ended")
	flags.StringVar(&options.FaultSite, "fault-site", "", "`SITE` of the killed or paused node (default: the first)")
	command.MarkFlagsMutuallyExclusive("kill", "pause")
	watch := flags.Bool("watch", false, "also measure when the change feed reports each manifest at the site that owns it")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if workerFlags.isWorker() {
			options.Mix = cmp.Or(options.Mix, bench.MixFarm)
		}
		options.Mix = cmp.Or(options.Mix, bench.MixStudio)
		options.FrameSize = cmp.Or(map[string]int64{bench.MixStudio: bench.StudioFrameSize, bench.MixFarm: bench.MeanFrameSize}[options.Mix], options.FrameSize)
		if flags.Changed("frame-size") {
			options.FrameSize = int64(frameSize)
		}
		if *watch {
			options.Watch = watchPath
		}
		if err := options.Validate(); err != nil {
			return err
		}
		if workerFlags.isWorker() {
			return workerFlags.runWorkerOnTarget(command, targetFlags, func(target bench.Target, worker bench.Worker) (any, error) {
				return bench.RunDeliverWorker(command.Context(), target, options, worker)
			})
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Delivering")
			options.ReportProgress = progress.SetCompleted
			report, err := bench.RunDeliver(command.Context(), target, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
