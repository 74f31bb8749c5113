package replication

import (
	"context"
	"errors"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/archive"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ListConfiguredLocations implements protocol.Verifier.
func (r *runner) ListConfiguredLocations() core.LocationSet {
	return r.endpoint.Config().GetLocations()
}

// GetConfiguredName implements protocol.Verifier.
func (r *runner) GetConfiguredName(site core.SiteID) string {
	return r.endpoint.Config().GetLocationName(site.Location())
}

// VerifyRecovery implements protocol.Verifier.
func (r *runner) VerifyRecovery(fencedSites core.LocationSet, isFinal bool, done func(error)) {
	r.startVerification(done, func(ctx context.Context) error { return r.replicator.verifyRecovery(ctx, fencedSites, isFinal) })
}

// VerifyDiscard implements protocol.Verifier.
func (r *runner) VerifyDiscard(isOffline bool, done func(error)) {
	r.startVerification(done, func(ctx context.Context) error {
		switch {
		case r.replicator.HasLossConsent():
			return nil
		case isOffline:
			return namespace.ErrUnreplicatedBranch
		}
		return r.replicator.checkUnfinishedRecovery(ctx, namespace.RecoveryConditions{DiscardsOwnRecords: true})
	})
}

// VerifyIdentity implements protocol.Verifier.
func (r *runner) VerifyIdentity(done func(error)) {
	r.startVerification(done, func(ctx context.Context) error {
		if r.replicator.HasLossConsent() {
			return nil
		}
		return r.replicator.checkUnfinishedRecovery(ctx, namespace.RecoveryConditions{NeedsIdentity: true})
	})
}

// VerifyStreamEnd implements protocol.Verifier.
func (r *runner) VerifyStreamEnd(end *pb.StreamHead, isForced bool, done func(error)) {
	r.startVerification(done, func(ctx context.Context) error {
		if isForced && r.replicator.HasLossConsent() {
			return nil
		}
		if err := r.replicator.checkJoinIsComplete(); err != nil {
			return err
		}
		return r.replicator.checkUnfinishedRecovery(ctx, namespace.RecoveryConditions{RetiredStreamEnd: end})
	})
}

// checkJoinIsComplete fails if this site has never served, and at most one has. The archive of that one may have further saves.
func (r *Replicator) checkJoinIsComplete() error {
	status, err := namespace.ReadView(r.viewNamespace, (*namespace.View).GetStatus)
	cluster, servedCount := r.options.Endpoint.Config(), 0
	for _, site := range cluster.Sites {
		if hasServed := !site.Joined || status.Vector.Get(site.ID) > 0; hasServed && site.ID == r.site {
			return err
		} else if hasServed && status.ActiveSites.Contains(site.ID.Location()) {
			servedCount++
		}
	}
	if err != nil || cluster.Bucket == nil || servedCount > 1 {
		return err
	}
	return core.Errorf(core.KindNotPermitted, "it has not finished joining, so the bucket may have later saves: restore the lost site with `shotfs site rebuild`; "+
		"to give up those saves, start the heir's meta nodes with --restored and pass --force")
}

// VerifyArchive implements protocol.Verifier.
func (r *runner) VerifyArchive(done func(error)) {
	r.startVerification(done, r.replicator.compareArchive)
}

func (r *runner) startVerification(done func(error), verify func(context.Context) error) {
	r.startTask(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
		defer cancel()
		err := verify(ctx)
		r.enqueueEvent(func() { done(err) })
	})
}

// checkUnfinishedRecovery accepts missing sites and own records, which a peer may still supply.
func (r *Replicator) checkUnfinishedRecovery(ctx context.Context, conditions namespace.RecoveryConditions) error {
	conditions.FencedSites, conditions.MayLoseRecords = core.AllLocations, true
	return r.options.CheckRecovery(ctx, conditions)
}

func (r *Replicator) verifyRecovery(ctx context.Context, fencedSites core.LocationSet, isFinal bool) error {
	if !isFinal {
		return r.checkUnfinishedRecovery(ctx, namespace.RecoveryConditions{})
	}
	status, err := namespace.ReadView(r.viewNamespace, (*namespace.View).GetStatus)
	if err != nil {
		return err
	}
	conditions := namespace.RecoveryConditions{
		FencedSites: fencedSites, MayLoseRecords: r.HasLossConsent(), IsLastSite: (status.ActiveSites &^ fencedSites).Len() == 1,
	}
	if err := r.options.CheckRecovery(ctx, conditions); err != nil || !conditions.IsLastSite {
		return err
	}
	// The state may predate the upgrade or the retirement that started the archive.
	return r.compareArchive(ctx)
}

func (r *Replicator) compareArchive(ctx context.Context) error {
	err := r.archive.CompareLog(ctx)
	if divergence, isDiverged := errors.AsType[*archive.DivergenceError](err); isDiverged {
		r.handleDivergence(ctx, divergence)
	}
	return err
}

// GetRecoveryFailure returns, on the leader, why the recovery in progress has not ended, or nil.
func (r *Replicator) GetRecoveryFailure() error {
	if current := r.runner.Load(); current != nil {
		return *current.recoveryFailure.Load()
	}
	return nil
}

// GetReplicatedPosition returns, on the leader, a recent protocol.Engine.GetReplicatedPosition.
func (r *Replicator) GetReplicatedPosition() uint64 { return r.replicatedPosition.Load() }
