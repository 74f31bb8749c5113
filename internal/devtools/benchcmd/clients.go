package benchcmd

import (
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/bench"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { workloadConstructors = append(workloadConstructors, newBenchClientsCommand) }

func newBenchClientsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "clients",
		Short: "Look up and read assets from thousands of clients per site",
		Long: `Look up and read assets, with Zipf popularity, from thousands of clients per site.
Every mount is a client. The others run in this process, each with its own connections,
lease and cache. Run bench deliver at the same time to see the effect on the main job.`,
		Args: cobra.NoArgs,
	}
	targetFlags, workerFlags, options := addBenchTargetFlags(command), addBenchWorkerFlags(command), bench.NewClientsOptions()
	console.AddConfigFlag(command)
	flags := command.Flags()
	certificateName := flags.String("name", "", "`NAME` of the certificate of a worker's clients")
	command.MarkFlagsRequiredTogether("start", "name")
	flags.Var((*config.Duration)(&options.Duration), "duration", "length of the load")
	flags.IntVar(&options.ClientCount, "clients", options.ClientCount, "`NUMBER` of clients per site, mounts included")
	flags.Var((*config.Duration)(&options.Timeout), "timeout", "latency above which an operation is a miss")
	flags.IntVar(&options.ConnectConcurrency, "connect-concurrency", options.ConnectConcurrency, "`NUMBER` of clients that a worker starts at the same moment")
	flags.IntVar(&options.ThreadCount, "threads", options.ThreadCount, "`NUMBER` of threads per client")
	flags.IntVar(&options.AssetCount, "assets", options.AssetCount, "`NUMBER` of files per site")
	flags.Float64Var(&options.LookupsPerSecond, "lookup-rate", options.LookupsPerSecond, "`LOOKUPS` per second and client")
	flags.Float64Var(&options.ReadsPerSecond, "read-rate", options.ReadsPerSecond, "whole `FILES` read per second and client")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := options.Validate(); err != nil {
			return err
		}
		if workerFlags.isWorker() {
			options.OpenEndpoint = newEndpointOpener(command, *certificateName)
			return workerFlags.runWorkerOnTarget(command, targetFlags, func(target bench.Target, worker bench.Worker) (any, error) {
				index := slices.IndexFunc(target.Sites, func(site bench.Site) bool { return site.Name == worker.Site })
				return bench.RunClientsWorker(command.Context(), target.Sites[index], options, worker)
			})
		}
		return targetFlags.runOnTarget(command, func(target bench.Target) error {
			if target.DevCluster == nil {
				return core.Errorf(core.KindInvalid, "--site needs --start, --output and --name in this workload")
			}
			options.OpenEndpoint = target.DevCluster.OpenClientEndpoint
			report, err := bench.RunClients(command.Context(), target, options)
			if err != nil {
				return err
			}
			return printCheckedReport(command, report)
		})
	}
	return command
}

// newEndpointOpener returns a bench.ClientsOptions.OpenEndpoint that parses the configuration once.
func newEndpointOpener(command *cobra.Command, certificateName string) func(string) (*transport.Endpoint, error) {
	getConfig := sync.OnceValues(func() (*config.Cluster, error) { return console.LoadConfig(command) })
	return func(string) (*transport.Endpoint, error) {
		cluster, err := getConfig()
		if err != nil {
			return nil, err
		}
		return transport.NewEndpoint(config.NewStaticSource(cluster), certificateName)
	}
}
