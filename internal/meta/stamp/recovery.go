package stamp

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// checkAnswers requires half of the volumes. All have about the same stamp, and a lost machine must not stop its site.
func checkAnswers(hasAnswered map[string]bool, needsBucket bool) error {
	var silentStores []string
	volumeCount := 0
	for _, name := range slices.Sorted(maps.Keys(hasAnswered)) {
		if name == config.BucketName {
			continue
		}
		volumeCount++
		if !hasAnswered[name] {
			silentStores = append(silentStores, describeStore(name))
		}
	}
	if 2*len(silentStores) <= volumeCount {
		silentStores = nil
	}
	if hasBucketAnswered, hasBucket := hasAnswered[config.BucketName]; needsBucket && hasBucket && !hasBucketAnswered {
		silentStores = append(silentStores, describeStore(config.BucketName))
	}
	if len(silentStores) > 0 {
		return core.Errorf(core.KindUnreachable, "the stamp of %s has not been read: make it reachable, or remove it from the configuration if it is lost", strings.Join(silentStores, ", "))
	}
	return nil
}

// showsIdentity reports whether stamp shows that the namespace which has relation to it has used the store.
// An empty store, or one that was stamped before the first record, accepts every namespace.
func showsIdentity(stamp *pb.StoreStamp, relation namespace.StampRelation) bool {
	hasEvidence := len(stamp.GetStreamIds())+len(stamp.GetWitnessChunkIds())+len(stamp.GetSample()) > 0
	return hasEvidence && (relation == namespace.StampCovered || relation == namespace.StampAhead)
}

// CheckRecovery reads the stamps, and fails if they show state that the recovering namespace lacks.
func (k *Keeper) CheckRecovery(ctx context.Context, conditions namespace.RecoveryConditions) error {
	nodeStates := k.options.GetSiteState().GetNodeStates()
	volumes := volumeclient.New(k.options.Endpoint, k.site)
	defer volumes.Close()
	volumes.SetNodeStates(nodeStates)
	names := volumeclient.ListStores(k.options.Endpoint.Config(), k.site, nodeStates)
	stamps, readErrors := make([]*pb.StoreStamp, len(names)), make([]error, len(names))
	readContext, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	var reads sync.WaitGroup
	for index, name := range names {
		reads.Go(func() { stamps[index], readErrors[index] = volumes.ReadStamp(readContext, name) })
	}
	reads.Wait()
	return k.options.View(ctx, func(view *namespace.View) error {
		hasAnswered := map[string]bool{}
		var foreignRefusals []string
		var isIdentified bool
		for index, name := range names {
			hasAnswered[name] = readErrors[index] == nil
			if stamps[index].GetAcknowledgedPosition() == namespace.UnboundedPosition && k.GetStatus().GetDeletionRefusal() == "" {
				stamps[index].AcknowledgedPosition = nil // A voter has kept running, so this state has the saves of that burst.
			}
			result, err := k.compareStamp(view, describeStore(name), stamps[index])
			isIdentified = isIdentified || err == nil && showsIdentity(stamps[index], result.relation)
			if result.relation == namespace.StampForeign {
				foreignRefusals = append(foreignRefusals, result.refusal)
			} else if err := cmp.Or(err, view.CheckRecoveredState(k.site, describeStore(name), stamps[index], conditions)); err != nil {
				return err
			}
		}
		if len(foreignRefusals) > 0 && !conditions.DiscardsOwnRecords && !areWrongDisks(k.GetStatus(), len(foreignRefusals), len(names)) {
			return core.Errorf(core.KindNotPermitted, "%s", foreignRefusals[0])
		}
		if conditions.NeedsIdentity && !isIdentified {
			return core.Errorf(core.KindNotPermitted, "no stamp shows that the data directories of the meta nodes belong to this cluster: "+
				"check that they are correctly configured; to replace their state with a peer's, start the meta nodes with --restored")
		}
		vector, err := view.GetVector()
		return cmp.Or(err, checkAnswers(hasAnswered, conditions.IsLastSite || len(vector) == 0))
	})
}

// CheckNotRetiredBy fails if the stamp of site in the bucket shows that it has retired this site. A fence travels in
// heartbeats, so nothing else tells a cut-off site. It passes while the bucket is unreachable.
func (k *Keeper) CheckNotRetiredBy(ctx context.Context, site core.SiteID) error {
	cluster, state := k.options.Endpoint.Config(), k.options.GetSiteState()
	if cluster.Bucket == nil || state.GetClusterVersion() < core.ClusterVersion4 || !site.Location().IsSite() {
		return nil
	}
	volumes := volumeclient.New(k.options.Endpoint, k.site)
	defer volumes.Close()
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	if stamp, err := volumes.ReadBucketStamp(ctx, site); err == nil && core.LocationSet(stamp.GetRetiredSites()).Contains(k.site.Location()) {
		return core.Errorf(core.KindNotPermitted, "site %s has already retired site %s, according to its stamp in the bucket",
			cluster.GetLocationName(site.Location()), cluster.GetLocationName(k.site.Location()))
	}
	return nil
}
