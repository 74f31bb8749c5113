package protocol

import (
	"bytes"

	"github.com/tallowmere/shotfs/internal/core"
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
}

func (t *task) verifyRecovery(fenced siteSet, isFinal bool) error {
	if t.Verifier == nil {
		return nil
	}
	var result *error
	t.Verifier.VerifyRecovery(core.LocationSet(fenced), isFinal, func(err error) { result = &err })
	if err := t.waitUntil(func() bool { return result != nil }); err != nil {
		return err
	}
	return *result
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
	p, isForeign := &e.peers[site], hasMismatch && !hasMatch
	if isForeign && !p.isForeign {
		e.Logger.Error("ignoring a site that has another namespace: check the data directories of the meta nodes of both", "site", e.getSiteName(site))
	}
	p.isForeign = isForeign
}

// GetReplicatedPosition returns the last record of the own stream that a peer has confirmed in this term.
func (e *Engine) GetReplicatedPosition() uint64 { return e.replicatedPrefix }
