package protocol

import (
	"cmp"
	"strconv"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// siteState is the engine's copy of the namespace.Status.
type siteState struct {
	applied   core.Vector
	sites     []*pb.SiteInfo
	streamIDs map[uint32][]byte
	// members are the sites that are not retired. fenced includes the retired sites, and
	// fences that are not committed yet.
	members, retired, fenced siteSet
	exclusions               namespace.ExclusionState
	tailSites                siteSet // Those with a permit. See tail_hold.go.
	recovering               bool
	incomplete               bool // The site has no state, or part of a peer's. Implies recovering.
	offline                  bool
	withheldPosition         uint64 // See pb.OfflineState.
	epoch                    uint64
	clusterVersion           core.ClusterVersion

	awaitsSecondSite, rebuildPending bool
}

func newSiteState(status namespace.Status) siteState {
	state := siteState{
		applied:    status.Vector,
		sites:      status.Sites,
		streamIDs:  status.StreamIDs,
		recovering: status.Recovering || !status.Bootstrapped,
		incomplete: !status.Bootstrapped,

		offline:          status.Offline != nil,
		withheldPosition: status.Offline.GetWithheldPosition(),
		epoch:            status.Epoch,
		clusterVersion:   status.ClusterVersion,
		awaitsSecondSite: status.AwaitsSecondSite,
		rebuildPending:   status.RebuildPending,
	}
	for _, site := range status.Sites {
		if id := core.SiteID(site.GetId()); site.GetRetired() {
			state.retired = state.retired.with(id)
		} else {
			state.members = state.members.with(id)
		}
	}
	state.fenced = siteSet(status.FencedSites) | state.retired
	return state
}

func (s *siteState) getSiteName(id core.SiteID) string {
	for _, site := range s.sites {
		if core.SiteID(site.GetId()) == id {
			return site.GetName()
		}
	}
	return strconv.Itoa(int(id))
}

func (e *Engine) getSiteName(id core.SiteID) string {
	if e.getUnknownSites().contains(id) {
		return e.Verifier.GetConfiguredName(id)
	}
	return e.state.getSiteName(id)
}

func (e *Engine) formatSiteNames(sites siteSet) string {
	var names []string
	for site := range sites.all() {
		names = append(names, e.getSiteName(site))
	}
	return strings.Join(names, ", ")
}

func (e *Engine) loadState() error {
	return e.Environment.View(func(view *namespace.View) error {
		status, err := view.GetStatus()
		exclusions, exclusionErr := view.GetExclusionState(e.Site)
		tailSites, tailErr := view.GetTailSites()
		if err := cmp.Or(err, exclusionErr, tailErr); err != nil {
			return err
		}
		fenced := e.state.fenced
		e.state = newSiteState(status)
		e.state.fenced, e.state.exclusions, e.state.tailSites = e.state.fenced|fenced, exclusions, siteSet(tailSites)
		return nil
	})
}

// proposeCommand calls done once the engine has taken in the command's result. A refusal is passed as the error.
func (e *Engine) proposeCommand(command *pb.Command, done func(*namespace.Result, error)) {
	command.Time, command.Format = e.Environment.GetTime().UnixNano(), namespace.GetCommandFormat(command)
	e.Environment.Propose(command, func(result *namespace.Result, err error) {
		if err != nil {
			done(nil, err)
			return
		}
		if !e.state.applied.Covers(result.Vector) { // loadState may have read a later vector.
			e.state.applied = result.Vector
		}
		if command.GetImport() == nil {
			e.unsentRecords = append(e.unsentRecords, result.Records...)
		}
		if result.ControlChanged && e.failure == nil {
			e.failure, e.borrowedScanDue = e.loadState(), true
		}
		done(result, result.Refusal)
	})
}

// startCommand proposes command and returns a function that waits for its result.
func (t *task) startCommand(command *pb.Command) func() (*namespace.Result, error) {
	var result *namespace.Result
	err := t.checkActive()
	if err == nil {
		t.proposeCommand(command, func(applied *namespace.Result, applyError error) { result, err = applied, applyError })
	}
	return func() (*namespace.Result, error) {
		if waitError := t.waitUntil(func() bool { return result != nil || err != nil }); waitError != nil {
			return nil, waitError
		}
		return result, err
	}
}

func (t *task) commitCommand(command *pb.Command) (*namespace.Result, error) {
	return t.startCommand(command)()
}

func (e *Engine) readHeads() ([]*pb.StreamHead, error) {
	if e.state.incomplete || e.recovery.installing {
		return nil, nil
	}
	return namespace.ReadView(e.Environment.View, func(view *namespace.View) ([]*pb.StreamHead, error) {
		var heads []*pb.StreamHead
		for stream := range (e.state.members | e.state.retired).all() {
			position := e.getAnnouncedPosition(stream)
			hash, err := view.GetRecordHash(stream, position)
			if err != nil {
				return nil, err
			}
			heads = append(heads, &pb.StreamHead{Site: uint32(stream), Position: position, Hash: hash})
		}
		return heads, nil
	})
}

// readHash fails with core.KindNotFound for a position that this site has not reached.
func (e *Engine) readHash(stream core.SiteID, position uint64) ([]byte, error) {
	return namespace.ReadView(e.Environment.View, func(view *namespace.View) ([]byte, error) { return view.GetRecordHash(stream, position) })
}

// CheckServing fails if the site must not answer from view.
func CheckServing(view *namespace.View) error {
	isActive, err := view.IsActive()
	if err == nil && !isActive {
		return errRecovering
	}
	return err
}
