package stamp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// evidenceTimeout is how long a leader that does not serve yet waits for silent stores and peers.
	evidenceTimeout = 3 * time.Second
	// overdueDelay is the duration after which a refusal to delete is a problem to report.
	overdueDelay = 15 * time.Second
)

var errConfirmationPending = errors.New("the confirmation is in progress")

// term is the state of a Keeper during one term of leadership.
type term struct {
	*Keeper
	volumes         *volumeclient.Client
	stores          map[string]*store
	tasks           sync.WaitGroup
	evaluationMutex sync.Mutex
	confirmation    atomic.Pointer[error] // The last result of Replicator.ConfirmState.
	// siteDurablePosition covers the saves with `durability: site`, and so all records of earlier terms. evaluationMutex guards it.
	siteDurablePosition *uint64
}

// RunAsLeader reads and writes the stamps, and decides the status, until ctx ends with the term.
func (k *Keeper) RunAsLeader(ctx context.Context) {
	k.burst.beginTerm()
	k.isLeading.Store(true)
	defer k.isLeading.Store(false)
	defer k.isVolumeAhead.Store(false)
	defer k.areVolumesEmpty.Store(false)
	t := &term{Keeper: k, volumes: volumeclient.New(k.options.Endpoint, k.site), stores: map[string]*store{}}
	defer t.volumes.Close()
	defer t.tasks.Wait()
	t.confirmation.Store(&errConfirmationPending)
	if k.GetStatus().GetDeletionRefusal() != "" {
		t.tasks.Go(func() { t.confirmState(ctx) })
	}
	startTime, permissionTime := time.Now(), time.Now()
	core.RunPeriodically(ctx, shortPollInterval, func() {
		isRecovering := k.CheckServing() != nil && k.options.View(ctx, k.options.Replicator.CheckServing) != nil
		if isRecovering { // The evidence must be about the recovered state.
			startTime, permissionTime = time.Now(), time.Now()
		}
		current := evidence{stores: t.reconcileStores(ctx), confirmationErr: *t.confirmation.Load(), isFinal: time.Since(startTime) >= evidenceTimeout}
		k.isVolumeAhead.Store(slices.ContainsFunc(current.stores, isVolumeAhead))
		k.areVolumesEmpty.Store(!slices.ContainsFunc(current.stores, mayBeUsedVolume))
		k.isOfflineStamped.Store(hasOfflineStampMajority(current.stores))
		if current.isFinal && k.CheckServing() != nil {
			current.hasRecords, current.hasPeers = k.hasRecords(ctx), k.options.Replicator.HasPeers()
		}
		status := current.decideStatus(k.GetStatus())
		if status == nil || isRecovering && status.ServingRefusal == "" {
			return
		}
		if status.DeletionRefusal == "" && len(status.StoreRefusals) == 0 {
			permissionTime = time.Now()
		}
		status.Overdue = time.Since(permissionTime) >= overdueDelay
		k.publishStatus(status)
	})
}

func isVolumeAhead(s *store) bool {
	result := s.result.Load()
	return s.name != config.BucketName && result != nil && result.relation == namespace.StampAhead
}

func mayBeUsedVolume(s *store) bool {
	result := s.result.Load()
	return s.name != config.BucketName && (result == nil || result.isUsed)
}

func hasOfflineStampMajority(stores []*store) bool {
	volumes := slices.DeleteFunc(slices.Clone(stores), func(s *store) bool { return s.name == config.BucketName })
	volumeCount := len(volumes)
	return 2*len(slices.DeleteFunc(volumes, func(s *store) bool { return !s.hasOfflineStamp.Load() })) > volumeCount
}

// hasRecords is false if the namespace cannot be read.
func (k *Keeper) hasRecords(ctx context.Context) bool {
	var vector core.Vector
	err := k.options.View(ctx, func(view *namespace.View) (err error) {
		vector, err = view.GetVector()
		return err
	})
	return err == nil && len(vector) > 0
}

func (t *term) confirmState(ctx context.Context) {
	for {
		err := t.options.Replicator.ConfirmState(ctx)
		t.confirmation.Store(&err)
		if err == nil || core.Sleep(ctx, shortPollInterval) != nil {
			return
		}
	}
}

