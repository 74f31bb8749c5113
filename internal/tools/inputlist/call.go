package inputlist

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/placement/inputs"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

// MountCommand is the command by which a mount sends a pb.InputRequest, its input, with the caller's credentials.
// Its argument is a site's name or empty, and its output is a sequence of length-prefixed pb.InputResult.
const MountCommand = "process-inputs"

// Problem is a path of the list that could not be used.
type Problem struct {
	Path   string        `json:"path"`
	Reason string        `json:"reason"`
	Errno  syscall.Errno `json:"errno"`
}

// Result is the last pb.InputResult, with the paths of its problems as they were given, in their order.
type Result struct {
	*pb.InputResult
	Unresolved []Problem
}

// Process sends request with the list of paths through the mount that contains the first of them. siteName may be empty.
func Process(ctx context.Context, paths []string, request *pb.InputRequest, siteName string, onProgress func(*pb.InputResult)) (Result, error) {
	workingDirectory, directoryErr := syscall.Getwd()
	table, problemByIndex := aliasTable{outcomeByPrefix: map[string]error{}}, map[int]Problem{}
	// In order, neighbors share their directory's lookups and the blocks of the database.
	order := make([]int, len(paths))
	for index := range order {
		order[index] = index
	}
	slices.SortFunc(order, func(a, b int) int { return strings.Compare(paths[a], paths[b]) })
	var sentPaths []string
	var sentIndexes []int
	for _, index := range order {
		var err error
		localPath := paths[index]
		if !path.IsAbs(localPath) {
			localPath, err = workingDirectory+"/"+localPath, directoryErr // path.Join would remove ".." lexically.
		}
		if err = cmp.Or(err, table.addPath(ctx, localPath)); err != nil {
			problemByIndex[index] = Problem{paths[index], err.Error(), console.GetErrno(err)}
		} else {
			sentPaths, sentIndexes = append(sentPaths, localPath), append(sentIndexes, index)
		}
	}
	if len(paths) == 0 {
		return Result{}, core.Errorf(core.KindInvalid, "the list has no path")
	} else if table.mount == nil {
		return Result{}, core.Errorf(core.KindInvalid, "no path is inside a shotfs mount; the first is %s: %s", paths[0], problemByIndex[0].Reason)
	}
	compressed, err := inputs.EncodePaths(sentPaths)
	if err == nil && request.PinNanoseconds != nil {
		err = mountcontrol.CheckWritable(table.mount.Directory)
	}
	if err != nil {
		return Result{}, err
	}
	request.List = &pb.InputList{CompressedPaths: compressed}
	result, err := table.callWithAliases(ctx, request, siteName, onProgress)
	for _, problem := range result.GetProblems() {
		for _, index := range problem.GetIndexes() {
			problemByIndex[sentIndexes[index]] = Problem{paths[sentIndexes[index]], problem.GetReason(), syscall.Errno(problem.GetErrno())}
		}
	}
	unresolved := []Problem{}
	for _, index := range slices.Sorted(maps.Keys(problemByIndex)) {
		unresolved = append(unresolved, problemByIndex[index])
	}
	return Result{result, unresolved}, err
}

// callWithAliases repeats request until the absolute targets of its symbolic links have their aliases.
func (t *aliasTable) callWithAliases(ctx context.Context, request *pb.InputRequest, siteName string, onProgress func(*pb.InputResult)) (*pb.InputResult, error) {
	for {
		request.List.Aliases = t.aliases
		result, err := callMount(ctx, t.mount, request, siteName, onProgress)
		if err != nil || len(result.GetUnknownTargets()) == 0 {
			return result, err
		}
		for _, target := range result.GetUnknownTargets() {
			_ = t.addPath(ctx, string(target)) // The next result reports the paths that lead to a target without an alias.
		}
		request.List.HasAllAliases = len(t.aliases) == len(request.GetList().GetAliases())
	}
}

func callMount(ctx context.Context, mount *mountcontrol.Path, request *pb.InputRequest, siteName string, onProgress func(*pb.InputResult)) (last *pb.InputResult, err error) {
	input, err := proto.Marshal(request)
	if err != nil {
		return nil, err
	}
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		var stderr strings.Builder
		exitCode, err := mount.RunCommandWithInput(ctx, []string{MountCommand, siteName}, input, writer, &stderr)
		if err == nil && exitCode != 0 {
			err = fmt.Errorf("the mount cannot process a list: %s", strings.TrimSpace(stderr.String()))
		}
		writer.CloseWithError(err)
	}()
	for results := bufio.NewReader(reader); ; onProgress(last) {
		result := &pb.InputResult{}
		if err := (protodelim.UnmarshalOptions{MaxSize: core.MaxMessageSize}).UnmarshalFrom(results, result); errors.Is(err, io.EOF) {
			return last, core.DecodeError(last.GetError())
		} else if err != nil {
			return nil, err
		}
		last = result
	}
}
