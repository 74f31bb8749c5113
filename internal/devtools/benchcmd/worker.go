package benchcmd

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchMergeCommand) }

func newBenchMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge DIR...",
		Short: "Combine the results of a workload that ran on many machines",
		Long: `Combine the results of a workload that ran on many machines.

Run the workload on each machine with the same options and --start, and its own --site
and --worker. Rates are totals over all machines. Then copy the --output directories to
one machine. A latency between two machines includes the difference of their clocks.`,
		Example: `  shotfs bench deliver --config shotfs.yaml --site lon=/studio --worker 0 --workers 50 --start 1799380000 --output results
  shotfs bench merge results`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			report, err := bench.MergeResults(paths)
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		},
	}
	console.AddJSONFlag(command)
	return command
}

// benchWorkerFlags make a workload run one machine's share and write a result for `bench merge`.
type benchWorkerFlags struct {
	index, count    uint16
	startSeconds    int64
	outputDirectory string
}

func addBenchWorkerFlags(command *cobra.Command) *benchWorkerFlags {
	f := &benchWorkerFlags{}
	command.Flags().Int64Var(&f.startSeconds, "start", 0, "run as one of many workers, which all start at these `SECONDS` since the epoch; see bench merge")
	command.Flags().Uint16Var(&f.index, "worker", 0, "this worker's `INDEX` within its site, from 0")
	command.Flags().Uint16Var(&f.count, "workers", 1, "`NUMBER` of this site's workers")
	command.Flags().StringVar(&f.outputDirectory, "output", "", "`DIR` for this worker's result")
	command.MarkFlagsRequiredTogether("start", "output")
	return f
}

func (f *benchWorkerFlags) isWorker() bool { return f.outputDirectory != "" }

// runWorker stores the result of workload under the name of command.
func (f *benchWorkerFlags) runWorker(command *cobra.Command, site string, workload func(bench.Worker) (result any, err error)) error {
	worker := bench.Worker{Site: site, Index: int(f.index), Count: int(f.count), StartTime: time.Unix(f.startSeconds, 0)}
	if worker.Index >= worker.Count {
		return core.Errorf(core.KindInvalid, "--worker is %d, expected less than --workers %d", worker.Index, worker.Count)
	}
	if delay := time.Since(worker.StartTime); delay > 0 {
		return core.Errorf(core.KindInvalid, "--start %d was %v ago", f.startSeconds, delay.Round(time.Second))
	}
	if err := os.MkdirAll(f.outputDirectory, 0o755); err != nil {
		return err
	}
	result, err := workload(worker)
	if err != nil {
		return err
	}
	return worker.WriteResult(f.outputDirectory, command.Name(), result)
}

// runWorkerOnTarget is runWorker on all sites of the configuration, of which only the one in --site has directories.
func (f *benchWorkerFlags) runWorkerOnTarget(command *cobra.Command, targetFlags *benchTargetFlags, workload func(bench.Target, bench.Worker) (any, error)) error {
	sites, err := parseSiteDirectories(targetFlags.siteDirectories)
	if err != nil {
		return err
	}
	if len(sites) != 1 {
		return core.Errorf(core.KindInvalid, "--site names %d sites, expected 1 with --start", len(sites))
	}
	cluster, err := console.LoadConfig(command)
	if err != nil {
		return err
	}
	site, err := cluster.FindSite(sites[0].Name)
	if err != nil {
		return err
	}
	target, err := bench.NewTarget(sites)
	if err != nil {
		return err
	}
	target.Sites = bench.ListSites(cluster, map[string][]string{site.Name: sites[0].Directories})
	return f.runWorker(command, site.Name, func(worker bench.Worker) (any, error) { return workload(target, worker) })
}

// runWorkerWithEndpoint is runWorkerOnTarget for a workload that also calls the cluster's nodes.
func (f *benchWorkerFlags) runWorkerWithEndpoint(command *cobra.Command, targetFlags *benchTargetFlags, workload func(bench.Target, *transport.Endpoint, bench.Worker) (any, error)) error {
	endpoint, err := console.OpenEndpoint(command, "")
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return f.runWorkerOnTarget(command, targetFlags, func(target bench.Target, worker bench.Worker) (any, error) { return workload(target, endpoint, worker) })
}
