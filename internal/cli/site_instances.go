package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/proto/pb"
)

// checkNoSoleInstances fails if a volume of site answers and site has the only instance of a file that should have two.
func checkNoSoleInstances(command *cobra.Command, client siteClient, site config.Site) error {
	endpoint, err := console.OpenEndpoint(command, "")
	if err != nil {
		return err
	}
	defer endpoint.Close()
	if !slices.ContainsFunc(monitor.ProbeNodes(command.Context(), endpoint, site), func(probe monitor.Probe) bool { return probe.Volume != nil }) {
		return nil
	}
	survey, err := runSurvey(command, client, &pb.SurveyRequest{Inode: uint64(core.RootInode), WithDeleted: true})
	if sole := newFileUsage(survey.GetLocations()[uint32(site.ID)].GetSole()); sole.Files > 0 {
		return core.Errorf(core.KindNotPermitted,
			"site %s has the only instance of %s; run `shotfs wait` until they have another, or stop its volumes to retire it and lose them", site.Name, sole)
	}
	return err
}
