// Package control serves the requests that package mountcontrol sends by ioctl on a directory of a mount.
//
// Invariants:
//   - A request has the authority of its caller, not that of the mount's certificate. The kernel has checked only the
//     open of the directory, so each operation checks whatever lies below it.
//   - What a request starts belongs to its Session, and ends when the caller closes the descriptor or dies.
//   - At most maxCommandCount commands and tree jobs run at once.
//
// Lock order: the mutex of a Session is held for a whole request, and so before every lock that
// a Mount, a Directory or Tasks takes. Commands and tree jobs run without it.
package control

import (
	"context"
	"crypto/rand"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxCommandCount limits the commands and tree jobs of a Server.
const maxCommandCount = 256

// Directory is a directory that the kernel has looked up.
type Directory interface {
	GetInode() core.InodeID
	// GetPath returns the namespace path by which the kernel last reached the directory.
	GetPath() string
	// FindSubdirectory returns nil unless the kernel has looked name up, and found a directory.
	FindSubdirectory(name string) Directory
	// ExpireAttributes follows a change that did not go through the kernel.
	ExpireAttributes()
	// RebaseDrafts gives the open drafts of inode the version that a command has saved below the directory.
	// Unless link is nil, it also rebases the drafts that have that name and were never saved.
	RebaseDrafts(inode core.InodeID, link *fsclient.Link)
}

// Mount is what requests need of the file system, apart from its directories.
type Mount interface {
	GetCredentials(caller fuse.Caller) core.Credentials
	// WithLockCheck returns a context whose changes fail while thread relies on a lost lock.
	WithLockCheck(thread uint32) context.Context
	// RefreshDirectories returns once the kernel caches nothing of a directory that was outdated at the call.
	RefreshDirectories(ctx context.Context) error
	// IsIntermediateCurrent reports whether an intermediate version has all the content of draft.
	IsIntermediateCurrent(draft *fsclient.Entry) bool
}

// Tasks attributes failures to the runs of `shotfs exec`.
type Tasks interface {
	// StartTask starts to collect the failures of process and its descendants.
	StartTask(process uint32) Task
	// FindReporter returns a function that records a failure for the tasks which thread belongs to now.
	FindReporter(thread uint32) func(operation, path string, err error)
}

// Task is one run of `shotfs exec`.
type Task interface {
	// Finish waits for the saves of the task, and adds its failures to response.
	Finish(ctx context.Context, interruptedOutputs []uint64, response *pb.MountResponse) error
	Stop()
}

// Options configure a Server.
type Options struct {
	Endpoint *transport.Endpoint
	Client   *fsclient.Client
	Device   uint64 // The st_dev of the mount.
	Mount    Mount
	Tasks    Tasks
	// StartStage makes link a directory that is private to the mount, if caller may create it.
	StartStage func(ctx context.Context, caller fuse.Caller, link fsclient.Link, umask uint32) (StagedTree, error)
	// RunCommand returns the exit code of a command.
	RunCommand func(context.Context, *Command) int
}

// Server has what the sessions of one mount share. It is safe for concurrent use.
type Server struct {
	options Options
	ctx     context.Context // For the work that a signal must not abort.
	// commandSlots has an element for each running command and tree job.
	commandSlots chan struct{}
	// tokenKey signs directory tokens, which keeps a caller from naming a directory that it could not open.
	tokenKey []byte
}

// NewServer returns a Server whose saves use ctx.
func NewServer(ctx context.Context, options Options) *Server {
	return &Server{options: options, ctx: ctx, commandSlots: make(chan struct{}, maxCommandCount), tokenKey: []byte(rand.Text())}
}

func (s *Server) acquireCommandSlot() error {
	select {
	case s.commandSlots <- struct{}{}:
		return nil
	default:
		return core.Errorf(core.KindUnavailable, "the mount is running %d commands, which is the limit", maxCommandCount)
	}
}

func (s *Server) releaseCommandSlot() { <-s.commandSlots }

func getChildLink(directory Directory, name string) fsclient.Link {
	return fsclient.Link{Parent: directory.GetInode(), Name: name}
}
