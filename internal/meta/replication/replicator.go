// Package replication connects a site to the other sites. It runs a protocol.Engine
// on the site's Raft leader and gives it gRPC links, a clock and the Raft group.
package replication

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/archive"
	"github.com/tallowmere/shotfs/internal/meta/consensus"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/internal/rpc/delegation"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ServiceName is the gRPC service that Register adds. Meta nodes of any site may call it.
const ServiceName = "shotfs.v1.Peer"

// retryInterval separates attempts to start an engine, open a stream or reach the leader.
const retryInterval = 50 * time.Millisecond

// Options configures a Replicator.
type Options struct {
	Endpoint *transport.Endpoint
	// Group orders marshaled pb.Command values. Its results must be *namespace.Result.
	Group *consensus.Group
	// Delegations are recalled before a change is proposed. Nil means that there are none.
	Delegations *delegation.Table
	// GetPinReport returns a vector, and all superseded versions that this site's clients
	// hold as of it. A nil vector holds back every deletion. It must not block.
	GetPinReport func() (core.Vector, []*pb.Pin)
	// Restored means that the site's state comes from a backup.
	Restored bool
	// AuditRebuild, unless nil, runs a requested rebuild and records it.
	AuditRebuild func(ctx context.Context, request *pb.RebuildSiteRequest, rebuild func() error) error
	// CheckStamps is archive.Options.CheckStamps.
	CheckStamps func() error
	// IsStateConfirmed is archive.Options.IsStateConfirmed.
	IsStateConfirmed func() bool
	// IsVolumeAhead reports whether a volume has served a later state of this namespace.
	IsVolumeAhead func() bool
	// AreVolumesEmpty reports whether no volume has served any state.
	AreVolumesEmpty func() bool
	// CheckRecovery fails if a stamp forbids the end of a recovery.
	CheckRecovery func(context.Context, namespace.RecoveryConditions) error
}

// Replicator is one meta node's part in replication. It is safe for concurrent use.
type Replicator struct {
	options            Options
	site               core.SiteID
	runner             atomic.Pointer[runner]       // Nil unless this node leads.
	leaderStatus       atomic.Pointer[polledStatus] // The latest from pollLeader.
	restorePending     atomic.Bool                  // Options.Restored has not reached the replicated state yet.
	consent            lossConsent
	replicatedPosition atomic.Uint64

	archive         *archive.Archive
	rebuildRequests chan rebuildCallback
	rebuildBackoff  rebuildBackoff
}

// New returns a Replicator that does nothing until Run.
func New(options Options) *Replicator {
	r := &Replicator{options: options, site: options.Endpoint.Identity().Site}
	r.restorePending.Store(options.Restored)
	r.consent.isGranted = options.Restored // It cannot expire while restorePending is set.
	r.archive, r.rebuildRequests = r.newArchive(), make(chan rebuildCallback)
	return r
}

// Register adds the service named ServiceName to server.
func (r *Replicator) Register(server grpc.ServiceRegistrar) {
	pb.RegisterPeerServer(server, peerService{replicator: r, exporter: newStateExporter(r)})
	pb.RegisterSiteArchiveServer(server, archiveService{replicator: r})
}

// Run works until ctx ends. Call it on every replica.
func (r *Replicator) Run(ctx context.Context) {
	defer r.archive.Close()
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { core.RunPeriodically(ctx, config.ReloadInterval, r.warmConnections) })
	tasks.Go(func() { core.RunPeriodically(ctx, leaderPollInterval, func() { r.pollLeader(ctx) }) })
	tasks.Go(func() { core.RunPeriodically(ctx, wanCheckInterval, func() { r.transferLeadershipIfCutOff(ctx) }) })
	tasks.Go(func() { r.announceRestore(ctx) })
	tasks.Go(func() { core.RunPeriodically(ctx, leaderPollInterval, func() { r.expireLossConsent(ctx) }) })
	r.options.Group.RunWhileLeader(ctx, func(ctx context.Context) {
		core.RunPeriodically(ctx, retryInterval, func() {
			if err := r.runTermWithArchive(ctx); err != nil && ctx.Err() == nil {
				slog.Error("replication stopped and will restart", "error", err)
			}
		})
	})
}

