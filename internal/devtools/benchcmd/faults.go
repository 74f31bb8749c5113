package benchcmd

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/devtools/history/faultrun"
	"github.com/tallowmere/shotfs/internal/devtools/history/workload"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

const snapshotsFlagUsage = "also create, read and delete snapshots of the whole run"

const loadFlagUsage = "`FACTOR` on each mount's rate of operations"

func init() { workloadConstructors = append(workloadConstructors, newBenchFaultsCommand) }

func newBenchFaultsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "faults",
		Short: "Check every promise on a loaded cluster while nodes, links and sites fail",
		Long: `Start a dev cluster, record what clients send and receive through its mounts during a
seeded schedule of faults, and check the record. The exit code is 1 if a promise was
broken or the cluster did not recover. The subcommands do the same on separate machines,
with faults that you inject.

Kinds of fault: ` + strings.Join(faultrun.ListKinds(), ", "),
		Args: cobra.NoArgs,
	}
	command.AddCommand(newFaultsSoakCommand(), newFaultsRecordCommand(), newFaultsAuditCommand(), newFaultsCheckCommand())
	options := faultrun.Options{Cluster: devcluster.Options{Topology: devcluster.NewThreeSiteTopology()}}
	flags := command.Flags()
	flags.IntVar(&options.FaultCount, "faults", 50, "`NUMBER` of faults")
	flags.StringSliceVar(&options.Kinds, "kinds", nil, "inject only these `KINDS` of fault")
	flags.Uint64Var(&options.Seed, "seed", 1, "`NUMBER` that determines the schedule")
	// --quota checks limits and refusals. It is off because its 30 saves a second per mount take processors from the
	// other checks. Turn it on after a change to totals, commits or failed saves. See journal/quotas.md.
	flags.BoolVar(&options.HasQuota, "quota", false, "also save into directories that are at their quotas")
	// --snapshots checks each snapshot as a causal cut. It is off because snapshots keep the versions whose deletion a plain
	// run races with reads. Turn it on after a change to snapshots, replication or expiry. See journal/snapshots.md.
	flags.BoolVar(&options.HasSnapshots, "snapshots", false, snapshotsFlagUsage)
	// --archive checks files that only the bucket holds. It is off because an outage of the bucket then permits errors that a
	// plain run forbids. Turn it on after a change to placement, deletion or the bucket's client. See journal/archive.md.
	flags.BoolVar(&options.HasArchive, "archive", false, "declare the bucket multi_site, and leave some frames only there")
	// --slow-volumes checks the paths around lagging volumes. It is off because a run that is also short of CPU then exceeds the
	// promised times. Turn it on, on an idle machine, after a change to saves, reads or repair. See journal/bugs/slow_volume_in_fault_runs.md.
	flags.BoolVar(&options.HasSlowVolumes, "slow-volumes", false, "let one volume of each site run for only a twentieth of the time")
	// --upgrade-from checks the promises during the migration to placement groups. It is off because it needs a build of the
	// earlier release. Turn it on before a release, and after a change to that migration. See journal/placement-groups.md.
	flags.StringVar(&options.OldBinary, "upgrade-from", "", "create the cluster with this earlier release's `FILE`, and begin while the volumes migrate its frames")
	oldFrameCount := flags.Uint16("old-frames", 100, "with --upgrade-from, the `NUMBER` of frames of 4 MiB that it saves through each mount")
	runInDirectory := addFaultRunFlags(command, &options, "three sites", 2, 1)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if options.OldBinary != "" {
			options.OldFrameCount = int(*oldFrameCount)
		}
		return runInDirectory(&options, func() error { return runFaults(command, options) })
	}
	return command
}

type validator interface{ Validate() error }

