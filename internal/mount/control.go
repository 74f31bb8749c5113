package mount

import (
	"context"
	"os"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Ioctl serves the protocol of package mountcontrol.
func (fs *fileSystem) Ioctl(interrupted <-chan struct{}, input *fuse.IoctlIn, inputBuffer []byte, out *fuse.IoctlOut, outputBuffer []byte) fuse.Status {
	handle := fs.getDirectoryHandle(input.Fh)
	if handle == nil || input.Cmd != mountcontrol.CommandExecute && input.Cmd != mountcontrol.CommandRead {
		return fuse.Status(syscall.ENOTTY)
	}
	handle.mutex.Lock()
	defer handle.mutex.Unlock()
	if input.Cmd == mountcontrol.CommandRead {
		length := copy(outputBuffer, handle.controlResponse)
		clear(outputBuffer[length:]) // The buffer is pooled, and holds data of other requests.
		handle.controlResponse, out.Result = handle.controlResponse[length:], int32(length)
		return fuse.OK
	}
	request, err := mountcontrol.DecodeRequest(inputBuffer)
	if err != nil {
		return fuse.EINVAL
	}
	ctx, cancel := context.WithCancel(&fuse.Context{Cancel: interrupted})
	defer cancel()
	response := &pb.MountResponse{}
	response.Error = core.EncodeError(fs.executeControl(ctx, input.Caller, handle, request, response))
	if response.Error != nil && ctx.Err() != nil {
		return fuse.EINTR
	}
	handle.controlResponse, err = proto.Marshal(response)
	if err != nil {
		return fuse.EIO
	}
	out.Result = int32(len(handle.controlResponse))
	return fuse.OK
}

func (fs *fileSystem) executeControl(ctx context.Context, caller fuse.Caller, handle *directoryHandle, request *pb.MountRequest, response *pb.MountResponse) error {
	switch request.GetOperation() {
	case pb.MountOperation_MOUNT_OPERATION_DESCRIBE:
		return fs.describeDirectory(ctx, handle.getControlNode(), response)
	case pb.MountOperation_MOUNT_OPERATION_SYNC:
		return fs.syncEntry(ctx, handle.getControlNode(), string(request.GetName()), response)
	case pb.MountOperation_MOUNT_OPERATION_VERIFY:
		return fs.verifyFile(ctx, handle.getControlNode(), string(request.GetName()))
	case pb.MountOperation_MOUNT_OPERATION_CHECK_SAVED:
		if link := handle.getControlNode().getChildLink(string(request.GetName())); request.GetRejectsFailedSave() {
			if err := fs.client.CheckRename(link); err != nil {
				return err
			}
		}
		return fs.checkSaved(ctx, handle.getControlNode(), string(request.GetName()))
	case pb.MountOperation_MOUNT_OPERATION_LIST_FAILED_SAVES:
		response.Failures = fs.listFailedSaves(caller)
		return nil
	case pb.MountOperation_MOUNT_OPERATION_RETRY_SAVE:
		if err := fs.checkSaveAccess(caller, request.GetSaveId()); err != nil {
			return err
		}
		return fs.client.RetryFailedSave(fs.ctx, request.GetSaveId())
	case pb.MountOperation_MOUNT_OPERATION_DISCARD_SAVE:
		if err := fs.checkSaveAccess(caller, request.GetSaveId()); err != nil {
			return err
		}
		return fs.client.DiscardFailedSave(request.GetSaveId())
	case pb.MountOperation_MOUNT_OPERATION_START_TASK:
		return fs.startTask(handle, proc.GetProcessID(caller.Pid))
	case pb.MountOperation_MOUNT_OPERATION_FINISH_TASK:
		return fs.finishTask(ctx, handle.task, request.GetInterruptedOutputs(), response)
	case pb.MountOperation_MOUNT_OPERATION_START_COMMAND:
		return fs.startCommand(ctx, caller, handle, request)
	case pb.MountOperation_MOUNT_OPERATION_POLL_COMMAND:
		return handle.command.pollOutput(ctx, response)
	case pb.MountOperation_MOUNT_OPERATION_ENTER_DIRECTORY:
		return fs.enterDirectory(ctx, caller, handle, string(request.GetName()))
	case pb.MountOperation_MOUNT_OPERATION_CHECK_LOCKS:
		holdsLock, lockLease, err := fs.client.ConfirmCallerLocks(fs.withLockCheck(caller.Pid))
		response.HoldsLock, response.LockLease = holdsLock, lockLease
		return err
	case pb.MountOperation_MOUNT_OPERATION_REPORT_OVERWRITE:
		fs.moveDraftsAfterCommand(handle.getControlNode(), core.InodeID(request.GetInode()), nil)
		return nil
	case pb.MountOperation_MOUNT_OPERATION_REPORT_REFUSED_REMOVAL:
		fs.recordFailure(fs.findTasks(caller.Pid), "removal", handle.getControlNode(), string(request.GetName()), newDenialError(caller))
		return nil
	case pb.MountOperation_MOUNT_OPERATION_FLUSH_TREE:
		treePath, err := fs.client.GetPath(ctx, handle.getControlNode().getChildLink(string(request.GetName())))
		if err != nil {
			return err
		}
		return fs.client.FlushGlobalSubtrees(ctx, treePath)
	case pb.MountOperation_MOUNT_OPERATION_GET_TOKEN:
		response.DirectoryToken = newDirectoryToken(handle.getControlNode().inode)
		return nil
	case pb.MountOperation_MOUNT_OPERATION_START_COPY, pb.MountOperation_MOUNT_OPERATION_START_REMOVAL:
		return fs.startTreeJob(caller, handle, request)
	case pb.MountOperation_MOUNT_OPERATION_POLL_JOB:
		return handle.job.pollProgress(ctx, response)
	default:
		return core.Errorf(core.KindUnsupported, "the mount does not support operation %d: it is older than this command", request.GetOperation())
	}
}

func (fs *fileSystem) describeDirectory(ctx context.Context, directory *node, response *pb.MountResponse) error {
	paths, err := fs.client.Meta().GetPaths(ctx, directory.inode)
	if err != nil {
		return err
	}
	if len(paths) == 0 {
		return core.Errorf(core.KindNotFound, "directory %d was removed", directory.inode)
	}
	response.Description = &pb.MountDescription{
		ConfigPath:      []byte(fs.endpoint.Config().Path),
		CertificateName: fs.endpoint.Identity().Name,
		Site:            uint32(fs.endpoint.Identity().Site),
		DirectoryPath:   []byte(paths[0]),
	}
	return nil
}

// syncEntry catches up on the entry name, or on all of directory if this site does not have that entry.
func (fs *fileSystem) syncEntry(ctx context.Context, directory *node, name string, response *pb.MountResponse) error {
	inode := directory.inode
	if name != "" {
		entry, err := fs.client.Lookup(ctx, directory.getChildLink(name))
		if err != nil && !core.IsNotFound(err) {
			return err
		}
		if err == nil && entry.DraftID == 0 {
			inode = core.InodeID(entry.Inode.GetId())
		}
	}
	unreachableSite, err := fs.client.Meta().SyncTree(ctx, inode)
	if err != nil && !core.IsNotFound(err) {
		return err
	}
	response.UnreachableSite = unreachableSite
	return fs.refreshDirectories(ctx)
}

func (fs *fileSystem) checkSaved(ctx context.Context, directory *node, name string) error {
	entry, err := fs.client.Lookup(ctx, directory.getChildLink(name))
	if err == nil && entry.DraftID != 0 && !fs.isDraftSaved(entry) {
		return core.Errorf(core.KindConflict, "%q has changes on this mount that are not saved", name)
	}
	return err
}

// isDraftSaved reports whether the committed version of the draft entry has its content.
func (fs *fileSystem) isDraftSaved(entry *fsclient.Entry) bool {
	if entry.Committed == nil {
		return false
	}
	// A clean draft shows the committed inode. A lock file is truncated while it is empty.
	if entry.Inode == entry.Committed.Inode || entry.Inode.GetVersion().GetSize() == 0 && entry.Committed.Inode.GetVersion().GetSize() == 0 {
		return true
	}
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, n := range fs.nodesByInode[entry.ID()] {
		if draft := n.getDraft(); draft != nil && draft.file.GetEntry().DraftID == entry.DraftID {
			return draft.file.IsIntermediateCurrent()
		}
	}
	return false
}

func (fs *fileSystem) verifyFile(ctx context.Context, directory *node, name string) error {
	entry, err := fs.client.Lookup(ctx, directory.getChildLink(name))
	if err != nil {
		return err
	}
	if entry.DraftID != 0 {
		entry = entry.Committed
		if entry == nil {
			return core.Errorf(core.KindNotFound, "%q is open for writing and has never been saved", name)
		}
	}
	return fs.client.Verify(ctx, entry)
}

// mayAccessSave admits the writer, and those who can read the cache directory anyway: root and the mount's user.
func mayAccessSave(caller fuse.Caller, save fsclient.FailedSave) bool {
	return caller.Uid == 0 || int(caller.Uid) == os.Geteuid() || (save.UID != nil && *save.UID == caller.Uid)
}

// checkSaveAccess gives the same error for another user's failed save as for an unknown id.
func (fs *fileSystem) checkSaveAccess(caller fuse.Caller, id string) error {
	if save, exists := fs.client.FindFailedSave(id); !exists || !mayAccessSave(caller, save) {
		return core.Errorf(core.KindNotFound, "uid %d has no failed save with the ID %q", caller.Uid, id)
	}
	return nil
}

func (fs *fileSystem) listFailedSaves(caller fuse.Caller) []*pb.MountFailure {
	var failures []*pb.MountFailure
	for _, save := range fs.client.ListFailedSaves() {
		if !mayAccessSave(caller, save) {
			continue
		}
		failures = append(failures, &pb.MountFailure{
			Operation: "save",
			Path:      []byte(save.Path),
			Message:   []byte(save.Error),
			Time:      save.Time.UnixNano(),
			SaveId:    save.ID,
			Size:      save.Size,
			DataPath:  []byte(save.DataPath),
			Retry:     save.Retry,
			Outcome:   string(save.Outcome),
		})
	}
	return failures
}
