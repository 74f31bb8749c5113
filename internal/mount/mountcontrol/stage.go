package mountcontrol

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Stage is a directory that is private to its mount. It is discarded if this process ends before Commit.
type Stage struct{ parent *Directory }

// StartStage creates the directory localPath, which must not exist. The caller must call Close.
func StartStage(ctx context.Context, localPath string, umask uint32) (*Stage, error) {
	existsError := core.Errorf(core.KindExists, "%s already exists", localPath)
	parentPath, name := splitEntry(localPath)
	if _, err := os.Lstat(localPath); err == nil {
		return nil, existsError
	} else if name == "" || !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	parent, err := OpenDirectory(parentPath)
	if err != nil {
		return nil, err
	}
	_, err = parent.Call(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_START_STAGE, Name: []byte(name), Umask: umask})
	if core.GetKind(err) == core.KindExists {
		err = existsError
	} else if err != nil {
		err = fmt.Errorf("stage %s: %w", localPath, err)
	}
	if err != nil {
		return nil, errors.Join(err, parent.Close())
	}
	return &Stage{parent}, nil
}

// GetDescriptor returns a descriptor whose copy in another process keeps the directory from being discarded.
func (s *Stage) GetDescriptor() uintptr { return s.parent.file.Fd() }

// mountPollInterval is shorter than the start of a mount.
const mountPollInterval = 20 * time.Millisecond

// WaitForMountFailure returns an error once the mount has stopped, or nil once ctx ends. No other call may be concurrent.
func (s *Stage) WaitForMountFailure(ctx context.Context) error {
	for core.Sleep(ctx, mountPollInterval) == nil {
		if _, err := s.parent.Call(context.WithoutCancel(ctx), &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_GET_TOKEN}); err != nil {
			return fmt.Errorf("the staged tree is lost with its mount: %w", err)
		}
	}
	return nil
}

// Commit returns once the tree is durable and visible. onProgress receives the counts so far, and finally the totals.
func (s *Stage) Commit(ctx context.Context, onProgress func(*pb.JobProgress)) error {
	return s.parent.runJob(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_COMMIT_STAGE}, onProgress)
}

// Abort returns once the directory is gone.
func (s *Stage) Abort(ctx context.Context) error {
	_, err := s.parent.Call(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_ABORT_STAGE})
	return err
}

// Close discards the directory in the background, unless it was committed.
func (s *Stage) Close() error { return s.parent.Close() }
