package protocol

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	stabilityInterval = time.Second
	// idleStabilityInterval applies while no report changes, and only retention periods end.
	idleStabilityInterval = 30 * time.Second
)

// stabilityTracker keeps an idle site from committing the same stability command again.
type stabilityTracker struct {
	committed  *pb.StabilityCommand // Without TrimBeforeTime.
	commitTime time.Duration
}

// advanceStability exchanges one round of reports and commits the resulting stable positions.
func (s *stabilityTracker) advanceStability(t *task) error {
	if err := t.sleep(stabilityInterval); err != nil {
		return err
	}
	if t.isRecovering() || t.isRetired() {
		s.committed = nil
		return nil
	}
	pinVector, pins := t.Environment.GetPinReport()
	report := &pb.StabilityReport{AppliedVector: t.state.applied, PinVector: pinVector, Pins: pins}
	for site := range t.getActivePeers().all() {
		t.sendEnvelope(site, &pb.Envelope{Channel: bulkChannel, Body: &pb.Envelope_StabilityReport{StabilityReport: report}})
	}
	command := t.combineReports(report, t.state.members.without(t.Site))
	if partial, pins := t.combinePartialReports(report); partial != nil {
		command = cmp.Or(command, &pb.StabilityCommand{Pins: pins}) // The pins of all members include these.
		command.Partial = partial
	}
	if command == nil || proto.Equal(command, s.committed) && t.uptime-s.commitTime < idleStabilityInterval {
		return nil
	}
	timed := proto.CloneOf(command)
	timed.TrimBeforeTime = t.Environment.GetTime().Add(-t.RecordRetention).UnixNano()
	for end := t.uptime + stabilityInterval; t.uptime < end; {
		result, err := t.commitCommand(&pb.Command{Step: &pb.Command_Stability{Stability: timed}})
		if err != nil {
			return err
		}
		if !result.MoreGarbage {
			s.committed, s.commitTime = command, t.uptime
			break
		}
	}
	return nil
}

// combineReports returns nil unless each of sites has reported. A fenced site still
// counts, so it holds back deletion until its retirement has been applied.
func (e *Engine) combineReports(own *pb.StabilityReport, sites siteSet) *pb.StabilityCommand {
	stable, pinVector, pins := core.Vector(own.GetAppliedVector()), core.Vector(own.GetPinVector()), slices.Clone(own.GetPins())
	for site := range sites.all() {
		report := e.getCoveredReport(site)
		if report == nil {
			return nil
		}
		stable, pinVector = stable.Min(report.GetAppliedVector()), pinVector.Min(report.GetPinVector())
		pins = append(pins, report.GetPins()...)
	}
	stable = stable.With(e.Site, min(stable.Get(e.Site), e.getAnnouncedPosition(e.Site))) // Every peer may have been retired.
	slices.SortFunc(pins, comparePins)
	pins = slices.CompactFunc(pins, func(a, b *pb.Pin) bool { return comparePins(a, b) == 0 })
	return &pb.StabilityCommand{StableVector: e.limitToArchive(stable), PinVector: pinVector, Pins: pins}
}

func comparePins(a, b *pb.Pin) int {
	return cmp.Or(cmp.Compare(a.GetInode(), b.GetInode()), cmp.Compare(a.GetVersionNumber(), b.GetVersionNumber()))
}

// getCoveredReport returns the last report of site whose whole vector this site has
// applied. So this site has every record that is concurrent with a stable one, and
// knows of every site that was added before.
func (e *Engine) getCoveredReport(site core.SiteID) *pb.StabilityReport {
	p := &e.peers[site]
	if p.pendingReport != nil && e.state.applied.Covers(p.pendingReport.GetAppliedVector()) {
		p.coveredReport, p.pendingReport = p.pendingReport, nil
	}
	return p.coveredReport
}

// receiveStabilityReport keeps the oldest uncovered report, so that a site that always lags still progresses.
func (e *Engine) receiveStabilityReport(site core.SiteID, report *pb.StabilityReport) {
	e.getCoveredReport(site)
	if p := &e.peers[site]; p.pendingReport == nil {
		p.pendingReport = report
	}
}
