package metaclient

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/tracing"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ErrResent accompanies core.KindLeaseEnded, or an error with NotExecuted, if an earlier send may have been executed.
// Owners forget the requests of an ended lease, so the caller must not repeat it under another.
var ErrResent = errors.New("an earlier send of the request may have taken effect")

// Lease is a granted lease. It renews itself until it ends or its Client is closed.
type Lease struct {
	client      *Client
	grant       *pb.Lease
	renewal     context.Context
	stopRenewal context.CancelFunc
	hasEnded    atomic.Bool
	inodeCount  atomic.Uint64
	// renewalTime is when the grant or the last successful renewal was requested.
	renewalTime atomic.Pointer[time.Time]

	liveFileCount atomic.Uint32
	// siteLiveFileCount is as of the last renewal.
	siteLiveFileCount atomic.Uint64

	mutex          sync.Mutex
	lastSequence   uint64
	completedBelow uint64
	outstanding    map[uint64]struct{}

	isExtension    bool // See AllocateInode.
	extensionMutex sync.Mutex
	extension      atomic.Pointer[Lease]
}

// AcquireLease returns a new lease whose renewals report pins, which may be nil.
func (c *Client) AcquireLease(ctx context.Context, pins *PinSet) (*Lease, error) {
	return c.acquireLease(ctx, pins, false)
}

func (c *Client) acquireLease(ctx context.Context, pins *PinSet, isExtension bool) (*Lease, error) {
	grant := &pb.Mutation{Operation: &pb.Mutation_GrantLease{GrantLease: &pb.GrantLease{Nonce: rand.Uint64()}}}
	requestTime := time.Now()
	result, err := CallReplica(ctx, c, bindRequest(pb.MetaClient.Mutate, grant))
	if err != nil {
		return nil, err
	}
	renewalContext, stopRenewal := context.WithCancel(c.lifetime)
	lease := &Lease{client: c, grant: result.GetLease(), renewal: renewalContext, stopRenewal: stopRenewal, completedBelow: 1, outstanding: map[uint64]struct{}{}}
	lease.isExtension = isExtension
	lease.renewalTime.Store(&requestTime)
	go lease.renewPeriodically(renewalContext, pins, result.GetIndex())
	return lease, nil
}

// ID returns the ID of the lease.
func (l *Lease) ID() core.LeaseID { return core.LeaseID(l.grant.GetId()) }

// HasEnded reports whether the lease is known to have ended. Its locks,
// reservations and uncommitted chunks are then lost.
func (l *Lease) HasEnded() bool { return l.hasEnded.Load() }

// WaitForRecentRenewal returns once the lease has ended, or cannot expire within half of core.LeaseTimeout.
func (l *Lease) WaitForRecentRenewal(ctx context.Context) (err error) {
	for err == nil && !l.HasEnded() && time.Since(*l.renewalTime.Load()) > core.LeaseTimeout/2 {
		err = core.Sleep(ctx, core.LeaseRenewInterval/10)
	}
	return err
}

// RunAfterEnd runs callback in its own goroutine once the lease ends or its Client is closed.
func (l *Lease) RunAfterEnd(callback func()) { context.AfterFunc(l.renewal, callback) }

// ExchangeLiveFileCount sets the number of open live files that renewals report, and returns that of the whole site.
func (l *Lease) ExchangeLiveFileCount(count uint32) (siteCount uint64) {
	l.liveFileCount.Store(count)
	return max(l.siteLiveFileCount.Load(), uint64(count))
}

// End gives the lease up.
func (l *Lease) End(ctx context.Context) error {
	l.stopRenewal()
	if l.hasEnded.Swap(true) {
		return nil
	}
	return l.client.EndLease(ctx, l.ID())
}

// EndLease ends a lease that was granted to this client's certificate. It is idempotent.
func (c *Client) EndLease(ctx context.Context, id core.LeaseID) error {
	end := &pb.Mutation{Operation: &pb.Mutation_EndLease{EndLease: &pb.EndLease{Leases: []uint64{uint64(id)}}}}
	_, err := CallReplica(ctx, c, bindRequest(pb.MetaClient.Mutate, end))
	return err
}

// BeginRequest returns a new request ID. Owners deduplicate it until CompleteRequest.
func (l *Lease) BeginRequest() *pb.RequestId {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lastSequence++
	l.outstanding[l.lastSequence] = struct{}{}
	return &pb.RequestId{Lease: l.grant.GetId(), Sequence: l.lastSequence, CompletedBelow: l.completedBelow}
}

