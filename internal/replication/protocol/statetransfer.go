package protocol

import (
	"cmp"
	"maps"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// statePageSize bounds how long reading one page delays the source's stream.
	statePageSize = 256 << 10
	// stateWindowLength is the number of pages that a state transfer moves per round trip.
	stateWindowLength = 64
	// maxUncommittedPageCount is the number of pages in the Raft pipeline.
	maxUncommittedPageCount = 16
	// exportTimeout is the longest interruption after which a state transfer resumes.
	exportTimeout = time.Minute
)

// stateExport is a snapshot that another site is copying.
type stateExport struct {
	id        uint64
	view      *namespace.View
	release   func()
	expiry    time.Duration
	afterKeys [][]byte // By page index: the key that precedes the page.
	complete  bool     // afterKeys has every page.
}

// pageFetch is a page in transit. Its result is set once task has finished.
type pageFetch struct {
	task *task
	page *pb.InstallCommand
	err  error
}

// chooseStateSource returns the serving site with the most of the own stream, and of those the nearest; or zero.
func (e *Engine) chooseStateSource() core.SiteID {
	var best core.SiteID
	for site := range e.knownSites.all() {
		p := &e.peers[site]
		if !e.hasHeartbeatWithin(site, linkTimeout) || p.heartbeat.GetRecovering() || !parseSiteSet(p.heartbeat.GetMemberSites()).contains(e.Site) {
			continue
		}
		position, bestPosition := p.applied.Get(e.Site), e.peers[best].applied.Get(e.Site)
		if best == 0 || position > bestPosition || position == bestPosition && p.roundTrip < e.peers[best].roundTrip {
			best = site
		}
	}
	return best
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
		return source != 0 && t.isMembershipDurable(source)
	}); err != nil {
		return err
	}
	// The snapshot must include all that this site has, for it may hold the only other copy.
	source, required := t.chooseStateSource(), t.state.applied
	if t.hasDivergentRecords() {
		required = required.With(t.Site, 0)
	}
	t.recovery.importsPaused = true
	t.resetInboxes()
	if err := t.resumeOrStartCopy(source, required); err != nil {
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

// resumeOrStartCopy continues an interrupted copy, an earlier leader's too, if its source still has the snapshot.
func (t *task) resumeOrStartCopy(source core.SiteID, required core.Vector) error {
	last, err := namespace.ReadView(t.Environment.View, (*namespace.View).GetInstallPosition)
	if err != nil {
		return err
	}
	if last != nil {
		if err = t.copyStatePages(core.SiteID(last.GetSource()), nil, last.GetExportId(), last.GetPageIndex()+1); err == nil {
			return nil
		}
		t.Logger.Warn("cannot resume the copy of a peer's state, so it starts again", "page_index", last.GetPageIndex(), "error", err)
	}
	t.lastRequestID++
	return t.copyStatePages(source, required, t.Incarnation+t.lastRequestID, 0)
}

// copyStatePages commits each page, from firstIndex on, while the following ones are in transit.
func (t *task) copyStatePages(source core.SiteID, required core.Vector, exportID uint64, firstIndex uint32) error {
	var commits []func() (*namespace.Result, error)
	var window []*pageFetch
	defer func() {
		for _, fetch := range window {
			fetch.task.cancel()
		}
	}()
	// The first page travels alone, because its query opens the snapshot.
	for nextIndex, windowLength := firstIndex, 1; ; windowLength = stateWindowLength {
		for ; len(window) < windowLength; nextIndex++ {
			fetch, query := &pageFetch{}, &pb.StatePageQuery{ExportId: exportID, PageIndex: nextIndex}
			fetch.task = t.startTask(noDeadline, func(t *task) { fetch.page, fetch.err = t.fetchStatePage(source, required, query) })
			window = append(window, fetch)
		}
		oldest := window[0]
		if err := t.waitUntil(func() bool { return oldest.task.finished }); err != nil || oldest.err != nil {
			return cmp.Or(err, oldest.err)
		}
		window, t.recovery.installing = window[1:], true
		commits = append(commits, t.startCommand(&pb.Command{Step: &pb.Command_Install{Install: oldest.page}}))
		for ; len(commits) > maxUncommittedPageCount || len(commits) > 0 && oldest.page.GetLast(); commits = commits[1:] {
			if _, err := commits[0](); err != nil {
				return err
			}
		}
		if oldest.page.GetLast() {
			return nil
		}
	}
}

// fetchStatePage retries a page after the first for as long as the source keeps the snapshot.
func (t *task) fetchStatePage(source core.SiteID, required core.Vector, query *pb.StatePageQuery) (*pb.InstallCommand, error) {
	for end := t.uptime + exportTimeout; ; {
		response, err := t.callSite(source, &pb.PeerRequest{Vector: required, Body: &pb.PeerRequest_StatePageQuery{StatePageQuery: query}})
		err = cmp.Or(err, core.DecodeError(response.GetError()))
		isFinal := err == nil || core.GetKind(err) == core.KindCursorExpired || query.GetPageIndex() == 0
		if isFinal || t.uptime >= end || t.state.fenced.contains(source) || t.sleep(retryInterval) != nil {
			return response.GetStatePage(), err
		}
	}
}

// exportStatePage waits until the previous page has been exported, which determines where this one starts.
func (t *task) exportStatePage(site core.SiteID, query *pb.StatePageQuery) (*pb.InstallCommand, error) {
	index := int(query.GetPageIndex())
	isOpen := func() bool { return t.exports[site] != nil && t.exports[site].id == query.GetExportId() }
	if index == 0 && !isOpen() && !t.isRecovering() && t.state.members.contains(site) {
		if err := t.openExport(site, query.GetExportId()); err != nil {
			return nil, err
		}
	}
	export := t.exports[site]
	if err := t.waitUntil(func() bool { return !isOpen() || export.complete || index < len(export.afterKeys) }); err != nil {
		return nil, err
	}
	if !isOpen() || index >= len(export.afterKeys) {
		return nil, core.Errorf(core.KindCursorExpired, "site %s has no page %d of a snapshot for site %s", t.getSiteName(t.Site), index, t.getSiteName(site))
	}
	export.expiry = t.uptime + exportTimeout
	pairs, isLast, err := export.view.ExportState(export.afterKeys[index], statePageSize, site)
	if err != nil {
		return nil, err
	}
	if isLast {
		export.complete = true
	} else if index+1 == len(export.afterKeys) {
		export.afterKeys = append(export.afterKeys, pairs[len(pairs)-1].GetKey())
	}
	position := &pb.InstallPosition{Source: uint32(t.Site), ExportId: export.id, PageIndex: query.GetPageIndex()}
	return &pb.InstallCommand{First: index == 0, Pairs: pairs, Last: isLast, Position: position}, nil
}

// openExport replaces any earlier export to site.
func (e *Engine) openExport(site core.SiteID, id uint64) error {
	view, release, err := e.Environment.OpenSnapshot()
	if err != nil {
		return err
	}
	if previous := e.exports[site]; previous != nil {
		previous.release()
	}
	e.exports[site] = &stateExport{id: id, view: view, release: release, afterKeys: [][]byte{nil}}
	return nil
}

func (e *Engine) expireExports() {
	maps.DeleteFunc(e.exports, func(_ core.SiteID, export *stateExport) bool {
		if export.expiry <= e.uptime {
			export.release()
		}
		return export.expiry <= e.uptime
	})
}
