package protocol

import (
	"cmp"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// stateRangeCount is far above the number of ranges in transit, so that they end at about the same time.
	stateRangeCount = 1024
	// exportRenewalInterval is well below the time for which a source retains a snapshot.
	exportRenewalInterval = time.Minute
)

// chooseStateSource returns the serving site with the most of the own stream, and of those the nearest; or zero.
func (e *Engine) chooseStateSource() core.SiteID {
	var best core.SiteID
	for site := range e.knownSites.all() {
		p := &e.peers[site]
		if !e.hasHeartbeatWithin(site, linkTimeout) || p.heartbeat.GetRecovering() || !parseSiteSet(p.heartbeat.GetMemberSites()).contains(e.Site) {
			continue
		}
		position, bestPosition := p.applied.Get(e.Site), e.peers[best].applied.Get(e.Site)
		if best == 0 || position > bestPosition || position == bestPosition && p.isNearerThan(&e.peers[best]) {
			best = site
		}
	}
	return best
}

// isNearerThan puts a direct link first, because pages are not relayed.
func (p *peer) isNearerThan(other *peer) bool {
	return cmp.Or(cmp.Compare(min(p.relay, 1), min(other.relay, 1)), cmp.Compare(p.roundTrip, other.roundTrip)) < 0
}

// isMembershipDurable reports whether a second site knows, like source, that this site is a member.
// Otherwise source could be restored from a backup, recover without asking this site, and fork its
// stream. It is also true if no other member has a state.
func (e *Engine) isMembershipDurable(source core.SiteID) bool {
	heartbeat, hasOtherState := e.peers[source].heartbeat, false
	for site := range parseSiteSet(heartbeat.GetMemberSites() &^ heartbeat.GetFencedSites()).without(source).without(e.Site).all() {
		other := e.peers[site].heartbeat
		if parseSiteSet(other.GetMemberSites()).contains(e.Site) {
			return true
		}
		hasOtherState = hasOtherState || other == nil || other.GetMemberSites() != 0
	}
	return !hasOtherState
}

// installState replaces the shared state with a snapshot of a peer's, through the Raft log.
func (t *task) installState() error {
	if err := t.waitUntil(func() bool {
		source := t.chooseStateSource()
		return source != 0 && t.isMembershipDurable(source) || !t.needsStateTransfer()
	}); err != nil || !t.needsStateTransfer() {
		return err
	}
	// The snapshot must include all that this site has, for it may hold the only other copy.
	source, required := t.chooseStateSource(), t.state.applied
	t.recovery.importsPaused = true
	t.resetInboxes()
	if err := t.verifyIdentity(source); err != nil {
		return err
	}
	if t.hasDivergentRecords() {
		if err := t.verifyDiscard(source); err != nil {
			return err
		}
		required, t.recovery.awaitsSuccessor = required.With(t.Site, 0), false
	}
	if err := t.resumeOrStartCopy(source, required); err != nil {
		return err
	}
	t.resetInboxes()
	t.recovery, t.replicatedPrefix = recoveryState{importsPaused: true}, 0
	t.offline.unprotectedPosition = 0
	for site := range t.knownSites.all() {
		t.peers[site].forked = false
	}
	t.Logger.Info("copied the state of a peer", "applied_vector", t.state.applied)
	return nil
}

// resumeOrStartCopy continues an interrupted copy, an earlier leader's too, if its source still has the snapshot.
func (t *task) resumeOrStartCopy(source core.SiteID, required core.Vector) error {
	progress, err := namespace.ReadView(t.Environment.View, (*namespace.View).GetInstallProgress)
	if err != nil {
		return err
	}
	if progress != nil {
		err = t.finishCopy(progress)
		if err == nil || t.stopped {
			return err
		}
		t.Logger.Warn("cannot resume the copy of a peer's state, so it starts again", "missing_range_count", len(progress.GetMissingRanges()), "error", err)
	}
	response, err := t.callSite(source, &pb.PeerRequest{Vector: required, Body: &pb.PeerRequest_ExportId{}})
	if err := cmp.Or(err, core.DecodeError(response.GetError())); err != nil {
		return err
	}
	t.recovery.installing = true
	if err := t.commitInstallCommand(&pb.InstallCommand{Step: &pb.InstallCommand_Begin{Begin: response.GetExport()}}); err != nil {
		return err
	}
	return t.finishCopy(response.GetExport())
}

func (t *task) commitInstallCommand(install *pb.InstallCommand) error {
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Install{Install: install}})
	return err
}

// finishCopy renews the source's snapshot until the Environment has committed every page.
func (t *task) finishCopy(progress *pb.InstallProgress) error {
	source, isFinished := core.SiteID(progress.GetSource()), false
	// A new leader may not know yet which node leads the source, and should be spared.
	if err := t.waitAtMost(linkTimeout, func() bool { return t.hasHeartbeatWithin(source, linkTimeout) }); err != nil {
		return err
	}
	var copyError error
	cancel := t.Environment.CopyState(source, t.peers[source].heartbeat.GetLeader(), func(err error) { isFinished, copyError = true, err })
	defer cancel()
	renewal := t.startTask(noDeadline, func(t *task) {
		for t.sleep(exportRenewalInterval) == nil {
			// If every renewal fails, the copy reports that the snapshot has expired.
			_, _ = t.callSite(source, &pb.PeerRequest{Body: &pb.PeerRequest_ExportId{ExportId: progress.GetExportId()}})
		}
	})
	defer renewal.cancel()
	if err := t.waitUntil(func() bool { return isFinished || t.state.fenced.contains(source) }); err != nil || copyError != nil {
		return cmp.Or(err, copyError)
	}
	if t.state.fenced.contains(source) {
		return t.newUnreachableError(source)
	}
	return t.commitInstallCommand(&pb.InstallCommand{Step: &pb.InstallCommand_End{End: true}})
}

// exportState renews the snapshot exportID of recipient. For zero it replaces that snapshot, and describes the new one.
func (t *task) exportState(recipient core.SiteID, exportID uint64) (*pb.InstallProgress, error) {
	if t.isRecovering() || !t.state.members.contains(recipient) {
		return nil, core.Errorf(core.KindCursorExpired, "site %s has no snapshot for site %s", t.getSiteName(t.Site), t.getSiteName(recipient))
	}
	// This site chooses the ID, because a request that two leaders execute gives two snapshots.
	t.lastRequestID++
	export := &pb.ExportCommand{Recipient: uint32(recipient), ExportId: cmp.Or(exportID, t.Incarnation+t.lastRequestID), Renewal: exportID != 0}
	if _, err := t.commitCommand(&pb.Command{Step: &pb.Command_Export{Export: export}}); err != nil || export.GetRenewal() {
		return nil, err
	}
	splitKeys, err := t.Environment.ListSplitKeys(stateRangeCount)
	version, versionErr := namespace.ReadView(t.Environment.View, (*namespace.View).GetClusterVersion)
	return namespace.NewInstallProgress(t.Site, version, export.GetExportId(), splitKeys), cmp.Or(err, versionErr)
}
