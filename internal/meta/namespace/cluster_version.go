package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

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

func (p *planner) planRaiseClusterVersion(version core.ClusterVersion) error {
	if err := p.requireOwnership(p.findInode(rootInode)); err != nil || p.hasClusterVersion(version) {
		return err
	}
	p.record.Format = version
	p.addEffect(&pb.Effect{Change: &pb.Effect_RaiseClusterVersion{RaiseClusterVersion: version}})
	if err := core.CheckClusterVersion("the requested namespace", version); err != nil || version < core.ClusterVersion4 {
		return err
	}
	return p.planPolicyRebinding(p.listSites()) // A site may have been added again at a lower version.
}

func (t *transaction) raiseClusterVersion(version core.ClusterVersion) {
	hadHistory := t.hasClusterVersion(core.ClusterVersion3)
	t.loadSettings().Format = max(t.loadSettings().Format, version)
	t.publishSettings()
	if !hadHistory && t.hasClusterVersion(core.ClusterVersion3) {
		t.advanceHistoryStart()
	}
}

// GetCommandFormat returns the Command.format to propose command with. It is nonzero for the commands that can change the
// cluster version of a replica, so that a build without that version stops instead of skipping what it does not know.
func GetCommandFormat(command *pb.Command) core.ClusterVersion {
	format := max(command.GetBootstrap().GetClusterVersion(), command.GetMutation().GetRaiseClusterVersion().GetVersion(),
		command.GetInstall().GetBegin().GetFormat())
	for _, record := range command.GetImport().GetRecords() {
		format = max(format, record.GetFormat())
	}
	return min(format, core.MaxClusterVersion) // A peer's invalid format must be refused, and not stop every replica.
}
