package placement

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/collector"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/policy"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	residencyPollInterval = 500 * time.Millisecond
	// residencyIdleFactor bounds the share of time spent on repeating an unfinished check.
	residencyIdleFactor = 4
	// stableRevisionFlag, in the policy revision of a lease renewal, makes a client of any release purge again and return the flag.
	stableRevisionFlag = 1 << 63
)

// enforceResidency advances r.residencyRevision once nothing that a revision
// forbids remains at this site. The reconciler moves and drops instances; this
// loop removes the bytes that are not instances, and checks the result.
func (r *reconciler) enforceResidency(ctx context.Context) error {
	enforced := &pb.PolicyDocument{}
	if err := r.readLocalValue(enforcedPolicyKey, enforced); err != nil {
		return err
	}
	var removal *residencyRemoval
	for delay := time.Duration(0); core.Sleep(ctx, delay) == nil; {
		r.residencyRevision.Store(enforced.GetRevision())
		startTime := time.Now()
		state, err := r.readState()
		if err != nil {
			return err
		}
		if revision := state.document.GetRevision(); revision != enforced.GetRevision() {
			if removal == nil || removal.revision != revision {
				removal = &residencyRemoval{reconciler: r, revision: revision, rules: selectNewResidencyRules(enforced, state)}
			}
			err = removal.removeForbiddenBytes(ctx, state)
			if err == nil {
				enforced = state.document
				r.store.stageValue(enforcedPolicyKey, enforced)
				r.residencyRevision.Store(revision)
				slog.Info("residency rules are enforced", "policy_revision", revision)
			}
		}
		r.residencyBlocker.Store(&err)
		delay = max(residencyPollInterval, min(residencyIdleFactor*time.Since(startTime), time.Minute))
	}
	return ctx.Err()
}

// selectNewResidencyRules returns the residency rules that have not been in force ever since enforced.
func selectNewResidencyRules(enforced *pb.PolicyDocument, state *siteState) *policy.Policy {
	if state.document.GetResidencyRevision() <= enforced.GetRevision() {
		return nil
	}
	previous, err := policy.Parse(enforced.GetSource(), state.sites)
	if err != nil || state.document.GetRevision() != enforced.GetRevision()+1 || bytes.Equal(enforced.GetSource(), state.document.GetSource()) {
		previous = nil // A revision in between may have withdrawn any of them, or a site's name has a new ID.
	}
	return policy.SelectNewResidencyRules(previous, state.policy)
}

// residencyRemoval is the progress of enforcing one policy revision.
type residencyRemoval struct {
	*reconciler
	revision uint64
	rules    *policy.Policy
	scan     residencyScan
	// policyVector covers the record of revision.
	policyVector core.Vector
	// barrier is set once a scan has found no forbidden instance.
	barrier *collector.DeletionBarrier
}

// removeForbiddenBytes returns nil once the rules are enforced, and otherwise what remains to be done.
func (r *residencyRemoval) removeForbiddenBytes(ctx context.Context, state *siteState) error {
	if len(r.rules.Rules()) == 0 {
		return nil
	}
	if err := r.checkPolicyIsStable(); err != nil {
		return err
	}
	r.stableRevision.Store(r.revision)
	// Mounts go first: until one knows the rules, its reads can refill the volumes' caches.
	if r.options.GetPurgedPolicyRevision() < r.revision|stableRevisionFlag {
		return errors.New("a mount has not yet purged its cache, has a file open since before the rule, or keeps a failed save of one (see `shotfs errors`)")
	}
	if r.barrier == nil {
		if err := r.scanConfinedFiles(ctx); err != nil {
			return err
		}
	}
	if err := cmp.Or(r.options.View(r.barrier.CheckProgress), r.checkSweeps(ctx, state)); err != nil {
		return err
	}
	// A transfer that was in flight during the first scan may have filled a cache since.
	if err := r.scanConfinedFiles(ctx); err != nil || !r.scan.mayHaveBeenInline && !r.rules.Excludes(r.site.Location()) {
		return err
	}
	// No scan finds the files that have expired, whose inline bytes are still in the logs.
	return r.eraseReplicas(ctx, state)
}

