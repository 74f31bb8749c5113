package fsclient

import (
	"context"
	"errors"
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// A farm kills tasks all day, so only the latest abandoned files are kept.
const (
	maxAbandonedCount = 100
	maxAbandonedSize  = 1 << 30
)

var errAbandoned = errors.New("the writer was killed or failed before it closed the file; the previous version remains")

// Discard prevents every further commit. The uncommitted changes are lost.
func (f *File) Discard() {
	f.lock()
	defer f.publishAndUnlock()
	f.isAbandoned = true
}

// Abandon is Discard for a writer that was killed. The uncommitted bytes are kept as a failed save that is never retried.
func (f *File) Abandon() {
	f.lock()
	defer f.publishAndUnlock()
	hasChanges := f.needsCommit() && f.content.IsChanged() && !f.isDeleted()
	f.isAbandoned = true
	if f.hasReservation { // A killed writer must not wait for the owner.
		go f.cancelAbandonedReservation()
	}
	if !hasChanges {
		return
	}
	f.publishState()
	ctx, store, state := f.client.lifetime, &f.client.failedSaves, f.sealDraft().state
	f.describeFailure(ctx, state, errAbandoned)
	state.IsAbandoned, state.RetryPolicy, state.DataSize = true, pb.RetryPolicy_RETRY_POLICY_NEVER, f.content.GetExportSize()
	if state.GetDataSize() > maxAbandonedSize {
		state.Commit, state.DataSize = nil, 0
	}
	store.keepBytes(ctx, store.addSave(state), f.content.Export)
	store.trimAbandonedSaves(ctx)
}

func (f *File) cancelAbandonedReservation() {
	f.lock()
	defer f.unlock()
	f.cancelReservation(f.client.lifetime)
}

func (s *failedSaveStore) trimAbandonedSaves(ctx context.Context) {
	var totalSize uint64
	saves := s.listSaves((*pb.PendingSave).GetIsAbandoned)
	for index, failed := range slices.Backward(saves) {
		totalSize += failed.state.Load().GetDataSize()
		if (len(saves)-index > maxAbandonedCount || totalSize > maxAbandonedSize) && failed.lock(ctx) == nil {
			logUpdateError(s.removeSave(failed, nil))
			failed.unlock()
		}
	}
}
