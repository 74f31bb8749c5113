package protocol

import (
	"bytes"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Verifier supplies the evidence that does not depend on the namespace, which may be an outdated one.
// Its methods do not block.
type Verifier interface {
	// ListConfiguredLocations returns the locations in the configuration.
	ListConfiguredLocations() core.LocationSet
	// GetConfiguredName returns the name of site in the configuration.
	GetConfiguredName(site core.SiteID) string
	// VerifyRecovery compares the state with the stamps and the archive, as if fencedSites were fenced. With
	// isFinal, no peer will add to that state. The caller of the Engine's methods later calls done.
	VerifyRecovery(fencedSites core.LocationSet, isFinal bool, done func(error))
	// VerifyArchive fails if the archive has state that this site lacks.
	VerifyArchive(done func(error))
	// VerifyDiscard fails if own records that no peer has may hold acknowledged saves, unless an operator has given them up.
	VerifyDiscard(isOffline bool, done func(error))
	// VerifyIdentity fails unless the stamps show that this state is the site's own, or an operator has declared it a backup.
	VerifyIdentity(done func(error))
	// VerifyStreamEnd fails if a stamp shows a record after end, unless an operator has given it up.
	VerifyStreamEnd(end *pb.StreamHead, isForced bool, done func(error))
}

func (t *task) verifyRecovery(fenced siteSet, isFinal bool) error {
	return t.callVerifier(func(done func(error)) { t.Verifier.VerifyRecovery(core.LocationSet(fenced), isFinal, done) })
}

// verifyIdentity precedes the replacement of this state by that of source. compareStreamIDs cannot
// tell whether a state without stream IDs is a backup or another cluster's, so the stamps must.
func (t *task) verifyIdentity(source core.SiteID) error {
	hasRecords := !t.state.incomplete && countBacklog(nil, t.state.applied) > 0
	if !hasRecords || len(t.state.streamIDs) > 0 || len(t.peers[source].heartbeat.GetStreamIds()) == 0 {
		return nil
	}
	return t.callVerifier(func(done func(error)) { t.Verifier.VerifyIdentity(done) })
}

// verifyDiscard precedes the replacement of the own stream by that of source. It passes if that continues this one.
func (t *task) verifyDiscard(source core.SiteID) error {
	position := t.state.applied.Get(t.Site)
	if t.state.incomplete || t.replicatedPrefix >= position {
		return nil
	}
	hash, err := t.readHash(t.Site, position)
	if err != nil || slices.ContainsFunc(t.peers[source].heartbeat.GetHeads(), func(head *pb.StreamHead) bool { return bytes.Equal(head.GetHash(), hash) }) {
		return err
	}
	refusal := t.callVerifier(func(done func(error)) { t.Verifier.VerifyDiscard(t.state.offline, done) })
	if refusal != nil && !t.recovery.brokenChain && t.peers[source].applied.Get(t.Site) > position {
		// The next attempt finds the result of compareOwnSuccessor, or repeats this call.
		t.recovery.awaitsSuccessor = true
		_, _ = t.callSite(source, &pb.PeerRequest{Body: &pb.PeerRequest_FetchAfter{FetchAfter: &pb.StreamHead{Site: uint32(t.Site), Position: position}}})
	}
	return refusal
}

// verifyStreamEnd precedes the fence of site by a recovering site, which may have lost records of it.
func (t *task) verifyStreamEnd(site core.SiteID, isForced bool) error {
	if t.state.fenced.contains(site) {
		return nil
	}
	end := &pb.StreamHead{Site: uint32(site), Position: t.state.applied.Get(site)}
	for other := range (t.knownSites &^ t.state.fenced).without(site).all() {
		if t.isConnected(other) {
			end.Position = max(end.Position, t.peers[other].applied.Get(site))
		}
	}
	return t.callVerifier(func(done func(error)) { t.Verifier.VerifyStreamEnd(end, isForced, done) })
}

func (t *task) callVerifier(start func(done func(error))) error {
	if t.Verifier == nil {
		return nil
	}
	return t.awaitResult(start)
}

// getUnknownSites returns the other configured sites that are neither members nor fenced.
func (e *Engine) getUnknownSites() siteSet {
	if e.Verifier == nil {
		return 0
	}
	return parseSiteSet(uint64(e.Verifier.ListConfiguredLocations())).without(e.Site) &^ (e.state.members | e.state.fenced)
}

// checkUnknownSites fails until each of getUnknownSites has shown that it has no record that this
// site lacks. The state may predate that site's addition. A peer that serves records stands in for them:
// a new site serves only once every member has applied its addition, so the survey of that peer reveals it.
func (e *Engine) checkUnknownSites() error {
	for site := range e.getActivePeers().all() {
		if p := &e.peers[site]; e.isConnected(site) && !p.heartbeat.GetRecovering() && countBacklog(nil, p.applied) > 0 {
			return nil
		}
	}
	e.queriedSites = e.getUnknownSites()
	for site := range e.queriedSites.all() {
		switch name := e.getSiteName(site); {
		case !e.hasHeartbeatWithin(site, linkTimeout):
			return core.Errorf(core.KindUnreachable, "the configured site %[1]s is not in this namespace and has not answered: make it reachable; "+
				"if it was never added, remove it from the configuration; if it is lost, run `shotfs site retire %[1]s`", name)
		case !e.state.applied.Covers(e.peers[site].applied):
			return core.Errorf(core.KindUnreachable, "the configured site %s has records that this namespace lacks", name)
		}
	}
	return nil
}

// compareStreamIDs takes a peer for foreign if it has another ID for some stream, and the same for none.
func (e *Engine) compareStreamIDs(site core.SiteID, heartbeat *pb.SiteHeartbeat) {
	var hasMatch, hasMismatch bool
	for stream, id := range heartbeat.GetStreamIds() {
		if ownID, exists := e.state.streamIDs[stream]; exists {
			isEqual := bytes.Equal(id, ownID)
			hasMatch, hasMismatch = hasMatch || isEqual, hasMismatch || !isEqual
		}
	}
	p, isForeign := &e.peers[site], hasMismatch && !hasMatch || e.isForeignWithoutStreamIDs(site, heartbeat)
	if isForeign && !p.isForeign {
		e.Logger.Error("ignoring a site that has another namespace: check the data directories of the meta nodes of both", "site", e.getSiteName(site))
	}
	p.isForeign = isForeign
}

// limitAnnouncedPosition returns the position of head, of heartbeat, that can belong to this namespace. A state without
// stream IDs lacks the record that identified a stream here, so any later positions are another cluster's, or a fork.
func (e *Engine) limitAnnouncedPosition(heartbeat *pb.SiteHeartbeat, head *pb.StreamHead) uint64 {
	if len(heartbeat.GetStreamIds()) > 0 || e.state.clusterVersion < core.ClusterVersion4 || e.state.streamIDs[head.GetSite()] == nil {
		return head.GetPosition()
	}
	return min(head.GetPosition(), e.state.applied.Get(core.SiteID(head.GetSite())))
}

// isForeignWithoutStreamIDs recognizes another cluster's state of version 2. From cluster version 4 every site announces its
// IDs, so an own state without any predates the records that identified the stream of site, and is a prefix of this state.
func (e *Engine) isForeignWithoutStreamIDs(site core.SiteID, heartbeat *pb.SiteHeartbeat) bool {
	if len(heartbeat.GetStreamIds()) > 0 || e.state.streamIDs[uint32(site)] == nil || e.state.incomplete || e.recovery.installing {
		return false
	}
	for _, head := range heartbeat.GetHeads() {
		if core.SiteID(head.GetSite()) != e.Site {
			continue
		}
		if hash, err := e.readHash(e.Site, head.GetPosition()); core.IsNotFound(err) || err == nil && !bytes.Equal(hash, head.GetHash()) {
			version, err := namespace.ReadView(e.Environment.View, (*namespace.View).GetClusterVersion)
			return err == nil && version >= core.ClusterVersion4
		}
	}
	return false
}

// GetReplicatedPosition returns the last record of the own stream that a peer or the bucket has confirmed in this term.
func (e *Engine) GetReplicatedPosition() uint64 { return max(e.replicatedPrefix, e.tail.position) }
