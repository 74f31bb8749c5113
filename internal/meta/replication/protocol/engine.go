// Package protocol is the replication protocol between sites: streams, routing,
// forwarding, ownership, stability, retirement and recovery.
//
// An Engine runs on a site's leader for one Raft term. It is deterministic: time,
// messages and Raft results go in through its methods, and every effect leaves
// through its Environment. All its memory is soft state that the next leader rebuilds.
package protocol

import (
	"log/slog"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	heartbeatInterval = 100 * time.Millisecond
	// linkTimeout is the silence after which traffic avoids a link.
	linkTimeout = 700 * time.Millisecond
	// retryInterval separates the attempts of a background task.
	retryInterval = 200 * time.Millisecond
)

// Environment performs the I/O of an Engine. No method blocks on the network or calls the Engine.
type Environment interface {
	// Send transmits envelope to the named meta node of site, or to all its voters if node
	// is empty. It may lose the envelope, and must not modify it.
	Send(site core.SiteID, node string, envelope *pb.Envelope)
	// Propose appends command to the site's Raft log, in call order. The caller of the
	// Engine's methods later calls done, in the same order, once View shows the result.
	Propose(command *pb.Command, done func(*namespace.Result, error))
	// View calls read with the applied state.
	View(read func(*namespace.View) error) error
	// ListSplitKeys returns ascending keys that divide the state into at most rangeCount ranges of similar size.
	ListSplitKeys(rangeCount int) ([][]byte, error)
	// CopyState commits every page that the installation in progress lacks, reading them from
	// any node of source. The caller of the Engine's methods later calls done.
	CopyState(source core.SiteID, sourceLeader string, done func(error)) (cancel func())
	// GetTime returns the wall-clock time. It stamps commands; no timeout depends on it.
	GetTime() time.Time
	// GetPinReport returns the superseded versions that clients hold as of the vector.
	GetPinReport() (core.Vector, []*pb.Pin)
}

// Preparer learns of each change before the Engine proposes it. Its methods do not block. If one returns a
// function, the change waits until that returns true, and the caller of the Engine's methods then calls Advance.
type Preparer interface {
	// PrepareRecord is called when a record of another site arrives.
	PrepareRecord(record *pb.Record) (isReady func() bool)
	// PrepareMutation is called when this site begins to execute a mutation.
	PrepareMutation(mutation *pb.Mutation) (isReady func() bool)
}

// Options configures an Engine.
type Options struct {
	Environment Environment
	Verifier    Verifier   // Optional.
	Archive     Archive    // Nil without one.
	Preparer    Preparer   // Optional.
	FenceStore  FenceStore // Optional.
	TailStore   TailStore  // Optional.
	Site        core.SiteID
	Node        string // The leader's name.
	Term        uint64 // Its Raft term.
	Incarnation uint64 // Random and nonzero: a restored site repeats terms.
	// RecordRetention is how long a stable record remains, for watchers that resume from a cursor.
	RecordRetention time.Duration
	// ExclusionTimeout is the silence after which deletion stops waiting for a site. Zero selects the default.
	ExclusionTimeout time.Duration
	// PreviousPeers is a recent GetPeerStatus of the previous leader, if known. Without it,
	// each election would delay the errors of an outage by core.OutageTimeout.
	PreviousPeers    []*pb.PeerStatus
	PreviousPeersAge time.Duration // It bounds the time for which the site had no leader.
	Logger           *slog.Logger
}

// Engine is one site's side of the protocol. Its methods must not be called
// concurrently. Inputs take effect in the next Advance.
type Engine struct {
	Options

	uptime         time.Duration
	nextHeartbeat  time.Duration
	heartbeatCount uint64
	state          siteState
	peers          [core.MaxSiteID + 1]peer
	knownSites     siteSet // Sites with a heartbeat in peers.
	queriedSites   siteSet // Configured sites that get heartbeats, although they are no members, so that they answer.
	tasks          []*task
	yieldEndTime   time.Duration // An uptime. See yieldToInputs.
	failure        error         // A storage error that ends the term.

	inboxes          [core.MaxSiteID + 1]inbox
	streams          siteSet       // Streams whose inbox has been used.
	diskFullUntil    time.Duration // An uptime. See isDiskFull.
	importWindow     importWindow
	unsentRecords    []*pb.Record
	newLeaderSites   siteSet // See resendToNewLeaders.
	unsentHeads      map[core.SiteID]*pb.StreamHead
	replicatedPrefix uint64 // A second site has applied the own stream up to here.

	batchLimiter                  batchLimiter
	hasWaitingSave, hasUrgentSave bool

	lastRequestID  uint64
	pendingCalls   map[uint64]*pendingCall
	servedRequests map[requestKey]*servedRequest

	heldObjects     map[namespace.ObjectID]struct{}
	borrowedScanDue bool

	turns      turnTable
	overwrites map[entryName]*overwriteState // Of the names in turns.

	recovery recoveryState
	offline  offlineProgress
	bucket   bucketContact
	tail     tailProgress
}

