package placement

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/collector"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A failed file is retried after minRetryDelay, doubling up to maxRetryDelay, and
// at once when a location or a volume returns.
const (
	minRetryDelay = time.Second
	maxRetryDelay = 10 * time.Minute
)

// maxPlanAge is the longest wait after which a file is started without being read again.
const maxPlanAge = 100 * time.Millisecond

// reconciler is the background work of one term as leader. The change feed and
// tree walks offer files; queues feed them to the executor.
type reconciler struct {
	*Service
	volumes  volumeClient
	store    *taskStore
	queues   map[workClass]*workQueue
	pins     *pinSet
	problems problemSet
	executor *executor
	peers    peerClients
	group    sync.WaitGroup

	topology atomic.Pointer[topology]
	// Each of these is a core.LocationSet.
	fullPeers, reservedPeers, multiSitePeers, lossPeers atomic.Uint64

	secondsUntilFull atomic.Uint64
	silenceStartTime atomic.Pointer[time.Time] // Nil unless storageIdentity.hasNewSilence.

	// These make every task of tableRetry and of tableAudit due at once.
	isRetryDue, isAuditRetryDue atomic.Bool

	residencyRevision atomic.Uint64
	residencyBlocker  atomic.Pointer[error]

	surveyRequests chan struct{}
	latestSurvey   atomic.Pointer[completedSurvey]
	surveyed       core.Signal
}

// loadReconciler resumes from the stored state.
func loadReconciler(service *Service, volumes volumeClient) (*reconciler, error) {
	state, err := service.readState()
	if err != nil {
		return nil, err
	}
	r := &reconciler{
		Service: service, volumes: volumes, queues: map[workClass]*workQueue{}, surveyRequests: make(chan struct{}, 1),
		peers: peerClients{clientBySite: map[core.SiteID]*metaclient.Client{}},
	}
	for _, class := range workClasses {
		r.queues[class] = newWorkQueue(service.queueCapacity)
	}
	checkpoint := &pb.PlacementCheckpoint{}
	if err := service.readLocalValue(checkpointKey, checkpoint); err != nil {
		return nil, err
	}
	if version := checkpoint.GetFormatVersion(); version > checkpointFormatVersion {
		return nil, core.Errorf(core.KindUnsupported, "placement state has format version %d, this binary supports %d: upgrade shotfs", version, checkpointFormatVersion)
	}
	checkpoint.FormatVersion = checkpointFormatVersion
	if checkpoint.ActiveTasks == nil {
		checkpoint.ActiveTasks = map[string]*pb.PlacementTask{}
	}
	r.store = &taskStore{
		submit: service.options.Submit, listPendingDirectories: r.listPendingDirectories,
		checkpoint: checkpoint, staged: map[string]proto.Message{},
	}
	for _, directory := range checkpoint.GetPendingDirectories() {
		r.store.scheduleTask(tableTimer, 0, newDirectoryTask(core.InodeID(directory)))
	}
	if r.pins, err = loadPinSet(service, r.store); err != nil {
		return nil, err
	}
	r.multiSitePeers.Store(checkpoint.GetMultiSitePeers())
	r.lossPeers.Store(checkpoint.GetLossPeers())
	initial := newTopology(r.site.Location(), state.locations, checkpoint.GetTopology())
	r.setArchiveState(initial, state)
	r.topology.Store(initial)
	r.fullPeers.Store(uint64(r.getTopology().full.Without(r.site.Location())))
	r.reservedPeers.Store(uint64(r.getTopology().reserved.Without(r.site.Location())))
	r.endBackoffs()
	return r, nil
}

// runLoops returns when ctx ends or a loop fails, once all goroutines have stopped.
func (r *reconciler) runLoops(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r.executor = startExecutor(ctx, &r.group, r.Service, r.volumes)
	garbage := collector.New(collector.Options{Endpoint: r.options.Endpoint, View: r.options.View, Submit: r.options.Submit, Volumes: r.volumes})
	for _, runLoop := range []func(context.Context) error{
		r.store.runFlushes, r.followChanges, r.watchTopology, r.watchPeers, r.clearResolvedLoss, r.renewPins, r.enforceResidency, r.runSurveys, garbage.Run,
	} {
		r.group.Go(func() { cancel(runLoop(ctx)) })
	}
	visitByTable := map[table]visitFunc{
		tablePolicy: r.offerFiles, tableSubtree: r.offerFiles, tableRepair: r.offerFiles,
		tableTimer: r.offerFiles, tableRetry: r.offerFiles, tableAudit: r.auditFiles, tablePeriodicAudit: r.auditFiles,
	}
	for _, class := range workClasses {
		r.group.Go(func() { cancel(r.dispatchQueue(ctx, class)) })
		visitByTable[class.getBacklogTable()] = func(ctx context.Context, task *pb.PlacementTask, files []*file) error {
			return r.refillQueue(ctx, class, task, files)
		}
	}
	for source, visit := range visitByTable {
		r.group.Go(func() { cancel(r.runTable(ctx, source, visit)) })
	}
	r.reconciler.Store(r)
	<-ctx.Done()
	r.reconciler.Store(nil)
	r.group.Wait()
	r.peers.closeClients()
	return context.Cause(ctx)
}

func (r *reconciler) listPendingDirectories() []uint64 {
	directories := map[uint64]bool{}
	for _, queue := range r.queues {
		queue.collectDirectories(directories)
	}
	return slices.Sorted(maps.Keys(directories))
}

