package cli

import (
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/internal/tools/monitor/page"
)

func init() { registerCommand(newMonitorCommand) }

func newMonitorCommand() *cobra.Command {
	command := &cobra.Command{Use: "monitor", Short: "Serve the read-only status page and cluster-wide metrics", Args: cobra.NoArgs}
	console.AddConfigFlag(command)
	address := command.Flags().String("listen", "127.0.0.1:7400", "`HOST:PORT` of the page, which has no authentication")
	command.RunE = func(command *cobra.Command, _ []string) error {
		ctx := command.Context()
		endpoint, err := console.OpenEndpoint(command, "")
		if err != nil {
			return err
		}
		defer endpoint.Close()
		configureDaemonLogging()
		statusPage := page.New(ctx, endpoint)
		if err := prometheus.Register(statusPage); err != nil {
			return err
		}
		if err := monitor.StartHTTPServer(ctx, *address, statusPage.NewHandler()); err != nil {
			return err
		}
		slog.Info("serving the status page", "url", "http://"+*address+"/")
		statusPage.Run(ctx)
		return nil
	}
	return command
}
