package protocol

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// segmentSize bounds a segment and an import command, unless one record is larger.
	segmentSize = 256 << 10
	// resendSize covers the records of an election at the peak rate.
	resendSize = 4 * segmentSize
	// acknowledgingSiteCount is how many of a site's nearest peers acknowledge each import of its
	// records. If they all fail, the heartbeats of the others report the same positions.
	acknowledgingSiteCount = 2
)

// pushRecords sends newly committed records to every reachable site. The sender keeps
// no state per peer, so a slow peer delays nobody: one that misses a segment fetches it.
func (e *Engine) pushRecords() {
	for records := core.PackRecords(e.listPushableRecords()); len(records) > 0; {
		count := 0
		for size := 0; count < len(records) && size < segmentSize; count++ {
			size += proto.Size(records[count])
		}
		for site := range e.getActivePeers().all() {
			if e.isReachable(site) {
				e.sendEnvelope(site, newSegmentEnvelope(records[:count]))
			}
		}
		records = records[count:]
	}
	e.unsentRecords = nil
}

// resendToNewLeaders pushes again what was sent to a peer during its election. A fetch would take another round
// trip. It follows the heartbeat, without which that leader accepts no segment.
func (e *Engine) resendToNewLeaders() {
	for site := range (e.newLeaderSites & e.getActivePeers()).all() {
		p := &e.peers[site]
		if e.state.recovering || p.heartbeat.GetRecovering() || p.forked || p.applied.Get(e.Site) >= e.state.applied.Get(e.Site) {
			continue
		}
		records, err := namespace.ReadView(e.Environment.View, func(view *namespace.View) ([]*pb.Record, error) {
			return view.GetPackedRecords(e.Site, p.applied.Get(e.Site), resendSize, site)
		})
		if err == nil { // Otherwise the peer's fetch reports the error.
			e.sendEnvelope(site, newSegmentEnvelope(records))
		}
	}
	e.newLeaderSites = 0
}

func newSegmentEnvelope(records []*pb.Record) *pb.Envelope {
	return &pb.Envelope{Body: &pb.Envelope_Segment{Segment: &pb.StreamSegment{Records: records}}}
}

// receiveSegment ignores all but the source's current leader: after a restore, a
// segment of an earlier one could fork the stream.
func (e *Engine) receiveSegment(delivery Delivery) {
	source := core.SiteID(delivery.envelope.GetSource())
	if e.recovery.importsPaused && !e.recovery.awaitsSuccessor || delivery.envelope.GetIncarnation() != e.peers[source].incarnation {
		return
	}
	for _, received := range delivery.records {
		if stream := core.SiteID(received.record.GetSite()); e.canImport(stream) {
			e.compareOwnSuccessor(received.record)
			if !e.recovery.importsPaused {
				e.getInbox(stream).addSizedRecord(received)
			}
		}
		if record := received.record; len(record.GetBody()) > 0 { // An import carries only the body, and the decoded form is several times larger.
			record.Effects, record.Events = nil, nil
		}
	}
	if delivery.unpackError != nil {
		e.Logger.Error("discarding the rest of a segment", "source", e.getSiteName(source), "error", delivery.unpackError)
	}
}

func (e *Engine) canImport(stream core.SiteID) bool {
	return stream.Location().IsSite() && (stream != e.Site || e.state.recovering)
}

func (e *Engine) getInbox(stream core.SiteID) *inbox {
	if !e.streams.contains(stream) {
		e.streams, e.inboxes[stream].preparer = e.streams.with(stream), e.Preparer
		e.inboxes[stream].resetTo(e.state.applied.Get(stream))
	}
	return &e.inboxes[stream]
}

// resetInboxes discards every record that has not been applied.
func (e *Engine) resetInboxes() {
	for stream := range e.streams.all() {
		e.inboxes[stream].resetTo(0)
	}
	e.streams = 0
}

// proposeImports moves records whose dependencies are applied or proposed into the Raft log.
func (e *Engine) proposeImports() (hasProposed bool) {
	for e.importWindow.hasRoom() {
		inboxSize := e.sumInboxSizes()
		records := e.takeImportableRecords()
		if len(records) == 0 {
			break
		}
		removeImport := e.importWindow.addImport(inboxSize - e.sumInboxSizes())
		hasProposed = true
		command := &pb.Command{Step: &pb.Command_Import{Import: &pb.ImportCommand{Records: core.PackRecords(records)}}}
		e.proposeCommand(command, func(result *namespace.Result, err error) {
			removeImport(cmp.Or(result, &namespace.Result{}).ApplyDuration)
			e.finishImport(records, err)
		})
	}
	return hasProposed
}

func (e *Engine) sumInboxSizes() (size int) {
	for stream := range e.streams.all() {
		size += e.inboxes[stream].size
	}
	return size
}

