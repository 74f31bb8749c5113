package control

import (
	"context"
	"path"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/internal/mount/proc"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Session is the state of one open directory.
type Session struct {
	*Server
	opened Directory

	mutex     sync.Mutex
	directory Directory // What requests refer to: opened, until enterDirectory.
	response  []byte    // The part that the caller has yet to read.
	task      Task
	job       *treeJob
	stage     *stageRun
	command   *runningCommand
	input     []byte // For the next command.
}

// NewSession follows the open of directory. The caller must call Close.
func (s *Server) NewSession(directory Directory) *Session {
	return &Session{Server: s, opened: directory, directory: directory}
}

// Close stops what the session has started.
func (s *Session) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.job.stop()
	go s.endStage(s.takeStage())
	s.command.stop()
	if s.task != nil {
		s.task.Stop()
	}
}

// Ioctl answers an IOCTL request.
func (s *Session) Ioctl(interrupted <-chan struct{}, input *fuse.IoctlIn, inputBuffer []byte, out *fuse.IoctlOut, outputBuffer []byte) fuse.Status {
	if input.Cmd != mountcontrol.CommandExecute && input.Cmd != mountcontrol.CommandRead {
		return fuse.Status(syscall.ENOTTY)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if input.Cmd == mountcontrol.CommandRead {
		length := copy(outputBuffer, s.response)
		clear(outputBuffer[length:]) // The buffer is pooled, and holds data of other requests.
		s.response, out.Result = s.response[length:], int32(length)
		return fuse.OK
	}
	request, err := mountcontrol.DecodeRequest(inputBuffer)
	if err != nil {
		return fuse.EINVAL
	}
	ctx, cancel := context.WithCancel(&fuse.Context{Cancel: interrupted})
	defer cancel()
	response := &pb.MountResponse{}
	response.Error = core.EncodeError(s.executeRequest(ctx, input.Caller, request, response))
	if response.Error != nil && ctx.Err() != nil {
		return fuse.EINTR
	}
	s.response, err = proto.Marshal(response)
	if err != nil {
		return fuse.EIO
	}
	out.Result = int32(len(s.response))
	return fuse.OK
}

func (s *Session) executeRequest(ctx context.Context, caller fuse.Caller, request *pb.MountRequest, response *pb.MountResponse) error {
	ctx, isAnswered, err := prepareSnapshotRequest(ctx, s.directory, request.GetOperation())
	if isAnswered {
		return err
	}
	switch request.GetOperation() {
	case pb.MountOperation_MOUNT_OPERATION_DESCRIBE:
		return s.describeDirectory(ctx, s.directory, response)
	case pb.MountOperation_MOUNT_OPERATION_SYNC:
		return s.syncEntry(ctx, s.directory, string(request.GetName()), response)
	case pb.MountOperation_MOUNT_OPERATION_VERIFY:
		return s.verifyFile(ctx, s.directory, string(request.GetName()))
	case pb.MountOperation_MOUNT_OPERATION_CHECK_SAVED:
		if link := getChildLink(s.directory, string(request.GetName())); request.GetRejectsFailedSave() {
			if err := s.options.Client.CheckRename(link); err != nil {
				return err
			}
		}
		return s.checkSaved(ctx, s.directory, string(request.GetName()))
	case pb.MountOperation_MOUNT_OPERATION_LIST_FAILED_SAVES:
		response.Failures = s.listFailedSaves(caller)
		return nil
	case pb.MountOperation_MOUNT_OPERATION_RETRY_SAVE:
		if err := s.checkSaveAccess(caller, request.GetSaveId()); err != nil {
			return err
		}
		return s.options.Client.RetryFailedSave(s.ctx, request.GetSaveId())
	case pb.MountOperation_MOUNT_OPERATION_DISCARD_SAVE:
		if err := s.checkSaveAccess(caller, request.GetSaveId()); err != nil {
			return err
		}
		return s.options.Client.DiscardFailedSave(request.GetSaveId())
	case pb.MountOperation_MOUNT_OPERATION_START_TASK:
		return s.startTask(proc.GetProcessID(caller.Pid))
	case pb.MountOperation_MOUNT_OPERATION_FINISH_TASK:
		if s.task == nil {
			return core.Errorf(core.KindInvalid, "this descriptor has no task")
		}
		return s.task.Finish(ctx, request.GetInterruptedOutputs(), response)
	case pb.MountOperation_MOUNT_OPERATION_APPEND_INPUT:
		return s.appendInput(request.GetInput())
	case pb.MountOperation_MOUNT_OPERATION_START_COMMAND:
		return s.startCommand(ctx, caller, request)
	case pb.MountOperation_MOUNT_OPERATION_POLL_COMMAND:
		return s.command.pollOutput(ctx, response)
	case pb.MountOperation_MOUNT_OPERATION_ENTER_DIRECTORY:
		return s.enterDirectory(ctx, caller, string(request.GetName()))
	case pb.MountOperation_MOUNT_OPERATION_CHECK_LOCKS:
		holdsLock, lockLease, err := s.options.Client.ConfirmCallerLocks(s.options.Mount.WithLockCheck(caller.Pid))
		response.HoldsLock, response.LockLease = holdsLock, lockLease
		return err
	case pb.MountOperation_MOUNT_OPERATION_REPORT_OVERWRITE:
		s.directory.RebaseDrafts(core.InodeID(request.GetInode()), nil)
		return nil
	case pb.MountOperation_MOUNT_OPERATION_REPORT_REFUSED_REMOVAL:
		s.options.Tasks.FindReporter(caller.Pid)("removal", path.Join(s.directory.GetPath(), string(request.GetName())), permission.NewDenialError(caller))
		return nil
	case pb.MountOperation_MOUNT_OPERATION_FLUSH_TREE:
		treePath, err := s.options.Client.GetPath(ctx, getChildLink(s.directory, string(request.GetName())))
		if err != nil {
			return err
		}
		return s.options.Client.FlushGlobalSubtrees(ctx, treePath)
	case pb.MountOperation_MOUNT_OPERATION_GET_TOKEN:
		response.DirectoryToken = s.newDirectoryToken(s.directory.GetInode(), getSnapshotID(s.directory))
		return nil
	case pb.MountOperation_MOUNT_OPERATION_START_COPY, pb.MountOperation_MOUNT_OPERATION_START_REMOVAL:
		return s.startTreeJob(caller, request)
	case pb.MountOperation_MOUNT_OPERATION_START_STAGE:
		return s.startStage(ctx, caller, request)
	case pb.MountOperation_MOUNT_OPERATION_COMMIT_STAGE:
		return s.commitStage(caller)
	case pb.MountOperation_MOUNT_OPERATION_ABORT_STAGE:
		s.endStage(s.takeStage())
		return nil
	case pb.MountOperation_MOUNT_OPERATION_POLL_JOB:
		return s.job.pollProgress(ctx, response)
	default:
		return core.Errorf(core.KindUnsupported, "the mount does not support operation %d: it is older than this command", request.GetOperation())
	}
}

func (s *Session) startTask(process uint32) error {
	if process == 0 {
		return core.Errorf(core.KindUnsupported, "the mount cannot follow processes outside its PID namespace")
	}
	if s.task != nil {
		return core.Errorf(core.KindInvalid, "this descriptor already has a task")
	}
	s.task = s.options.Tasks.StartTask(process)
	return nil
}
