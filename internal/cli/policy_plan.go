package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/placement"
	"github.com/tallowmere/shotfs/proto/pb"
)

type planReport struct {
	Scanned      fileUsage        `json:"scanned"` // The files that a changed rule's pattern matches.
	Affected     fileUsage        `json:"affected"`
	OwnerChanges uint64           `json:"owner_changes"`
	Locations    []locationChange `json:"locations"`
	Links        []linkTransfer   `json:"links"`
}

type locationChange struct {
	Location string    `json:"location"`
	Add      fileUsage `json:"add"`
	Drop     fileUsage `json:"drop"`
}

type linkTransfer struct {
	From string `json:"from"`
	To   string `json:"to"`
	fileUsage
	Seconds float64 `json:"seconds"` // A lower bound: the link is assumed to be otherwise idle.
}

func runPolicyPlan(command *cobra.Command, client siteClient) error {
	source, _, err := loadPolicyFile(command.Flags().Arg(0), client.cluster)
	if err != nil {
		return err
	}
	survey, err := runSurvey(command, client, &pb.SurveyRequest{Inode: uint64(core.RootInode), PolicySource: source})
	if err != nil {
		return err
	}
	report := planReport{newFileUsage(survey.GetTotal()), newFileUsage(survey.GetMisaligned()), survey.GetOwnerChangeCount(), []locationChange{}, []linkTransfer{}}
	for _, location := range slices.Sorted(maps.Keys(survey.GetLocations())) {
		usage := survey.GetLocations()[location]
		report.Locations = append(report.Locations, locationChange{client.getLocationName(location), newFileUsage(usage.GetToAdd()), newFileUsage(usage.GetToDrop())})
	}
	for _, link := range survey.GetLinks() {
		usage := newFileUsage(link.GetUsage())
		bandwidth := client.cluster.GetLink(core.Location(link.GetFrom()), core.Location(link.GetTo())).Bandwidth
		seconds := max(float64(usage.Bytes)/float64(bandwidth), float64(usage.Files)/placement.MaxChangeRate)
		report.Links = append(report.Links, linkTransfer{client.getLocationName(link.GetFrom()), client.getLocationName(link.GetTo()), usage, seconds})
	}
	slices.SortFunc(report.Links, func(left, right linkTransfer) int {
		return cmp.Or(cmp.Compare(left.From, right.From), cmp.Compare(left.To, right.To))
	})
	return printReport(command, report, report.printText)
}

func (r planReport) printText(output io.Writer) {
	fmt.Fprintf(output, "changed rules cover:\t%s\nto copy or drop:\t%s\ndirectories to change owner:\t%d\n", r.Scanned, r.Affected, r.OwnerChanges)
	if r.Affected.Files == 0 {
		return
	}
	fmt.Fprintln(output, "\nLOCATION\tADD\tDROP")
	for _, change := range r.Locations {
		fmt.Fprintf(output, "%s\t%s\t%s\n", change.Location, change.Add, change.Drop)
	}
	fmt.Fprintln(output, "\nLINK\tTRANSFER\tAT LEAST")
	for _, link := range r.Links {
		duration := time.Duration(link.Seconds * float64(time.Second))
		fmt.Fprintf(output, "%s -> %s\t%s\t%v\n", link.From, link.To, link.fileUsage, duration.Round(time.Second))
	}
}
