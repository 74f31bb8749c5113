package metaclient

import "github.com/tallowmere/shotfs/internal/core"

// GetClusterVersion returns the cluster version as of the latest barrier, or zero before the first. It makes no call.
func (c *Client) GetClusterVersion() core.ClusterVersion {
	return c.siteState.Load().GetClusterVersion()
}
