package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/proto/pb"
)

const offlineRisk = "Saves in the site's own directories succeed once two of its machines have them.\n" +
	"RISK: if the site is destroyed, retired or restored before the mode ends, those saves are lost.\n" +
	"The mode ends by itself once the links have returned and every save has its second copy.\n" +
	"That can take hours, and `shotfs status` shows what is left. Until then, neither this site\n" +
	"nor the others can change each other's directories."

func newSiteOfflineCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "offline SITE",
		Short: "Let a cut-off site save without a copy at another site",
		Long:  "Let a cut-off site save without a copy at another site. Run it at that site, during the cut.\n\n" + offlineRisk,
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAtSite(command, arguments[0], func(site config.Site, client siteClient) error {
				mutation := &pb.Mutation{Operation: &pb.Mutation_BeginOfflineMode{BeginOfflineMode: &pb.BeginOfflineMode{}}}
				if _, err := client.meta.Mutate(command.Context(), mutation); err != nil {
					return err
				}
				_, err := fmt.Fprintf(command.OutOrStdout(), "Site %s is in offline mode.\n%s\n", site.Name, offlineRisk)
				return err
			})
		},
	}
}
