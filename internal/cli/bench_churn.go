package cli

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/bench"
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchChurnCommand) }

func newBenchChurnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "churn",
		Short: "Apply, change and withdraw a placement rule over many files, under load",
		Long: `Apply, change and withdraw a rule on a dev cluster, while the deliver workload runs,
files under the rule are overwritten, and directories move in and out of it. The exit
code is 1 after a wrong read, a failed operation, a version in fewer than two failure
domains, or a file that stays misaligned.`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.ChurnOptions{Load: bench.NewDeliverOptions()}
	options.Load.Duration = 20 * time.Second
	flags := command.Flags()
	flags.IntVar(&options.FileCount, "files", 100_000, "`NUMBER` of files that the rule matches")
	flags.BoolVar(&options.KillNodes, "kill", false, "kill a meta leader and a volume in every round")
	flags.Var((*config.Duration)(&options.Load.Duration), "round", "length of one round of load")
	flags.Float64Var(&options.Load.FramesPerMinute, "rate", options.Load.FramesPerMinute, "`FRAMES` per minute")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Load.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnDevCluster(command, func(cluster *devcluster.Cluster) error {
			progress := startProgress(command, "Placing")
			options.ReportProgress = progress.update
			report, err := bench.RunChurn(command.Context(), cluster, options)
			progress.stop()
			if err != nil {
				return err
			}
			return errors.Join(printReport(command, report, report.WriteText), report.CheckResults())
		})
	}
	return command
}