// NewEngine starts a term. Every earlier Raft entry must have been applied.
func NewEngine(options Options) (*Engine, error) {
	e := &Engine{
		Options:         options,
		borrowedScanDue: true,
		unsentHeads:     map[core.SiteID]*pb.StreamHead{},
		pendingCalls:    map[uint64]*pendingCall{},
		servedRequests:  map[requestKey]*servedRequest{},
		heldObjects:     map[namespace.ObjectID]struct{}{},
		turns:           turnTable{},
		overwrites:      map[entryName]*overwriteState{},
	}
	if err := e.loadState(); err != nil {
		return nil, err
	}
	e.restoreContactTimes()
	e.recovery.importsPaused = e.state.recovering
	e.startLoop("return borrowed objects", (*task).returnBorrowedObjects)
	e.startLoop("advance stability", new(stabilityTracker).advanceStability)
	e.startLoop("update exclusions", (*task).updateExclusions)
	e.startLoop("recover site", (*task).recoverSite)
	e.offline.unprotectedPosition = e.state.applied.Get(e.Site)
	e.startLoop("end offline mode", (*task).endOfflineMode)
	e.startLoop("poll the fence", (*task).pollFence)
	e.startLoop("write missing fences", new(fenceWriter).writeMissingFences)
	e.tail.isRemovalDue = true
	if len(e.PreviousPeers) > 0 { // The previous leader may have stopped, and this node may be about to.
		e.tail.permitTime = tailPermitDelay
	}
	e.startLoop("grant the tail's permit", (*task).grantTailPermit)
	e.startLoop("write the tail", (*task).writeTail)
	e.startLoop("read the own tail", (*task).readOwnTail)
	e.startLoop("read held tails", (*task).readHeldTails)
	e.startLoop("remove tails", (*task).removeTails)
	return e, nil
}

// Advance does all the work that is ready at uptime, the monotonic time since
// NewEngine. Call it after each group of inputs, and at least every 50 ms.
// After an error, Close the engine.
func (e *Engine) Advance(uptime time.Duration) error {
	e.SetUptime(uptime)
	// Records leave before the responses and heartbeats whose vectors include them.
	e.pushRecords()
	e.sendAcknowledgements()
	if uptime >= e.nextHeartbeat {
		e.nextHeartbeat = uptime + heartbeatInterval
		e.computeRoutes()
		if err := e.sendHeartbeats(); err != nil {
			return err
		}
		e.resendToNewLeaders()
		e.startFetches()
		e.expireServedRequests()
	}
	e.updateOutages()
	e.resumeTasks()
	e.proposeBatch()
	return e.failure
}

// SetUptime sets the time of the inputs that follow.
func (e *Engine) SetUptime(uptime time.Duration) { e.uptime = uptime }

// Receive handles an envelope that arrived directly from the site sender.
func (e *Engine) Receive(sender core.SiteID, envelope *pb.Envelope) {
	e.ReceiveDelivery(NewDelivery(e.Site, sender, envelope))
}

// ReceiveDelivery is Receive after its costly part, which another goroutine may have done.
func (e *Engine) ReceiveDelivery(delivery Delivery) {
	sender, envelope := delivery.Sender, delivery.envelope
	source, destination := core.SiteID(envelope.GetSource()), core.SiteID(envelope.GetDestination())
	if !e.acceptsMessagesFrom(sender) || !e.acceptsMessagesFrom(source) || !destination.Location().IsSite() {
		return
	}
	if heartbeat := envelope.GetHeartbeat(); heartbeat != nil {
		e.compareStreamIDs(source, heartbeat)
	}
	if e.peers[source].isForeign {
		return
	}
	e.peers[sender].directUntil = e.uptime + linkTimeout
	if destination != e.Site {
		e.relayEnvelope(envelope)
		return
	}
	switch body := envelope.GetBody().(type) {
	case *pb.Envelope_Heartbeat:
		e.receiveHeartbeat(sender, envelope)
	case *pb.Envelope_Segment:
		if !e.peers[source].isHeld {
			e.recordBulkActivity(delivery)
			e.receiveSegment(delivery)
		}
	case *pb.Envelope_Acknowledgement:
		e.receiveAcknowledgement(body.Acknowledgement)
	case *pb.Envelope_Request:
		e.receiveRequest(envelope)
	case *pb.Envelope_Response:
		e.receiveResponse(source, body.Response)
	case *pb.Envelope_StabilityReport:
		e.receiveStabilityReport(source, body.StabilityReport)
	}
}

// acceptsMessagesFrom is the fence: nothing that a fenced site sends or relays has any effect.
func (e *Engine) acceptsMessagesFrom(site core.SiteID) bool {
	return site.Location().IsSite() && site != e.Site && !e.state.fenced.contains(site) && !e.isRetired()
}

// Close ends the term. Unfinished operations fail with core.KindUnavailable.
func (e *Engine) Close() {
	for len(e.tasks) > 0 {
		stopped := e.tasks[0]
		e.tasks = e.tasks[1:]
		stopped.stop()
	}
}
