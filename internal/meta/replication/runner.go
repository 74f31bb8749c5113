package replication

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// tickInterval drives the engine's timeouts. Messages and commits never wait for a tick.
	tickInterval       = 25 * time.Millisecond
	peerStatusInterval = 100 * time.Millisecond
	// recordRetention is how long a watch cursor stays valid.
	recordRetention = 10 * time.Minute
	// deliveryQueueLength bounds the envelopes that await the engine. Past it, flow control slows the senders.
	deliveryQueueLength = 16
	// minParallelRecordCount is the length from which a segment is unpacked on a goroutine of its own.
	minParallelRecordCount = 384
)

// runner owns the engine of one term, on one goroutine, and is its protocol.Environment.
type runner struct {
	*linkSet

	replicator      *Replicator
	engine          *protocol.Engine
	preparer        *preparer
	peerStatus      atomic.Pointer[[]*pb.PeerStatus] // An immutable copy of the engine's view of the other sites.
	recoveryFailure atomic.Pointer[error]
	deliveries      chan func() protocol.Delivery
	startTask       func(func(context.Context)) // Runs a goroutine that ends with the term.
	stopping        <-chan struct{}
	wakeup          chan struct{}
	proposals       []proposal // See Propose.

	mutex  sync.Mutex
	events []func()
	closed bool
}

type proposal struct {
	command *pb.Command
	done    func(*namespace.Result, error)
}

// bootstrapNamespace creates the namespace of a founding site. A site that joins later copies a peer's instead.
// It proposes nothing once the namespace exists, so that a leader with a full disk can start.
func (r *Replicator) bootstrapNamespace(ctx context.Context) error {
	var status namespace.Status
	if err := r.viewNamespace(func(view *namespace.View) (err error) {
		status, err = view.GetStatus()
		return err
	}); err != nil || status.Bootstrapped {
		return err
	}
	bootstrap := &pb.BootstrapCommand{ClusterVersion: r.options.Endpoint.GetInitialClusterVersion()}
	for _, site := range r.options.Endpoint.Config().Sites {
		if !site.Joined {
			bootstrap.Sites = append(bootstrap.Sites, &pb.SiteInfo{Id: uint32(site.ID), Name: site.Name})
		} else if site.ID == r.site {
			return nil
		}
	}
	return r.commitCommand(ctx, &pb.Command{Step: &pb.Command_Bootstrap{Bootstrap: bootstrap}})
}

// commitCommand bypasses the engine, which does not learn of the result. A refusal is returned as the error.
func (r *Replicator) commitCommand(ctx context.Context, command *pb.Command) error {
	command.Format = namespace.GetCommandFormat(command)
	encoded, err := proto.Marshal(command)
	if err != nil {
		return err
	}
	value, err := r.options.Group.Propose(ctx, encoded)
	if result, ok := value.(*namespace.Result); ok && err == nil {
		return result.Refusal
	}
	return err
}

func (r *Replicator) runTerm(ctx context.Context) error {
	if err := r.bootstrapNamespace(ctx); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	links := newLinkSet(ctx, r.options.Endpoint)
	defer links.wait()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	current := &runner{
		linkSet:    links,
		replicator: r,
		deliveries: make(chan func() protocol.Delivery, deliveryQueueLength),
		startTask:  func(run func(context.Context)) { tasks.Go(func() { run(ctx) }) },
		stopping:   ctx.Done(),
		wakeup:     make(chan struct{}, 1),
	}
	current.preparer = newPreparer(r.options.Delegations, current.wakeEventLoop)
	current.peerStatus.Store(new([]*pb.PeerStatus))
	current.recoveryFailure.Store(new(error))
	var err error
	previousPeers, previousPeersAge := r.getPreviousPeers()
	current.engine, err = protocol.NewEngine(protocol.Options{
		Environment:      current,
		Verifier:         current,
		Archive:          r.archive,
		Preparer:         current.preparer,
		FenceStore:       current,
		TailStore:        tailStore{current},
		Site:             r.site,
		Node:             r.options.Endpoint.Identity().Name,
		Term:             r.options.Group.GetStatus().Term,
		Incarnation:      max(rand.Uint64(), 1),
		PreviousPeers:    previousPeers,
		PreviousPeersAge: previousPeersAge,
		RecordRetention:  recordRetention,
		Logger:           slog.Default(),
	})
	if err != nil {
		return err
	}
	if r.restorePending.Load() {
		current.engine.BeginRecovery(func(error) {}) // announceRestore learns the outcome.
	}
	r.runner.Store(current)
	defer current.close()
	return current.runEventLoop(ctx)
}