// reconcileStores watches exactly the configured stores that are not removed, and returns them.
func (t *term) reconcileStores(ctx context.Context) (stores []*store) {
	nodeStates := t.options.GetSiteState().GetNodeStates()
	t.volumes.SetNodeStates(nodeStates)
	for _, name := range volumeclient.ListStores(t.options.Endpoint.Config(), t.site, nodeStates) {
		if t.stores[name] == nil {
			storeContext, stop := context.WithCancel(ctx)
			added := &store{name: name, stop: stop}
			t.stores[name] = added
			t.tasks.Go(func() { t.watchStore(storeContext, added) })
		}
		stores = append(stores, t.stores[name])
	}
	for name, s := range t.stores {
		if !slices.Contains(stores, s) {
			s.stop()
			delete(t.stores, name)
		}
	}
	return stores
}

// evidence holds the responses of the stores and the peers in this term.
type evidence struct {
	stores               []*store
	confirmationErr      error
	hasRecords, hasPeers bool
	isFinal              bool // Serving waits no longer for the rest.
}

// areWrongDisks reports whether the foreign stores are a minority under a confirmed namespace. They must not stop the site.
func areWrongDisks(status *pb.StampStatus, foreignCount, storeCount int) bool {
	return status.GetDeletionRefusal() == "" && 2*foreignCount <= storeCount
}

// decideStatus returns nil if it is too early to begin serving.
func (e evidence) decideStatus(previous *pb.StampStatus) *pb.StampStatus {
	status := &pb.StampStatus{}
	var unreadStores []string
	refusals := map[namespace.StampRelation][]string{}
	for _, s := range e.stores {
		if result := s.result.Load(); result == nil {
			unreadStores = append(unreadStores, s.describe())
		} else if result.refusal != "" {
			refusals[result.relation] = append(refusals[result.relation], result.refusal)
			status.StoreRefusals = append(status.StoreRefusals, result.refusal)
		}
	}
	wasConfirmed, objections := previous.GetDeletionRefusal() == "", refusals[namespace.StampAhead]
	if foreign := refusals[namespace.StampForeign]; !areWrongDisks(previous, len(foreign), len(e.stores)) {
		objections = append(objections, foreign...)
	}
	status.ServingRefusal = cmp.Or(objections...)
	switch {
	case wasConfirmed:
	case status.ServingRefusal != "":
		status.DeletionRefusal = status.ServingRefusal
	case len(unreadStores) > 0:
		status.DeletionRefusal = fmt.Sprintf("the stamp of %s has not been read since the meta nodes started", strings.Join(unreadStores, ", "))
	case e.confirmationErr != nil:
		status.DeletionRefusal = fmt.Sprintf("the namespace has not been confirmed since the meta nodes started: %v", e.confirmationErr)
	}
	isComplete := len(unreadStores) == 0 && status.DeletionRefusal == ""
	if status.ServingRefusal != "" || previous.GetServingRefusal() == "" || isComplete {
		return status
	}
	if !e.isFinal {
		return nil
	}
	if err := e.checkPartialEvidence(); err != nil && !wasConfirmed {
		status.ServingRefusal = fmt.Sprintf("no volume shows that this namespace has served here, so it may be an empty or old one: %v", err)
	}
	return status
}

// checkPartialEvidence fails unless the site may begin to serve although a store or a peer is silent.
func (e evidence) checkPartialEvidence() error {
	hasAnswered, hasHistory := map[string]bool{}, false
	for _, s := range e.stores {
		result := s.result.Load()
		hasAnswered[s.name] = result != nil
		hasHistory = hasHistory || s.name != config.BucketName && result != nil && result.isUsed
	}
	if hasHistory && e.hasRecords || e.confirmationErr == nil && e.hasRecords && e.hasPeers {
		return nil
	}
	if err := checkAnswers(hasAnswered, true); err != nil || e.confirmationErr == nil || !e.hasRecords {
		return cmp.Or(err, e.confirmationErr)
	}
	return fmt.Errorf("%w; to retire a lost site, first start the meta nodes with --restored", e.confirmationErr)
}
