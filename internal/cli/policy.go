package cli

import (
	"cmp"
	"fmt"
	"io"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newPolicyCommand) }

func newPolicyCommand() *cobra.Command {
	group := console.NewGroupCommand("policy", "Manage the placement rules",
		&cobra.Command{Use: "check FILE", Short: "Validate a policy against the configuration", Args: cobra.ExactArgs(1), RunE: runPolicyCheck},
		newPolicySubcommand("plan FILE", "Preview the files, bytes and time per link that a policy needs", cobra.ExactArgs(1), runPolicyPlan),
		newPolicySubcommand("apply FILE", "Replace the active policy", cobra.ExactArgs(1), runPolicyApply),
		newPolicySubcommand("show", "Print the active policy", cobra.NoArgs, runPolicyShow),
		makePathOptional(newPathCommand("status [PATH]", "Show how far a tree's files are aligned with each rule", runPolicyStatus)),
	)
	console.AddConfigFlag(group)
	console.AddJSONFlag(group)
	return group
}

func newPolicySubcommand(usage, description string, arguments cobra.PositionalArgs, run func(*cobra.Command, siteClient) error) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: description, Args: arguments,
		RunE: func(command *cobra.Command, _ []string) error {
			return runAtRootOwner(command, func(client siteClient) error { return run(command, client) })
		},
	}
}

// loadPolicyFile reads a policy and validates it against the sites and bucket of cluster.
func loadPolicyFile(path string, cluster *config.Cluster) (source []byte, ruleNames []string, err error) {
	source, err = config.ReadFile(path, core.MaxPolicySize)
	if err != nil {
		return nil, nil, err
	}
	var sites []*pb.SiteInfo
	for _, site := range cluster.Sites {
		sites = append(sites, &pb.SiteInfo{Id: uint32(site.ID), Name: site.Name})
	}
	candidate, err := policy.ParseCandidate(source, sites, cluster.Bucket != nil)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	ruleNames = []string{}
	for _, rule := range candidate.Rules() {
		ruleNames = append(ruleNames, rule.Name)
	}
	return source, ruleNames, nil
}

type policyReport struct {
	Revision uint64   `json:"revision,omitempty"`
	Rules    []string `json:"rules"`
}

func runPolicyCheck(command *cobra.Command, arguments []string) error {
	cluster, err := console.LoadConfig(command)
	if err != nil {
		return err
	}
	_, ruleNames, err := loadPolicyFile(arguments[0], cluster)
	if err != nil {
		return err
	}
	return console.PrintReport(command, policyReport{Rules: ruleNames}, func(output io.Writer) {
		fmt.Fprintln(output, "valid:", english.Plural(len(ruleNames), "rule", ""))
	})
}

func runPolicyApply(command *cobra.Command, client siteClient) error {
	source, ruleNames, err := loadPolicyFile(command.Flags().Arg(0), client.cluster)
	if err != nil {
		return err
	}
	return client.runWithLease(command.Context(), func(lease *metaclient.Lease) error {
		result, err := lease.Mutate(command.Context(), &pb.Mutation{Durable: true, Operation: &pb.Mutation_ApplyPolicy{ApplyPolicy: &pb.ApplyPolicy{Source: source}}})
		if err != nil {
			return err
		}
		return console.PrintReport(command, policyReport{result.GetPolicyRevision(), ruleNames}, func(output io.Writer) {
			fmt.Fprintf(output, "applied revision %d: %s\n", result.GetPolicyRevision(), english.Plural(len(ruleNames), "rule", ""))
		})
	})
}

func runPolicyShow(command *cobra.Command, client siteClient) error {
	state, err := client.meta.GetSiteState(command.Context())
	if err != nil {
		return err
	}
	report := struct {
		Revision uint64 `json:"revision"`
		Source   string `json:"source"`
	}{state.GetPolicy().GetRevision(), cmp.Or(string(state.GetPolicy().GetSource()), "rules: []\n")}
	if console.IsJSONRequested(command) {
		return console.PrintReport(command, report, nil)
	}
	// The source is printed unchanged, so that it can be edited and applied. YAML forbids control characters.
	_, err = io.WriteString(command.OutOrStdout(), report.Source)
	return err
}