func (r *reconciler) planWork(f *file) work {
	return r.getTopology().planWork(f, r.getPinDuration(f))
}

func newQueueEntry(f *file, failureCount uint32) queueEntry {
	return queueEntry{inode: core.InodeID(f.inode.GetId()), directory: f.getTaskDirectory(), show: core.GetShow(f.path), failureCount: failureCount}
}

// offerFile arranges for whatever f needs, now and when it has aged. It never
// blocks, so a full queue of one class hides no work of another.
func (r *reconciler) offerFile(f *file, failureCount uint32) {
	if changeTime := f.getChangeTime(); changeTime != 0 {
		r.scheduleVisit(tableTimer, roundDueTime(changeTime, f.readTime), f, 0)
	}
	switch w := r.planWork(f); {
	case w.class == "":
		r.recordOutcome(f, failureCount, w.blocker)
	case !r.queues[w.class].tryAdd(newQueueEntry(f, failureCount)):
		r.scheduleVisit(w.class.getBacklogTable(), 0, f, failureCount)
	}
}

func (r *reconciler) offerFiles(_ context.Context, task *pb.PlacementTask, files []*file) error {
	for _, f := range files {
		r.offerFile(f, task.GetFailureCount())
	}
	return nil
}

// refillQueue adds the files of one class to its queue as capacity becomes available.
func (r *reconciler) refillQueue(ctx context.Context, class workClass, task *pb.PlacementTask, files []*file) error {
	queue := r.queues[class]
	for _, f := range files {
		switch w := r.planWork(f); w.class {
		case "":
			r.recordOutcome(f, task.GetFailureCount(), w.blocker)
		case class:
			entry := newQueueEntry(f, task.GetFailureCount())
			if err := queue.finished.WaitUntil(ctx, func() bool { return queue.tryAdd(entry) }); err != nil {
				return err
			}
		case classOwner: // An older build stores these in the backlog of classDrop.
			r.offerFile(f, task.GetFailureCount())
		}
	}
	return nil
}

func (r *reconciler) scheduleVisit(target table, dueSecond int64, f *file, failureCount uint32) {
	task := newDirectoryTask(f.getTaskDirectory())
	task.FailureCount = failureCount
	r.store.scheduleTask(target, dueSecond, task)
}

// recordOutcome clears the problem of f or, if err is not nil, reports it and schedules a retry.
func (r *reconciler) recordOutcome(f *file, failureCount uint32, err error) {
	r.problems.setProblem(f, sourcePlan, err)
	if err != nil {
		r.scheduleVisit(tableRetry, getRetrySecond(failureCount), f, failureCount+1)
	}
}

func getRetrySecond(failureCount uint32) int64 {
	const maxDoublingCount = 20 // Prevents overflow.
	now := time.Now().UnixNano()
	return roundDueTime(now+int64(min(minRetryDelay<<min(failureCount, maxDoublingCount), maxRetryDelay)), now)
}

// dispatchQueue starts the files of one class in order, as the class's transfer window allows.
func (r *reconciler) dispatchQueue(ctx context.Context, class workClass) error {
	window := semaphore.NewWeighted(int64(r.transferWindow))
	var err error
	for err == nil && r.waitForCatchUp(ctx) == nil && ctx.Err() == nil {
		var remaining []queueEntry
		remaining, err = r.startEntries(ctx, class, r.queues[class].takeEntries(ctx), window)
		r.queues[class].returnEntries(remaining)
	}
	return cmp.Or(err, ctx.Err())
}

// startEntries reads entries from one snapshot, and returns those that waited too long for
// the window to be started from it: their versions may have been superseded. It also stops at another show's turn.
func (r *reconciler) startEntries(ctx context.Context, class workClass, entries []queueEntry, window *semaphore.Weighted) ([]queueEntry, error) {
	ids := make([]core.InodeID, len(entries))
	for index, entry := range entries {
		ids[index] = entry.inode
	}
	files, err := r.loadFiles(ids)
	queue := r.queues[class]
	for index, f := range files {
		entry := entries[index]
		if f == nil {
			queue.finishEntry(entry.inode)
			continue
		}
		w := r.planWork(f)
		if w.class != class {
			r.offerFile(f, entry.failureCount)
			queue.finishEntry(entry.inode)
			continue
		}
		weight := r.transferWindow.getWeight(w)
		if !window.TryAcquire(weight) {
			if err := window.Acquire(ctx, weight); err != nil {
				return nil, err
			}
			if time.Since(time.Unix(0, f.readTime)) > maxPlanAge {
				window.Release(weight)
				return entries[index:], nil
			}
		}
		isTurnOver := queue.startEntry(entry, max(weight, int64(w.countBytes())))
		r.group.Go(func() {
			additions, err := r.executor.transferChunks(ctx, w)
			if len(additions) == 0 && len(w.drops) > 0 {
				var verificationErr error
				w.drops, verificationErr = r.executor.verifyDrops(ctx, w)
				err = cmp.Or(err, verificationErr)
			}
			window.Release(weight)
			r.recordOutcome(f, entry.failureCount, cmp.Or(r.executor.commitWork(ctx, w, additions), err, w.blocker))
			queue.finishEntry(entry.inode)
		})
		if isTurnOver {
			return entries[index+1:], err
		}
	}
	return entries[len(files):], err
}