// addFaultRunFlags adds the flags of the cluster and its clients. The returned function completes
// options from them, validates completed, and calls run. It removes a temporary directory unless run fails.
func addFaultRunFlags(command *cobra.Command, options *faultrun.Options, defaultTopology string, defaultMountCount uint16, defaultLoad float64) func(validator, func() error) error {
	flags := command.Flags()
	topologyPath := flags.String("topology", "", "topology `FILE` (default: "+defaultTopology+")")
	mountCount := flags.Uint16("mounts", defaultMountCount, "`NUMBER` of mounts per site; with 4 or more they also read from each other")
	flags.Float64Var(&options.Load, "load", defaultLoad, loadFlagUsage)
	flags.StringVar(&options.Cluster.Directory, "output", "", "keep the cluster, its logs and the histories in `DIR` (default: keep them only after a failure)")
	console.AddJSONFlag(command)
	return func(completed validator, run func() error) (err error) {
		options.Cluster.MountCount = int(*mountCount)
		options.Cluster.Binary, err = os.Executable()
		if err == nil && *topologyPath != "" {
			options.Cluster.Topology, err = devcluster.LoadTopology(*topologyPath)
		}
		if err == nil {
			err = completed.Validate()
		}
		if err != nil {
			return err
		}
		if options.Cluster.Directory != "" {
			return run()
		}
		options.Cluster.Directory, err = os.MkdirTemp("", "shotfs-faults-")
		if err != nil {
			return err
		}
		err = run()
		if err != nil && command.Context().Err() == nil {
			return fmt.Errorf("%w\nthe logs and histories are in %s", err, options.Cluster.Directory)
		}
		return errors.Join(err, os.RemoveAll(options.Cluster.Directory))
	}
}

func runFaults(command *cobra.Command, options faultrun.Options) error {
	progress := console.StartProgress(command, "Injecting faults")
	options.ReportProgress = progress.SetCompleted
	report, err := faultrun.Run(command.Context(), options)
	progress.Stop()
	if report == nil {
		return err
	}
	return errors.Join(err, printCheckedReport(command, report))
}

// newFaultsWorkerCommand returns a command that calls run for each mount point, concurrently.
func newFaultsWorkerCommand(name, description string, run func(context.Context, workload.Options) error) *cobra.Command {
	command := &cobra.Command{Use: name + " MOUNT_POINT...", Short: description, Args: cobra.MinimumNArgs(1)}
	site := console.AddRequiredFlag(command, "site", "the `SITE` of the mounts")
	outputDirectory := console.AddRequiredFlag(command, "output", "`DIR` for the history files")
	workerIndex := command.Flags().Uint16("worker", 0, "this machine's unique `INDEX`, from 0")
	startSeconds := command.Flags().Int64("start", 0, "the run's start in `SECONDS` since the epoch, the same on every machine (required)")
	cobra.CheckErr(command.MarkFlagRequired("start"))
	command.RunE = func(command *cobra.Command, mountPoints []string) error {
		var group errgroup.Group
		for index, mountPoint := range mountPoints {
			group.Go(func() error {
				return run(command.Context(), workload.Options{
					Site: strings.ToLower(*site), Directory: mountPoint, Index: int(*workerIndex)*len(mountPoints) + index, ClientCount: len(mountPoints),
					StartTime: time.Unix(*startSeconds, 0), OutputDirectory: *outputDirectory,
				})
			})
		}
		return group.Wait()
	}
	return command
}

