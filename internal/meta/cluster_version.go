package meta

import "github.com/tallowmere/shotfs/internal/core"

// getClusterVersion returns the cluster version that this replica has applied, which is a lower bound of the site's.
func (s *server) getClusterVersion() core.ClusterVersion {
	return s.state.siteState.Load().GetClusterVersion()
}
