package failedsave

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxProbeDelay bounds how long after the end of an outage the automatic retries begin.
	maxProbeDelay = 2 * time.Second
	// maxRetryDelay separates retries that fail although the sites are reachable. Each may upload the content.
	maxRetryDelay = time.Minute
)

// Runner sends stored saves to their owners.
type Runner interface {
	// CanRetry reports whether the sites that the save with the given state needs are reachable.
	CanRetry(ctx context.Context, state *pb.PendingSave) bool
	// RunSave runs failed, which is locked. It removes failed from the Store if it is committed, and otherwise stores its progress.
	RunSave(ctx context.Context, failed *Save, trigger pendingsave.Trigger) error
	// BlockLocks keeps this client from locking inode until unblock is called. It fails if the client holds a lock on it.
	BlockLocks(inode core.InodeID) (unblock func(), err error)
}

// Retrier retries the saves of a Store. It is safe for concurrent use.
type Retrier struct {
	store  *Store
	runner Runner
}

// NewRetrier starts no goroutine. See RetryAutomatically.
func NewRetrier(store *Store, runner Runner) *Retrier { return &Retrier{store: store, runner: runner} }

// RetryByID commits a failed save, unless it already is committed, and then discards it. It fails with
// core.KindConflict if the file is locked or was since replaced, deleted or renamed, and with core.KindNotFound only for an unknown id.
func (r *Retrier) RetryByID(ctx context.Context, id string) error {
	failed, err := r.store.getSave(id)
	if err != nil {
		return err
	}
	saves := r.store.ListSavesOfFile(failed.state.Load())
	for _, earlier := range saves[:max(slices.Index(saves, failed), 0)] {
		cause := core.DecodeError(earlier.state.Load().GetError())
		if earlier.getRetryPolicy() != pb.RetryPolicy_RETRY_POLICY_NEVER && pendingsave.IsTransient(cause) {
			return fmt.Errorf("the earlier save %s of the file must be retried or discarded first: %w", earlier.id, cause)
		}
	}
	// A holder that has read the previous version would overwrite this save.
	unblock, err := r.runner.BlockLocks(core.InodeID(failed.state.Load().GetCommit().GetInode()))
	if err != nil {
		return err
	}
	defer unblock()
	return r.RetrySave(ctx, failed, pendingsave.ManualRetry)
}

// RetrySave returns nil once failed is committed.
func (r *Retrier) RetrySave(ctx context.Context, failed *Save, trigger pendingsave.Trigger) error {
	if err := failed.Lock(ctx); err != nil {
		return err
	}
	defer failed.Unlock()
	switch state := failed.state.Load(); {
	case failed.result.Load() != nil:
		return nil
	case failed.isRemoved.Load():
		return core.Errorf(core.KindNotFound, "the failed save %q was discarded", failed.id)
	case state.GetCommit().GetVersion() == nil:
		return core.Errorf(core.KindUnsupported, "the bytes of %q were not kept", state.GetPath())
	case state.GetRetryPolicy() == pb.RetryPolicy_RETRY_POLICY_NEVER, trigger == pendingsave.AutomaticRetry && !failed.IsAutomatic():
		return core.Errorf(core.KindConflict, "%s", state.GetError().GetMessage())
	}
	return r.runner.RunSave(ctx, failed, trigger)
}

// RetryAutomatically retries only the oldest failed save, so that no manifest precedes
// its frames. One that needs a person therefore holds back all later ones. It returns when ctx ends.
func (r *Retrier) RetryAutomatically(ctx context.Context) {
	var oldest *Save
	isRetryDue := func() bool {
		oldest = r.store.FindOldestSave()
		return oldest != nil && oldest.needsBackgroundRun()
	}
	for ctx.Err() == nil && r.store.changed.WaitUntil(ctx, isRetryDue) == nil {
		r.retryWhileOldest(ctx, oldest)
	}
}

func (r *Retrier) retryWhileOldest(ctx context.Context, failed *Save) {
	probes := pendingsave.Backoff{MaxDelay: maxProbeDelay, DrawJitter: rand.N[time.Duration]}
	retries := pendingsave.Backoff{MaxDelay: maxRetryDelay, DrawJitter: rand.N[time.Duration]}
	for delay := time.Duration(0); core.Sleep(ctx, delay) == nil && r.store.FindOldestSave() == failed && failed.needsBackgroundRun(); {
		state := failed.state.Load()
		switch {
		case !r.runner.CanRetry(ctx, state):
			delay = probes.DrawDelay()
		case !failed.IsAutomatic():
			r.resolveSave(ctx, failed)
			delay = retries.DrawDelay()
		case r.RetrySave(ctx, failed, pendingsave.AutomaticRetry) != nil:
			delay = retries.DrawDelay()
		default:
			slog.Info("a failed save is now committed", "path", string(state.GetPath()))
			return
		}
	}
}

// resolveSave removes a save that is left to a person, if it turns out to be committed.
func (r *Retrier) resolveSave(ctx context.Context, failed *Save) {
	if failed.Lock(ctx) != nil {
		return
	}
	defer failed.Unlock()
	if failed.needsBackgroundRun() {
		failed.isUnresolvable.Store(!pendingsave.IsTransient(r.runner.RunSave(ctx, failed, pendingsave.ResolveOnly)))
	}
}
