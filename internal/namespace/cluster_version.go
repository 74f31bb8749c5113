package namespace

import "github.com/tallowmere/shotfs/internal/core"

// The cluster version is StoredSettings.format. A record raises it, so the replicas of one site change
// version at the same Raft index, but two sites may apply a concurrent record on different sides of the change.
// A planner therefore consults hasClusterVersion, and the application of an effect consults only its record,
// whose format is the cluster version at which it was planned.

// GetClusterVersion returns the cluster version, or zero while the site has no namespace.
func (v *View) GetClusterVersion() (core.ClusterVersion, error) {
	return finishRead(v, v.loadSettings().Format, nil)
}

func (v *View) hasClusterVersion(version core.ClusterVersion) bool {
	return v.loadSettings().Format >= version
}

// requireClusterVersion is core.RequireClusterVersion for this state.
func (v *View) requireClusterVersion(feature string, required core.ClusterVersion) error {
	return core.RequireClusterVersion(feature, v.loadSettings().Format, required)
}
