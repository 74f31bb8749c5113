package fsclient

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file keeps the saves of one file in order. Its methods need File.operations, and either File.mutex or a backlog.

// unkeptSave is a save in doubt whose bytes exist only in its File.
type unkeptSave struct {
	state        *pb.PendingSave
	suffixOffset int64
	// precedesOnlyAppends means that it is an intermediate save whose content, once committed, no later save has to repeat.
	precedesOnlyAppends bool
}

// rememberUnkeptSave leaves the content of a save that failed to the file's next one.
func (f *File) rememberUnkeptSave(state *pb.PendingSave) {
	if pendingsave.GetOutcome(state) == pendingsave.Unknown {
		f.unkeptSave, f.isCreationInDoubt = &unkeptSave{state: state, suffixOffset: f.content.Seal()}, true
	}
}

// settleEarlierSaves ensures that no earlier save of the file takes effect after next. The caller
// must call unlock, even after an error, once it has recorded the outcome of next.
func (f *File) settleEarlierSaves(ctx context.Context, next *pb.PendingSave) (unlock func(), err error) {
	store := &f.client.failedSaves
	earlier := store.ListSavesOfFile(&pb.PendingSave{Link: f.link.encode(), Commit: next.GetCommit()})
	unlock = func() {}
	if len(earlier) > 0 {
		defer core.WatchProgress(store.GetProgress().GetTime, f.store.progress.Record)()
		f.openTime = time.Time{}
		if f.content.IsRewritten() {
			unlock, err = f.suspendRetries(ctx, earlier)
		} else {
			err = f.retryEarlierSaves(ctx, earlier)
		}
	}
	f.adoptRetriedSaves()
	if err == nil {
		err = f.resolveUnkeptSave(ctx)
	}
	return unlock, err
}

// suspendRetries precedes a save of the whole file, which makes the earlier ones obsolete.
func (f *File) suspendRetries(ctx context.Context, earlier []*failedsave.Save) (resume func(), err error) {
	lockedCount := 0
	resume = func() {
		for _, failed := range earlier[:lockedCount] {
			failed.Unlock()
		}
	}
	for _, failed := range earlier {
		if err := failed.Lock(ctx); err != nil {
			return resume, err
		}
		lockedCount++
		if state := failed.GetState(); state.GetUnresolvedRequest() != nil && state.GetCommit() != nil && !failed.IsRemoved() {
			if err := f.client.runStoredSave(ctx, failed, pendingsave.ResolveOnly); err != nil && !isRefusal(err) {
				return resume, err
			}
		}
	}
	return resume, nil
}

// retryEarlierSaves precedes an append. A save that is refused remains for a person, and does not fail the append.
func (f *File) retryEarlierSaves(ctx context.Context, earlier []*failedsave.Save) error {
	if err := f.checkLocks(f.client.lease.Load()); err != nil {
		return err
	}
	isInOrder := f.client.options.RetriesFailedSaves && f.client.meta.GetClusterVersion() >= core.ClusterVersion3
	for _, failed := range earlier {
		trigger := pendingsave.ManualRetry
		if !slices.Contains(f.failedSaves, failed) {
			// Another descriptor's overwrite may be a manifest, which must not precede the failed saves of other files.
			isAppend := failed.GetState().GetCommit().GetMode() == pb.CommitMode_COMMIT_MODE_APPEND
			isInOrder = isInOrder && (isAppend || f.client.failedSaves.FindOldestSave() == failed || failed.IsRemoved())
			if !isInOrder {
				continue
			}
			trigger = pendingsave.AutomaticRetry
		}
		err := f.client.retrier.RetrySave(ctx, failed, trigger)
		if err != nil && !isRefusal(err) {
			return err
		}
		isInOrder = isInOrder && err == nil
	}
	return nil
}

// retryOwnSaves serves a close or fsync that has no new changes. It spares a save that was
// written under a lock: the application may have rolled that transaction back.
func (f *File) retryOwnSaves(ctx context.Context) {
	ctx, cancel := f.withOutageProbe(ctx)
	defer cancel()
	defer core.WatchProgress(f.client.failedSaves.GetProgress().GetTime, f.store.progress.Record)()
	for _, failed := range f.failedSaves {
		state := failed.GetState()
		if state.GetCommit() == nil && state.GetRetryPolicy() == pb.RetryPolicy_RETRY_POLICY_AUTOMATIC && f.writeError == nil {
			f.commitError = nil // The bytes were not kept, so the caller commits the content again.
		}
		if !failed.IsAutomatic() || f.client.retrier.RetrySave(ctx, failed, pendingsave.ManualRetry) != nil {
			break
		}
	}
	f.adoptRetriedSaves()
}

func (f *File) resolveUnkeptSave(ctx context.Context) error {
	if f.unkeptSave == nil {
		return nil
	}
	result := (&save{state: f.unkeptSave.state, store: f.store}).runMachine(ctx, pendingsave.ResolveOnly)
	switch {
	case result.Outcome == pendingsave.Committed:
		f.adoptEarlierCommit(result.Commit)
		if f.unkeptSave.precedesOnlyAppends {
			f.content.MarkAppended()
		}
	case result.Outcome == pendingsave.Rejected:
		f.content.Unseal(f.unkeptSave.suffixOffset)
	case result.Err != nil && !isRefusal(result.Err):
		return result.Err
	}
	f.unkeptSave = nil
	return nil
}

// adoptRetriedSaves takes note of the file's failed saves that were committed or discarded.
func (f *File) adoptRetriedSaves() {
	var remaining []*failedsave.Save
	for index, failed := range f.failedSaves {
		if !failed.IsRemoved() {
			remaining = append(remaining, failed)
			continue
		}
		result := failed.GetResult()
		if result == nil || f.isClosed {
			continue
		}
		if isWholeDraft := f.commitError != nil && index == len(f.failedSaves)-1; isWholeDraft {
			f.commitError, f.unkeptSave = nil, nil
			f.content.MarkUnchanged()
			if proto.Equal(f.pendingAttributes, failed.GetState().GetCommit().GetAttributes()) {
				f.pendingAttributes = nil
			}
		}
		f.adoptEarlierCommit(result)
	}
	f.failedSaves = remaining
}

func (f *File) adoptEarlierCommit(result *pb.MutationResult) {
	shown := f.inode
	f.pinLaterVersions()
	f.adoptName(result)
	shown.Id = f.inode.GetId()
	f.inode, f.contentVersionID = shown, 0
}

// removeCoveredSaves removes the file's failed saves whose bytes were part of the save that has just succeeded.
func (f *File) removeCoveredSaves(wasRewritten bool) {
	for _, failed := range f.failedSaves {
		if wasRewritten || failed.GetState().GetCommit() == nil {
			f.client.failedSaves.RemoveCoveredSave(failed)
		}
	}
	f.failedSaves = nil
}
