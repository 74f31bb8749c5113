package replication

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/archive"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

var errRebuildRequested = errors.New("a rebuild from the bucket was requested")

// rebuildCallback receives the outcome of a rebuild.
type rebuildCallback func(*pb.RebuildSiteResponse, error)

// rebuildBackoff spaces the automatic repetitions of a failed rebuild, each of which leaves a permanent fence in the bucket.
type rebuildBackoff struct {
	mutex       sync.Mutex
	delay       time.Duration
	attemptTime time.Time
}

func (b *rebuildBackoff) recordOutcome(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.delay, b.attemptTime = min(max(2*b.delay, time.Second), time.Hour), time.Now()
	if err == nil {
		b.delay = 0
	}
}

func (b *rebuildBackoff) hasElapsed() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return time.Since(b.attemptTime) >= b.delay
}

func (r *Replicator) newArchive() *archive.Archive {
	return archive.New(archive.Options{
		Endpoint: r.options.Endpoint, View: r.viewNamespace, WaitForBarrier: r.options.Group.WaitForBarrier,
		Commit: r.commitCommand, CheckStamps: r.options.CheckStamps, IsStateConfirmed: r.options.IsStateConfirmed,
	})
}

// GetArchive returns the site's archive in the bucket.
func (r *Replicator) GetArchive() *archive.Archive { return r.archive }

// runTermWithArchive runs the engine and the archive's writer. A rebuild
// stops both, because it replaces the state of which they hold copies.
func (r *Replicator) runTermWithArchive(ctx context.Context) error {
	tasks, termContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return r.runTerm(termContext) })
	tasks.Go(func() error {
		r.archive.RunAsLeader(termContext, func(divergence *archive.DivergenceError) { r.handleDivergence(termContext, divergence) })
		return nil
	})
	var reportRebuild rebuildCallback
	tasks.Go(func() error {
		select {
		case reportRebuild = <-r.rebuildRequests:
			return errRebuildRequested
		case <-termContext.Done():
			return nil
		}
	})
	if err := tasks.Wait(); reportRebuild == nil {
		return err
	}
	finishGrant := r.consent.grant()
	defer finishGrant()
	response, err := r.archive.Rebuild(ctx)
	r.rebuildBackoff.recordOutcome(err)
	reportRebuild(response, err)
	return err
}

// handleDivergence is called repeatedly, so it ignores errors. HasLossConsent is the operator's
// statement that these disks replace the site's previous ones, and so requests the rebuild of a rollback.
// A successor is fenced only if it has run on these machines, or if their volumes are empty, unlike those of the machines that it fenced.
func (r *Replicator) handleDivergence(ctx context.Context, divergence *archive.DivergenceError) {
	isRollback := divergence.IsRollback && (!divergence.HasSuccessor || r.options.IsVolumeAhead() || r.options.AreVolumesEmpty())
	if r.RequestRecovery(ctx, divergence.Error()) == nil && isRollback && r.HasLossConsent() && r.rebuildBackoff.hasElapsed() {
		_, _ = r.rebuildSite(ctx, true)
	}
}

// rebuildSite starts a rebuild, which continues if ctx ends. See Archive.CheckRebuild for isRollback.
func (r *Replicator) rebuildSite(ctx context.Context, isRollback bool) (*pb.RebuildSiteResponse, error) {
	if leader := r.options.Group.GetLeader(); leader != r.options.Endpoint.Identity().Name {
		return nil, &core.Error{Kind: core.KindNotLeader, Message: "only the leader rebuilds its site", Leader: leader}
	}
	status, err := namespace.ReadView(r.viewNamespace, (*namespace.View).GetStatus)
	if err != nil {
		return nil, err
	}
	for _, peer := range r.GetPeerStatus() {
		if peer.GetReachable() && !status.AwaitsSecondSite && !status.RebuildPending {
			return nil, core.Errorf(core.KindNotPermitted, "site %s is reachable, so this site recovers from its peers by itself",
				r.options.Endpoint.Config().GetLocationName(core.Location(peer.GetSite())))
		}
	}
	if err := r.archive.CheckRebuild(ctx, isRollback); err != nil {
		return nil, err
	}
	var response *pb.RebuildSiteResponse
	outcome := make(chan error, 1)
	select {
	case r.rebuildRequests <- func(rebuilt *pb.RebuildSiteResponse, err error) {
		response = rebuilt
		outcome <- err
	}:
	default:
		return nil, core.Errorf(core.KindUnavailable, "the leader is starting, or is already rebuilding the site")
	}
	select {
	case err := <-outcome:
		return response, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type archiveService struct {
	pb.UnimplementedSiteArchiveServer
	replicator *Replicator
}

func (s archiveService) RebuildSite(ctx context.Context, request *pb.RebuildSiteRequest) (response *pb.RebuildSiteResponse, err error) {
	options := s.replicator.options
	if options.AuditRebuild == nil || options.Group.GetLeader() != options.Endpoint.Identity().Name {
		return s.replicator.rebuildSite(ctx, false)
	}
	err = options.AuditRebuild(ctx, request, func() (err error) {
		response, err = s.replicator.rebuildSite(ctx, false)
		return err
	})
	return response, err
}
