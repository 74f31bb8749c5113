//go:build !nodevtools

package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func newDevUpCommand() *cobra.Command {
	command := &cobra.Command{Use: "up", Short: "Create or resume a cluster, and return once it is ready", Args: cobra.NoArgs}
	directory := console.AddRequiredFlag(command, "dir", devDirectoryUsage)
	topologyPath := command.Flags().String("topology", "", "sites and links, as a YAML `FILE` (default: three sites)")
	mountCount := command.Flags().Uint16("mounts", 1, "`NUMBER` of mounts per site")
	console.AddJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options := devcluster.Options{Directory: *directory, Detached: true, Monitor: true}
		if command.Flags().Changed("mounts") {
			options.MountCount = cmp.Or(int(*mountCount), devcluster.NoMounts)
		}
		if *topologyPath != "" {
			options.Topology, err = devcluster.LoadTopology(*topologyPath)
			if err != nil {
				return err
			}
		}
		return runDevUp(command, options)
	}
	return command
}

func runDevUp(command *cobra.Command, options devcluster.Options) error {
	progress := console.StartProgress(command, "Starting the cluster")
	cluster, err := devcluster.Up(command.Context(), options)
	progress.Stop()
	if err != nil {
		return err
	}
	status, err := cluster.GetStatus(command.Context())
	if err != nil {
		return err
	}
	return console.PrintReport(command, status, func(output io.Writer) {
		fmt.Fprintf(output, "The cluster is ready: %d processes.\n", len(status.Nodes))
		for _, process := range status.Nodes {
			if process.MountPoint != "" && process.State == devcluster.StateRunning {
				fmt.Fprintf(output, "Mount at %s:\t%s\n", process.Site, console.EscapeText(process.MountPoint))
			}
		}
		fmt.Fprintf(output, "Configuration:\t%s\n", console.EscapeText(cluster.ConfigPath()))
		fmt.Fprintf(output, "Status page:\t%s\n", status.StatusPage)
	})
}
