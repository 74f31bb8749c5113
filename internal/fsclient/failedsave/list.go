package failedsave

import (
	"context"
	"os"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The values of Description.Retry.
const (
	RetryAutomatic = "automatic" // By Retrier.RetryAutomatically, once all earlier failed saves are committed.
	RetryManual    = "manual"    // By Retrier.RetryByID.
	RetryNever     = "never"
)

var retryNameByPolicy = map[pb.RetryPolicy]string{
	pb.RetryPolicy_RETRY_POLICY_AUTOMATIC: RetryAutomatic, pb.RetryPolicy_RETRY_POLICY_MANUAL: RetryManual, pb.RetryPolicy_RETRY_POLICY_NEVER: RetryNever,
}

// Description describes a commit that failed.
type Description struct {
	ID, Path, Error string
	Time            time.Time
	Size            uint64
	// DataPath is the file that has the unsaved bytes. It is empty if they could not be kept.
	DataPath    string
	UID         *uint32 // Nil if the writer is unknown.
	Outcome     pendingsave.Outcome
	Retry       string
	IsAbandoned bool // See Store.KeepAbandonedSave.
}

func (s *Store) describeSave(failed *Save) Description {
	state := failed.state.Load()
	failure := Description{
		ID: failed.id, Path: string(state.GetPath()), Error: string(state.GetError().GetMessage()), Time: time.Unix(0, state.GetTime()),
		UID: state.Uid, Outcome: pendingsave.GetOutcome(state), Retry: retryNameByPolicy[failed.getRetryPolicy()], IsAbandoned: state.GetIsAbandoned(),
	}
	if commit := state.GetCommit(); commit != nil {
		failure.Size, failure.DataPath = commit.GetVersion().GetSize(), s.GetDataPath(failed.id)
	}
	return failure
}

// DescribeSaves returns the failed saves in the order of their closes.
func (s *Store) DescribeSaves() (failures []Description) {
	for _, failed := range s.ListSaves(func(*pb.PendingSave) bool { return true }) {
		failures = append(failures, s.describeSave(failed))
	}
	return failures
}

// DescribeSaveByID returns the failed save with the given ID.
func (s *Store) DescribeSaveByID(id string) (failure Description, exists bool) {
	failed, err := s.getSave(id)
	if err != nil {
		return Description{}, false
	}
	return s.describeSave(failed), true
}

// DiscardSave deletes a failed save and its bytes. It waits for a retry in progress, and fails if that succeeds.
func (s *Store) DiscardSave(ctx context.Context, id string) error {
	failed, err := s.getSave(id)
	if err == nil {
		err = failed.Lock(ctx)
	}
	if err != nil {
		return err
	}
	defer failed.Unlock()
	if failed.result.Load() != nil {
		return core.Errorf(core.KindNotFound, "a retry has just committed the failed save %q", id)
	}
	return s.RemoveSave(failed, nil)
}

// SummarizeSaves returns the summary that lease renewals report for the cluster's status, or nil.
func (s *Store) SummarizeSaves() *pb.FailedSaveSummary {
	failed, saveCount := s.findLatestSave()
	if failed == nil {
		return nil
	}
	latest := s.describeSave(failed)
	host, _ := os.Hostname()
	return &pb.FailedSaveSummary{
		Host: []byte(host), Count: uint32(saveCount),
		LatestPath: []byte(latest.Path), LatestError: []byte(latest.Error), LatestTime: latest.Time.UnixNano(),
	}
}
