package control

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

// SnapshotDirectory is a directory in a snapshot, or the directory .snapshots itself.
type SnapshotDirectory interface {
	Directory
	// GetSnapshotID returns zero for .snapshots.
	GetSnapshotID() uint64
	// GetInodeNumber returns the st_ino.
	GetInodeNumber() uint64
	// GetPresentAncestor returns the directory that has the snapshots, and the path from it.
	GetPresentAncestor() (nodeID uint64, inode core.InodeID, relativePath string)
}

// getSnapshotID returns zero for a directory of the present namespace.
func getSnapshotID(directory Directory) uint64 {
	if inSnapshot, isInSnapshot := directory.(SnapshotDirectory); isInSnapshot {
		return inSnapshot.GetSnapshotID()
	}
	return 0
}

func getInodeNumber(directory Directory) uint64 {
	if inSnapshot, isInSnapshot := directory.(SnapshotDirectory); isInSnapshot {
		return inSnapshot.GetInodeNumber()
	}
	return uint64(directory.GetInode())
}

// splitAtSnapshots returns the deepest directory of the present namespace at or above directory, and the path from it.
func splitAtSnapshots(directory Directory) (inode core.InodeID, relativePath string) {
	if inSnapshot, isInSnapshot := directory.(SnapshotDirectory); isInSnapshot {
		_, inode, relativePath = inSnapshot.GetPresentAncestor()
		return inode, relativePath
	}
	return directory.GetInode(), ""
}

// prepareSnapshotRequest returns the context for a request on opened. If isAnswered is set, err is the request's result.
func prepareSnapshotRequest(ctx context.Context, opened Directory, operation pb.MountOperation) (_ context.Context, isAnswered bool, err error) {
	directory, isInSnapshot := opened.(SnapshotDirectory)
	if !isInSnapshot {
		return ctx, false, nil
	}
	switch operation {
	case pb.MountOperation_MOUNT_OPERATION_SYNC, pb.MountOperation_MOUNT_OPERATION_CHECK_SAVED: // A site that shows a snapshot has all of it.
		return ctx, true, nil
	case pb.MountOperation_MOUNT_OPERATION_VERIFY, pb.MountOperation_MOUNT_OPERATION_ENTER_DIRECTORY, pb.MountOperation_MOUNT_OPERATION_GET_TOKEN:
		if directory.GetSnapshotID() == 0 {
			return ctx, true, core.Errorf(core.KindInvalid, "%s is the list of snapshots: name one of them", directory.GetPath())
		}
		return metaclient.WithSnapshot(ctx, directory.GetSnapshotID()), false, nil
	case pb.MountOperation_MOUNT_OPERATION_DESCRIBE, pb.MountOperation_MOUNT_OPERATION_START_COMMAND, pb.MountOperation_MOUNT_OPERATION_POLL_COMMAND,
		pb.MountOperation_MOUNT_OPERATION_APPEND_INPUT, pb.MountOperation_MOUNT_OPERATION_START_TASK, pb.MountOperation_MOUNT_OPERATION_FINISH_TASK, pb.MountOperation_MOUNT_OPERATION_LIST_FAILED_SAVES,
		pb.MountOperation_MOUNT_OPERATION_CHECK_LOCKS, pb.MountOperation_MOUNT_OPERATION_REPORT_OVERWRITE, pb.MountOperation_MOUNT_OPERATION_REPORT_REFUSED_REMOVAL:
		return ctx, false, nil
	default:
		return ctx, true, core.Errorf(core.KindReadOnly, "%s is in a snapshot, which is read-only", directory.GetPath())
	}
}