// checkPolicyIsStable fails while a record may arrive that was made without the rules, such as a move into a confined tree.
func (r *residencyRemoval) checkPolicyIsStable() error {
	status, err := namespace.ReadView(r.options.View, (*namespace.View).GetStatus)
	if err != nil {
		return err
	}
	if r.policyVector == nil {
		r.policyVector = status.Vector
	}
	if !status.StableVector.Covers(r.policyVector) {
		return errors.New("a site has not yet confirmed the rules")
	}
	return nil
}

// GetRevisionToPurge returns pb.RenewLeaseResponse.PolicyRevision for the active revision.
func (s *Service) GetRevisionToPurge(revision uint64) uint64 {
	if revision != 0 && revision == s.stableRevision.Load() {
		return revision | stableRevisionFlag
	}
	return revision
}

// checkSweeps waits for the inventory sweeps, which delete the copies that the namespace never listed.
func (r *residencyRemoval) checkSweeps(ctx context.Context, state *siteState) error {
	excludesBucket := r.rules.Excludes(core.LocationBucket) && state.locations.Contains(core.LocationBucket)
	identity, err := r.readStorageIdentity(r.volumes.GetStatus(ctx))
	if err != nil {
		return err
	}
	var unswept []string
	r.store.accessCheckpoint(func(checkpoint *pb.PlacementCheckpoint) {
		unswept = identity.listUnswept(checkpoint, state.document.GetResidencyRevision())
	})
	if len(unswept) > 0 {
		return fmt.Errorf("volume %s has not yet checked its inventory against the rules", unswept[0])
	}
	for _, volume := range identity.volumes {
		if excludesBucket && volume.Status.GetBucketSweptPolicyRevision() < state.document.GetResidencyRevision() {
			return fmt.Errorf("volume %s has not yet checked its share of the bucket against the rules%s", volume.Node, formatBucketError(volume))
		}
	}
	if excludesBucket {
		return r.options.CheckArchiveRemoved()
	}
	return nil
}

// scanConfinedFiles evicts cached copies, and sets r.barrier unless a forbidden instance remains.
func (r *residencyRemoval) scanConfinedFiles(ctx context.Context) error {
	r.scan.forbiddenCount = 0
	task := includeDeleted(newTreeTask(core.RootInode, r.rules.EncodePatterns()))
	err := r.walkTree(ctx, treeWalk{task: task}, func(files []*file) error {
		return r.volumes.EvictFromCache(ctx, r.scan.addFiles(r.getTopology(), files))
	})
	if err != nil {
		return fmt.Errorf("evict cached copies from the volumes: %w", err)
	}
	if r.scan.forbiddenCount > 0 {
		return fmt.Errorf("%d chunks still have an instance at a forbidden location", r.scan.forbiddenCount)
	}
	vector, err := namespace.ReadView(r.options.View, (*namespace.View).GetVector)
	if err == nil && r.barrier == nil {
		r.barrier = &collector.DeletionBarrier{Vector: vector}
	}
	return err
}

type residencyScan struct {
	forbiddenCount int
	// mayHaveBeenInline reports a chunk that is forbidden here and small enough to have been in a record.
	mayHaveBeenInline bool
}

// addFiles returns the chunks of files that this site must not cache.
func (s *residencyScan) addFiles(topology topology, files []*file) (ids []core.ChunkID) {
	for _, f := range files {
		for plan := range topology.planChunks(f) {
			if plan.held&^f.objective.Allowed != 0 {
				s.forbiddenCount++
			}
			if !f.objective.Allowed.Contains(topology.self) {
				ids = append(ids, core.ChunkID(plan.chunk.GetId()))
				s.mayHaveBeenInline = s.mayHaveBeenInline || plan.chunk.GetLength() <= core.MaxInlineSize
			}
		}
	}
	return ids
}

// eraseReplicas removes deleted values from the disk of each meta node, one at a time to keep the site responsive.
func (r *reconciler) eraseReplicas(ctx context.Context, state *siteState) error {
	for _, node := range r.options.Endpoint.Config().ListNodes(r.site, config.RoleMeta) {
		if state.nodeStates[node.Name] == pb.NodeState_NODE_STATE_REMOVED {
			continue
		}
		connection, err := r.options.Endpoint.GetConnection(node)
		if err == nil {
			_, err = pb.NewPlacementClient(connection).EraseDeletedData(ctx, &pb.EraseDeletedDataRequest{})
		}
		if err != nil {
			return fmt.Errorf("erase formerly inline bytes on %s: %w", node.Name, err)
		}
	}
	return nil
}
