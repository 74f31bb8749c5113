package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

const joinPollInterval = 200 * time.Millisecond

func init() { registerCommand(newSiteCommand) }

func newSiteCommand() *cobra.Command {
	command := console.NewGroupCommand("site", "Add, rebuild or retire a site, or let it save offline", newSiteAddCommand(), newSiteOfflineCommand(), newSiteRebuildCommand(), newSiteRetireCommand())
	console.AddConfigFlag(command)
	return command
}

// runAtSite calls run with an administrator's client of the named site.
func runAtSite(command *cobra.Command, name string, run func(config.Site, siteClient) error) error {
	endpoint, err := console.OpenEndpoint(command, "")
	if err != nil {
		return err
	}
	defer endpoint.Close()
	site, err := endpoint.Config().FindSite(name)
	if err != nil {
		return err
	}
	client := newSiteClient(endpoint, site.ID)
	defer client.meta.Close()
	return run(site, client)
}

func newSiteAddCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "add SITE",
		Short: "Make a new site a member, and wait until it has copied the namespace",
		Long: "Make a new site a member, and wait until it has copied the namespace.\n\n" +
			"First add the site, with `joined: true` and an ID above all others, to the\n" +
			"configuration on every machine, and start its nodes with empty data directories.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAtSite(command, arguments[0], func(site config.Site, client siteClient) error { return addSite(command, site, client) })
		},
	}
}

func addSite(command *cobra.Command, site config.Site, client siteClient) error {
	ctx := command.Context()
	if !site.Joined {
		return core.Errorf(core.KindInvalid, "site %s lacks `joined: true` in %s, so it is a founding site", site.Name, client.cluster.Path)
	}
	// A member that never starts would hold back garbage collection at every site.
	if _, err := client.meta.GetLeaderStatus(ctx); err != nil {
		return fmt.Errorf("start the meta nodes of site %s first: %w", site.Name, err)
	}
	progress := console.StartProgress(command, "Copying the namespace to "+site.Name)
	defer progress.Stop()
	err := runAtRootOwner(command, func(member siteClient) error {
		request := &pb.AddSite{Site: uint32(site.ID), Name: site.Name}
		_, err := member.meta.Mutate(ctx, &pb.Mutation{Operation: &pb.Mutation_AddSite{AddSite: request}})
		return err
	})
	for ; err == nil; err = core.Sleep(ctx, joinPollInterval) {
		status, err := client.meta.GetLeaderStatus(ctx)
		if err != nil {
			return err
		}
		if status.GetReady() {
			progress.Stop()
			_, err = fmt.Fprintf(command.OutOrStdout(), "Site %s has joined the cluster.\n", site.Name)
			return err
		}
	}
	return err
}

func newSiteRetireCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "retire SITE --heir SITE",
		Short: "Remove a lost site for good, and hand its directories to another",
		Long: "Remove a lost site for good, and hand its directories to another.\n\n" +
			"This cannot be undone: the site can return only as a new, empty site. Every\n" +
			"remaining site must be reachable. If several sites are lost, run the command for\n" +
			"each with --force, and then repeat those that failed.",
		Args: cobra.ExactArgs(1),
	}
	heirName := console.AddRequiredFlag(command, "heir", "the `SITE` that takes over the directories")
	force := command.Flags().Bool("force", false, "retire the site even if it is reachable, or another site is not")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runAtSite(command, *heirName, func(heir config.Site, client siteClient) error {
			site, err := client.cluster.FindSite(arguments[0])
			if err == nil && !*force {
				err = checkSiteIsUnreachable(command.Context(), client, site)
			} else if err == nil {
				err = checkNoSoleInstances(command, client, site)
			}
			if err != nil {
				return err
			}
			request := &pb.RetireSite{Site: uint32(site.ID), Heir: uint32(heir.ID), RequireUnreachable: !*force}
			if _, err := client.meta.Mutate(command.Context(), &pb.Mutation{Operation: &pb.Mutation_RetireSite{RetireSite: request}}); err != nil {
				return err
			}
			_, err = fmt.Fprintf(command.OutOrStdout(), "Site %s is retired.\n", site.Name)
			return err
		})
	}
	return command
}

// checkSiteIsUnreachable refuses at once what the leader would first wait core.OutageTimeout to decide.
func checkSiteIsUnreachable(ctx context.Context, client siteClient, site config.Site) error {
	status, err := client.meta.GetLeaderStatus(ctx)
	for _, peer := range status.GetPeers() {
		if core.SiteID(peer.GetSite()) == site.ID && peer.GetReachable() {
			return core.Errorf(core.KindNotPermitted, "site %s answered within the last few seconds; pass --force to retire it anyway", site.Name)
		}
	}
	return err
}
