package fsclient

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/failedsave"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// This file turns a save that failed into a failed save. Its methods need File.operations, and either File.mutex or a backlog.

// failureQueryTimeout bounds the reads that describe a failure.
const failureQueryTimeout = 500 * time.Millisecond

// describeFailure records cause, the path and the user in state, for the list of failed saves and for a retry.
func (f *File) describeFailure(ctx context.Context, state *pb.PendingSave, cause error) {
	ctx, cancel := context.WithTimeout(ctx, failureQueryTimeout)
	defer cancel()
	state.Link, state.Error, state.Time, state.Uid = f.link.encode(), core.EncodeError(cause), time.Now().UnixNano(), new(f.options.UID)
	if observed := f.store.observed; observed == nil {
		absolutePath, _ := f.client.GetPath(ctx, f.link)
		state.Path = []byte(cmp.Or(absolutePath, f.link.Name))
	} else {
		state.Path = []byte(observed.path)
		if f.base != nil && observed.current != nil && len(observed.otherPaths) == 0 { // Another client may have renamed the open file.
			state.Link = &pb.Link{Parent: observed.current.Inode.GetParent(), Name: []byte(path.Base(observed.path))}
		}
	}
	if f.base == nil {
		state.NameTime = state.GetCommit().GetSaveId().GetTime()
		if parent, err := f.client.GetEntry(ctx, f.link.Parent); err == nil {
			state.NameTime = parent.Inode.GetChangeTime() // By the clock that also stamps a removal.
		}
	}
}

// recordFailure lists a failed save and sets commitError. The caller must pass the result to keepFailedSave.
func (f *File) recordFailure(ctx context.Context, state *pb.PendingSave, cause error) *failedsave.Save {
	f.describeFailure(ctx, state, cause)
	if f.checkLocks(f.client.lease.Load()) != nil || f.canMerge() {
		state.Commit.BaseVersionId = f.contentVersionID // A retry must not undo the work of another lock holder.
	}
	state.BlocksRename, state.OriginalBaseVersionId = true, state.GetCommit().GetBaseVersionId()
	if pendingsave.IsTransient(cause) && !f.wasLockHeld {
		state.RetryPolicy = pb.RetryPolicy_RETRY_POLICY_AUTOMATIC
	}
	state.DependsOnBase = f.content.IsRewritten() && (f.wasLockHeld || f.canMerge() || (f.base != nil && !f.options.Truncate))
	// The version of an earlier merge has other clients' ranges, which this content lacks.
	if count := len(f.failedSaves); count > 0 && !f.canMerge() {
		state.PreviousVersionId = f.failedSaves[count-1].GetState().GetCommit().GetVersion().GetId()
	}
	if f.unkeptSave != nil && f.content.IsRewritten() && !f.canMerge() {
		state.IncludedSave = proto.CloneOf(f.unkeptSave.state)
		state.IncludedSave.IncludedSave = nil
	}
	if f.writeError != nil {
		state.Commit = nil // The content is incomplete.
	}
	failedSaveCount.Inc()
	f.guard.RecordFailedSave(f.ranges.changes.written, f.ranges.changes.keptSize)
	f.commitError = fmt.Errorf("save %q: %w", state.GetPath(), cause)
	failed := f.client.failedSaves.AddSave(state)
	if !f.content.IsRewritten() && f.content.IsChanged() {
		f.failedAppends.AddSave(failed)
	}
	return failed
}

// keepFailedSave stores the bytes of the commit that failed.
func (f *File) keepFailedSave(ctx context.Context, failed *failedsave.Save) {
	state := proto.CloneOf(failed.GetState())
	f.repeatUnkeptContent() // failed may have the appends that followed it.
	if f.unkeptSave != nil && !f.content.IsRewritten() && !f.keepUnkeptSave(ctx, state) {
		state.Commit = nil
		failed.SetState(state)
	}
	if f.client.failedSaves.KeepBytes(ctx, failed, f.content.Export) {
		f.content.Seal()
		f.isCreationInDoubt = f.isCreationInDoubt || pendingsave.GetOutcome(state) == pendingsave.Unknown
		f.removeReplacedSave(failed)
	} else {
		f.rememberUnkeptSave(state)
	}
	f.failedSaves = append(f.failedSaves, failed)
}

// keepUnkeptSave stores the append in doubt that precedes the failed save next, and reports whether it could.
func (f *File) keepUnkeptSave(ctx context.Context, next *pb.PendingSave) bool {
	store, unkept, state := &f.client.failedSaves, f.unkeptSave, proto.CloneOf(next)
	state.Commit, state.Sequence, state.BaseVersionNumber = unkept.state.GetCommit(), unkept.state.GetSequence(), unkept.state.GetBaseVersionNumber()
	state.UnresolvedRequest, state.RequestId = unkept.state.GetUnresolvedRequest(), unkept.state.GetRequestId()
	state = proto.CloneOf(state)
	if state.GetCommit().GetMode() == pb.CommitMode_COMMIT_MODE_REPLACE { // An extension. See joinsSuffix.
		state.Commit.Mode = pb.CommitMode_COMMIT_MODE_APPEND
	}
	failed := store.AddSave(state)
	f.failedSaves = append(f.failedSaves, failed)
	isKept := store.KeepBytes(ctx, failed, func(ctx context.Context, output io.WriterAt) (*pb.Version, error) {
		return f.content.ExportSealed(ctx, output, unkept.suffixOffset)
	})
	if isKept {
		f.unkeptSave = nil
	}
	return isKept
}

// removeReplacedSave keeps repeated fsyncs of one file from storing a copy each. The previous
// save stays if it may be committed, or if the failed save of another file may depend on it.
func (f *File) removeReplacedSave(latest *failedsave.Save) {
	if len(f.failedSaves) == 0 || !f.content.IsRewritten() {
		return
	}
	f.client.failedSaves.RemoveReplacedSave(f.failedSaves[len(f.failedSaves)-1], latest)
}
