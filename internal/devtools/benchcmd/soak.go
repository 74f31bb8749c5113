package benchcmd

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/devtools/history/faultrun"
)

func newFaultsSoakCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "soak",
		Short: "Save and delete at a constant rate on nearly full disks, through long faults",
		Long: `Save and delete frames at a constant rate on disks that are 80% full, through the loss
of a volume, a rolling restart of all nodes, and the cut of a site for a third of the
duration. Versions are retained for a third of the cut. The mixed workload of
"bench faults" runs too, and every promise is checked.

The report has the rate and the latencies of each third, and memory and disk over time.
The volumes' capacity follows from the flags, and is printed first.`,
		Args: cobra.NoArgs,
	}
	options := faultrun.SoakOptions{Duration: 30 * time.Minute}
	options.Cluster.Topology = devcluster.NewThreeSiteTopology()
	options.Cluster.Topology.VolumeCount = 10
	flags := command.Flags()
	flags.Var((*config.Duration)(&options.Duration), "duration", "length of the measurement")
	flags.IntVar(&options.Rate, "rate", 40000, "`FRAMES` a minute, of all mounts together")
	flags.Float64Var(&options.StripedShare, "striped-share", 0.01, "`FRACTION` of the frames that has 256 KiB instead of 2 KiB")
	runInDirectory := addFaultRunFlags(command, &options.Options, "three sites with ten volumes each", 4, 0.1)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runInDirectory(&options, func() error {
			fmt.Fprintf(command.ErrOrStderr(), "Each site has a capacity of %v.\n%s\n", options.GetSiteCapacity(), faultrun.SampleHeader)
			options.ReportSample = func(sample faultrun.Sample) { fmt.Fprintln(command.ErrOrStderr(), sample) }
			options.ReportProgress = func(_, _ int64, detail string) { fmt.Fprintln(command.ErrOrStderr(), "Ended:", detail) }
			report, err := faultrun.RunSoak(command.Context(), options)
			if report == nil {
				return err
			}
			return errors.Join(err, printCheckedReport(command, report))
		})
	}
	return command
}
