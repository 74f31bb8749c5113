package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// concurrency is the number of entries restored at one time, which hides the round trip to their owner.
	concurrency = 128
	// copyConcurrency bounds the files whose bytes are copied at one time, and so their buffers.
	copyConcurrency = 16

	temporaryNamePrefix = ".shotfs-restore-"
)

// Request selects what to restore.
type Request struct {
	// Path may be DIRECTORY/.snapshots/NAME/REMAINDER. DIRECTORY/REMAINDER then returns to that state.
	Path   string
	Caller core.Credentials
	// Time, unless zero, returns Path and everything below it to that commit time. Otherwise a file gets
	// its previous content, and a directory gets back every deleted entry below it whose name is free.
	Time time.Time
	// VersionNumber, unless zero, selects a version of a file instead of its previous content.
	VersionNumber uint64
	// MaxAge, unless zero, leaves out the entries of a directory that were deleted longer ago.
	MaxAge time.Duration
	// DryRun makes every check and no change.
	DryRun bool
	// OnProgress, unless nil, receives the number of changes made so far and their total, from any goroutine.
	OnProgress func(completedCount, totalCount int64)
	// OnOverwrite, unless nil, follows each new version of a file, from any goroutine.
	OnOverwrite func(core.InodeID)

	// ignoresLostContent is set for a dry run that prepares another restore, which a lost file must not prevent.
	ignoresLostContent bool
}

// Action is what a restore does to one path.
type Action string

// The values of Action.
const (
	ActionCreate      Action = "create"
	ActionReplace     Action = "replace"
	ActionRemove      Action = "remove"
	ActionPermissions Action = "permissions" // Only the mode, owner, group or ACLs change.
)

// Change is one path that a restore changes.
type Change struct {
	Path   string `json:"path"`
	Action Action `json:"action"`
}

// Report is what a restore did or, for a dry run, would do. Its lists are ordered by path.
type Report struct {
	Changes []Change `json:"changes"`
	// ApproximatePaths were growing at Request.Time, and get the nearest version that was retained.
	ApproximatePaths []string `json:"approximate"`
}

// plan is one way of restoring. Its prepare method only reads, and fills in the report.
type plan interface {
	prepare(ctx context.Context) error
	// execute returns the inode of the restored path.
	execute(ctx context.Context) (uint64, error)
}

type restorer struct {
	Reader
	request Request
	client  *fsclient.Client
	lease   *metaclient.Lease
	// holdsLock means that each mutation depends on a lock of the caller, which lease does not hold.
	holdsLock bool

	workers, copiers *semaphore.Weighted

	mutex          sync.Mutex // Guards report, failures and the maps of a plan.
	report         Report
	failures       []error // Of files that cannot be restored, and do not stop the others.
	completedCount atomic.Int64
}

// Run restores request.Path, with any missing ancestors. Whatever that replaces or removes is retained in its turn.
func Run(ctx context.Context, client *fsclient.Client, request Request) (Report, error) {
	r := &restorer{
		Reader: Reader{Meta: client.Meta(), Caller: request.Caller}, request: request, client: client,
		workers: semaphore.NewWeighted(concurrency), copiers: semaphore.NewWeighted(copyConcurrency),
		report: Report{Changes: []Change{}, ApproximatePaths: []string{}},
	}
	var selected plan = &undoPlan{restorer: r}
	if source, err := r.Meta.SplitSnapshotPath(ctx, request.Path); err != nil {
		return Report{}, err
	} else if source != nil {
		selected = &snapshotPlan{restorer: r, source: source}
	} else if !request.Time.IsZero() {
		selected = newTimePlan(r)
	}
	if err := selected.prepare(ctx); err != nil {
		return Report{}, err
	}
	slices.SortFunc(r.report.Changes, func(a, b Change) int { return cmp.Compare(a.Path, b.Path) })
	slices.Sort(r.report.ApproximatePaths)
	if request.DryRun {
		return r.report, errors.Join(r.failures...)
	}
	// Even without changes: an interrupted restore may have left some that only this site has.
	if err := r.executePlan(ctx, selected); err != nil {
		return Report{}, fmt.Errorf("stopped after %d of %d changes: %w", r.completedCount.Load(), len(r.report.Changes), err)
	}
	if len(r.failures) > 0 {
		return Report{}, fmt.Errorf("made %d of %d changes: %w", r.completedCount.Load(), len(r.report.Changes), errors.Join(r.failures...))
	}
	return r.report, nil
}

