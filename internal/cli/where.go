package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

func init() { registerCommand(newWhereCommand) }

func newWhereCommand() *cobra.Command {
	return newPathCommand("where PATH", "Show a file's version, owner and instances, and the rules behind them", runWhere)
}

func runWhere(command *cobra.Command, client siteClient, path string) error {
	inode, err := client.resolveInode(command.Context(), path)
	if err != nil {
		return err
	}
	located, err := client.placement.LocateFile(command.Context(), inode)
	if err != nil {
		return err
	}
	report := monitor.NewFileReport(client.cluster, path, located)
	return console.PrintReport(command, report, func(output io.Writer) {
		for _, field := range report.ListFields() {
			fmt.Fprintf(output, "%s\t%s\n", field.Label, console.EscapeText(field.Value))
		}
	})
}
