// A tree job copies or removes a tree for a user who has no certificate. The kernel has checked
// the paths to the directories that the user opened, and the job checks everything below them.

package control

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/mount/permission"
	"github.com/tallowmere/shotfs/proto/pb"
)

// jobPollTimeout is how long a poll waits for its job to finish.
const jobPollTimeout = 200 * time.Millisecond

func (s *Server) newDirectoryToken(directory core.InodeID, snapshot uint64) []byte {
	token := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(directory)), snapshot)
	signature := hmac.New(sha256.New, s.tokenKey)
	signature.Write(token)
	return signature.Sum(token)
}

func (s *Server) decodeCopySource(source *pb.CopySource) (link fsclient.Link, snapshot uint64, err error) {
	directory, length := binary.Uvarint(source.GetDirectoryToken())
	snapshot, _ = binary.Uvarint(source.GetDirectoryToken()[max(length, 0):])
	if !hmac.Equal(source.GetDirectoryToken(), s.newDirectoryToken(core.InodeID(directory), snapshot)) {
		return fsclient.Link{}, 0, core.Errorf(core.KindInvalid, "the source and the destination must be in the same mount")
	}
	return fsclient.Link{Parent: core.InodeID(directory), Name: string(source.GetName())}, snapshot, nil
}

var jobNameByOperation = map[pb.MountOperation]string{
	pb.MountOperation_MOUNT_OPERATION_START_COPY: "copy", pb.MountOperation_MOUNT_OPERATION_START_REMOVAL: "removal",
}

// containsFailure reports whether one of the errors that err joins is a failure, or a name that another file keeps from its copy.
func containsFailure(err error) bool {
	var joined interface{ Unwrap() []error }
	isNameTaken := slices.Contains([]syscall.Errno{syscall.EEXIST, syscall.EISDIR, syscall.ENOTDIR}, core.ConvertToErrno(err))
	return err != nil && (mountcontrol.IsFailure(err) || isNameTaken || errors.As(err, &joined) && slices.ContainsFunc(joined.Unwrap(), containsFailure))
}

type treeJob struct {
	session treecopy.Session
	cancel  context.CancelFunc
	done    chan struct{}
	err     error // Set before done is closed.
}

func (j *treeJob) stop() {
	if j != nil {
		j.cancel()
	}
}

func (s *Session) startTreeJob(caller fuse.Caller, request *pb.MountRequest) error {
	if err := cmp.Or(s.options.Endpoint.Identity().CheckWritable(), s.checkCallerMount(caller)); err != nil {
		return err
	}
	if s.job != nil {
		return core.Errorf(core.KindInvalid, "this descriptor of directory %d already has a job", s.directory.GetInode())
	}
	if err := s.acquireCommandSlot(); err != nil {
		return err
	}
	directory := s.directory
	ctx, cancel := context.WithCancel(s.options.Mount.WithLockCheck(caller.Pid))
	job := &treeJob{cancel: cancel, done: make(chan struct{}), session: treecopy.Session{
		Client:      s.options.Client,
		Caller:      s.options.Mount.GetCredentials(caller),
		OnOverwrite: func(saved *fsclient.Entry) { directory.RebaseDrafts(saved.ID(), &saved.Link) },
		NewAttributes: func(parent, source *pb.Inode) (*pb.AttributeChange, error) {
			mode := permission.ModeByFileType[source.GetType()] | source.GetMode()&(permission.Bits|syscall.S_ISVTX)
			return permission.NewInitialAttributes(parent, caller.Owner, mode, request.GetUmask()&permission.Bits)
		},
	}}
	s.job = job
	reportFailure := s.options.Tasks.FindReporter(caller.Pid)
	go func() {
		defer close(job.done)
		defer s.releaseCommandSlot()
		job.err = errors.Join(s.runTreeJob(ctx, job, directory, request), s.options.Client.Barrier(ctx))
		directory.ExpireAttributes()
		if containsFailure(job.err) {
			reportFailure(jobNameByOperation[request.GetOperation()], path.Join(directory.GetPath(), string(request.GetName())), job.err)
		}
	}()
	return nil
}

func (s *Server) runTreeJob(ctx context.Context, job *treeJob, directory Directory, request *pb.MountRequest) error {
	if request.GetOperation() == pb.MountOperation_MOUNT_OPERATION_START_REMOVAL {
		return job.session.RemoveChildren(ctx, directory.GetInode(), ".")
	}
	source, snapshot, err := s.decodeCopySource(request.GetSource())
	if err != nil {
		return err
	}
	job.session.SourceSnapshot = snapshot
	return job.session.Copy(ctx, source, getChildLink(directory, string(request.GetName())))
}

// pollProgress returns the error of a finished job.
func (j *treeJob) pollProgress(ctx context.Context, response *pb.MountResponse) (err error) {
	if j == nil {
		return core.Errorf(core.KindInvalid, "no job was started on this descriptor")
	}
	progress, statistics := &pb.JobProgress{}, &j.session.Statistics
	select {
	case <-j.done:
		progress.Finished, err = true, j.err
	case <-time.After(jobPollTimeout):
	case <-ctx.Done():
	}
	progress.FileCount, progress.DirectoryCount, progress.ByteCount = statistics.ChangedFiles.Load(), statistics.Directories.Load(), statistics.CopiedBytes.Load()
	response.JobProgress = progress
	return err
}
