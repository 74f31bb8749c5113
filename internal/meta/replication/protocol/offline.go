package protocol

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A site in offline mode acknowledges durable changes that no other site has. Once its links return it imports as usual,
// but announces and sends its own stream only up to the first record that the namespace withholds, and no change is
// forwarded to or from it. When nothing is withheld and a peer has nearly caught up, durable changes wait for that peer
// again. The mode ends once it has every change that was acknowledged without it, so a busy site ends it too.

// maxClosingLag is the number of records that a peer may lack when durable changes begin to wait for it again.
const maxClosingLag = 8 * maxBacklogWithoutOutage

// offlineProgress is what this leader knows of the end of offline mode.
type offlineProgress struct {
	// unprotectedPosition covers every durable change that was acknowledged without a second site.
	unprotectedPosition uint64
	// isEnding means that the end is proposed, so that no further change may be acknowledged that way.
	isEnding bool
}

// isConnected reports whether heartbeats pass both ways now.
func (e *Engine) isConnected(site core.SiteID) bool {
	return e.hasHeartbeatWithin(site, 2*linkTimeout) && e.peers[site].findInboundLink(e.Site) != nil
}

// findConnectedPeer returns a peer for which isConnected holds, or zero.
func (e *Engine) findConnectedPeer() core.SiteID {
	for site := range e.getActivePeers().all() {
		if e.isConnected(site) {
			return site
		}
	}
	return 0
}

// checkOfflineMutation checks the conditions of offline mode that depend on the links.
func (t *task) checkOfflineMutation(mutation *pb.Mutation) error {
	isBegin := mutation.GetBeginOfflineMode() != nil && !t.state.offline
	if !isBegin && mutation.GetAddDeferredCopies() == nil {
		return nil
	}
	// A new leader has had no time to hear from a peer.
	if err := t.waitUntil(func() bool { return !isBegin || t.uptime >= 2*firstContactTimeout || t.findConnectedPeer() != 0 }); err != nil {
		return err
	}
	switch name, connected := t.getSiteName(t.Site), t.findConnectedPeer(); {
	case isBegin && t.lacksSecondSite():
		return core.Errorf(core.KindNotPermitted, "site %s is the only site; use `durability: site` to save without the bucket", name)
	case isBegin && connected != 0:
		return core.Errorf(core.KindNotPermitted, "site %s is not cut off: it reaches site %s", name, t.getSiteName(connected))
	case !isBegin && connected == 0 && !t.isOnlySite():
		// Only a peer's heartbeat shows that this state is a backup, whose records have already left with other copies.
		return core.Errorf(core.KindUnreachable, "no other site is reachable from site %s", name)
	}
	return nil
}

// acknowledgesLocally reports whether a durable change succeeds without a second site.
func (e *Engine) acknowledgesLocally() bool {
	return e.state.offline && !e.offline.isEnding && (e.state.withheldPosition != 0 || !e.isOnlySite() &&
		(e.findConnectedPeer() == 0 || e.isIsolated() || e.replicatedPrefix+maxClosingLag < e.offline.unprotectedPosition))
}

// waitForSecondSite waits until a peer or the tail in the bucket has the own stream up to position, unless offline mode waives that.
func (t *task) waitForSecondSite(position uint64) error {
	isReplicated := func() bool { return t.GetReplicatedPosition() >= position || t.lacksSecondSite() }
	t.awaitedPosition, t.tail.requestedPosition = position, max(t.tail.requestedPosition, position)
	err := t.waitUntil(func() bool { return isReplicated() || t.acknowledgesLocally() || !t.canProtectRecords() })
	t.awaitedPosition = 0
	switch {
	case err != nil || isReplicated():
		return err
	case !t.acknowledgesLocally():
		return t.newIsolationError()
	}
	t.offline.unprotectedPosition = max(t.offline.unprotectedPosition, position)
	return nil
}

// needsAcknowledgements reports whether only an acknowledgement or the deadline can end a waitForSecondSite.
func (e *Engine) needsAcknowledgements() bool {
	return !e.lacksSecondSite() && !e.acknowledgesLocally() && e.canProtectRecords()
}

