package monitor

import (
	"fmt"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
)

// addClusterVersion requires s.Nodes. A node that is older than the cluster is a problem, because the others refuse it.
func (s *Status) addClusterVersion(probes Probes) {
	var version core.ClusterVersion
	for _, probe := range probes {
		version = max(version, probe.Meta.GetSiteState().GetClusterVersion())
	}
	s.ClusterVersion = newFigure(version, version != 0)
	targetVersion := version
	for _, node := range s.Nodes {
		targetVersion = max(targetVersion, node.MaxClusterVersion)
	}
	for _, node := range s.Nodes {
		switch {
		case node.State == StateRemoved:
		case node.MaxClusterVersion != 0 && node.MaxClusterVersion < version:
			s.addProblemf("%s supports only cluster version %d, so the other nodes refuse it: upgrade shotfs on it", node.Name, node.MaxClusterVersion)
		case version != 0 && max(version, node.MaxClusterVersion) < targetVersion:
			s.UpgradeBlockers = append(s.UpgradeBlockers, node.Name)
		}
	}
}

// DescribeClusterVersion returns a line of text with the cluster version and the nodes that keep it from rising.
func (s *Status) DescribeClusterVersion() string {
	if len(s.UpgradeBlockers) == 0 {
		return fmt.Sprintf("Cluster version %s.", s.ClusterVersion)
	}
	return fmt.Sprintf("Cluster version %s. It rises once these nodes are upgraded and running: %s.", s.ClusterVersion, strings.Join(s.UpgradeBlockers, ", "))
}
