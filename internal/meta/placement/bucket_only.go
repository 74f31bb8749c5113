// A chunk is archived once the bucket holds its only copy. Each site's configuration says whether the bucket may, and
// the sites poll each other for that. Archiving needs all of them, and a recall starts once no counting site is left
// that says so. In between nothing moves, so sites that disagree do not undo each other's work. See journal/archive.md.

package placement

import (
	"context"
	"errors"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

var (
	errNotMultiSite = core.Errorf(core.KindUnprotected, "the bucket is not declared `redundancy: multi_site`, so it counts as one failure domain and a site keeps a copy")
	errOffline      = core.Errorf(core.KindUnreachable, "the site is in offline mode, in which it archives nothing")
	errUnverified   = core.Errorf(core.KindUnprotected, "the copies at sites are kept because the bucket has not confirmed an intact copy")
	errObjectLost   = errors.New("the bucket has lost the only copy")
)

// getMultiSiteBucket returns pb.SitePlacementStatus.MultiSiteBucket of this site.
func (s *Service) getMultiSiteBucket() string {
	if bucket := s.options.Endpoint.Config().Bucket; bucket.IsMultiSite() {
		return bucket.Name
	}
	return ""
}

// updateArchivePeers takes the declarations and losses from the statuses of other sites.
func (r *reconciler) updateArchivePeers(statuses []*pb.SitePlacementStatus) {
	bucket := r.options.Endpoint.Config().Bucket
	updatePeerSet(&r.lossPeers, statuses, (*pb.SitePlacementStatus).GetHasLostObject)
	updatePeerSet(&r.multiSitePeers, statuses, func(status *pb.SitePlacementStatus) bool {
		return bucket != nil && status.GetMultiSiteBucket() == bucket.Name
	})
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		checkpoint.MultiSitePeers, checkpoint.LossPeers = r.multiSitePeers.Load(), r.lossPeers.Load()
	})
}

// hasLostObject reports whether a loss that this site has found stops the archive. The problems alone cannot
// tell: they are a sample, a new leader starts without them, and an outage of the bucket replaces their errors.
func (r *reconciler) hasLostObject() (hasLoss bool) {
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { hasLoss = checkpoint.GetHasLostObject() })
	return hasLoss
}

// clearResolvedLoss resets hasLostObject once no audit is pending. That of a lost chunk is retried until it succeeds.
func (r *reconciler) clearResolvedLoss(ctx context.Context) error {
	var hadProblem bool
	for core.SleepUntilTick(ctx, declarationPollInterval) == nil {
		if !r.hasLostObject() {
			continue
		}
		hasProblem := r.problems.hasLostObject()
		if hadProblem && !hasProblem { // The files may have been purged.
			r.isAuditRetryDue.Store(true)
		}
		if hadProblem = hasProblem; hasProblem {
			continue
		}
		if isPending, err := r.hasAuditTaskOrRetry(ctx, "/"); !isPending && err == nil {
			r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) { checkpoint.HasLostObject = r.problems.hasLostObject() })
		}
	}
	return ctx.Err()
}

// listMultiSiteDeclarers returns the sites that declare this site's bucket multi_site, as far as it knows.
func (r *reconciler) listMultiSiteDeclarers() core.LocationSet {
	sites := core.LocationSet(r.multiSitePeers.Load())
	if r.getMultiSiteBucket() != "" {
		sites = sites.With(r.site.Location())
	}
	return sites
}

// listSitesWithoutDeclaration returns the reachable sites whose declaration is all that an archive may be waiting for.
func (r *reconciler) listSitesWithoutDeclaration() core.LocationSet {
	if r.getMultiSiteBucket() == "" {
		return 0
	}
	return r.getTopology().reachable &^ bucketSet &^ r.listMultiSiteDeclarers()
}

// setArchiveState completes next, whose location sets are final.
func (r *reconciler) setArchiveState(next *topology, state *siteState) {
	cluster, declarers, sites := r.options.Endpoint.Config(), r.listMultiSiteDeclarers(), next.existing&^bucketSet
	losses := core.LocationSet(r.lossPeers.Load()) & sites
	if r.hasLostObject() {
		losses = losses.With(next.self)
	}
	next.isBucketMultiSite = declarers&next.counting != 0 && next.existing.Contains(core.LocationBucket) && state.clusterVersion >= core.ClusterVersion5
	switch {
	case declarers&next.counting == 0:
		next.archiveBlocker = errNotMultiSite
	case !next.isBucketMultiSite:
		next.archiveBlocker = core.Errorf(core.KindUnsupported, "`redundancy: multi_site` needs cluster version %d", core.ClusterVersion5)
	case sites&^declarers != 0:
		next.archiveBlocker = core.Errorf(core.KindUnprotected, "a site keeps a copy until the meta leader of each site declares the same bucket `redundancy: multi_site`; %s has not",
			strings.Join(cluster.ListLocationNames(sites&^declarers), ", "))
	case losses != 0:
		next.archiveBlocker = core.Errorf(core.KindUnprotected, "a site keeps a copy because an audit at %s has found that the bucket lost an archived file: restore its object, or remove and purge the file; every audit there must then pass",
			strings.Join(cluster.ListLocationNames(losses), ", "))
	case state.isOffline:
		next.archiveBlocker = errOffline
	}
}

// isBucketSufficient reports whether chunk needs no other location than the bucket.
// A superseded version is not recalled only because its file has left the rule.
func (t topology) isBucketSufficient(f *file, chunk *pb.Chunk, isCurrent bool) bool {
	isEligible := f.objective.IsBucketOnly() || !isCurrent && chunk.GetArchived() && f.objective.Allowed.Contains(core.LocationBucket)
	return isEligible && t.isBucketMultiSite && t.counting.Contains(core.LocationBucket) && (chunk.GetArchived() || t.archiveBlocker == nil)
}

// addArchival adds the drop of all locations of plan but the bucket.
func (t topology) addArchival(w *work, plan chunkPlan) {
	var bucketReader core.Location
	if !w.file.objective.Allowed.Contains(t.self) { // No byte may pass through this site.
		bucketReader = chooseLocation(w.file.objective.Allowed&t.reachable&^bucketSet, w.file.inode.GetId())
	}
	switch {
	case !t.reachable.Contains(core.LocationBucket):
		w.blocker = errBucketUnreachable
	case bucketReader == 0 && !w.file.objective.Allowed.Contains(t.self):
		w.blocker = errUnverified
	default:
		w.bucketReader, w.drops = bucketReader, append(w.drops, chunkAction{plan, core.LocationBucket})
	}
}

// offerDeletedFiles archives the deleted files that have aged into a rule. They have no timer, which would cost every re-render a write.
func (r *reconciler) offerDeletedFiles(files []*file) {
	for _, f := range files {
		if f.current == nil && len(f.retained) > 0 && f.objective.IsBucketOnly() {
			r.offerFile(f, 0)
		}
	}
}
