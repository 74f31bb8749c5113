package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

type planReport struct {
	Scanned      fileUsage        `json:"scanned"` // The files that a changed rule's pattern matches.
	Affected     fileUsage        `json:"affected"`
	OwnerChanges uint64           `json:"owner_changes"`
	Locations    []locationChange `json:"locations"`
	Links        []linkTransfer   `json:"links"`
	Rules        []ruleChange     `json:"rules"`
	KeptAtSites  *keptCopies      `json:"kept_at_sites,omitempty"`
}

// keptCopies are the files that the rules place only in the bucket, and of which a site keeps a copy nevertheless.
type keptCopies struct {
	fileUsage
	Reason string `json:"reason"`
}

// newKeptCopies returns nil if survey has none.
func newKeptCopies(survey *pb.Survey) *keptCopies {
	if survey.GetArchiveBlocker() == "" {
		return nil
	}
	return &keptCopies{newFileUsage(survey.GetUnarchivable()), survey.GetArchiveBlocker()}
}

func (k *keptCopies) printText(output io.Writer) {
	if k != nil {
		fmt.Fprintf(output, "kept at a site:\t%s: %s\n", k.fileUsage, console.EscapeText(k.Reason))
	}
}

type ruleChange struct {
	Name    string     `json:"name"`
	Change  string     `json:"change"`            // "added", "changed" or "removed".
	Matched *fileUsage `json:"matched,omitempty"` // Nil for a removed rule.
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
	report := planReport{newFileUsage(survey.GetTotal()), newFileUsage(survey.GetMisaligned()), survey.GetOwnerChangeCount(), []locationChange{}, []linkTransfer{}, nil, newKeptCopies(survey)}
	report.Rules, err = listRuleChanges(command.Context(), client, source, survey)
	if err != nil {
		return err
	}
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
	return console.PrintReport(command, report, report.printText)
}

// listRuleChanges compares source, whose plan is survey, with the active policy.
func listRuleChanges(ctx context.Context, client siteClient, source []byte, survey *pb.Survey) ([]ruleChange, error) {
	state, err := client.meta.GetSiteState(ctx)
	if err != nil {
		return nil, err
	}
	active, activeErr := policy.Parse(state.GetPolicy().GetSource(), state.GetSites())
	candidate, candidateErr := policy.Parse(source, state.GetSites())
	if err := cmp.Or(activeErr, candidateErr); err != nil {
		return nil, err
	}
	hasRule := func(rules *policy.Policy, name string) bool {
		return slices.ContainsFunc(rules.Rules(), func(rule *policy.Rule) bool { return rule.Name == name })
	}
	changes, edited := []ruleChange{}, policy.Diff(active, candidate)
	for _, rule := range survey.GetRules() {
		change := ruleChange{rule.GetName(), "added", new(newFileUsage(rule.GetMatched()))}
		if hasRule(active, change.Name) {
			change.Change = "changed"
		}
		if hasRule(edited, change.Name) {
			changes = append(changes, change)
		}
	}
	for _, rule := range edited.Rules() {
		if !hasRule(candidate, rule.Name) {
			changes = append(changes, ruleChange{Name: rule.Name, Change: "removed"})
		}
	}
	return changes, nil
}

func (c ruleChange) describeMatches() string {
	switch {
	case c.Matched == nil:
		return ""
	case c.Matched.Files == 0:
		return "no file: a glob starts at the root of the file system, and a tree needs /**"
	}
	return c.Matched.String()
}

func (r planReport) printText(output io.Writer) {
	if len(r.Rules) > 0 {
		fmt.Fprintln(output, "RULE\tCHANGE\tMATCHES")
		for _, rule := range r.Rules {
			fmt.Fprintf(output, "%s\t%s\t%s\n", console.EscapeText(rule.Name), rule.Change, rule.describeMatches())
		}
		fmt.Fprintln(output)
	}
	fmt.Fprintf(output, "changed rules cover:\t%s\nto copy or drop:\t%s\ndirectories to change owner:\t%d\n", r.Scanned, r.Affected, r.OwnerChanges)
	r.KeptAtSites.printText(output)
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
