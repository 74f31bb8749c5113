package mountcontrol

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/tallowmere/shotfs/proto/pb"
)

// maxInputPartSize leaves space for the rest of a request.
const maxInputPartSize = BufferSize - 32

// RunCommand has the mount run a command on p under the permissions of this process. arguments are its name and flags.
func (p *Path) RunCommand(ctx context.Context, arguments []string, stdout, stderr io.Writer) (exitCode int, err error) {
	return p.RunCommandWithInput(ctx, arguments, nil, stdout, stderr)
}

// RunCommandWithInput is RunCommand for a command that takes more than a request can hold.
func (p *Path) RunCommandWithInput(ctx context.Context, arguments []string, input []byte, stdout, stderr io.Writer) (exitCode int, err error) {
	directory, err := OpenDirectory(p.Directory)
	if err != nil {
		return 0, err
	}
	defer directory.Close()
	for part := range slices.Chunk(input, maxInputPartSize) {
		if _, err := directory.Call(ctx, &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_APPEND_INPUT, Input: part}); err != nil {
			return 0, err
		}
	}
	request := &pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_START_COMMAND, Name: []byte(p.Remainder), Symlinks: p.Symlinks}
	for _, argument := range arguments {
		request.Arguments = append(request.Arguments, []byte(argument))
	}
	for ; ; request = (&pb.MountRequest{Operation: pb.MountOperation_MOUNT_OPERATION_POLL_COMMAND}) {
		response, err := directory.Call(ctx, request)
		if err != nil {
			return 0, err
		}
		output := response.GetCommandOutput()
		if output != nil && output.ExitCode != nil {
			return int(output.GetExitCode()), nil
		}
		_, stdoutErr := stdout.Write(output.GetStdout())
		_, stderrErr := stderr.Write(output.GetStderr())
		if err := errors.Join(stdoutErr, stderrErr); err != nil {
			return 0, err
		}
	}
}