// endOfflineMode waits until the loss of this site would lose no acknowledged change, and ends the mode.
func (t *task) endOfflineMode() error {
	if err := t.waitUntil(func() bool {
		return t.state.offline && !t.acknowledgesLocally() && t.checkServing() == nil && (t.replicatedPrefix >= t.offline.unprotectedPosition || t.isOnlySite())
	}); err != nil {
		return err
	}
	t.offline.isEnding = true
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_Mutation{Mutation: &pb.Mutation{Operation: &pb.Mutation_EndOfflineMode{EndOfflineMode: &pb.EndOfflineMode{}}}}})
	t.offline.isEnding = false
	if err == nil {
		t.Logger.Info("offline mode has ended: every acknowledged change has a second copy")
	}
	return err
}

// getAnnouncedPosition returns how much of stream other sites may fetch from this one.
func (e *Engine) getAnnouncedPosition(stream core.SiteID) uint64 {
	if stream == e.Site && e.state.withheldPosition != 0 {
		return e.state.withheldPosition - 1
	}
	return e.state.applied.Get(stream)
}

// listPushableRecords leaves the withheld records, and those that need their deferred copies attached, to fetches.
func (e *Engine) listPushableRecords() []*pb.Record {
	return slices.DeleteFunc(e.unsentRecords, func(record *pb.Record) bool {
		return record.GetDeferredCopyCount() > 0 || record.GetPosition() > e.getAnnouncedPosition(e.Site)
	})
}

// isWithheld reports whether the own record at position has not left this site. If a peer has it, this
// site was restored. It confirms that in the stored state, from which fetches are served and which may be ahead.
func (e *Engine) isWithheld(position uint64) bool {
	if e.state.withheldPosition == 0 || position < e.state.withheldPosition {
		return false
	}
	status, err := namespace.ReadView(e.Environment.View, (*namespace.View).GetStatus)
	withheldPosition := status.Offline.GetWithheldPosition()
	return err == nil && withheldPosition != 0 && position >= withheldPosition
}

// readDeferredCopyDigest returns nil after a read error too. Each heartbeat repeats the comparison.
func (e *Engine) readDeferredCopyDigest(stream core.SiteID) *pb.DeferredCopyDigest {
	digest, err := namespace.ReadView(e.Environment.View, func(view *namespace.View) (*pb.DeferredCopyDigest, error) { return view.GetDeferredCopyDigest(stream) })
	if err != nil || e.isRecovering() {
		return nil
	}
	return digest
}

// compareDeferredCopies replaces this state if it has the same records as the site of head, with other deferred copies. That site
// has returned to a snapshot and drained its backlog again. While the heads differ, it may need this state for its own recovery.
func (e *Engine) compareDeferredCopies(head *pb.StreamHead, expected *pb.DeferredCopyDigest) {
	stream := core.SiteID(head.GetSite())
	if head.GetPosition() != e.state.applied.Get(stream) || !e.getActivePeers().contains(stream) {
		return
	}
	actual := e.readDeferredCopyDigest(stream)
	if actual.GetChecksum() == expected.GetChecksum() || !proto.Equal(actual.GetLastRecord(), expected.GetLastRecord()) {
		return
	}
	if hash, err := e.readHash(stream, head.GetPosition()); err == nil && bytes.Equal(hash, head.GetHash()) && e.canRecoverFromAllPeers() {
		e.recovery.needsState = true
		e.requireRecovery("a peer has made other second copies of its offline saves than this site has applied", stream)
	}
}

func (e *Engine) canRecoverFromAllPeers() bool {
	for site := range e.getActivePeers().all() {
		if heartbeat := e.peers[site].heartbeat; !e.isConnected(site) || heartbeat.GetRecovering() || heartbeat.GetOffline() {
			return false
		}
	}
	return true
}

// findOfflineEnd returns whichever of this site and site is in offline mode, or zero.
func (e *Engine) findOfflineEnd(site core.SiteID) core.SiteID {
	switch {
	case e.state.offline:
		return e.Site
	case e.peers[site].heartbeat.GetOffline():
		return site
	}
	return 0
}
