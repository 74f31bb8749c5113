package benchcmd

import (
	"cmp"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchChurnCommand) }

func newBenchChurnCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "churn",
		Short: "Apply, change and withdraw a placement rule over many files, under load",
		Long: `Apply, change and withdraw a rule, while the deliver workload runs,
files under the rule are overwritten, and directories move in and out of it. The exit
code is 1 after a wrong read, a failed operation, a version in fewer than two failure
domains, or a file that stays misaligned. It replaces the policy, so it refuses a cluster
that has one. With --site, give the roots of the mounts and the administrator's --config.`,
		Args: cobra.NoArgs,
	}
	targetFlags, options := addBenchTargetFlags(command), bench.ChurnOptions{Load: bench.NewDeliverOptions()}
	options.Load.Duration = 20 * time.Second
	console.AddConfigFlag(command)
	flags := command.Flags()
	flags.IntVar(&options.FileCount, "files", 100_000, "`NUMBER` of files that the rule matches")
	flags.BoolVar(&options.KillNodes, "kill", false, "kill a meta leader and a volume in every round")
	flags.BoolVar(&options.BulkLoad, "bulk-load", false, "write the files directly into the stores of a new dev cluster, instead of saving each")
	frameSize := config.Size(options.Load.FrameSize)
	flags.Var(&frameSize, "frame-size", "size of a frame and of an overwritten file")
	addRoundFlags(command, &options.Load)
	command.RunE = func(command *cobra.Command, _ []string) error {
		options.Load.FrameSize = int64(frameSize)
		if err := options.Load.Validate(); err != nil {
			return err
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			configPath, err := console.GetConfigPath(command)
			if target.DevCluster != nil {
				configPath = target.DevCluster.ConfigPath()
			} else if err != nil {
				return err
			}
			progress := console.StartProgress(command, "Placing")
			options.ReportProgress = progress.SetCompleted
			options.ReportPhase = func(phase bench.ChurnPhaseReport, err error) {
				fmt.Fprintf(command.ErrOrStderr(), "%s: aligned after %.0f s, publish p50 %.0f ms, p99 %.0f ms (%.0f ms between kills), errors: %v\n",
					phase.Name, phase.AlignmentSeconds, phase.Publish.P50Milliseconds, phase.Publish.P99Milliseconds, phase.SteadyPublish.P99Milliseconds, cmp.Or[any](err, "none"))
			}
			report, err := bench.RunChurn(command.Context(), target, configPath, options)
			progress.Stop()
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}
