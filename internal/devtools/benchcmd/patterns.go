package benchcmd

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
)

const patternsRoundTrip = 160 * time.Millisecond

func init() { workloadConstructors = append(workloadConstructors, newBenchPatternsCommand) }

func newBenchPatternsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "patterns",
		Short: "Time cold reads that are backward, strided, mapped, partial or concurrent",
		Long: `Save files at the first site of a dev cluster, then read and verify them at the second.
The temporary cluster has two sites, 160 ms apart at 1 Gbit/s. The command replaces the
cluster's policy. The workload "loop" saves a third more than the second site's cache holds.`,
		Example: `  shotfs bench patterns --work forward,backward
  shotfs bench patterns --work loop --cache-size 128MiB`,
		Args: cobra.NoArgs,
	}
	targetFlags := addBenchTargetFlags(command)
	targetFlags.setDefaultMountCount(command, bench.PatternsMountCount)
	targetFlags.cluster.Topology = devcluster.NewUniformTopology(patternsRoundTrip, "lon", "van")
	targetFlags.cluster.Configure = devcluster.RemoveBucket
	command.Flags().Var(&targetFlags.cluster.CacheSize, "cache-size", "cache of each mount and volume of the temporary cluster (default 2GiB)")
	names := command.Flags().StringSlice("work", bench.ListPatternsWorkloads(), "`NAMES` of the workloads to run")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runFigureWorkloads(command, targetFlags, bench.RunPatterns, *names)
	}
	return command
}
