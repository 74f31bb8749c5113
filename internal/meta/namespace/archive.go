package namespace

import (
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// BucketRecipient is the recipient of the records and state that are exported for the archive.
const BucketRecipient = core.SiteID(core.LocationBucket)

// ArchiveState is what the archive of a site in the bucket is compared with.
type ArchiveState struct {
	ClusterVersion core.ClusterVersion
	IsOnlySite     bool // Others may be copying the namespace.
	// IsRebuilding means that the archive is partly installed.
	IsRebuilding bool
	Epoch        uint64
	StreamID     []byte
	// Position and StablePosition are in the site's own stream.
	Position, StablePosition uint64
	SettingsRevision         uint64
	NodeStates               map[string]pb.NodeState
}

// GetArchiveState returns the ArchiveState of site, which must be this one.
func (v *View) GetArchiveState(site core.SiteID) (ArchiveState, error) {
	local, settings := v.loadLocalState(), v.loadSettings()
	return finishRead(v, ArchiveState{
		ClusterVersion:   settings.Format,
		IsOnlySite:       v.isBootstrapped() && !v.isOffline() && v.getActiveSites().Contains(site.Location()) && v.lacksSecondSite(),
		IsRebuilding:     core.SiteID(local.GetInstallProgress().GetSource()) == site || local.RebuildPending,
		Epoch:            local.ArchiveEpoch,
		StreamID:         v.findSite(site).GetStreamId(),
		Position:         v.readVector().Get(site),
		StablePosition:   core.Vector(local.StableVector).Get(site),
		SettingsRevision: settings.Revision,
		NodeStates:       v.findSite(site).GetNodeStates(),
	}, nil)
}

// GetWithholdingPolicyRevision returns the policy's revision if it keeps any bytes from BucketRecipient, and otherwise zero.
func (v *View) GetWithholdingPolicyRevision() (uint64, error) {
	if !v.loadPolicy().Excludes(core.LocationBucket) {
		return 0, v.err
	}
	return finishRead(v, v.readPolicy().GetDocument().GetRevision(), nil)
}

// HasEntries reports whether the root directory has any entry.
func (v *View) HasEntries() (bool, error) {
	return finishRead(v, v.hasPrefix(tableEntry.makeKey(rootInode)), nil)
}

// completeRebuild also discards the progress of the background tasks, which describes
// the previous state. Placement then starts with an audit, which refills the volumes.
func (t *transaction) completeRebuild(epoch uint64) {
	t.loadLocalState().ArchiveEpoch, t.loadLocalState().RebuildPending = epoch, false
	t.writeLocalState()
	t.deleteKeys(tableLocalValue.makeKey(), getPrefixEnd(tableLocalValue.makeKey()))
}