// Submit executes mutation at the owner of its objects, and returns once this site has
// applied it and, if it is durable, a second site or else the bucket has it too. All of the site's
// mutations must pass through it. A durable CommitFile waits for that until the deadline of ctx.
func (r *Replicator) Submit(ctx context.Context, mutation *pb.Mutation) (result *pb.MutationResult, err error) {
	if mutation.GetCreateSnapshot() != nil {
		return r.createSnapshot(ctx, mutation)
	}
	if mutation.GetChangeSeal() != nil {
		return r.changeSeal(ctx, mutation)
	}
	timeout := limitTimeout(ctx, time.Duration(r.options.Endpoint.Config().SaveTimeout))
	if !mutation.GetDurable() {
		return r.submitToEngine(ctx, mutation, timeout)
	}
	if mutation.GetCommitFile() == nil {
		timeout = min(timeout, core.RemoteTimeout)
	}
	failsEarly := mutation.GetFlush() == nil || mutation.GetFlush().GetProbe()
	err = r.archive.MakeDurable(ctx, timeout, failsEarly, func() (err error) {
		result, err = r.submitToEngine(ctx, mutation, timeout)
		return err
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}

func (r *Replicator) submitToEngine(ctx context.Context, mutation *pb.Mutation, timeout time.Duration) (*pb.MutationResult, error) {
	if mutation.GetRequestId() == nil { // A client's request has passed it on arrival.
		if err := namespace.SanitizeMutation(mutation); err != nil {
			return nil, err
		}
	}
	required, err := r.predictRemoteObjects(ctx, mutation)
	if err != nil {
		return nil, err
	}
	result, err := callEngine(ctx, r, func(engine *protocol.Engine, done func(*pb.MutationResult, error)) func() {
		if mutation.GetRetireSite() != nil {
			return engine.SubmitRetirement(mutation, timeout, done)
		}
		return engine.Submit(mutation, required, timeout, done)
	})
	if err != nil {
		return nil, err
	}
	return result, r.options.Group.View(func(_ pebble.Reader, appliedIndex uint64) error {
		result.Index, result.Durable = appliedIndex, mutation.GetDurable()
		return nil
	})
}

// predictRemoteObjects returns the objects that mutation requires, after a read barrier, if another site owns any.
func (r *Replicator) predictRemoteObjects(ctx context.Context, mutation *pb.Mutation) (required []namespace.Object, err error) {
	err = r.viewNamespace(func(view *namespace.View) (readError error) {
		if !view.IsSaveInOwnDirectory(mutation, r.site) {
			required, readError = view.GetRequiredObjects(mutation)
		}
		return readError
	})
	if err != nil || !slices.ContainsFunc(required, func(object namespace.Object) bool { return object.Owner != r.site }) {
		return nil, err
	}
	_, err = r.options.Group.WaitForBarrier(ctx)
	return required, err
}

// Sync returns once this site has every change at, above and below inode that any site made before the call.
// See protocol.CheckSynced for its result.
func (r *Replicator) Sync(ctx context.Context, inode core.InodeID) (unreachableSite string, err error) {
	timeout := limitTimeout(ctx, core.RemoteTimeout)
	unsynced, err := callEngine(ctx, r, func(engine *protocol.Engine, done func([]core.SiteID, error)) func() {
		engine.Sync(timeout, done)
		return nil
	})
	if err != nil {
		return "", err
	}
	return namespace.ReadView(r.viewNamespace, func(view *namespace.View) (string, error) {
		return protocol.CheckSynced(ctx, view, inode, unsynced, r.GetPeerStatus())
	})
}

// GetPeerStatus describes the other sites. It returns nil unless this node leads.
func (r *Replicator) GetPeerStatus() []*pb.PeerStatus {
	if current := r.runner.Load(); current != nil {
		return *current.peerStatus.Load()
	}
	return nil
}

// CheckServing fails if this replica must not answer from view: the site has no state
// yet, is recovering, or has been retired.
func (r *Replicator) CheckServing(view *namespace.View) error {
	if r.restorePending.Load() {
		return errRestorePending
	}
	return protocol.CheckServing(view)
}

func (r *Replicator) viewNamespace(read func(*namespace.View) error) error {
	return r.options.Group.View(func(reader pebble.Reader, _ uint64) error { return read(namespace.NewView(reader)) })
}

// limitTimeout ends an operation just before ctx, so that the caller learns the cause and not only of a timeout.
func limitTimeout(ctx context.Context, timeout time.Duration) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return min(timeout, time.Until(deadline)-2*tickInterval)
	}
	return timeout
}

// callEngine runs start on the engine's goroutine and waits for it to call done. If ctx
// ends first, the function that start returned, unless nil, cancels the operation.
func callEngine[T any](ctx context.Context, r *Replicator, start func(engine *protocol.Engine, done func(T, error)) func()) (T, error) {
	var zero, value T
	var err error
	var cancel func()
	finished := make(chan struct{})
	current := r.runner.Load()
	if current == nil || !current.enqueueEvent(func() {
		cancel = start(current.engine, func(doneValue T, doneError error) {
			value, err = doneValue, doneError
			close(finished)
		})
	}) {
		return zero, &core.Error{Kind: core.KindNotLeader, Message: "this node does not lead its site", Leader: r.options.Group.GetLeader()}
	}
	select {
	case <-finished:
		return value, err
	case <-ctx.Done():
		current.enqueueEvent(func() {
			if cancel != nil {
				cancel()
			}
		})
		return zero, ctx.Err()
	}
}
