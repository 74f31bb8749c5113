package fsclient

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxProbeDelay bounds how long after the end of an outage the automatic retries begin.
	maxProbeDelay = 2 * time.Second
	// maxRetryDelay separates retries that fail although the sites are reachable. Each may upload the content.
	maxRetryDelay = time.Minute
)

// RetryFailedSave commits a failed save, unless it already is committed, and then discards it. It fails with
// core.KindConflict if the file was since replaced, deleted or renamed, and with core.KindNotFound only for an unknown id.
func (c *Client) RetryFailedSave(ctx context.Context, id string) error {
	failed, err := c.failedSaves.getSave(id)
	if err != nil {
		return err
	}
	saves := c.failedSaves.listSavesOfFile(failed.state.Load())
	for _, earlier := range saves[:max(slices.Index(saves, failed), 0)] {
		cause := core.DecodeError(earlier.state.Load().GetError())
		if earlier.getRetryPolicy() != pb.RetryPolicy_RETRY_POLICY_NEVER && pendingsave.IsTransient(cause) {
			return fmt.Errorf("the earlier save %s of the file must be retried or discarded first: %w", earlier.id, cause)
		}
	}
	return c.retrySave(ctx, failed, pendingsave.ManualRetry)
}

// retrySave returns nil once failed is committed.
func (c *Client) retrySave(ctx context.Context, failed *failedSave, trigger pendingsave.Trigger) error {
	if err := failed.lock(ctx); err != nil {
		return err
	}
	defer failed.unlock()
	switch state := failed.state.Load(); {
	case failed.result.Load() != nil:
		return nil
	case failed.isRemoved.Load():
		return core.Errorf(core.KindNotFound, "the failed save %q was discarded", failed.id)
	case state.GetCommit().GetVersion() == nil:
		return core.Errorf(core.KindUnsupported, "the bytes of %q were not kept", state.GetPath())
	case state.GetRetryPolicy() == pb.RetryPolicy_RETRY_POLICY_NEVER, trigger == pendingsave.AutomaticRetry && !failed.isAutomatic():
		return core.Errorf(core.KindConflict, "%s", state.GetError().GetMessage())
	}
	return c.runStoredSave(ctx, failed, trigger)
}

// runStoredSave runs failed, which must be locked, and removes it if it is committed.
func (c *Client) runStoredSave(ctx context.Context, failed *failedSave, trigger pendingsave.Trigger) error {
	if err := c.resolveIncludedSave(ctx, failed); err != nil {
		return err
	}
	state := proto.CloneOf(failed.state.Load())
	request, link := state.GetCommit(), decodeLink(state.GetLink())
	store := newChunkStore(c, func(ctx context.Context) (*observation, error) {
		size := int64(request.GetVersion().GetSize())
		if request.GetLink() != nil {
			return c.readTargetByName(ctx, link, size, true)
		}
		return c.readTargetByInode(ctx, core.InodeID(request.GetInode()), link, size, true)
	})
	store.progress = &c.failedSaves.progress
	ctx, cancel := store.withSaveTimeout(ctx)
	defer cancel()
	attempt := &save{state: state, store: store, targetReader: store.refreshObservation, stored: failed}
	result := attempt.runMachine(ctx, trigger)
	if attempt.content != nil {
		attempt.content.Close()
	}
	switch {
	case result.Outcome == pendingsave.Committed:
		logUpdateError(c.failedSaves.removeSave(failed, result.Commit))
	case trigger == pendingsave.ResolveOnly: // The error of the save itself stays listed.
		logUpdateError(c.failedSaves.storeProgress(failed, state, nil))
	default:
		logUpdateError(c.failedSaves.storeProgress(failed, state, result.Err))
	}
	return result.Err
}

// resolveIncludedSave keeps failed from conflicting with a version that its own file saved.
func (c *Client) resolveIncludedSave(ctx context.Context, failed *failedSave) error {
	included := proto.CloneOf(failed.state.Load().GetIncludedSave())
	if included == nil {
		return nil
	}
	store := newChunkStore(c, nil)
	ctx, cancel := store.withSaveTimeout(ctx)
	defer cancel()
	result := (&save{state: included, store: store}).runMachine(ctx, pendingsave.ResolveOnly)
	if pendingsave.IsInDoubt(result.Err) {
		return result.Err
	}
	return c.failedSaves.updateSave(failed, func(state *pb.PendingSave) { pendingsave.RebaseOnIncludedSave(state, result.Commit) })
}

func (c *Client) loadContent(ctx context.Context, failed *failedSave, store *chunkStore) (*content.Buffer, error) {
	data, err := os.Open(c.failedSaves.getDataPath(failed.id))
	if err != nil {
		return nil, err
	}
	defer data.Close()
	return c.buffers.Import(ctx, store, failed.state.Load().GetCommit().GetVersion(), data)
}

// retryAutomatically retries only the oldest failed save, so that no manifest precedes
// its frames. One that needs a person therefore holds back all later ones.
func (c *Client) retryAutomatically() {
	var oldest *failedSave
	isRetryDue := func() bool {
		oldest = c.failedSaves.findOldestSave()
		return oldest != nil && oldest.needsBackgroundRun()
	}
	for c.lifetime.Err() == nil && c.failedSaves.changed.WaitUntil(c.lifetime, isRetryDue) == nil {
		c.retryWhileOldest(c.lifetime, oldest)
	}
}

func (c *Client) retryWhileOldest(ctx context.Context, failed *failedSave) {
	probes := pendingsave.Backoff{MaxDelay: maxProbeDelay, DrawJitter: rand.N[time.Duration]}
	retries := pendingsave.Backoff{MaxDelay: maxRetryDelay, DrawJitter: rand.N[time.Duration]}
	for delay := time.Duration(0); core.Sleep(ctx, delay) == nil && c.failedSaves.findOldestSave() == failed && failed.needsBackgroundRun(); {
		state := failed.state.Load()
		switch {
		case !c.canRetry(ctx, state):
			delay = probes.DrawDelay()
		case !failed.isAutomatic():
			c.resolveSave(ctx, failed)
			delay = retries.DrawDelay()
		case c.retrySave(ctx, failed, pendingsave.AutomaticRetry) != nil:
			delay = retries.DrawDelay()
		default:
			slog.Info("a failed save is now committed", "path", string(state.GetPath()))
			return
		}
	}
}

// resolveSave removes a save that is left to a person, if it turns out to be committed.
func (c *Client) resolveSave(ctx context.Context, failed *failedSave) {
	if failed.lock(ctx) != nil {
		return
	}
	defer failed.unlock()
	if failed.needsBackgroundRun() {
		failed.isUnresolvable.Store(isRefusal(c.runStoredSave(ctx, failed, pendingsave.ResolveOnly)))
	}
}

// canRetry reports whether the sites that the save needs are reachable, and its owner checks a pb.RetryCondition.
func (c *Client) canRetry(ctx context.Context, state *pb.PendingSave) bool {
	request := state.GetCommit()
	owned := core.InodeID(cmp.Or(request.GetLink().GetParent(), request.GetInode()))
	err := c.probeOwner(ctx, owned, decodeLink(state.GetLink()), request.GetVersion().GetSize())
	return (err == nil || isRefusal(err)) && c.meta.GetClusterVersion() >= core.ClusterVersion3
}
