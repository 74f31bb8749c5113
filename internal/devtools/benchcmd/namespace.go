package benchcmd

import (
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchNamespaceCommand) }

func newBenchNamespaceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "namespace",
		Short: "Load a studio's namespace, and measure the main job, restarts and joins on it",
		Long: `Load a tree of realistic paths into every meta node of a new dev cluster, and run the
deliver workload during each phase. The files' chunks are absent. The nodes share the loaded
tables through hard links; a joining replica needs space for one more copy, and a site for three.`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.NamespaceOptions{Load: bench.NewDeliverOptions()}
	command.Flags().Uint64Var(&options.FileCount, "files", 3_000_000, "`NUMBER` of files to load")
	command.Flags().Uint64Var(&options.ChunkCount, "chunks", 1, "`NUMBER` of chunks of each file")
	command.Flags().Float64Var(&options.CommitsPerSecond, "commit-rate", 6667, "`COMMITS` per second in the phase commits, half of which replace a loaded file")
	command.Flags().Var((*config.Duration)(&options.KeepVersions), "keep-versions", "keep_versions of every file; the phase commits then reports how late expiry is")
	command.Flags().Var(&options.MemoryLimit, "memory-limit", "memory_limit of every meta node")
	// --evict makes a miss of the block cache read the disk. It is off because the page cache does serve a namespace that fits
	// in memory. Turn it on, with $TMPDIR on a disk, to model a larger one. See journal/namespace-scale.md.
	command.Flags().BoolVar(&options.EvictsTables, "evict", false, "keep the loaded tables out of the kernel's page cache")
	command.Flags().StringSliceVar(&options.Phases, "phases", []string{"steady", "survey", "restart"}, "`LIST` of "+strings.Join(bench.ListNamespacePhases(), ", "))
	addRoundFlags(command, &options.Load)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Load.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			progress := console.StartProgress(command, "Measuring")
			options.ReportProgress = progress.SetCompleted
			report, err := bench.RunNamespace(command.Context(), target, options)
			progress.Stop()
			if report == nil {
				return err
			}
			return errors.Join(err, printCheckedReport(command, report))
		})
	}
	return command
}

// addRoundFlags adds the flags of a workload that repeats rounds of the main job.
func addRoundFlags(command *cobra.Command, load *bench.DeliverOptions) {
	// The kernel locks a directory during a rename, so through one mount publishes queue behind each other.
	mounts := command.Flags().Lookup("mounts")
	mounts.DefValue = "4"
	cobra.CheckErr(mounts.Value.Set(mounts.DefValue))
	command.Flags().Var((*config.Duration)(&load.Duration), "round", "length of one round of load")
	command.Flags().Float64Var(&load.FramesPerMinute, "rate", load.FramesPerMinute, "`FRAMES` per minute")
}
