//go:build !nodevtools

package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devcluster"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { registerCommand(newDevCommand) }

const devDirectoryUsage = "the dev cluster's `DIRECTORY`"

func newDevCommand() *cobra.Command {
	return console.NewGroupCommand("dev", "Run a cluster on this machine and inject faults",
		newDevUpCommand(),
		newDevClusterCommand("down", "Unmount and stop everything; keep the data", (*devcluster.Cluster).Down),
		newDevStatusCommand(),
		newDevTargetCommand("kill", "Send SIGKILL to a node, a mount, the bucket or a whole site", (*devcluster.Cluster).Kill),
		newDevStartCommand(),
		newDevTargetCommand("pause", "Suspend a node, a mount, the bucket or a whole site", (*devcluster.Cluster).Pause),
		newDevSlowCommand(),
		newDevTargetCommand("resume", "Continue what was paused or slowed", (*devcluster.Cluster).Resume),
		newDevPartitionCommand(),
		newDevClusterCommand("heal", "End every partition", (*devcluster.Cluster).Heal),
		newDevServeCommand(),
	)
}

// bindDevCluster adds --dir to command and makes it call run with the existing cluster there.
func bindDevCluster(command *cobra.Command, run func(cluster *devcluster.Cluster, arguments []string) error) *cobra.Command {
	directory := console.AddRequiredFlag(command, "dir", devDirectoryUsage)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		cluster, err := devcluster.Open(devcluster.Options{Directory: *directory, Detached: true})
		if err != nil {
			return err
		}
		return run(cluster, arguments)
	}
	return command
}

func newDevClusterCommand(name, description string, run func(*devcluster.Cluster, context.Context) error) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	return bindDevCluster(command, func(cluster *devcluster.Cluster, _ []string) error { return run(cluster, command.Context()) })
}

func newDevTargetCommand(name, description string, run func(*devcluster.Cluster, context.Context, string) error) *cobra.Command {
	command := &cobra.Command{Use: name + " TARGET", Short: description, Args: cobra.ExactArgs(1)}
	return bindDevCluster(command, func(cluster *devcluster.Cluster, arguments []string) error {
		return run(cluster, command.Context(), arguments[0])
	})
}

func newDevStartCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "start TARGET [-- META_FLAG...]",
		Short:   "Start a node, a mount, the bucket or a whole site",
		Example: "  shotfs dev start --dir DIR lon -- --restored",
		Args: func(command *cobra.Command, arguments []string) error {
			if count := command.ArgsLenAtDash(); count >= 0 {
				arguments = arguments[:count]
			}
			return cobra.ExactArgs(1)(command, arguments)
		},
	}
	return bindDevCluster(command, func(cluster *devcluster.Cluster, arguments []string) error {
		return cluster.StartWithMetaFlags(command.Context(), arguments[0], arguments[1:]...)
	})
}

func newDevSlowCommand() *cobra.Command {
	var fraction float64
	command := newDevTargetCommand("slow", "Let a node, a mount, the bucket or a whole site run for a share of the time",
		func(cluster *devcluster.Cluster, ctx context.Context, target string) error {
			return cluster.Slow(ctx, target, fraction)
		})
	command.Flags().Float64Var(&fraction, "fraction", 0.05, "`SHARE` of the time, in intervals of 20 ms")
	return command
}

func newDevPartitionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "partition SITE [OTHER_SITE]",
		Short: "Cut a site off from everything, or from one site or the bucket",
		Args:  cobra.RangeArgs(1, 2),
	}
	oneWay := command.Flags().Bool("one-way", false, "drop only what SITE sends")
	return bindDevCluster(command, func(cluster *devcluster.Cluster, arguments []string) error {
		arguments = append(arguments, devcluster.Others)
		if *oneWay {
			return cluster.PartitionOneWay(command.Context(), arguments[0], arguments[1])
		}
		return cluster.Partition(command.Context(), arguments[0], arguments[1])
	})
}

func newDevServeCommand() *cobra.Command {
	command := &cobra.Command{Use: "serve emulator|bucket|slow:NAME", Hidden: true, Args: cobra.ExactArgs(1)}
	return bindDevCluster(command, func(cluster *devcluster.Cluster, arguments []string) error {
		configureDaemonLogging()
		return cluster.RunService(command.Context(), arguments[0])
	})
}

func newDevStatusCommand() *cobra.Command {
	command := &cobra.Command{Use: "status", Short: "List processes, link counters and partitions", Args: cobra.NoArgs}
	console.AddJSONFlag(command)
	return bindDevCluster(command, func(cluster *devcluster.Cluster, _ []string) error {
		status, err := cluster.GetStatus(command.Context())
		if err != nil {
			return err
		}
		return console.PrintReport(command, status, func(output io.Writer) { printDevStatus(output, status) })
	})
}

func printDevStatus(output io.Writer, status devcluster.Status) {
	fmt.Fprintln(output, "NAME\tSITE\tROLE\tSTATE\tPID\tADDRESS")
	for _, node := range status.Nodes {
		state := string(node.State)
		if node.SlowFraction > 0 {
			state = fmt.Sprintf("slow (%v)", node.SlowFraction)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%d\t%s\n", node.Name, node.Site, node.Role, state, node.PID, node.Address+console.EscapeText(node.MountPoint))
	}
	if len(status.Links) > 0 {
		fmt.Fprintln(output, "\nFROM\tTO\tBYTES")
	}
	for _, link := range status.Links {
		fmt.Fprintf(output, "%s\t%s\t%s\n", link.From, link.To, config.Size(link.Bytes))
	}
	for _, partition := range status.Partitions {
		fmt.Fprintf(output, "Partition: traffic from %s to %s is dropped\n", partition.From, partition.To)
	}
	if status.StatusPage != "" {
		fmt.Fprintln(output, "\nStatus page:", status.StatusPage)
	}
}