// takeImportableRecords returns the records of one import, in causal order.
func (e *Engine) takeImportableRecords() []*pb.Record {
	var records []*pb.Record
	for size, progressed := 0, true; progressed; {
		progressed = false
		for stream := range e.streams.all() {
			queue := &e.inboxes[stream]
			for size < e.importWindow.getImportSize() && queue.proposed < queue.received {
				count := e.countImportableGroup(stream)
				if count == 0 {
					break
				}
				for range count {
					next := queue.takeRecord()
					records, size, progressed = append(records, next.record), size+next.size, true
				}
			}
		}
	}
	return records
}

// countImportableGroup returns how many of the next records of stream one command must import, or zero if they are not ready.
// It is above 1 only if a version has lost a chunk in offline mode. A group that overflows the inbox is split.
func (e *Engine) countImportableGroup(stream core.SiteID) uint64 {
	queue, size := &e.inboxes[stream], 0
	for position, endPosition := queue.proposed+1, uint64(0); ; position++ {
		next, isReceived := queue.records[position]
		size += next.size
		if count := position - 1 - queue.proposed; count > 0 && (size > fetchLimit || !isReceived && queue.size >= fetchLimit) {
			return count
		}
		if !isReceived || next.isReady != nil && !next.isReady() || !e.areDependenciesProposed(next.record) {
			return 0
		}
		for _, deferred := range next.record.GetDeferredCopies() {
			endPosition = max(endPosition, deferred.GetSupersededPosition())
		}
		if position >= endPosition || e.hasPeerAt(stream, position) {
			return position - queue.proposed
		}
	}
}

// hasPeerAt reports whether a site has applied stream up to exactly position. If that site has split a
// group, its own records may depend on the first part, and the rest may be lost with the stream's site.
func (e *Engine) hasPeerAt(stream core.SiteID, position uint64) bool {
	for site := range e.knownSites.all() {
		if e.peers[site].applied.Get(stream) == position {
			return true
		}
	}
	return false
}

// areDependenciesProposed checks the other streams. The inbox orders the record's own.
func (e *Engine) areDependenciesProposed(record *pb.Record) bool {
	if e.mayDependOnAnotherBranch(record) {
		return false
	}
	for stream, position := range record.GetDependencies() {
		if stream != int(record.GetSite()) && position > e.state.applied.Get(core.SiteID(stream)) && (stream >= len(e.inboxes) || position > e.inboxes[stream].proposed) {
			return false
		}
	}
	return true
}

func (e *Engine) finishImport(records []*pb.Record, err error) {
	e.updateDiskState(err)
	if err != nil {
		e.Logger.Warn("an import failed; its records will be fetched again", "error", err)
	}
	if core.GetKind(err) == core.KindCursorExpired && !e.recovery.installing {
		e.recovery.needsState = true
		e.requireRecovery("the records of a peer do not apply to this site's initial state", core.SiteID(records[0].GetSite()))
	}
	for _, record := range records {
		stream := core.SiteID(record.GetSite())
		if applied := e.state.applied; record.GetPosition() > applied.Get(stream) {
			wasApplicable := err == nil && record.GetPosition() == applied.Get(stream)+1 && applied.Covers(record.GetDependencies())
			if wasApplicable {
				e.reportBrokenChain(record)
			}
			e.resetInboxes()
			return
		}
		if stream == e.Site {
			e.replicatedPrefix = max(e.replicatedPrefix, record.GetPosition())
		}
		e.unsentHeads[stream] = &pb.StreamHead{Site: record.GetSite(), Position: record.GetPosition(), Hash: record.GetHash()}
	}
}

// acknowledgesStream is false if the stream's site has reported enough peers that are nearer than this one.
func (e *Engine) acknowledgesStream(stream core.SiteID) bool {
	source := &e.peers[stream]
	ownRoundTrip, nearerCount := source.findInboundLink(e.Site).GetRoundTrip(), 0
	for _, link := range source.heartbeat.GetInboundLinks() {
		if roundTrip := link.GetRoundTrip(); link.GetDirect() && roundTrip > 0 && roundTrip < ownRoundTrip {
			nearerCount++
		}
	}
	return nearerCount < acknowledgingSiteCount
}

// sendAcknowledgements tells each stream's site what was just imported: its durable commits wait for that.
func (e *Engine) sendAcknowledgements() {
	if len(e.unsentHeads) == 0 {
		return
	}
	for site := range e.getActivePeers().all() {
		if head := e.unsentHeads[site]; head != nil && e.acknowledgesStream(site) {
			e.sendEnvelope(site, &pb.Envelope{Body: &pb.Envelope_Acknowledgement{Acknowledgement: head}})
		}
	}
	clear(e.unsentHeads)
}

// receiveAcknowledgement compares the hash, because a peer on another branch of a forked stream protects nothing.
func (e *Engine) receiveAcknowledgement(head *pb.StreamHead) {
	if head.GetPosition() <= e.replicatedPrefix {
		return
	}
	if hash, err := e.readHash(e.Site, head.GetPosition()); err == nil && bytes.Equal(hash, head.GetHash()) {
		e.replicatedPrefix = head.GetPosition()
	}
}
