package protocol

import (
	"maps"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	statePageSize = 4 << 20
	// exportTimeout is the longest interruption after which a state transfer resumes.
	exportTimeout = time.Minute
)

// stateExport is a snapshot that another site is copying.
type stateExport struct {
	id      uint64
	view    *namespace.View
	release func()
	expiry  time.Duration
}

// chooseStateSource returns the serving site with the most of the own stream, and of those the nearest; or zero.
func (e *Engine) chooseStateSource() core.SiteID {
	var best core.SiteID
	for site := range e.knownSites.all() {
		p := &e.peers[site]
		if !e.wasHeardWithin(site, linkTimeout) || p.heartbeat.GetRecovering() || !parseSiteSet(p.heartbeat.GetMemberSites()).contains(e.Site) {
			continue
		}
		position, bestPosition := p.applied.Get(e.Site), e.peers[best].applied.Get(e.Site)
		if best == 0 || position > bestPosition || position == bestPosition && p.roundTrip < e.peers[best].roundTrip {
			best = site
		}
	}
	return best
}

// installState replaces the shared state with a snapshot of a peer's, through the Raft log.
// Each page commits while the next one is in transit.
func (t *task) installState() error {
	if err := t.waitUntil(func() bool { return t.chooseStateSource() != 0 }); err != nil {
		return err
	}
	// The snapshot must include all that this site has, for it may hold the only other copy.
	source, required := t.chooseStateSource(), t.state.applied
	if t.hasDivergentRecords() {
		required = required.With(t.Site, 0)
	}
	t.recovery.importsPaused = true
	t.resetInboxes()
	t.lastRequestID++
	query := &pb.StatePageQuery{ExportId: t.Incarnation + t.lastRequestID}
	waitForCommit := func() (*namespace.Result, error) { return nil, nil }
	for isLast := false; !isLast; {
		page, err := t.fetchStatePage(source, required, query)
		if err != nil {
			return err
		}
		if _, err := waitForCommit(); err != nil {
			return err
		}
		t.recovery.installing = true
		waitForCommit, isLast = t.startCommand(&pb.Command{Step: &pb.Command_Install{Install: page}}), page.GetLast()
		if pairs := page.GetPairs(); len(pairs) > 0 {
			query = &pb.StatePageQuery{ExportId: query.GetExportId(), AfterKey: pairs[len(pairs)-1].GetKey()}
		}
	}
	if _, err := waitForCommit(); err != nil {
		return err
	}
	t.resetInboxes()
	t.recovery, t.replicatedPrefix = recoveryState{importsPaused: true}, 0
	for site := range t.knownSites.all() {
		t.peers[site].forked = false
	}
	t.Logger.Info("copied the state of a peer", "site", t.getSiteName(source), "applied_vector", t.state.applied)
	return nil
}

// fetchStatePage retries a page after the first for as long as the source keeps the snapshot.
func (t *task) fetchStatePage(source core.SiteID, required core.Vector, query *pb.StatePageQuery) (*pb.InstallCommand, error) {
	for end := t.uptime + exportTimeout; ; {
		response, err := t.call(source, &pb.PeerRequest{Vector: required, Body: &pb.PeerRequest_StatePageQuery{StatePageQuery: query}})
		if err == nil {
			return response.GetStatePage(), core.DecodeError(response.GetError())
		}
		if len(query.GetAfterKey()) == 0 || t.uptime >= end || t.sleep(retryInterval) != nil {
			return nil, err
		}
	}
}

func (e *Engine) exportStatePage(site core.SiteID, query *pb.StatePageQuery) (*pb.InstallCommand, error) {
	export := e.exports[site]
	if export == nil || export.id != query.GetExportId() {
		if len(query.GetAfterKey()) > 0 || e.isRecovering() || !e.state.members.contains(site) {
			return nil, core.Errorf(core.KindCursorExpired, "site %s has no snapshot for site %s", e.getSiteName(e.Site), e.getSiteName(site))
		}
		view, release, err := e.Environment.OpenSnapshot()
		if err != nil {
			return nil, err
		}
		if export != nil {
			export.release()
		}
		export = &stateExport{id: query.GetExportId(), view: view, release: release}
		e.exports[site] = export
	}
	export.expiry = e.uptime + exportTimeout
	pairs, isLast, err := export.view.ExportState(query.GetAfterKey(), statePageSize, site)
	if err != nil {
		return nil, err
	}
	return &pb.InstallCommand{First: len(query.GetAfterKey()) == 0, Pairs: pairs, Last: isLast}, nil
}

func (e *Engine) expireExports() {
	maps.DeleteFunc(e.exports, func(_ core.SiteID, export *stateExport) bool {
		if export.expiry <= e.uptime {
			export.release()
		}
		return export.expiry <= e.uptime
	})
}
