package benchcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

// The default cluster of the bytepath workload, whose links are never the limit.
const (
	bytePathMountCount  = 4
	bytePathVolumeCount = 20
	bytePathRoundTrip   = 2 * time.Millisecond
	bytePathBandwidth   = config.Rate(100e9 / 8)
	bytePathCacheSize   = config.Size(256 << 20)
)

func init() { workloadConstructors = append(workloadConstructors, newBenchBytePathCommand) }

func newBenchBytePathCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bytepath",
		Short: "Measure the rate and the cost of saved bytes, with slow volumes or overload",
		Long: `Save log-normal frames at the first site of a dev cluster, and verify them at the second.
Costs come from the kernel and the link emulator, so --binary compares builds under one load.
The temporary cluster has no bucket, and by default two sites of 20 volumes, 2 ms apart at
100 Gbit/s. It needs about 3 x --bytes under $TMPDIR, and the caches of its mounts.`,
		Example: `  TMPDIR=/dev/shm shotfs bench bytepath --fault slow
  TMPDIR=/dev/shm shotfs bench bytepath --rate 3GB/s --bytes 6GB --light-rate 4`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.NewBytePathOptions()
	targetFlags.setDefaultMountCount(command, bytePathMountCount)
	cluster, flags := &targetFlags.cluster, command.Flags()
	cluster.Configure, cluster.CacheSize = devcluster.RemoveBucket, bytePathCacheSize
	volumeCounts := flags.IntSlice("volumes", []int{bytePathVolumeCount}, "`NUMBER` of volumes per site, or one for each of the two")
	roundTrip := flags.Duration("round-trip", bytePathRoundTrip, "`DURATION` between the two sites")
	flags.Var(&cluster.CacheSize, "cache-size", "cache of each mount and volume of the temporary cluster")
	command.MarkFlagsMutuallyExclusive("volumes", "topology", "dir")
	command.MarkFlagsMutuallyExclusive("round-trip", "topology", "dir")
	flags.Var((*config.Duration)(&options.Duration), "duration", "start no frame after this time")
	flags.Var(&options.MaxBytes, "bytes", "start no frame once this many bytes are started")
	flags.Var(&options.FrameSize, "frame-size", "mean size of a frame")
	flags.Var(&options.CallSize, "call-size", "size of a write call; 0 for OpenEXR's calls, offset table and renames")
	flags.Var(&options.Rate, "rate", "offer this rate open-loop (default: closed-loop)")
	flags.IntVar(&options.WriterCount, "writers", 0, "`NUMBER` of frames in progress at most (default 32, or 1024 with --rate)")
	flags.StringVar(&options.Fault, "fault", "", "`FAULT` of some volumes at every site: slow, pause or kill")
	flags.Float64Var(&options.FaultShare, "fault-share", options.FaultShare, "`SHARE` of the volumes that have the fault")
	flags.Var((*config.Duration)(&options.FaultLead), "fault-lead", "time from the fault to the load")
	flags.Float64Var(&options.SlowFraction, "slow-fraction", options.SlowFraction, "`SHARE` of the time for which a slow volume runs")
	flags.Float64Var(&options.LightFramesPerSecond, "light-rate", 0, "`FRAMES` per second of two light writers: one on a mount of its own, one on a busy mount")
	flags.Var(&options.LightFrameSize, "light-size", "size of a light writer's frame")
	flags.Var((*config.Duration)(&options.QuietDuration), "quiet", "count costs for this time after the last close")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if cluster.Topology, err = newBytePathTopology(*volumeCounts, *roundTrip); err != nil {
			return err
		}
		if err := options.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Saving and verifying")
			report, err := bench.RunBytePath(command.Context(), target, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}

func newBytePathTopology(volumeCounts []int, roundTrip time.Duration) (devcluster.Topology, error) {
	if len(volumeCounts) == 0 || len(volumeCounts) > 2 {
		return devcluster.Topology{}, core.Errorf(core.KindInvalid, "--volumes is %v, expected one or two numbers", volumeCounts)
	}
	topology := devcluster.NewUniformTopology(roundTrip, "lon", "van")
	topology.Bandwidth, topology.VolumeCountsBySite = bytePathBandwidth, map[string]int{"lon": volumeCounts[0], "van": volumeCounts[len(volumeCounts)-1]}
	return topology.Normalize()
}