func (r *restorer) executePlan(ctx context.Context, selected plan) (err error) {
	if r.holdsLock, _, err = r.client.ConfirmCallerLocks(ctx); err != nil {
		return err
	}
	r.lease, err = r.Meta.AcquireLease(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { _ = r.lease.End(context.WithoutCancel(ctx)) }() // This also voids the mutations that an interruption left in flight.
	inode, err := selected.execute(ctx)
	if err == nil {
		_, err = r.lease.Mutate(ctx, &pb.Mutation{Durable: true, Operation: &pb.Mutation_Flush{Flush: &pb.Flush{Inode: inode}}})
	}
	if err == nil {
		err = r.client.FlushGlobalSubtrees(ctx, r.request.Path)
	}
	return err
}

// checkContentExists records a failure of a dry run if only retired sites held a chunk that file had at pastTime.
// Any other run finds that out at the change, after it has restored what it can.
func (r *restorer) checkContentExists(ctx context.Context, path string, file *pb.Inode, pastTime int64) {
	if !r.request.DryRun || r.request.ignoresLostContent || file.GetVersion() == nil || !r.hasHistory() {
		return
	}
	answer, err := r.Meta.QueryOne(ctx, metaclient.NewPastInodeQuery(core.InodeID(file.GetId()), pastTime))
	err = cmp.Or(err, checkChunksHaveLocations(answer.GetInode().GetVersion()))
	if err != nil && !core.IsNotFound(err) && core.GetKind(err) != core.KindPermission { // The plan has its own checks for those.
		r.addFailure(fmt.Errorf("restore %s: %w", path, err))
	}
}

func checkChunksHaveLocations(version *pb.Version) error {
	for _, chunk := range version.GetChunks() {
		if chunk.GetLocations() == 0 {
			return core.Errorf(core.KindUnprotected, "no active location holds the chunk at offset %d", chunk.GetOffset())
		}
	}
	return nil
}

func (r *restorer) addFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failures = append(r.failures, err)
}

func (r *restorer) addChange(path string, action Action) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.report.Changes = append(r.report.Changes, Change{Path: path, Action: action})
}

func (r *restorer) countCompletedChange() {
	if count := r.completedCount.Add(1); r.request.OnProgress != nil {
		r.request.OnProgress(count, int64(len(r.report.Changes)))
	}
}

func (r *restorer) submitMutation(ctx context.Context, path string, mutation *pb.Mutation) (err error) {
	if r.holdsLock {
		_, mutation.LockLease, err = r.client.ConfirmCallerLocks(ctx)
	}
	if err == nil {
		_, err = r.lease.Mutate(ctx, mutation)
	}
	if err != nil {
		return fmt.Errorf("restore %s: %w", path, err)
	}
	if revert := mutation.GetRevertEntry(); r.request.OnOverwrite != nil && (revert.GetVersionNumber() != 0 || mutation.GetRestoreVersion() != nil) {
		r.request.OnOverwrite(core.InodeID(cmp.Or(revert.GetInode(), mutation.GetRestoreVersion().GetInode())))
	}
	return nil
}

// submitChange submits the mutation that completes a Change.
func (r *restorer) submitChange(ctx context.Context, path string, mutation *pb.Mutation) error {
	err := r.submitMutation(ctx, path, mutation)
	if err == nil {
		r.countCompletedChange()
	}
	return err
}

func newTemporaryLink(parent uint64) *pb.Link {
	return &pb.Link{Parent: parent, Name: fmt.Appendf(nil, "%s%016x", temporaryNamePrefix, core.NewVersionID())}
}

func newRename(source, destination *pb.Link) *pb.Mutation {
	return &pb.Mutation{Operation: &pb.Mutation_RenameEntry{RenameEntry: &pb.RenameEntry{Source: source, Destination: destination}}}
}

// visitConcurrently calls visit for each of items, until one fails. Calls may nest: it visits in the
// caller if no worker is free, because a worker that waited for another could deadlock.
func visitConcurrently[T any](ctx context.Context, workers *semaphore.Weighted, items []T, visit func(context.Context, T) error) error {
	group, untilFailure := errgroup.WithContext(ctx)
	var err error
	for _, item := range items {
		switch {
		case err != nil || untilFailure.Err() != nil:
			return cmp.Or(err, group.Wait(), ctx.Err())
		case len(items) > 1 && workers.TryAcquire(1):
			group.Go(func() error {
				defer workers.Release(1)
				return visit(ctx, item)
			})
		default:
			err = visit(ctx, item)
		}
	}
	return cmp.Or(err, group.Wait())
}