func newFaultsRecordCommand() *cobra.Command {
	var workerCount, burstRate, oldFrameCount uint16
	var load float64
	var hasQuota, hasSnapshots bool
	var duration time.Duration
	var turnover workload.Turnover
	command := newFaultsWorkerCommand("record", "Run the workload on this machine's mounts, and record it", func(ctx context.Context, options workload.Options) error {
		options.Load, options.ClientCount = load, options.ClientCount*int(max(workerCount, 1))
		options.BurstRate, options.HasQuota, options.HasSnapshots = int(burstRate), hasQuota, hasSnapshots
		options.OldFrameCount = int(oldFrameCount)
		if options.Turnover = turnover; turnover.Rate < 0 || turnover.Rate > 0 && turnover.SlotCount < 1 {
			return core.Errorf(core.KindInvalid, "--turnover-rate is %d and --turnover-slots is %d, expected both to be positive", turnover.Rate, turnover.SlotCount)
		}
		if duration > 0 {
			var cancel context.CancelFunc
			ctx, cancel = context.WithDeadline(ctx, options.StartTime.Add(duration))
			defer cancel()
		}
		return workload.Record(ctx, options)
	})
	command.Long = command.Short + `.

Each mount is one client, with the index WORKER * (number of mount points) + position.
Give every worker the same number of mount points. First apply this policy:

` + workload.Policy
	command.Flags().Uint16Var(&workerCount, "workers", 1, "`NUMBER` of machines that record")
	command.Flags().Float64Var(&load, "load", 1, loadFlagUsage)
	// newBenchFaultsCommand says when to turn on these two.
	command.Flags().BoolVar(&hasQuota, "quota", false, "also save into each worker's directory \"limited\", once it has a quota of "+config.Size(workload.ByteLimit).String())
	command.Flags().BoolVar(&hasSnapshots, "snapshots", false, snapshotsFlagUsage)
	command.Flags().Uint16Var(&burstRate, "burst-rate", 0, "also save this many new `FRAMES` of 8 KiB a minute on each mount")
	command.Flags().Uint16Var(&oldFrameCount, "old-frames", 0, "also read this `NUMBER` of frames that each worker saved before an upgrade")
	command.Flags().IntVar(&turnover.Rate, "turnover-rate", 0, "also replace this many `FRAMES` a minute on each mount, as a soak does")
	command.Flags().IntVar(&turnover.SlotCount, "turnover-slots", 1000, "`NUMBER` of those frames that each mount has at a time")
	command.Flags().Float64Var(&turnover.StripedShare, "striped-share", 0.01, "`FRACTION` of those frames that has 256 KiB instead of 2 KiB")
	command.Flags().Var((*config.Duration)(&duration), "duration", "stop this long after the start (default: at SIGTERM or SIGINT)")
	return command
}

func newFaultsAuditCommand() *cobra.Command {
	return newFaultsWorkerCommand("audit", "Record a read of every file, at one mount per site, once all recording and faults have ended", workload.Audit)
}

func newFaultsCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check DIR...",
		Short: "Merge the history files below directories, and check every promise",
		Long: `Merge the history files below directories, and check every promise.

The intervals file has one JSON object per fault. Its end is when the recovery ended:

  {"kind": "cut", "start": "2027-01-08T04:10:00Z", "end": "2027-01-08T04:10:30Z", "locations": ["van"]}

"locations" lists the sites, or "bucket", that were down, cut off or without a quorum;
"clients" lists the indexes of mounts that were. Add "partition": true if the site was
only cut off, "loses_state": true if it was destroyed or restored, and "retires": true if
it was retired. A fault that lists nothing, such as the loss of one node, permits
no error and no delay. For a meta leader, "electing_site" extends that site's bounds of P5
by 4 s. With "retires", "heir" names the site that inherited. A cut ends once the site has caught up.
"offline" is the time at which "site offline" returned; that fault ends with the mode.
"offline_request" is when that command was started. For a volume, "volume_site" says that
the site may have lost pinned files from its cache.`,
		Args: cobra.MinimumNArgs(1),
	}
	intervalsPath := command.Flags().String("intervals", os.DevNull, "`FILE` with the intervals of the faults")
	uncertainty := command.Flags().Duration("clock-uncertainty", 0, "the largest difference between any two machines' clocks (required)")
	cobra.CheckErr(command.MarkFlagRequired("clock-uncertainty"))
	command.RunE = func(command *cobra.Command, directories []string) error {
		if *uncertainty < 0 {
			return core.Errorf(core.KindInvalid, "--clock-uncertainty is %v, expected at least 0", *uncertainty)
		}
		histories, historyErr := history.ReadDirectories(directories...)
		faults, err := history.ReadFaults(*intervalsPath)
		err = errors.Join(historyErr, err)
		if err != nil {
			return core.Errorf(core.KindInvalid, "%w", err)
		}
		report := history.Check(histories, faults, *uncertainty)
		return printCheckedReport(command, report)
	}
	return command
}
