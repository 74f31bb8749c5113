package protocol

import (
	"bytes"
	"maps"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A margin is added to two round trips to give the retransmission timeout. It grows with each attempt.
const minRetransmitMargin, maxRetransmitMargin = 300 * time.Millisecond, time.Second

type pendingCall struct {
	site     core.SiteID
	response *pb.PeerResponse
}

type requestKey struct {
	source          core.SiteID
	incarnation, id uint64
}

// servedRequest suppresses the duplicates of a request until they have expired.
type servedRequest struct {
	expiry   time.Duration
	response *pb.PeerResponse // Nil while the request executes.
}

// callSite sends request to the leader of site and returns the response, whose own error it
// leaves to the caller. It retransmits across lost messages, route changes and leader
// changes. One leader executes a request at most once, but its successor may do so again.
func (t *task) callSite(site core.SiteID, request *pb.PeerRequest) (*pb.PeerResponse, error) {
	id := t.registerCall(site)
	defer delete(t.pendingCalls, id)
	return t.performCall(id, request)
}

// registerCall returns a new key of pendingCalls, which the caller deletes.
func (e *Engine) registerCall(site core.SiteID) (id uint64) {
	e.lastRequestID++
	e.pendingCalls[e.lastRequestID] = &pendingCall{site: site}
	return e.lastRequestID
}

// performCall is callSite for a registered call.
func (t *task) performCall(id uint64, request *pb.PeerRequest) (*pb.PeerResponse, error) {
	pending := t.pendingCalls[id]
	site, p := pending.site, &t.peers[pending.site]
	deadline := min(t.deadline, t.uptime+core.RemoteTimeout)
	isSettled := func() bool { return pending.response != nil || t.isBlocked(site, request) || t.uptime >= deadline }
	// The heartbeats that arrive first after an outage are old, so the peer's uptime
	// and the round trip are estimated anew for each attempt and during each wait.
	for margin := minRetransmitMargin; !isSettled(); margin = min(2*margin, maxRetransmitMargin) {
		incarnation, relay, sendTime := p.incarnation, p.relay, t.uptime
		if incarnation != 0 && t.checkActive() == nil {
			t.sendEnvelope(site, &pb.Envelope{Body: &pb.Envelope_Request{Request: &pb.PeerRequest{
				Id:                     id,
				DestinationIncarnation: incarnation,
				ExpiryUptime:           int64(p.convertUptime(deadline)),
				Vector:                 request.GetVector(),
				FencedSites:            uint64(t.state.fenced),
				BorrowRight:            request.GetBorrowRight(),
				FetchSize:              request.GetFetchSize(),
				Body:                   request.GetBody(),
			}}})
		}
		if err := t.waitUntil(func() bool {
			return isSettled() || p.incarnation != incarnation || p.relay != relay || t.uptime >= sendTime+2*p.roundTrip+margin
		}); err != nil {
			return nil, err
		}
	}
	switch {
	case pending.response != nil:
		return pending.response, nil
	case !t.isBlocked(site, request):
		return nil, core.Errorf(core.KindTimeout, "site %s did not answer before the deadline", t.getSiteName(site))
	}
	return nil, t.newUnreachableError(site)
}

func isChange(request *pb.PeerRequest) bool {
	return request.GetMutation() != nil || request.GetBorrowInode() != 0
}

// isBlocked reports whether request, to site or from it, fails at once. A recovering site drops every request
// for a change. Other requests are part of a recovery or a catch-up, or wait for one on purpose.
func (e *Engine) isBlocked(site core.SiteID, request *pb.PeerRequest) bool {
	needsWithheldRecords := request.GetPositionQuery() != nil && e.peers[site].heartbeat.GetWithholding()
	return !e.isReachable(site) || isChange(request) && e.hasKnownOutage(site) || needsWithheldRecords
}

// callAndCatchUp is callSite that also applies everything that site had applied when it
// answered, so that even a refusal is consistent with what this site shows afterwards.
func (t *task) callAndCatchUp(site core.SiteID, request *pb.PeerRequest) (*pb.PeerResponse, error) {
	response, err := t.callSite(site, request)
	if err != nil {
		return nil, err
	}
	if err := t.catchUp(site, request, response.GetVector()); err != nil {
		return nil, err
	}
	// A site that is restored after answering gives the same positions to other records.
	hash, err := t.readHash(site, core.Vector(response.GetVector()).Get(site))
	if err != nil || !bytes.Equal(hash, response.GetHeadHash()) {
		return nil, core.Errorf(core.KindUnavailable, "site %s answered from records that are not in its stream", t.getSiteName(site))
	}
	return response, core.DecodeError(response.GetError())
}

// catchUp waits, on behalf of request, until this site has applied vector, which site has applied.
func (t *task) catchUp(site core.SiteID, request *pb.PeerRequest, vector core.Vector) error {
	t.markUrgent(vector)
	if err := t.waitUntil(func() bool { return t.state.applied.Covers(vector) || t.isBlocked(site, request) }); err != nil {
		return err
	}
	if !t.state.applied.Covers(vector) {
		return t.newUnreachableError(site)
	}
	return nil
}

func (e *Engine) receiveResponse(source core.SiteID, response *pb.PeerResponse) {
	pending := e.pendingCalls[response.GetId()]
	if pending != nil && pending.site == source && response.GetDestinationIncarnation() == e.Incarnation {
		pending.response = response
		e.adoptFences(parseSiteSet(response.GetFencedSites()))
	}
}

func (e *Engine) receiveRequest(envelope *pb.Envelope) {
	source, request := core.SiteID(envelope.GetSource()), envelope.GetRequest()
	expiry := time.Duration(request.GetExpiryUptime())
	if request.GetDestinationIncarnation() != e.Incarnation || expiry <= e.uptime || expiry > e.uptime+2*core.RemoteTimeout {
		return
	}
	// After an outage, a request can precede the first heartbeat. It counts only briefly,
	// because a source that no longer receives this site's messages also sends requests.
	e.peers[source].contactTime = max(e.peers[source].contactTime, e.uptime+linkTimeout-core.OutageTimeout)
	key := requestKey{source, envelope.GetIncarnation(), request.GetId()}
	if served, isDuplicate := e.servedRequests[key]; isDuplicate {
		if served.response != nil {
			e.sendResponse(source, request, served.response)
		}
		return
	}
	// A duplicate may expire later than this attempt, but not after the deadline of their call.
	served := &servedRequest{expiry: max(expiry, e.uptime+core.RemoteTimeout)}
	e.servedRequests[key] = served
	e.peers[source].actsAsMember = e.peers[source].actsAsMember || request.GetMutation() != nil
	e.adoptFences(parseSiteSet(request.GetFencedSites()))
	e.startTask(expiry, func(t *task) {
		response := &pb.PeerResponse{Id: key.id, DestinationIncarnation: key.incarnation}
		err := t.serveRequest(source, request, response)
		if kind := core.GetKind(err); kind == core.KindUnavailable || kind == core.KindNotLeader {
			delete(e.servedRequests, key) // The source retransmits, to the next leader if there is one.
			return
		}
		response.Error, response.Vector, response.FencedSites = core.EncodeError(err), e.state.applied, uint64(e.state.fenced)
		response.HeadHash, _ = e.readHash(e.Site, e.state.applied.Get(e.Site)) // Without it the source retries.
		served.response = response
		e.sendResponse(source, request, response)
	})
}

func (e *Engine) sendResponse(site core.SiteID, request *pb.PeerRequest, response *pb.PeerResponse) {
	envelope := &pb.Envelope{Body: &pb.Envelope_Response{Response: response}}
	if request.GetFetchAfter() != nil {
		envelope.Channel = bulkChannel
	}
	e.sendEnvelope(site, envelope)
}

// serveRequest first applies what the source had applied, so that the records that the
// request causes depend on everything that the source's clients could have seen.
func (t *task) serveRequest(source core.SiteID, request *pb.PeerRequest, response *pb.PeerResponse) error {
	if t.state.offline && isChange(request) {
		return t.newUnreachableError(source)
	}
	err := t.catchUp(source, request, request.GetVector())
	if err != nil {
		return err
	}
	switch body := request.GetBody().(type) {
	case *pb.PeerRequest_Mutation:
		var served outcome
		if err = namespace.SanitizeMutation(body.Mutation); err == nil { // A site with an older build forwards it unchecked.
			served, err = t.executeMutation(body.Mutation)
		}
		response.Result, response.Remainder = served.result, served.remainder
	case *pb.PeerRequest_BorrowInode:
		err = t.lendObject(source, namespace.ObjectID{Inode: core.InodeID(body.BorrowInode), Right: request.GetBorrowRight()})
	case *pb.PeerRequest_PositionQuery:
		err = t.servePositionQuery(source, body.PositionQuery)
	case *pb.PeerRequest_FetchAfter:
		err = t.serveFetch(source, body.FetchAfter, int(request.GetFetchSize()))
	case *pb.PeerRequest_ExportId:
		response.Export, err = t.exportState(source, body.ExportId)
	case *pb.PeerRequest_LocateChunks:
		response.LocatedChunks, err = t.serveLocateChunks(source, body.LocateChunks)
	default:
		err = core.Errorf(core.KindUnsupported, "site %s does not know the type of the request", t.getSiteName(t.Site))
	}
	return err
}

func (e *Engine) expireServedRequests() {
	maps.DeleteFunc(e.servedRequests, func(_ requestKey, served *servedRequest) bool { return served.expiry <= e.uptime })
}
