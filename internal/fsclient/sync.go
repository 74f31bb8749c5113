package fsclient

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/content"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// outageProbeInterval is how often a waiting call other than Sync asks whether its commit can succeed.
const outageProbeInterval = 400 * time.Millisecond

// Sync commits the file if it is dirty, and returns once the version is durable. It fails after
// save_timeout without progress. The client then keeps the bytes as a failed save, which the next
// Sync retries. Meanwhile the file can be read and written. Such writes belong to the next commit.
func (f *File) Sync(ctx context.Context) error {
	if !f.options.Write {
		return f.WaitForProtection(ctx)
	}
	wasDirty := f.IsDirty()
	if err := f.syncWithSaveTimeout(ctx, true); err != nil || wasDirty {
		return err
	}
	return f.client.protectUnchangedFile(ctx, f.GetEntry().Inode)
}

// SyncNewChanges is Sync for the release of a descriptor, for which no application
// waits. If nothing was written since a save failed, it returns that error again.
func (f *File) SyncNewChanges(ctx context.Context) error { return f.syncWithSaveTimeout(ctx, false) }

func (f *File) syncWithSaveTimeout(ctx context.Context, retriesFailedSave bool) error {
	ctx, cancel := f.store.withSaveTimeout(ctx)
	defer cancel()
	f.lock() // The commits ahead of this one time out before it.
	return f.commitAndUnlock(ctx, retriesFailedSave)
}

// SyncUnlessCutOff is Sync for a call that does not wait for an outage to end, such as
// a rename or truncate(2). It fails once a site that the commit needs is known to be unreachable.
func (f *File) SyncUnlessCutOff(ctx context.Context) error {
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	if err := f.lockWithContext(ctx); err != nil {
		return err
	}
	return f.commitAndUnlock(ctx, true)
}

// withOutageProbe returns a context that ends at the save timeout, or once probeOutage fails.
func (f *File) withOutageProbe(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, stopTimeout := f.store.withSaveTimeout(ctx)
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(outageProbeInterval, func() {
		for err := ctx.Err(); err == nil; err = core.Sleep(ctx, outageProbeInterval) {
			if err := f.probeOutage(ctx); core.GetKind(err) == core.KindUnreachable {
				cancel(err)
			}
		}
	})
	return ctx, func() {
		timer.Stop()
		stopTimeout()
	}
}

// probeOutage sends a flush that needs the same sites as a commit of f but does not wait for them.
func (f *File) probeOutage(ctx context.Context) error {
	state := f.state.Load()
	entry, owned := state.entry, state.entry.Link.Parent
	if state.isNamed {
		owned = entry.ID()
	}
	return f.client.probeOwner(ctx, owned, entry.Link, entry.Inode.GetVersion().GetSize())
}

func (c *Client) probeOwner(ctx context.Context, owned core.InodeID, link Link, size uint64) error {
	observed, err := c.readTargetByName(ctx, link, int64(size), false)
	_, err = c.submitMutation(ctx, &pb.Mutation{
		Durable:   err != nil || !observed.objective.SiteDurability,
		Operation: &pb.Mutation_Flush{Flush: &pb.Flush{Inode: uint64(owned), Probe: true}},
	})
	return err
}

// commitAndUnlock commits with only File.operations held, and with a backlog for writes.
func (f *File) commitAndUnlock(ctx context.Context, retriesFailedSave bool) error {
	f.adoptRetriedSaves()
	needsCommit := f.needsCommit()
	if !needsCommit && (!retriesFailedSave || f.getCommitError() == nil || f.isClosed) {
		defer f.publishAndUnlock()
		return f.getCommitError()
	}
	f.backlog = f.content.NewBacklog()
	f.mutex.Unlock()
	if !needsCommit {
		f.retryOwnSaves(ctx)
	}
	var failed *failedsave.Save
	if f.needsCommit() {
		failed = f.attemptCommit(ctx)
	}
	ctx = context.WithoutCancel(ctx)
	if failed == nil {
		defer f.applyBacklogAndUnlock(ctx)
		return f.commitError
	}
	// Keeping the bytes of a large file can take longer than save_timeout leaves.
	err, isKept := f.commitError, make(chan struct{})
	go func() {
		defer close(isKept)
		f.keepFailedSave(ctx, failed)
		f.applyBacklogAndUnlock(ctx)
	}()
	select {
	case <-isKept:
	case <-time.After(f.client.scaleMargin(keepTimeout)):
	}
	return err
}

func (f *File) applyBacklogAndUnlock(ctx context.Context) {
	f.mutex.Lock()
	defer f.publishAndUnlock()
	defer f.backlogEnded.Broadcast()
	f.updateSavedCount()
	for _, change := range f.backlog.TakeChanges() {
		f.writeError = f.applyCountedChange(ctx, change)
	}
	if f.backlogAttributes != nil {
		f.writeError = cmp.Or(f.writeError, f.applyAttributes(f.backlogAttributes))
	}
	f.backlog, f.backlogAttributes = nil, nil
}

// tryDeferChange adds change to the backlog, if a commit is in progress and there is room.
func (f *File) tryDeferChange(change content.Change) (isDeferred bool, err error) {
	if f.backlog == nil {
		return false, nil
	}
	if isDeferred, _ = f.backlog.TryAdd(change); !isDeferred { // applyChange reports invalid arguments.
		return false, nil
	}
	f.truncation.changeCount.Add(1)
	return true, f.deferAttributes(&pb.AttributeChange{ModifyTime: new(time.Now().UnixNano())})
}

// deferAttributes adds change to the backlog, and shows the whole backlog to lookups.
func (f *File) deferAttributes(change *pb.AttributeChange) error {
	state := *f.state.Load()
	entry := *state.entry
	entry.Inode = copyAttributes(entry.Inode)
	if err := core.ApplyAttributes(entry.Inode, change); err != nil {
		return err
	}
	entry.Inode.Version = resizeVersion(state.entry.Inode.GetVersion(), f.backlog.Size())
	state.pendingAttributes = mergeAttributeChanges(state.pendingAttributes, change)
	state.entry, state.replacesContent = &entry, state.replacesContent || !f.backlog.IsEmpty()
	f.state.Store(&state)
	f.backlogAttributes = mergeAttributeChanges(f.backlogAttributes, change)
	return nil
}
