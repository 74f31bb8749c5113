package protocol

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A stream has one fetch at a time, and each costs a round trip. A fetch asks for
	// what the previous one delivered per targetFetchDuration, from fetchSize to maxFetchSize bytes.
	fetchSize           = 8 << 20
	maxFetchSize        = 32 << 20
	targetFetchDuration = time.Second
	// relayDelay is how long a record that a third site has may take to arrive from its own site.
	relayDelay = 200 * time.Millisecond
	// fetchStallTimeout is how long a fetch may deliver nothing. It covers a request and a new
	// connection on the longest link. The bulk channel can stall while heartbeats still pass.
	fetchStallTimeout = 1500 * time.Millisecond
)

// startFetches requests the records that peers have and that pushes have not delivered.
// That covers lost segments, catch-up, slow links, and the streams of dead sites.
func (e *Engine) startFetches() {
	if e.recovery.importsPaused {
		return
	}
	var available core.Vector
	for site := range e.knownSites.all() {
		if e.hasHeartbeatWithin(site, linkTimeout) {
			available = available.Max(e.peers[site].applied)
		}
	}
	for index, position := range available {
		stream := core.SiteID(index)
		if position <= e.state.applied.Get(stream) || !e.canImport(stream) {
			continue
		}
		if queue := e.getInbox(stream); !queue.fetching && e.isOverdue(stream, position) {
			queue.fetching = true
			e.startTask(noDeadline, func(t *task) {
				for size := fetchSize; size > 0 && queue.size < fetchLimit && !t.recovery.importsPaused && t.checkActive() == nil; {
					size = t.fetchRecords(stream, size)
				}
				queue.fetching = false
			})
		}
	}
}

// isOverdue reports whether records up to available should have arrived by now.
func (e *Engine) isOverdue(stream core.SiteID, available uint64) bool {
	queue := e.getInbox(stream)
	if queue.received >= queue.expected {
		queue.expected, queue.expectedTime = available, e.uptime
	}
	missedPush := e.peers[stream].applied.Get(stream) > queue.received
	return available > queue.received && queue.size < fetchLimit && (missedPush || e.uptime-queue.expectedTime >= relayDelay)
}

// chooseFetchSource returns the site with the most of the stream, or zero. It prefers the
// stream's own site, which spreads a catch-up over all links, and avoids a source that just failed.
func (e *Engine) chooseFetchSource(stream core.SiteID) core.SiteID {
	queue := e.getInbox(stream)
	var best core.SiteID
	for site := range e.knownSites.all() {
		position, bestPosition := e.peers[site].applied.Get(stream), e.peers[best].applied.Get(stream)
		if position <= queue.received || !e.hasHeartbeatWithin(site, linkTimeout) || !e.isReachable(site) || e.peers[site].isHeld {
			continue
		}
		isBetter := position > bestPosition || position == bestPosition && site == stream
		if best == 0 || best == queue.failedSource || isBetter && site != queue.failedSource {
			best = site
		}
	}
	return best
}

// fetchRecords performs one fetch, and abandons it as soon as it stalls or the source goes silent.
// It returns the size of the next, or zero if the catch-up need not continue at once.
func (t *task) fetchRecords(stream core.SiteID, size int) (nextSize int) {
	source, after := t.chooseFetchSource(stream), t.getInbox(stream).received
	if source == 0 {
		return 0
	}
	startTime, startByteCount := t.uptime, t.getInbox(stream).addedByteCount
	fetch := t.startTask(noDeadline, func(t *task) {
		head := &pb.StreamHead{Site: uint32(stream), Position: after}
		request := &pb.PeerRequest{Body: &pb.PeerRequest_FetchAfter{FetchAfter: head}}
		if size > fetchSize && t.state.clusterVersion >= core.ClusterVersion5 {
			request.FetchSize = uint32(size)
		}
		response, err := t.callFetchSource(source, request)
		wasTrimmed := err == nil && core.GetKind(core.DecodeError(response.GetError())) == core.KindCursorExpired
		if wasTrimmed && t.state.applied.Get(stream) <= after && !t.recovery.importsPaused {
			t.recovery.needsState = true
			t.requireRecovery("a peer has trimmed records that this site lacks", source)
		}
	})
	hasEnded := func() bool { return fetch.finished || !t.hasHeartbeatWithin(source, linkTimeout) }
	for hasProgress := true; hasProgress; {
		received := t.getInbox(stream).received
		hasProgress = t.waitAtMost(fetchStallTimeout, hasEnded) == nil && !hasEnded() && (t.getInbox(stream).received > received || t.isBulkRouteBusy(source))
	}
	fetch.cancel()
	queue := t.getInbox(stream)
	queue.failedSource = 0
	if queue.received == after {
		queue.failedSource = source
	}
	byteCount := queue.addedByteCount - startByteCount
	if queue.received <= after || byteCount < fetchSize/2 {
		return 0
	}
	return int(min(max(float64(byteCount)*targetFetchDuration.Seconds()/(t.uptime-startTime).Seconds(), fetchSize), maxFetchSize))
}

// callFetchSource is callSite that waits beyond the timeout, until t is canceled. The response follows the
// records, which can take longer on a slow link. A new fetch would then ask for those that are still queued.
func (t *task) callFetchSource(source core.SiteID, request *pb.PeerRequest) (*pb.PeerResponse, error) {
	id := t.registerCall(source)
	defer delete(t.pendingCalls, id)
	pending := t.pendingCalls[id]
	_, err := t.performCall(id, request)
	if core.GetKind(err) == core.KindTimeout {
		err = t.waitUntil(func() bool { return pending.response != nil })
	}
	return pending.response, err
}

// isBulkRouteBusy reports whether a link that may carry the fetches from source delivers a catch-up. A fetch that queues behind another
// stream or behind duplicates has not stalled: each repetition would add fetchSize to that queue, and make the next fetch wait longer.
func (e *Engine) isBulkRouteBusy(source core.SiteID) bool {
	isRelayed := e.uptime >= e.peers[source].directUntil
	return e.selectPeers(func(p *peer) bool { return e.uptime < p.busyUntil && (isRelayed || p == &e.peers[source]) }) != 0
}

// recordBulkActivity ignores the small segments with which a third site relays a current stream, because those never end.
func (e *Engine) recordBulkActivity(delivery Delivery) {
	size := 0
	for _, received := range delivery.records {
		size += received.size
	}
	if delivery.envelope.GetChannel() == bulkChannel && size >= segmentSize/2 {
		e.peers[delivery.Sender].busyUntil = e.uptime + fetchStallTimeout
	}
}

// serveFetch sends up to about requestedSize of any stream, and lets other work run between segments.
func (t *task) serveFetch(site core.SiteID, after *pb.StreamHead, requestedSize int) error {
	stream, position := core.SiteID(after.GetSite()), after.GetPosition()
	end := t.state.applied.Get(stream)
	for size := 0; size < min(max(requestedSize, fetchSize), maxFetchSize) && position < end; size += segmentSize {
		records, err := namespace.ReadView(t.Environment.View, func(view *namespace.View) ([]*pb.Record, error) {
			return view.GetPackedRecords(stream, position, segmentSize, site)
		})
		if err != nil || len(records) == 0 {
			return err
		}
		envelope := newSegmentEnvelope(records)
		envelope.Channel = bulkChannel
		t.sendEnvelope(site, envelope)
		position += uint64(len(records))
		if err := t.yieldToInputs(); err != nil {
			return err
		}
	}
	return nil
}
