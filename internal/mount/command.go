package mount

import (
	"bytes"
	"context"
	"io"
	"path"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	maxCommandCount    = 256
	commandPollTimeout = time.Second
)

// Command is a request to run a shotfs command for a user who has no certificate.
// Whoever runs it must check the permissions of Caller: Path, Symlinks and Arguments are untrusted.
type Command struct {
	Client         *fsclient.Client
	Caller         core.Credentials
	Subtree        string // The namespace path of the mount's root.
	Path           string // In the namespace.
	Symlinks       []*pb.FollowedSymlink
	Arguments      []string
	WriteRefusal   error // Unless nil, why the command may change nothing.
	Stdout, Stderr io.Writer
	// OnOverwrite must follow each new version that the command gives an existing file.
	OnOverwrite func(core.InodeID)
}

// commandSlots has an element for each running command and tree job.
var commandSlots = make(chan struct{}, maxCommandCount)

func acquireCommandSlot() error {
	select {
	case commandSlots <- struct{}{}:
		return nil
	default:
		return core.Errorf(core.KindUnavailable, "the mount is running %d commands, which is the limit", maxCommandCount)
	}
}

func releaseCommandSlot() { <-commandSlots }

// runningCommand blocks in a write until its caller polls, so that a stalled caller costs no memory.
type runningCommand struct {
	ctx     context.Context
	cancel  context.CancelFunc
	outputs chan *pb.CommandOutput
}

func (c *runningCommand) stop() {
	if c != nil {
		c.cancel()
	}
}

func (c *runningCommand) sendOutput(output *pb.CommandOutput) error {
	select {
	case c.outputs <- output:
		return nil
	case <-c.ctx.Done():
		return c.ctx.Err()
	}
}

type writerFunc func(data []byte) error

func (write writerFunc) Write(data []byte) (int, error) { return len(data), write(bytes.Clone(data)) }

func (fs *fileSystem) startCommand(ctx context.Context, caller fuse.Caller, handle *directoryHandle, request *pb.MountRequest) error {
	var described pb.MountResponse
	if err := fs.describeDirectory(ctx, handle.getControlNode(), &described); err != nil {
		return err
	}
	if err := acquireCommandSlot(); err != nil {
		return err
	}
	handle.command.stop()
	running := &runningCommand{outputs: make(chan *pb.CommandOutput)}
	running.ctx, running.cancel = context.WithCancel(fs.withLockCheck(caller.Pid))
	handle.command = running
	command := &Command{
		Client: fs.client, Caller: fs.getCredentials(caller), Subtree: path.Join("/", fs.endpoint.Identity().Subtree),
		Path:   path.Join(string(described.GetDescription().GetDirectoryPath()), path.Join("/", string(request.GetName()))),
		Stdout: writerFunc(func(data []byte) error { return running.sendOutput(&pb.CommandOutput{Stdout: data}) }),
		Stderr: writerFunc(func(data []byte) error { return running.sendOutput(&pb.CommandOutput{Stderr: data}) }),
	}
	directory := handle.getControlNode()
	command.OnOverwrite = func(inode core.InodeID) { fs.moveDraftsAfterCommand(directory, inode, nil) }
	command.WriteRefusal, command.Symlinks = fs.checkCallerMount(caller, handle), request.GetSymlinks()
	for _, argument := range request.GetArguments() {
		command.Arguments = append(command.Arguments, string(argument))
	}
	go func() {
		defer func() { <-commandSlots }()
		_ = running.sendOutput(&pb.CommandOutput{ExitCode: new(int32(fs.runCommand(running.ctx, command)))}) // It fails if the caller has gone.
	}()
	return nil
}

func (c *runningCommand) pollOutput(ctx context.Context, response *pb.MountResponse) error {
	if c == nil {
		return core.Errorf(core.KindInvalid, "no command was started on this descriptor")
	}
	select {
	case response.CommandOutput = <-c.outputs:
	case <-time.After(commandPollTimeout):
	case <-ctx.Done():
	}
	return nil
}
