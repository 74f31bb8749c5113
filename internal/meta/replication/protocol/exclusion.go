package protocol

import (
	"cmp"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// defaultExclusionTimeout outlasts an election, a restart and a short cut, after which a site hides nothing from its clients.
const defaultExclusionTimeout = 45 * time.Second

// updateExclusions replaces the set of excluded sites if it is out of date. Package namespace explains exclusions.
// No safety depends on this choice: it decides only whether deletion waits for a site, or that site's clients for its catch-up.
func (t *task) updateExclusions() error {
	if err := t.sleep(heartbeatInterval); err != nil {
		return err
	}
	sites := t.chooseExcludedSites()
	if sites == t.state.excluded || t.isRecovering() || t.isRetired() {
		return nil
	}
	if _, err := t.commitCommand(&pb.Command{Step: &pb.Command_ExcludeSites{ExcludeSites: &pb.ExcludedSites{Sites: uint64(sites)}}}); err != nil {
		return err
	}
	t.Logger.Warn("changed the sites for which the deletion of new versions does not wait", "excluded_sites", t.formatSiteNames(sites))
	return nil
}

// chooseExcludedSites adds a site only while another is connected. Otherwise this site is the one that is cut off, and could delete nothing.
func (e *Engine) chooseExcludedSites() siteSet {
	var silent, connected siteSet
	peers := e.state.members.without(e.Site)
	for site := range peers.all() {
		if e.getTimeSinceContact(site) >= cmp.Or(e.ExclusionTimeout, defaultExclusionTimeout) {
			silent = silent.with(site)
		} else if e.isConnected(site) {
			connected = connected.with(site)
		}
	}
	if connected == 0 || e.state.clusterVersion < core.ClusterVersion5 {
		silent = 0
	}
	return (e.state.excluded&peers | silent) &^ connected
}

// combinePartialReports returns nil unless this site excludes some, and every other member has reported. It needs one
// besides this site: the loss of a site must not lose a release whose chunks are gone.
func (e *Engine) combinePartialReports(own *pb.StabilityReport) (*pb.PartialStability, []*pb.Pin) {
	present := e.state.members.without(e.Site) &^ e.state.excluded
	if e.state.excluded == 0 || present&^e.state.fenced == 0 {
		return nil, nil
	}
	command := e.combineReports(own, present)
	if command == nil {
		return nil, nil
	}
	return &pb.PartialStability{AbsentSites: uint64(e.state.excluded), Vector: core.Vector(command.GetStableVector()).Min(command.GetPinVector())}, command.GetPins()
}

// catchUpAsNewSite applies what the peers had applied when they listed this site as a member. Until then they may have deleted chunks without it.
func (t *task) catchUpAsNewSite() error {
	if t.state.applied.Get(t.Site) > 0 || t.state.clusterVersion < core.ClusterVersion5 {
		return nil
	}
	var target core.Vector
	for site := range t.getActivePeers().all() {
		target = target.Max(t.peers[site].applied)
	}
	hasCaughtUp := func() bool { return t.state.applied.Covers(target) }
	if err := t.waitAtMost(core.OutageTimeout, hasCaughtUp); err != nil || hasCaughtUp() {
		return err
	}
	return core.Errorf(core.KindTimeout, "a new site serves only once it has caught up; %d records are left", countBacklog(t.state.applied, target))
}
