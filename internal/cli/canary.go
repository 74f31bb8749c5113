package cli

import (
	"sync"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/client"
	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor/canary"
)

func init() { registerCommand(newCanaryCommand) }

func newCanaryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "canary",
		Short: "Measure publish latency between sites continuously",
		Long: "Publish a small file in " + canary.Directory + " every " + canary.Interval.String() + " and time the arrival of the other sites' files.\n" +
			"Run one canary at each site, with a mount certificate. With the administrator's certificate, one process\n" +
			"acts for all sites, and its figures include its own distance from them. The status page shows the results.",
		Args: cobra.NoArgs,
	}
	console.AddConfigFlag(command)
	certificateName := command.Flags().String("name", "", "`NAME` of the certificate (default: the administrator's)")
	metricsAddress := command.Flags().String("metrics-address", "", "serve Prometheus metrics at `HOST:PORT`")
	command.RunE = func(command *cobra.Command, _ []string) error {
		endpoint, err := console.OpenEndpoint(command, *certificateName)
		if err != nil {
			return err
		}
		defer endpoint.Close()
		if err := startDaemon(command.Context(), *metricsAddress); err != nil {
			return err
		}
		var canaries sync.WaitGroup
		cluster, identity := endpoint.Config(), endpoint.Identity()
		for _, site := range cluster.Sites {
			if identity.Role == config.RoleAdmin || identity.Site == site.ID {
				options := client.Options{ConfigPath: cluster.Path, Certificate: identity.Name, Site: site.Name}
				canaries.Go(func() { canary.Run(command.Context(), options) })
			}
		}
		canaries.Wait()
		return nil
	}
	return command
}
