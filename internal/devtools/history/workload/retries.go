package workload

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/devtools/history"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// callMount sends one of the requests of `shotfs errors`.
func (c *client) callMount(operation pb.MountOperation, saveID string) (*pb.MountResponse, error) {
	return mountcontrol.Call(context.Background(), c.runDirectory, &pb.MountRequest{Operation: operation, SaveId: saveID})
}

// listFailedSaves returns the mount's failed saves, oldest first, or none while the mount is down.
func (c *client) listFailedSaves() []*pb.MountFailure {
	response, _ := c.callMount(pb.MountOperation_MOUNT_OPERATION_LIST_FAILED_SAVES, "")
	return response.GetFailures()
}

func (c *client) discardFailedSave(failure *pb.MountFailure) {
	_, _ = c.callMount(pb.MountOperation_MOUNT_OPERATION_DISCARD_SAVE, failure.GetSaveId()) // An automatic retry may have removed it.
}

// isExpectedRefusal reports whether err is a valid reason to refuse the retry of a save of path.
func isExpectedRefusal(err error, path string) bool {
	switch core.GetKind(err) {
	case core.KindConflict, core.KindExists, core.KindNotFound, core.KindUnsupported:
		return true
	case core.KindReadOnly:
		return filepath.Base(filepath.Dir(path)) == sealedDirectory
	case core.KindQuotaExceeded:
		return isLimitedPath(path)
	default:
		return false
	}
}

// retryFailedSaves retries what the mount has not retried by itself, the bytes of
// killed writers included, and discards what the mount refuses. It stops at a failure and,
// with leavesAutomaticRetries, at a save that the mount will retry.
func (c *client) retryFailedSaves(leavesAutomaticRetries bool) {
	for _, failure := range c.listFailedSaves() {
		c.settlement.Record()
		if _, isInRun := c.getRunPath(failure); !isInRun {
			continue
		}
		if leavesAutomaticRetries && failure.GetRetry() == "automatic" {
			return
		}
		path := string(failure.GetPath())
		if strings.Contains(path, copySourcePrefix) || filepath.Base(filepath.Dir(path)) == targetsDirectory { // Its version was meant for another path, and never got there.
			c.discardFailedSave(failure)
			continue
		}
		if isLimitedPath(path) && failure.GetRetry() != "automatic" { // It may have been recorded as refused.
			c.discardFailedSave(failure)
			continue
		}
		retry, err := c.newRetry(failure)
		if errors.Is(err, errCorrupt) {
			c.recordOperation(retry, func(call) error { return err })
		}
		if err != nil { // Its retry could not be recorded, and it would hold back the file's later saves.
			c.discardFailedSave(failure)
			continue
		}
		outcome := c.recordOperation(retry, func(operation call) error {
			operation.beginSave()
			_, err := c.callMount(pb.MountOperation_MOUNT_OPERATION_RETRY_SAVE, failure.GetSaveId())
			if isExpectedRefusal(err, path) {
				return fmt.Errorf("%w: %w", errRefused, err)
			}
			return err
		}).Outcome
		if outcome == history.OutcomeRefused {
			c.discardFailedSave(failure)
		} else if outcome != history.OutcomeOK {
			return
		}
	}
}

// getRunPath returns the path of failure in the run's directory, or false if it is outside.
func (c *client) getRunPath(failure *pb.MountFailure) (path string, isInRun bool) {
	_, path, isInRun = strings.Cut(string(failure.GetPath()), "/"+filepath.Base(c.runDirectory)+"/")
	return path, isInRun
}

// newRetry identifies the write that failure repeats by the bytes that the mount has kept.
func (c *client) newRetry(failure *pb.MountFailure) (history.Operation, error) {
	retry := history.Operation{Kind: history.KindRetry}
	path, _ := c.getRunPath(failure)
	retry.Path = strings.TrimSuffix(path, "/"+tokenFileName) // As in an audit, a token has the path of its directory.
	if _, err := fmt.Sscanf(retry.Path, "%d/", &retry.Host); err != nil {
		return retry, err
	}
	data, err := os.ReadFile(string(failure.GetDataPath()))
	if err != nil {
		return retry, err
	}
	retry.Version, err = decodeKeptBytes(data)
	return retry, err
}

// errNothingKept marks a failed save whose writer had written nothing.
var errNothingKept = errors.New("the kept file is empty")

// decodeKeptBytes returns the first version in data. Only the last version may be cut short, as by a failed write.
func decodeKeptBytes(data []byte) (first history.Version, err error) {
	if len(data) == 0 {
		return first, errNothingKept
	}
	for len(data) > 0 {
		kept, err := decodeHeader(data)
		if err != nil {
			return first, err
		}
		first = cmp.Or(first, kept.Version)
		length := min(kept.Size, len(data))
		if length <= 0 || !bytes.Equal(data[:length], kept.encode()[:length]) {
			return first, fmt.Errorf("%w: the %d kept bytes differ from %v", errCorrupt, len(data), kept.Version)
		}
		data = data[length:]
	}
	return first, nil
}

// settleFailedSaves leaves no failed save of the run, so that no automatic retry changes a file between two audits.
func (c *client) settleFailedSaves() {
	c.retryFailedSaves(false)
	for _, failure := range c.listFailedSaves() {
		if _, isInRun := c.getRunPath(failure); isInRun {
			c.discardFailedSave(failure)
		}
	}
}
