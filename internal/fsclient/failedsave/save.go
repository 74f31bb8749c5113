package failedsave

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Save is a pending save in the cache directory.
type Save struct {
	id string
	// exclusive is held while the save is being stored, retried or replaced.
	exclusive      *semaphore.Weighted
	state          atomic.Pointer[pb.PendingSave]    // Each value is immutable. Commit is nil if the bytes were not kept.
	result         atomic.Pointer[pb.MutationResult] // Set once the save is committed.
	isRemoved      atomic.Bool
	isCovered      atomic.Bool // A later save of the same open file has its bytes.
	isUnresolvable atomic.Bool // The owner has refused to tell the outcome.
	// recordMutex serializes changes to the stored record. It is taken before saveIndex.mutex, which guards indexedInode.
	recordMutex  sync.Mutex
	indexedInode core.InodeID
}

func newSave(id string, state *pb.PendingSave) *Save {
	failed := &Save{id: id, exclusive: semaphore.NewWeighted(1)}
	failed.state.Store(state)
	return failed
}

// ID returns the name of the save's directory.
func (s *Save) ID() string { return s.id }

// GetState returns the current record, which the caller must not modify. Its Commit is nil if the bytes were not kept.
func (s *Save) GetState() *pb.PendingSave { return s.state.Load() }

// GetResult returns nil unless the save is committed.
func (s *Save) GetResult() *pb.MutationResult { return s.result.Load() }

// IsRemoved reports whether the save was committed or discarded.
func (s *Save) IsRemoved() bool { return s.isRemoved.Load() }

// SetState replaces the record of a save between Store.AddSave and Store.KeepBytes. state must have the same link and order.
func (s *Save) SetState(state *pb.PendingSave) { s.state.Store(state) }

// Lock waits until the save is not being stored, retried or replaced.
func (s *Save) Lock(ctx context.Context) error {
	if s.exclusive.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	return nil
}

// Unlock follows Lock.
func (s *Save) Unlock() { s.exclusive.Release(1) }

func (s *Save) getRetryPolicy() pb.RetryPolicy {
	if state := s.state.Load(); state.GetCommit().GetVersion() != nil {
		return state.GetRetryPolicy()
	}
	return pb.RetryPolicy_RETRY_POLICY_NEVER
}

// IsAutomatic reports whether the save may be retried without a person.
func (s *Save) IsAutomatic() bool {
	return s.getRetryPolicy() == pb.RetryPolicy_RETRY_POLICY_AUTOMATIC
}

func (s *Save) needsBackgroundRun() bool {
	state := s.state.Load()
	return s.IsAutomatic() || (state.GetUnresolvedRequest() != nil && state.GetCommit() != nil && !s.isUnresolvable.Load())
}
