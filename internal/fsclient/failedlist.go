package fsclient

import (
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/pendingsave"
	"github.com/tallowmere/shotfs/proto/pb"
)

// The values of FailedSave.Retry.
const (
	RetryAutomatic = "automatic" // With Options.RetriesFailedSaves, once all earlier failed saves are committed.
	RetryManual    = "manual"    // By RetryFailedSave.
	RetryNever     = "never"
)

var retryNameByPolicy = map[pb.RetryPolicy]string{
	pb.RetryPolicy_RETRY_POLICY_AUTOMATIC: RetryAutomatic, pb.RetryPolicy_RETRY_POLICY_MANUAL: RetryManual, pb.RetryPolicy_RETRY_POLICY_NEVER: RetryNever,
}

// FailedSave describes a commit that failed.
type FailedSave struct {
	ID, Path, Error string
	Time            time.Time
	Size            uint64
	// DataPath is the file that has the unsaved bytes. It is empty if they could not be kept.
	DataPath    string
	UID         *uint32 // Nil if the writer is unknown.
	Outcome     pendingsave.Outcome
	Retry       string
	IsAbandoned bool // See File.Abandon.
}

func (s *failedSaveStore) describeSave(failed *failedSave) FailedSave {
	state := failed.state.Load()
	failure := FailedSave{
		ID: failed.id, Path: string(state.GetPath()), Error: string(state.GetError().GetMessage()), Time: time.Unix(0, state.GetTime()),
		UID: state.Uid, Outcome: pendingsave.GetOutcome(state), Retry: retryNameByPolicy[failed.getRetryPolicy()], IsAbandoned: state.GetIsAbandoned(),
	}
	if commit := state.GetCommit(); commit != nil {
		failure.Size, failure.DataPath = commit.GetVersion().GetSize(), s.getDataPath(failed.id)
	}
	return failure
}

// ListFailedSaves returns the failed saves in the cache directory, in the order of their closes.
func (c *Client) ListFailedSaves() (failures []FailedSave) {
	for _, failed := range c.failedSaves.listSaves(func(*pb.PendingSave) bool { return true }) {
		failures = append(failures, c.failedSaves.describeSave(failed))
	}
	return failures
}

// FindFailedSave returns the failed save with the given ID.
func (c *Client) FindFailedSave(id string) (failure FailedSave, exists bool) {
	failed, err := c.failedSaves.getSave(id)
	if err != nil {
		return FailedSave{}, false
	}
	return c.failedSaves.describeSave(failed), true
}

// DiscardFailedSave deletes a failed save and its bytes. It waits for a retry in progress, and fails if that succeeds.
func (c *Client) DiscardFailedSave(id string) error {
	failed, err := c.failedSaves.getSave(id)
	if err == nil {
		err = failed.lock(c.lifetime)
	}
	if err != nil {
		return err
	}
	defer failed.unlock()
	if failed.result.Load() != nil {
		return core.Errorf(core.KindNotFound, "a retry has just committed the failed save %q", id)
	}
	return c.failedSaves.removeSave(failed, nil)
}
