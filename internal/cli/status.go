package cli

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
)

func init() { registerCommand(newStatusCommand) }

type clusterStatusReport struct {
	*monitor.Status
	Alignment *monitor.Alignment      `json:"alignment"`
	Usage     *monitor.NamespaceUsage `json:"usage"`
}

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show sites, nodes, links, replication lag, capacity and unprotected bytes",
		Long:  "Show sites, nodes, links, replication lag, capacity and unprotected bytes. The exit code is 1 if no node answers.",
		Args:  cobra.NoArgs,
	}
	console.AddConfigFlag(command)
	console.AddJSONFlag(command)
	check := command.Flags().Bool("check", false, "exit with 1 if there is any problem")
	command.RunE = func(command *cobra.Command, _ []string) error {
		endpoint, err := console.OpenEndpoint(command, "")
		if err != nil {
			return err
		}
		defer endpoint.Close()
		var report clusterStatusReport
		var group sync.WaitGroup
		group.Go(func() { report.Alignment = monitor.CollectAlignment(command.Context(), endpoint) })
		report.Status = monitor.CollectStatus(command.Context(), endpoint)
		report.Usage = monitor.CollectUsage(command.Context(), endpoint, report.Views)
		group.Wait()
		report.AddAlignmentProblems(report.Alignment)
		hasAnswer := slices.ContainsFunc(report.Nodes, func(node monitor.NodeStatus) bool { return node.State != monitor.StateUnreachable })
		return console.PrintCheckReport(command, report, !hasAnswer || *check && len(report.Problems) > 0, report.printText)
	}
	return command
}

func (r clusterStatusReport) printText(output io.Writer) {
	fmt.Fprintln(output, "NODE\tSTATE\tSTORED\tRAFT ROLE OR ERROR")
	for _, node := range r.Nodes {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\n", node.Name, node.State, node.Stored, node.RaftRole+console.EscapeText(node.Error))
	}
	fmt.Fprintln(output, "\nFROM\tTO\tSTATE\tROUND TRIP\tLAG (RECORDS)\tSENT\tRECEIVED")
	for _, link := range r.Links {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			link.From, link.To, link.State, link.FormatRoundTrip(), link.LagRecordCount, link.Sent, link.Received)
	}
	fmt.Fprintln(output, "\nSITE\tSTATE\tCLIENTS\tSTORED\tCACHED\tAVAILABLE\tCAPACITY\tFILES TO PLACE\tUNSTABLE RECORDS\tFULL IN")
	for _, site := range r.Sites {
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n",
			site.Name, site.State, site.ClientCount, site.Stored, site.Cached, site.Available, site.Capacity, site.QueuedFileCount, site.UnstableRecordCount, site.FormatTimeUntilFull())
	}
	if r.Usage != nil {
		fmt.Fprintf(output, "\n%s\n", r.Usage)
	}
	if alignment := r.Alignment; alignment == nil {
		fmt.Fprintln(output, "\nUnprotected: unknown until a survey of the namespace completes.")
	} else {
		fmt.Fprintf(output, "\nFiles: %d (%s). Not yet aligned: %d (%s). Unprotected: %d (%s). Surveyed at %s.\n",
			alignment.Total.FileCount, alignment.Total.Size, alignment.Misaligned.FileCount, alignment.Misaligned.Size,
			alignment.Unprotected.FileCount, alignment.Unprotected.Size, alignment.SurveyTime.Format(time.DateTime))
		if len(alignment.MissingSites) > 0 {
			fmt.Fprintf(output, "These are the figures of %s, without the latest changes of %s.\n", alignment.Site, strings.Join(alignment.MissingSites, ", "))
		}
	}
	fmt.Fprintln(output, r.DescribeClusterVersion())
	for _, failures := range r.FailedSaves {
		fmt.Fprintln(output, console.EscapeText(fmt.Sprintf("Failed saves on %s at %s: %d. The latest is %s: %s",
			failures.Host, failures.Site, failures.Count, failures.LatestPath, failures.LatestError)))
	}
	for _, problem := range r.Problems {
		fmt.Fprintln(output, "Problem:", console.EscapeText(problem))
	}
	if len(r.Problems) == 0 {
		fmt.Fprintln(output, "No problems.")
	}
}
