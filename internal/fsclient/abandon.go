package fsclient

import (
	"errors"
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
	store.KeepAbandonedSave(ctx, state, f.content.GetExportSize(), f.content.Export)
}

func (f *File) cancelAbandonedReservation() {
	f.lock()
	defer f.unlock()
	f.cancelReservation(f.client.lifetime)
}
