package pki

import (
	"fmt"

	"github.com/tallowmere/shotfs/internal/core"
)

// initialVersionFormat is an organizational unit of the authority's subject. The authority's certificate records
// the version because it is created once with the cluster, is on every node, and cannot be edited.
const initialVersionFormat = "cluster version %d"

// GetInitialClusterVersion returns the cluster version at which the cluster was created.
func (c *Credentials) GetInitialClusterVersion() core.ClusterVersion {
	for _, unit := range c.authority.Subject.OrganizationalUnit {
		var version core.ClusterVersion
		if _, err := fmt.Sscanf(unit, initialVersionFormat, &version); err == nil {
			return version
		}
	}
	return core.ClusterVersion2
}
