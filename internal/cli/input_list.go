package cli

import (
	"context"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/inputlist"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	filesFromFlag = "files-from"
	// maxPrintedPathCount bounds the unresolved paths of a text report. JSON has all of them.
	maxPrintedPathCount = 100
)

// acceptInputList lets command take any number of paths, and a list of more.
func acceptInputList(command *cobra.Command) {
	command.Flags().String(filesFromFlag, "", "read paths from `FILE`, one per line; - is the standard input")
	command.Args = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed(filesFromFlag) {
			return nil
		}
		return cobra.MinimumNArgs(1)(command, arguments)
	}
}

// processInputList sends request for the paths of a command that acceptInputList has prepared.
func processInputList(command *cobra.Command, request *pb.InputRequest, siteName string) (inputlist.Result, error) {
	paths := command.Flags().Args()
	if listPath, _ := command.Flags().GetString(filesFromFlag); command.Flags().Changed(filesFromFlag) {
		list := command.InOrStdin()
		if listPath != "-" {
			file, err := os.Open(listPath)
			if err != nil {
				return inputlist.Result{}, core.Errorf(core.KindInvalid, "read --%s: %w", filesFromFlag, err)
			}
			defer file.Close()
			list = file
		}
		listed, err := inputlist.ReadPaths(list)
		if err != nil {
			return inputlist.Result{}, core.Errorf(core.KindInvalid, "read --%s: %w", filesFromFlag, err)
		}
		paths = append(paths, listed...)
	}
	progress := console.StartProgress(command, command.Name())
	defer progress.Stop()
	return inputlist.Process(command.Context(), paths, request, siteName, func(partial *pb.InputResult) {
		progress.SetCompleted(0, 0, newFileUsage(partial.GetProgress().GetDone()).String())
	})
}

func printUnresolvedPaths(output io.Writer, problems []inputlist.Problem) {
	for _, problem := range problems[:min(len(problems), maxPrintedPathCount)] {
		fmt.Fprintln(output, fileProblem{problem.Path, problem.Reason})
	}
	if omittedCount := len(problems) - maxPrintedPathCount; omittedCount > 0 {
		fmt.Fprintf(output, "and %d more paths, which --json lists\n", omittedCount)
	}
}

// serveInputList runs inputlist.MountCommand in a mount.
func serveInputList(ctx context.Context, mounted *mount.Command) {
	sendResult := func(result *pb.InputResult) {
		if progress := result.GetProgress(); progress != nil {
			progress.Problems = keepVisibleProblems(ctx, progress.GetProblems())
		}
		_, _ = protodelim.MarshalTo(mounted.Stdout, result) // A failure also cancels ctx.
	}
	client := wrapMetaClient(mounted.Client.Meta())
	request, err := decodeInputRequest(client, mounted)
	if err == nil {
		_, err = client.placement.ProcessInputs(ctx, request, sendResult)
	}
	if err != nil {
		sendResult(&pb.InputResult{Error: core.EncodeError(err)})
	}
}

func decodeInputRequest(client siteClient, mounted *mount.Command) (*pb.InputRequest, error) {
	request := &pb.InputRequest{}
	if err := proto.Unmarshal(mounted.Input, request); err != nil || request.GetList() == nil || len(mounted.Arguments) != 2 {
		return nil, core.Errorf(core.KindInvalid, "%s needs one argument, and an input with a list", inputlist.MountCommand)
	}
	if request.PinNanoseconds != nil && mounted.WriteRefusal != nil {
		return nil, mounted.WriteRefusal
	}
	request.List.Credentials = mounted.Caller.Encode()
	var err error
	request.Site, err = client.findOptionalSite(mounted.Arguments[1])
	return request, err
}