// runEventLoop advances the engine once per group of inputs, so batches form under load without a timer.
func (r *runner) runEventLoop(ctx context.Context) error {
	tickTimer, batchTimer := time.NewTimer(tickInterval), time.NewTimer(0)
	defer tickTimer.Stop()
	defer batchTimer.Stop()
	start := time.Now()
	for nextPeerStatus := time.Duration(0); ; {
		uptime := time.Since(start)
		r.engine.SetUptime(uptime)
		r.runEvents()
		for range len(r.deliveries) {
			r.engine.ReceiveDelivery((<-r.deliveries)())
		}
		err := r.engine.Advance(uptime)
		for _, added := range r.proposals {
			r.submitProposal(added.command, added.done)
		}
		clear(r.proposals)
		r.proposals = r.proposals[:0]
		if err != nil {
			return err
		}
		if uptime >= nextPeerStatus {
			nextPeerStatus = uptime + peerStatusInterval
			r.publishPeerStatus()
		}
		if delay, isDeferred := r.engine.GetAdvanceDelay(); isDeferred {
			batchTimer.Reset(delay)
		}
		select {
		case <-r.wakeup:
		case <-batchTimer.C:
		case <-tickTimer.C:
			tickTimer.Reset(core.GetTickDelay(tickInterval))
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *runner) publishPeerStatus() {
	peers := r.engine.GetPeerStatus()
	r.peerStatus.Store(&peers)
	r.recoveryFailure.Store(new(r.engine.GetRecoveryFailure()))
	r.replicator.replicatedPosition.Store(r.engine.GetReplicatedPosition())
	recordPeerMetrics(r.endpoint.Config(), peers)
}

func (r *runner) wakeEventLoop() {
	select {
	case r.wakeup <- struct{}{}:
	default:
	}
}

// enqueueEvent never blocks. If it returns true, event runs before the engine closes.
func (r *runner) enqueueEvent(event func()) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.closed {
		r.events = append(r.events, event)
		r.wakeEventLoop()
	}
	return !r.closed
}

func (r *runner) runEvents() {
	r.mutex.Lock()
	events := r.events
	r.events = nil
	r.mutex.Unlock()
	for _, event := range events {
		event()
	}
}

// deliverEnvelope unpacks the segments of a catch-up in parallel, and keeps their order.
func (r *runner) deliverEnvelope(sender core.SiteID, envelope *pb.Envelope) {
	getDelivery := sync.OnceValue(func() protocol.Delivery { return protocol.NewDelivery(r.replicator.site, sender, envelope) })
	if len(envelope.GetSegment().GetRecords()) >= minParallelRecordCount {
		go getDelivery()
	} else {
		getDelivery()
	}
	select {
	case r.deliveries <- getDelivery:
		r.wakeEventLoop()
	case <-r.stopping:
	}
}

func (r *runner) close() {
	r.replicator.runner.Store(nil)
	r.mutex.Lock()
	r.closed = true
	r.mutex.Unlock()
	r.runEvents()
	r.engine.Close()
	recordPeerMetrics(r.endpoint.Config(), nil)
}

// Propose implements protocol.Environment. The event loop encodes command after Advance, because each task would have to grow its stack for that.
func (r *runner) Propose(command *pb.Command, done func(*namespace.Result, error)) {
	r.proposals = append(r.proposals, proposal{command, done})
}

func (r *runner) submitProposal(command *pb.Command, done func(*namespace.Result, error)) {
	proposalTime := time.Now()
	finish := func(value any, err error) {
		result, _ := value.(*namespace.Result) // value is nil with an error.
		commitTime := time.Now()
		r.enqueueEvent(func() {
			r.preparer.traceCommit(command, result, proposalTime, commitTime)
			done(result, err)
		})
	}
	encoded, err := proto.Marshal(command)
	if err != nil {
		finish(nil, err)
		return
	}
	r.replicator.options.Group.ProposeAsync(encoded, finish)
}

// GetTime implements protocol.Environment.
func (*runner) GetTime() time.Time { return time.Now() }

// View implements protocol.Environment.
func (r *runner) View(read func(*namespace.View) error) error {
	return r.replicator.viewNamespace(read)
}

// ListSplitKeys implements protocol.Environment.
func (r *runner) ListSplitKeys(rangeCount int) ([][]byte, error) {
	return r.replicator.options.Group.ListSplitKeys(rangeCount)
}

// GetPinReport implements protocol.Environment.
func (r *runner) GetPinReport() (core.Vector, []*pb.Pin) { return r.replicator.options.GetPinReport() }
