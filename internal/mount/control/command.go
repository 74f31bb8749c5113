package control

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
	commandPollTimeout = time.Second
	maxInputSize       = 32 << 20
)

// Command is a request to run a shotfs command for a user who has no certificate.
// Whoever runs it must check the permissions of Caller: Path, Symlinks, Arguments and Input are untrusted.
type Command struct {
	Client         *fsclient.Client
	Caller         core.Credentials
	Subtree        string // The namespace path of the mount's root.
	Path           string // In the namespace.
	Symlinks       []*pb.FollowedSymlink
	Arguments      []string
	Input          []byte
	WriteRefusal   error // Unless nil, why the command may change nothing.
	Stdout, Stderr io.Writer
	// OnOverwrite must follow each new version that the command gives an existing file.
	OnOverwrite func(core.InodeID)
}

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

func (s *Session) appendInput(data []byte) error {
	if len(s.input)+len(data) > maxInputSize {
		return core.Errorf(core.KindTooLarge, "the input of a command is limited to %d bytes", maxInputSize)
	}
	s.input = append(s.input, data...)
	return nil
}

func (s *Session) startCommand(ctx context.Context, caller fuse.Caller, request *pb.MountRequest) error {
	var described pb.MountResponse
	if err := s.describeDirectory(ctx, s.directory, &described); err != nil {
		return err
	}
	if err := s.acquireCommandSlot(); err != nil {
		return err
	}
	s.command.stop()
	running := &runningCommand{outputs: make(chan *pb.CommandOutput)}
	running.ctx, running.cancel = context.WithCancel(s.options.Mount.WithLockCheck(caller.Pid))
	s.command = running
	command := &Command{
		Client: s.options.Client, Caller: s.options.Mount.GetCredentials(caller), Subtree: path.Join("/", s.options.Endpoint.Identity().Subtree),
		Path:   path.Join(string(described.GetDescription().GetDirectoryPath()), path.Join("/", string(request.GetName()))),
		Stdout: writerFunc(func(data []byte) error { return running.sendOutput(&pb.CommandOutput{Stdout: data}) }),
		Stderr: writerFunc(func(data []byte) error { return running.sendOutput(&pb.CommandOutput{Stderr: data}) }),
	}
	directory := s.directory
	command.OnOverwrite = func(inode core.InodeID) { directory.RebaseDrafts(inode, nil) }
	command.WriteRefusal, command.Symlinks = s.checkCallerMount(caller), request.GetSymlinks()
	command.Input, s.input = s.input, nil
	for _, argument := range request.GetArguments() {
		command.Arguments = append(command.Arguments, string(argument))
	}
	go func() {
		defer s.releaseCommandSlot()
		_ = running.sendOutput(&pb.CommandOutput{ExitCode: new(int32(s.options.RunCommand(running.ctx, command)))}) // It fails if the caller has gone.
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
