//go:build !nodevtools

package cli

import (
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/devtools/demo"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func init() { registerCommand(newDemoCommand) }

func newDemoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "demo",
		Short: "Deliver and re-render a shot across a temporary three-site cluster",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			printer := &demoPrinter{command: command}
			err := demo.Run(command.Context(), printer)
			printer.stopProgress()
			if err != nil {
				return err
			}
			return console.PrintReport(command, printer.report, func(output io.Writer) {
				fmt.Fprintln(output, "\nEvery frame matched its checksum at every site. The cluster is stopped and removed.")
				fmt.Fprintln(output, "For a cluster that stays: shotfs dev up --dir DIRECTORY")
			})
		},
	}
	console.AddJSONFlag(command)
	return command
}

// demoPrinter is the demo.Observer that prints each result as it arrives, or collects them for --json.
type demoPrinter struct {
	command  *cobra.Command
	progress *console.Progress
	report   struct {
		demo.ClusterReport
		Deliveries []demo.DeliveryReport `json:"deliveries"`
	}
}

func (p *demoPrinter) stopProgress() {
	if p.progress != nil {
		p.progress.Stop()
	}
}

func (p *demoPrinter) printf(format string, arguments ...any) {
	p.stopProgress()
	if !console.IsJSONRequested(p.command) {
		fmt.Fprintf(p.command.OutOrStdout(), format, arguments...)
	}
}

func (p *demoPrinter) StartStep(description string) func(completed, total int) {
	p.stopProgress()
	p.progress = console.StartProgress(p.command, description)
	return func(completed, total int) {
		p.progress.SetCompleted(int64(completed), int64(total), fmt.Sprintf("%d/%d frames", completed, total))
	}
}

func (p *demoPrinter) ReportCluster(report demo.ClusterReport) {
	p.report.ClusterReport = report
	p.printf("Started %s and an S3 bucket behind emulated WAN links: %d processes in %.1f s.\n",
		strings.Join(report.Sites, ", "), report.ProcessCount, report.StartSeconds)
	if report.MountError == "" {
		p.printf("Every read and write below goes through a FUSE mount.\n")
	} else {
		p.printf("Using the Go client, because FUSE cannot be mounted here: %s\n", console.EscapeText(report.MountError))
	}
}

func (p *demoPrinter) ReportDelivery(report demo.DeliveryReport) {
	p.report.Deliveries = append(p.report.Deliveries, report)
	action := "rendered"
	if report.Version > 1 {
		action = "re-rendered"
	}
	p.printf("\n%s %s %d frames (%s), safe from the loss of any site after %.2f s, then published manifest version %d.\n",
		report.Site, action, report.RenderedFrameCount, config.Size(report.RenderedBytes), report.SaveSeconds, report.Version)
	for _, reader := range report.Readers {
		p.printf("  %s (round trip %3.0f ms): manifest read after %3.0f ms, all %d frames verified after %.2f s\n",
			reader.Site, 1000*reader.RoundTripSeconds, 1000*reader.PublishSeconds, reader.VerifiedFrameCount, reader.DeliverySeconds)
	}
}
