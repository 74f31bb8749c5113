package cli

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

type alignmentReport struct {
	Revision          uint64          `json:"revision"`
	Aligned           bool            `json:"aligned"`
	ResidencyEnforced bool            `json:"residency_enforced"`
	Total             fileUsage       `json:"total"`
	Misaligned        fileUsage       `json:"misaligned"`
	Unprotected       fileUsage       `json:"unprotected"`
	KeptAtSites       *keptCopies     `json:"kept_at_sites,omitempty"`
	OwnerChanges      uint64          `json:"owner_changes"`
	Rules             []ruleAlignment `json:"rules"`
	Sites             []siteAlignment `json:"sites"`
	MisalignedPaths   []string        `json:"misaligned_paths,omitempty"` // The first few.
}

type ruleAlignment struct {
	Name       string    `json:"name"`
	Matched    fileUsage `json:"matched"`
	Misaligned fileUsage `json:"misaligned"`
}

type siteAlignment struct {
	Site        string        `json:"site"`
	State       string        `json:"state"`
	QueuedFiles uint64        `json:"queued_files"`
	Residency   string        `json:"residency"`
	Unmet       []fileProblem `json:"unmet"`
	Pins        []pinReport   `json:"pins,omitempty"`
}

type pinReport struct {
	Path  string    `json:"path"`
	Until time.Time `json:"until"`
}

func runPolicyStatus(command *cobra.Command, client siteClient, root string) error {
	inode, err := client.resolveInode(command.Context(), root)
	if err != nil {
		return err
	}
	survey, err := runSurvey(command, client, &pb.SurveyRequest{Inode: inode})
	if err != nil {
		return err
	}
	status, err := client.placement.GetStatus(command.Context(), &pb.PlacementStatusRequest{AllSites: true})
	if err != nil {
		return err
	}
	report := alignmentReport{
		Revision: survey.GetPolicyRevision(), Aligned: len(survey.GetMisalignedPaths()) == 0, ResidencyEnforced: true,
		Total: newFileUsage(survey.GetTotal()), Misaligned: newFileUsage(survey.GetMisaligned()), Unprotected: newFileUsage(survey.GetUnprotected()),
		OwnerChanges: survey.GetOwnerChangeCount(), Rules: []ruleAlignment{}, KeptAtSites: newKeptCopies(survey),
	}
	for _, rule := range survey.GetRules() {
		report.Rules = append(report.Rules, ruleAlignment{rule.GetName(), newFileUsage(rule.GetMatched()), newFileUsage(rule.GetMisaligned())})
	}
	for _, path := range survey.GetMisalignedPaths() {
		report.MisalignedPaths = append(report.MisalignedPaths, string(path))
	}
	for _, site := range status.GetSites() {
		report.addSite(client.getLocationName(site.GetSite()), site)
	}
	slices.SortFunc(report.Sites, func(left, right siteAlignment) int { return cmp.Compare(left.Site, right.Site) })
	return console.PrintReport(command, report, report.printText)
}

func (r *alignmentReport) addSite(name string, status *pb.SitePlacementStatus) {
	site := siteAlignment{Site: name, State: "idle", QueuedFiles: status.GetQueuedFileCount(), Residency: "enforced", Unmet: convertFileProblems(status.GetProblems())}
	switch {
	case status.GetError() != "":
		site.State = "unreachable"
	case status.GetFull():
		site.State = "full"
	case status.GetScanning():
		site.State = "scanning"
	case site.QueuedFiles > 0:
		site.State = "working"
	}
	if status.GetResidencyRevision() < r.Revision {
		site.Residency, r.ResidencyEnforced = describeResidencyBlocker(status), false
	}
	for _, pin := range status.GetPins() {
		site.Pins = append(site.Pins, pinReport{string(pin.GetPath()), time.Unix(0, pin.GetEndTime())})
	}
	r.Sites = append(r.Sites, site)
}

func (r *alignmentReport) printText(output io.Writer) {
	fmt.Fprintf(output, "revision:\t%d\ntotal:\t%s\nmisaligned:\t%s\nunprotected:\t%s\nowner changes:\t%d\n", r.Revision, r.Total, r.Misaligned, r.Unprotected, r.OwnerChanges)
	r.KeptAtSites.printText(output)
	fmt.Fprintln(output, "\nRULE\tMATCHED\tMISALIGNED")
	for _, rule := range r.Rules {
		fmt.Fprintf(output, "%s\t%s\t%s\n", console.EscapeText(rule.Name), rule.Matched, rule.Misaligned)
	}
	fmt.Fprintln(output, "\nSITE\tSTATE\tQUEUED FILES\tRESIDENCY")
	for _, site := range r.Sites {
		fmt.Fprintf(output, "%s\t%s\t%d\t%s\n", site.Site, site.State, site.QueuedFiles, console.EscapeText(site.Residency))
	}
	for _, site := range r.Sites {
		for _, pin := range site.Pins {
			fmt.Fprintf(output, "pinned at %s until %s: %s\n", site.Site, pin.Until.Format(time.DateTime), console.EscapeText(pin.Path))
		}
		for _, problem := range site.Unmet {
			fmt.Fprintf(output, "unmet at %s: %s\n", site.Site, problem)
		}
	}
}
