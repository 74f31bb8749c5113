package protocol

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// defaultExclusionTimeout outlasts an election, a restart and a short cut, after which the lookups of a site need no peer.
const defaultExclusionTimeout = 45 * time.Second

// updateExclusions replaces the set of excluded sites if it is out of date. Package namespace explains exclusions.
// No safety depends on this choice: it decides only whether deletion waits for a site, or that site's lookups for LocateChunks.
func (t *task) updateExclusions() error {
	if err := t.sleep(heartbeatInterval); err != nil {
		return err
	}
	sites, revoked := t.chooseExcludedSites()
	previous := siteSet(t.state.exclusions.Excluded)
	if sites == previous && revoked == 0 || t.isRecovering() || t.isRetired() {
		return nil
	}
	_, err := t.commitCommand(&pb.Command{Step: &pb.Command_ExcludeSites{ExcludeSites: &pb.ExcludedSites{Sites: uint64(sites), RevokedSites: uint64(revoked)}}})
	if err == nil && sites != previous {
		t.Logger.Warn("changed the sites for which the deletion of new versions does not wait", "excluded_sites", t.formatSiteNames(sites))
	}
	return err
}

// chooseExcludedSites adds a site only while another is connected. Otherwise this site is the one that is cut off, and could delete nothing.
// It ends an exclusion that is revoked, so that the next call can begin another.
func (e *Engine) chooseExcludedSites() (excluded, revoked siteSet) {
	var silent, connected siteSet
	peers, current := e.state.members.without(e.Site), e.state.exclusions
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
	return (siteSet(current.Excluded)&peers | silent) &^ (connected | siteSet(current.Revoked)), connected & siteSet(current.Revocable)
}

// LocateChunks passes to done what the connected peers, nearest first, answer to namespace.View.LocateChunks. It fails if none is reachable.
func (e *Engine) LocateChunks(chunks []*pb.Chunk, done func([]*pb.Chunk, error)) (cancel func()) {
	return e.startTask(e.uptime+core.RemoteTimeout, func(t *task) { done(t.locateChunks(slices.Clone(chunks))) }).cancel
}

func (t *task) locateChunks(missing []*pb.Chunk) (located []*pb.Chunk, _ error) {
	sites := slices.Collect(t.getActivePeers().all())
	if !slices.ContainsFunc(sites, t.isReachable) {
		return nil, t.newIsolationError()
	}
	slices.SortStableFunc(sites, func(a, b core.SiteID) int { return cmp.Compare(t.peers[a].roundTrip, t.peers[b].roundTrip) })
	for _, site := range sites {
		if len(missing) == 0 || !t.isConnected(site) {
			continue
		}
		var answer []*pb.Chunk
		request := &pb.PeerRequest{Body: &pb.PeerRequest_LocateChunks{LocateChunks: &pb.ChunkList{Chunks: slices.Clone(missing)}}}
		call := t.startTask(t.deadline, func(t *task) {
			response, _ := t.callSite(site, request) // The next peer is asked instead.
			answer = response.GetLocatedChunks().GetChunks()
		})
		err := t.waitUntil(func() bool { return call.finished || !t.isConnected(site) })
		if call.cancel(); err != nil {
			break
		}
		isLocatedByID := map[string]bool{}
		for _, chunk := range answer {
			located, isLocatedByID[string(chunk.GetId())] = append(located, chunk), true
		}
		missing = slices.DeleteFunc(missing, func(chunk *pb.Chunk) bool { return isLocatedByID[string(chunk.GetId())] })
	}
	return located, nil
}

func (e *Engine) serveLocateChunks(source core.SiteID, request *pb.ChunkList) (*pb.ChunkList, error) {
	if e.checkServing() != nil { // The kind of that error would make source retransmit.
		return nil, nil
	}
	chunks, err := namespace.ReadView(e.Environment.View, func(view *namespace.View) ([]*pb.Chunk, error) {
		return view.LocateChunks(e.Site, source, request.GetChunks())
	})
	return &pb.ChunkList{Chunks: chunks}, err
}

// combinePartialReports returns nil unless this site excludes some, and every other member has reported. It needs one
// besides this site: the loss of a site must not lose a release whose chunks are gone.
func (e *Engine) combinePartialReports(own *pb.StabilityReport) (*pb.PartialStability, []*pb.Pin) {
	excluded := siteSet(e.state.exclusions.Excluded)
	present := e.state.members.without(e.Site) &^ excluded
	if excluded == 0 || present&^e.state.fenced == 0 {
		return nil, nil
	}
	command := e.combineReports(own, present)
	if command == nil {
		return nil, nil
	}
	return &pb.PartialStability{AbsentSites: uint64(excluded), Vector: core.Vector(command.GetStableVector()).Min(command.GetPinVector())}, command.GetPins()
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
