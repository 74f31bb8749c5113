package cli

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/inputlist"
	"github.com/tallowmere/shotfs/proto/pb"
)

type fileUsage struct {
	Files uint64 `json:"files"`
	Bytes uint64 `json:"bytes"`
}

func newFileUsage(usage *pb.FileUsage) fileUsage {
	return fileUsage{Files: usage.GetFileCount(), Bytes: usage.GetByteCount()}
}

func (u fileUsage) String() string {
	return fmt.Sprintf("%s (%s)", english.Plural(int(u.Files), "file", ""), config.Size(u.Bytes))
}

type fileProblem struct {
	Path   string `json:"path"`
	Reason string `json:"reason"`
}

func convertFileProblems(problems []*pb.FileProblem) []fileProblem {
	converted := make([]fileProblem, len(problems))
	for index, problem := range problems {
		converted[index] = fileProblem{Path: string(problem.GetPath()), Reason: problem.GetReason()}
	}
	return converted
}

func keepVisibleProblems(ctx context.Context, problems []*pb.FileProblem) []*pb.FileProblem {
	return slices.DeleteFunc(problems, func(problem *pb.FileProblem) bool {
		isHidden, _ := isHiddenFromCaller(ctx, string(problem.GetPath())) // The problem still counts.
		return isHidden
	})
}

func (p fileProblem) String() string { return console.EscapeText(p.Path + ": " + p.Reason) }

func runSurvey(command *cobra.Command, client siteClient, request *pb.SurveyRequest) (*pb.Survey, error) {
	progress := console.StartProgress(command, "Scanning")
	defer progress.Stop()
	return client.placement.SurveyTree(command.Context(), request, func(survey *pb.Survey) {
		progress.SetCompleted(0, 0, newFileUsage(survey.GetTotal()).String())
	})
}

type treeReport struct {
	fileUsage
	ProblemCount uint64              `json:"problem_count"`
	Problems     []fileProblem       `json:"problems"`
	Unresolved   []inputlist.Problem `json:"unresolved,omitempty"`
}

// reportTreeOperation shows the progress and the result of run. Any problem gives exit code 1.
func reportTreeOperation(command *cobra.Command, run func(onProgress func(*pb.TreeProgress)) (*pb.TreeProgress, error)) error {
	progress := console.StartProgress(command, command.Name())
	result, err := run(func(partial *pb.TreeProgress) { progress.SetCompleted(0, 0, newFileUsage(partial.GetDone()).String()) })
	progress.Stop()
	if err != nil {
		return err
	}
	return printTreeReport(command, result, nil)
}

func printTreeReport(command *cobra.Command, result *pb.TreeProgress, unresolved []inputlist.Problem) error {
	report := treeReport{
		fileUsage: newFileUsage(result.GetDone()), ProblemCount: result.GetProblemCount() + uint64(len(unresolved)),
		Problems: convertFileProblems(keepVisibleProblems(command.Context(), result.GetProblems())), Unresolved: unresolved,
	}
	return console.PrintCheckReport(command, report, report.ProblemCount > 0, func(output io.Writer) {
		printUnresolvedPaths(output, unresolved)
		for _, problem := range report.Problems {
			fmt.Fprintln(output, problem)
		}
		fmt.Fprintf(output, "%s: %s, %d with problems\n", command.Name(), report.fileUsage, report.ProblemCount)
	})
}
