package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

func init() { registerCommand(newTopCommand) }

func newTopCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "top",
		Short: "Show current operations, bytes and WAN traffic by user, machine and directory",
		Long:  "Show current operations, bytes and WAN traffic by user, machine and directory. The exit code is 1 if no site answers.",
		Args:  cobra.NoArgs,
	}
	console.AddConfigFlag(command)
	console.AddJSONFlag(command)
	depth := command.Flags().Uint32("depth", 0, "count each directory under its ancestor at this `DEPTH`, such as 2 for /shows/NAME")
	limit := command.Flags().Uint16("limit", monitor.DefaultLoadLimit, "show this `COUNT` of users, of machines and of directories")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *limit == 0 {
			return core.Errorf(core.KindInvalid, "--limit is 0, expected at least 1")
		}
		endpoint, err := console.OpenEndpoint(command, "")
		if err != nil {
			return err
		}
		defer endpoint.Close()
		sites := endpoint.Config().Sites
		report := monitor.CollectLoad(command.Context(), endpoint, sites, *depth, int(*limit))
		return console.PrintCheckReport(command, report, len(report.MissingSites) == len(sites), func(output io.Writer) { printLoad(output, report) })
	}
	return command
}

func printLoad(output io.Writer, report *monitor.Load) {
	total := monitor.LoadGroup{Kind: "total", Sources: []monitor.NamedLoad{{Name: "all clients", Amount: report.Total}}}
	for _, group := range append(report.ListGroups(), total) {
		fmt.Fprintln(output, strings.ToUpper(group.Kind+"\t"+strings.Join(monitor.LoadHeadings, "\t")))
		for _, source := range group.Sources {
			fmt.Fprintf(output, "%s\t%s\n", console.EscapeText(source.GetLabel()), strings.Join(source.FormatRates(), "\t"))
		}
		fmt.Fprintln(output)
	}
	if len(report.MissingSites) > 0 {
		fmt.Fprintf(output, "Without %s, where no leader answers.\n", strings.Join(report.MissingSites, ", "))
	}
}
