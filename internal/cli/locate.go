package cli

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/inputlist"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newLocateCommand) }

type localityReport struct {
	fileUsage
	Sites      []siteLocality      `json:"sites"` // The fastest first.
	Unresolved []inputlist.Problem `json:"unresolved"`
}

type siteLocality struct {
	Name             string   `json:"name"`
	MissingBytes     *uint64  `json:"missing_bytes"`     // Null if the site did not answer.
	EstimatedSeconds *float64 `json:"estimated_seconds"` // Null if there is a problem.
	Problem          string   `json:"problem,omitempty"`
}

func newLocateCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "locate PATH... | --files-from FILE", Short: "Show what each site lacks of a job's inputs, and the time to fetch it",
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := processInputList(command, &pb.InputRequest{}, "")
			if err != nil {
				return err
			}
			report := newLocalityReport(result)
			return console.PrintCheckReport(command, report, len(report.Unresolved) > 0, report.printText)
		},
	}
	acceptInputList(command)
	console.AddJSONFlag(command)
	return command
}

func newLocalityReport(result inputlist.Result) localityReport {
	report := localityReport{Unresolved: result.Unresolved}
	for _, locality := range result.GetSites() {
		site := siteLocality{Name: locality.GetName(), EstimatedSeconds: locality.EstimatedSeconds, Problem: locality.GetError()}
		if site.Problem == "" {
			site.MissingBytes = new(locality.GetMissingBytes())
		}
		if locality.GetForbiddenBytes() > 0 {
			site.Problem = "a residency rule excludes the site from some of the files"
		} else if byteCount := locality.GetBytesByHolders()[0]; byteCount > 0 {
			site.Problem = fmt.Sprintf("the site reaches no holder of %s", config.Size(byteCount))
		}
		if locality.GetTotal().GetFileCount() > report.Files {
			report.fileUsage = newFileUsage(locality.GetTotal())
		}
		report.Sites = append(report.Sites, site)
	}
	slices.SortStableFunc(report.Sites, func(a, b siteLocality) int {
		return cmp.Compare(*cmp.Or(a.EstimatedSeconds, new(math.Inf(1))), *cmp.Or(b.EstimatedSeconds, new(math.Inf(1))))
	})
	return report
}

func (r localityReport) printText(output io.Writer) {
	printUnresolvedPaths(output, r.Unresolved)
	fmt.Fprintf(output, "%s\nSITE\tMISSING\tFETCH TIME\n", r.fileUsage)
	for _, site := range r.Sites {
		missing, estimate := "unknown", console.EscapeText(site.Problem)
		if site.MissingBytes != nil {
			missing = config.Size(*site.MissingBytes).String()
		}
		if site.EstimatedSeconds != nil {
			estimate = fmt.Sprintf("%.1f s", *site.EstimatedSeconds)
		}
		fmt.Fprintf(output, "%s\t%s\t%s\n", site.Name, missing, estimate)
	}
}
