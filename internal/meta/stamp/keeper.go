// Package stamp keeps a namespace that is empty, foreign or rolled back from serving and from deleting.
//
// A site's leader writes a pb.StoreStamp to each store: every volume of the site, and the bucket. It
// has the namespace's identity and position, and so outlives the meta disks as a lower bound of their state.
//
// Serving. A meta process starts by refusing to serve, and then copies its leader's pb.StampStatus. So after all
// of a site's meta nodes have restarted, as any replacement of their disks needs, the leader first compares the
// namespace with the stamps and the peers. If a volume's stamp shows that the namespace has served
// here before, as after a power loss, it waits at most evidenceTimeout for those that do not answer.
//
// Recovery. A namespace that is behind a stamp recovers from its peers. A recovery raises the epoch, which
// supersedes all earlier stamps of the same identity. So it ends only once CheckRecovery has compared its result
// with them: a namespace whose peers are as old as itself recovers nothing, and must still leave the stores alone.
//
// Deletion. A stamp lags the namespace, so nothing is deleted until the namespace is confirmed: every stamp has been
// read, and no peer has a record that it lacks. That lasts for as long as one voter keeps running. In addition
// a volume presents the stamp of the store with each request for permission to delete from it.
package stamp

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// A node that refuses to serve polls at the short interval.
	shortPollInterval = 50 * time.Millisecond
	longPollInterval  = 500 * time.Millisecond

	uncheckedRefusal = "the namespace has not yet been compared with the stamps of the site's volumes"
)

// Replicator is the part of replication.Replicator that a Keeper uses.
type Replicator interface {
	CheckServing(*namespace.View) error
	ConfirmState(context.Context) error
	HasPeers() bool
	HasLossConsent() bool
	GetReplicatedPosition() uint64
	RequestRecovery(ctx context.Context, reason string) error
	GetLeaderStatus(context.Context) (*pb.MetaStatus, error)
}

// Options connects a Keeper to its meta node.
type Options struct {
	Endpoint   *transport.Endpoint
	Replicator Replicator
	// View calls read after a read barrier, whether or not the site serves.
	View         func(ctx context.Context, read func(*namespace.View) error) error
	GetSiteState func() *pb.SiteState
}

// Keeper is one meta node's part. It is safe for concurrent use.
type Keeper struct {
	options   Options
	site      core.SiteID
	status    atomic.Pointer[pb.StampStatus]
	isLeading atomic.Bool
	// hasSiteDurableSave is set by RecordSiteDurableSave, and cleared before the read barrier of the next stamp.
	hasSiteDurableSave atomic.Bool
	burst              saveBurst
	// isOfflineStamped means that the stamps of most volumes show offline mode.
	isOfflineStamped atomic.Bool
	isVolumeAhead    atomic.Bool
	areVolumesEmpty  atomic.Bool
}

// NewKeeper returns a Keeper that refuses everything until Run or RunAsLeader has a status.
func NewKeeper(options Options) *Keeper {
	k := &Keeper{options: options, site: options.Endpoint.Identity().Site}
	k.status.Store(&pb.StampStatus{ServingRefusal: uncheckedRefusal, DeletionRefusal: uncheckedRefusal})
	return k
}

// GetStatus returns the current status, which the caller must not modify.
func (k *Keeper) GetStatus() *pb.StampStatus { return k.status.Load() }

// CheckServing fails while this node must not answer from its namespace.
func (k *Keeper) CheckServing() error {
	if refusal := k.GetStatus().GetServingRefusal(); refusal != "" {
		return core.Errorf(core.KindUnavailable, "%s", refusal)
	}
	return nil
}

// IsVolumeAhead reports, on the leader, whether the namespace is behind the stamp of a volume.
func (k *Keeper) IsVolumeAhead() bool { return k.isVolumeAhead.Load() }

// AreVolumesEmpty reports, on the leader, whether every volume has answered, with neither a stamp nor a chunk.
func (k *Keeper) AreVolumesEmpty() bool { return k.areVolumesEmpty.Load() }

// CheckConfirmed fails unless the namespace is confirmed, and at least half of the stores accept it.
func (k *Keeper) CheckConfirmed() error {
	status := k.GetStatus()
	refusal := cmp.Or(status.GetServingRefusal(), status.GetDeletionRefusal())
	if stores := volumeclient.ListStores(k.options.Endpoint.Config(), k.site, k.options.GetSiteState().GetNodeStates()); 2*len(status.GetStoreRefusals()) > len(stores) {
		refusal = cmp.Or(refusal, status.GetStoreRefusals()[0])
	}
	if refusal != "" {
		return core.Errorf(core.KindUnavailable, "%s", refusal)
	}
	return nil
}

// GetDeletionRefusal returns why chunk statuses from view must delete nothing from a store that has stamp, or "".
// With isForeign, the store must not be used at all.
func (k *Keeper) GetDeletionRefusal(view *namespace.View, stamp *pb.StoreStamp) (refusal string, isForeign bool, err error) {
	result, err := k.compareStamp(view, "the store", stamp)
	isForeign = result.relation == namespace.StampForeign || result.relation == namespace.StampUnrecognized && len(stamp.GetStreamIds()) > 0
	return cmp.Or(result.refusal, k.GetStatus().GetDeletionRefusal()), isForeign, err
}

// WaitForOfflineStamps waits, for at most evidenceTimeout, until a recovery would learn of offline mode from the stamps.
func (k *Keeper) WaitForOfflineStamps(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, evidenceTimeout)
	defer cancel()
	for k.options.GetSiteState().GetClusterVersion() >= core.ClusterVersion4 && !k.isOfflineStamped.Load() {
		if core.Sleep(ctx, shortPollInterval) != nil {
			return
		}
	}
}

// Run copies the leader's status until ctx ends. Call it on every replica.
func (k *Keeper) Run(ctx context.Context) {
	for interval := shortPollInterval; core.SleepUntilTick(ctx, interval) == nil; {
		if !k.isLeading.Load() {
			k.copyLeaderStatus(ctx)
		}
		interval = longPollInterval
		if k.CheckServing() != nil {
			interval = shortPollInterval
		}
	}
}

func (k *Keeper) copyLeaderStatus(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	leader, err := k.options.Replicator.GetLeaderStatus(ctx)
	switch {
	case err != nil || leader.GetNode() != leader.GetLeader() || k.isLeading.Load():
	case leader.GetStamps() == nil:
		k.publishStatus(&pb.StampStatus{DeletionRefusal: "the leader " + leader.GetNode() + " runs a build that keeps no stamps"})
	case leader.GetStamps().GetServingRefusal() != uncheckedRefusal: // A leader that has just restarted knows less than this node.
		k.publishStatus(leader.GetStamps())
	}
}

func (k *Keeper) publishStatus(status *pb.StampStatus) {
	previous := k.status.Swap(status)
	switch {
	case proto.Equal(previous, status):
	case status.ServingRefusal != "":
		slog.Error("the site neither serves nor deletes", "reason", status.ServingRefusal)
	case status.DeletionRefusal != "":
		slog.Warn("the site serves, but deletes nothing", "reason", status.DeletionRefusal, "stores", status.StoreRefusals)
	case len(status.StoreRefusals) > 0:
		slog.Warn("the site serves, but deletes nothing from some stores", "stores", status.StoreRefusals)
	default:
		slog.Info("the stamps confirm the namespace")
	}
}
