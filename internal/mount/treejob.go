// A tree job copies or removes a tree for a user who has no certificate. The kernel has checked
// the paths to the directories that the user opened, and the job checks everything below them.

package mount

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/fsclient/treecopy"
	"github.com/tallowmere/shotfs/proto/pb"
)

// jobPollTimeout is how long a poll waits for its job to finish.
const jobPollTimeout = 200 * time.Millisecond

// directoryTokenKey keeps a caller from naming a directory that it could not open.
var directoryTokenKey = []byte(rand.Text())

func newDirectoryToken(directory core.InodeID) []byte {
	token := binary.AppendUvarint(nil, uint64(directory))
	signature := hmac.New(sha256.New, directoryTokenKey)
	signature.Write(token)
	return signature.Sum(token)
}

func decodeCopySource(source *pb.CopySource) (fsclient.Link, error) {
	directory, _ := binary.Uvarint(source.GetDirectoryToken())
	if !hmac.Equal(source.GetDirectoryToken(), newDirectoryToken(core.InodeID(directory))) {
		return fsclient.Link{}, core.Errorf(core.KindInvalid, "the source and the destination must be in the same mount")
	}
	return fsclient.Link{Parent: core.InodeID(directory), Name: string(source.GetName())}, nil
}

var jobNameByOperation = map[pb.MountOperation]string{
	pb.MountOperation_MOUNT_OPERATION_START_COPY: "copy", pb.MountOperation_MOUNT_OPERATION_START_REMOVAL: "removal",
}

// containsFailure reports whether one of the errors that err joins is a failure, or a name that another file keeps from its copy.
func containsFailure(err error) bool {
	var joined interface{ Unwrap() []error }
	isNameTaken := slices.Contains([]syscall.Errno{syscall.EEXIST, syscall.EISDIR, syscall.ENOTDIR}, core.ConvertToErrno(err))
	return err != nil && (isFailure(err) || isNameTaken || errors.As(err, &joined) && slices.ContainsFunc(joined.Unwrap(), containsFailure))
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

func (fs *fileSystem) startTreeJob(caller fuse.Caller, handle *directoryHandle, request *pb.MountRequest) error {
	if err := cmp.Or(fs.endpoint.Identity().CheckWritable(), fs.checkCallerMount(caller, handle)); err != nil {
		return err
	}
	if handle.job != nil {
		return core.Errorf(core.KindInvalid, "this descriptor of directory %d already has a job", handle.getControlNode().inode)
	}
	if err := acquireCommandSlot(); err != nil {
		return err
	}
	directory := handle.getControlNode()
	ctx, cancel := context.WithCancel(fs.withLockCheck(caller.Pid))
	job := &treeJob{cancel: cancel, done: make(chan struct{}), session: treecopy.Session{
		Client:      fs.client,
		Caller:      fs.getCredentials(caller),
		OnOverwrite: func(saved *fsclient.Entry) { fs.moveDraftsAfterCommand(directory, saved.ID(), &saved.Link) },
		NewAttributes: func(parent, source *pb.Inode) (*pb.AttributeChange, error) {
			mode := modeByFileType[source.GetType()] | source.GetMode()&(permissionBits|syscall.S_ISVTX)
			return newInitialAttributes(parent, caller.Owner, mode, request.GetUmask()&permissionBits)
		},
	}}
	handle.job = job
	tasks := fs.findTasks(caller.Pid)
	go func() {
		defer close(job.done)
		defer releaseCommandSlot()
		job.err = errors.Join(job.executeRequest(ctx, directory, request), fs.client.Barrier(ctx))
		fs.runLocked(directory.expireAttributes)
		if containsFailure(job.err) {
			fs.recordFailure(tasks, jobNameByOperation[request.GetOperation()], directory, string(request.GetName()), job.err)
		}
	}()
	return nil
}

func (j *treeJob) executeRequest(ctx context.Context, directory *node, request *pb.MountRequest) error {
	if request.GetOperation() == pb.MountOperation_MOUNT_OPERATION_START_REMOVAL {
		return j.session.RemoveChildren(ctx, directory.inode, ".")
	}
	source, err := decodeCopySource(request.GetSource())
	if err != nil {
		return err
	}
	return j.session.Copy(ctx, source, directory.getChildLink(string(request.GetName())))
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
