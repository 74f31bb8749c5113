package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/console"
)

func newSiteRebuildCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "rebuild SITE",
		Short: "Rebuild a cluster's only site from the bucket",
		Long: "Rebuild a cluster's only site from the bucket.\n\n" +
			"First start the site's meta and volume nodes, with the same configuration and\n" +
			"certificates, on empty or old data directories. The command fences the previous\n" +
			"machines, so that they can save nothing more even if they are still running, and\n" +
			"installs the namespace that the bucket has. Repeat it after an interruption.",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runAtSite(command, arguments[0], func(site config.Site, client siteClient) error { return rebuildSite(command, site, client) })
		},
	}
}

func rebuildSite(command *cobra.Command, site config.Site, client siteClient) error {
	progress := console.StartProgress(command, "Rebuilding "+site.Name+" from the bucket")
	defer progress.Stop()
	response, err := client.meta.RebuildSite(command.Context())
	if err == nil {
		err = waitForRecovery(command.Context(), client)
	}
	if err != nil {
		return err
	}
	progress.Stop()
	_, err = fmt.Fprintf(command.OutOrStdout(), "Site %s is rebuilt from a checkpoint of %s and %d records. Its volumes refill from the bucket in the background.\n",
		site.Name, config.Size(response.GetCheckpointBytes()), response.GetRecordCount())
	return err
}

func waitForRecovery(ctx context.Context, client siteClient) error {
	const recoveryTimeout = time.Minute
	for deadline := time.Now().Add(recoveryTimeout); ; {
		status, err := client.meta.GetLeaderStatus(ctx)
		if err != nil || status.GetReady() {
			return err
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the namespace is installed, but the site does not serve: %s", cmp.Or(status.GetArchive().GetProblem(), status.GetServingRefusal()))
		}
		if err := core.Sleep(ctx, joinPollInterval); err != nil {
			return err
		}
	}
}