// CompleteRequest declares that the request will not be sent again.
func (l *Lease) CompleteRequest(id *pb.RequestId) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delete(l.outstanding, id.GetSequence())
	for ; l.completedBelow <= l.lastSequence; l.completedBelow++ {
		if _, ok := l.outstanding[l.completedBelow]; ok {
			return
		}
	}
}

// Mutate applies mutation at most once, and exactly once if it succeeds. A
// mutation without a request ID gets one for the duration of the call.
func (l *Lease) Mutate(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	mutation = &pb.Mutation{
		RequestId: mutation.GetRequestId(), Durable: mutation.GetDurable(), LockLease: mutation.GetLockLease(),
		Caller: mutation.GetCaller(), Author: findAuthor(ctx, mutation), Operation: mutation.GetOperation(),
	}
	if mutation.GetRequestId() == nil {
		mutation.RequestId = l.BeginRequest()
		defer l.CompleteRequest(mutation.GetRequestId())
	}
	defer l.client.mutationCount.Add(1)
	sender, startTime := mutationSender{mutation: mutation}, time.Now()
	result, err := l.client.callThroughReplica(ctx, sender.sendMutation)
	tracing.RecordMutation(mutation, result, tracing.StageMount, startTime, time.Now())
	l.client.recordMutationLoad(mutation, result)
	if (core.GetKind(err) == core.KindLeaseEnded || core.EncodeError(err).GetNotExecuted()) && sender.mayHaveTakenEffect() {
		err = fmt.Errorf("%w: %w", err, ErrResent)
	}
	if mutation.GetRequestId().GetLease() == l.grant.GetId() {
		l.markEndedOnError(err)
	}
	return result, err
}

func (l *Lease) markEndedOnError(err error) {
	if core.GetKind(err) == core.KindLeaseEnded && !l.hasEnded.Swap(true) {
		slog.Warn("lease ended", "lease", l.ID())
		l.stopRenewal()
	}
}

// renewPeriodically reports as pins_index the index of the previous renewal, so
// an inode that was read less than one interval ago can always be pinned.
func (l *Lease) renewPeriodically(ctx context.Context, pins *PinSet, index uint64) {
	var policyRevision uint64
	// A random phase spreads the renewals of clients that started together.
	for delay := rand.N(core.LeaseRenewInterval); core.Sleep(ctx, delay) == nil; delay = core.LeaseRenewInterval {
		request := &pb.RenewLeaseRequest{Lease: l.grant.GetId(), Pins: pins.buildReport(index), PinsIndex: index, PurgedPolicyRevision: policyRevision}
		if getPurgedRevision := l.client.options.GetPurgedRevision; getPurgedRevision != nil {
			request.PurgedPolicyRevision = getPurgedRevision(policyRevision)
		}
		if summarizeFailedSaves := l.client.options.SummarizeFailedSaves; summarizeFailedSaves != nil && !l.isExtension {
			request.FailedSaves = summarizeFailedSaves()
		}
		if !l.isExtension {
			request.Load = l.client.takeLoadReport()
		}
		request.LiveFileCount = l.liveFileCount.Load()
		requestTime := time.Now()
		response, err := l.client.renewLease(ctx, request)
		if err == nil {
			l.renewalTime.Store(&requestTime)
			l.siteLiveFileCount.Store(response.GetLiveFileCount())
			index, policyRevision = response.GetIndex(), response.GetPolicyRevision()
			l.client.leader.name.Store(response.GetLeader())
			l.client.reselectReplica(ctx)
		}
		l.markEndedOnError(err)
	}
}

// renewLease goes through the replica that the client reads from. After a failure it waits
// out an election before it tries others, so that idle clients open no connections
// meanwhile. That risks no lease: a new leader gives each a full timeout.
func (c *Client) renewLease(ctx context.Context, request *pb.RenewLeaseRequest) (*pb.RenewLeaseResponse, error) {
	call := bindRequest(pb.MetaClient.RenewLease, request)
	if replica, err := c.Config().FindNode(c.replica.getName()); err == nil {
		attemptContext, cancel := context.WithTimeout(ctx, core.LeaseRenewInterval)
		defer cancel()
		if result := runAttempt(attemptContext, c.endpoint, replica, call); !core.IsNodeFailure(result.err) {
			return result.response, result.err
		}
		if err := core.Sleep(ctx, addJitter(2*electionDuration)); err != nil {
			return nil, err
		}
	}
	return CallReplica(ctx, c, call)
}
