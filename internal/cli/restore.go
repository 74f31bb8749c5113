package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/restore"
)

// maxClockSkew is how far a commit time, which a meta node assigns, may be ahead of this machine's clock.
const maxClockSkew = time.Minute

func init() { registerCommand(newRestoreCommand) }

type restoreReport struct {
	restore.Report
	RestoredCount int  `json:"restored"`
	DryRun        bool `json:"dry_run"`
}

func newRestoreCommand() *cobra.Command {
	var request restore.Request
	command := &cobra.Command{
		Use:   "restore PATH",
		Short: "Return a file or tree to an earlier time or a snapshot, or bring back what was overwritten or deleted",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if !request.Time.IsZero() && (request.VersionNumber != 0 || request.MaxAge != 0) {
				return core.Errorf(core.KindInvalid, "--at cannot be combined with --version or --since")
			}
			followsLast := request.Time.IsZero()
			if followsLast && getMountedCommand(command.Context()) == nil { // A dangling symbolic link is itself restored.
				_, err := os.Stat(arguments[0])
				followsLast = !os.IsNotExist(err)
			}
			return runWithFileClient(command, arguments[0], followsLast, func(target commandTarget) error {
				request.Path, request.OnOverwrite = target.namespacePath, target.onOverwrite
				return runRestore(command, target.client, request)
			})
		},
	}
	console.AddJSONFlag(command)
	command.Flags().Var(pastTimeFlag{&request.Time}, "at", "return PATH to this commit `TIME`: RFC 3339, or a duration ago such as 90m")
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "list the changes without making them")
	command.Flags().Uint64Var(&request.VersionNumber, "version", 0, "the version `NUMBER` of a file (default: the previous content)")
	command.Flags().Var((*config.Duration)(&request.MaxAge), "since", "in a tree, only what was deleted within this `DURATION` (default: all that is retained)")
	return command
}

// pastTimeFlag implements pflag.Value.
type pastTimeFlag struct{ value *time.Time }

func (pastTimeFlag) Type() string { return "time" }

func (f pastTimeFlag) Set(text string) (err error) {
	*f.value, err = parsePastTime(text, time.Now())
	return err
}

func (f pastTimeFlag) String() string {
	if f.value.IsZero() {
		return ""
	}
	return f.value.Format(time.RFC3339Nano)
}

func parseRFC3339(text string) (time.Time, error) {
	return time.Parse(time.RFC3339, strings.Replace(strings.ToUpper(text), " ", "T", 1)) // RFC 3339 allows both variants.
}

func parsePastTime(text string, now time.Time) (time.Time, error) {
	pastTime, err := parseRFC3339(text)
	if err != nil {
		age, err := config.ParseDuration(strings.TrimSuffix(text, " ago"))
		if err != nil {
			return time.Time{}, fmt.Errorf("expected an RFC 3339 time such as %s, or a duration such as 90m", now.Format(time.RFC3339))
		}
		pastTime = now.Add(-time.Duration(age))
	}
	if pastTime.Unix() <= 0 || pastTime.After(now.Add(maxClockSkew)) {
		return time.Time{}, fmt.Errorf("expected a time between 1970 and now, %s", now.Format(time.RFC3339))
	}
	return pastTime, nil
}

func getCallerCredentials(ctx context.Context) (core.Credentials, error) {
	if mounted := getMountedCommand(ctx); mounted != nil {
		return mounted.Caller, nil
	}
	groups, err := os.Getgroups()
	credentials := core.Credentials{UID: uint32(os.Geteuid())}
	for _, group := range append(groups, os.Getegid()) {
		credentials.GIDs = append(credentials.GIDs, uint32(group))
	}
	return credentials, err
}

func runRestore(command *cobra.Command, client *fsclient.Client, request restore.Request) (err error) {
	request.Caller, err = getCallerCredentials(command.Context())
	if err != nil {
		return err
	}
	if err := checkMountWritable(command); err != nil && !request.DryRun {
		return err
	}
	progress := console.StartProgress(command, "Restoring")
	request.OnProgress = func(completedCount, totalCount int64) { progress.SetCompleted(completedCount, totalCount, "") }
	report := restoreReport{DryRun: request.DryRun}
	report.Report, err = restore.Run(metaclient.WithAuthor(command.Context(), request.Caller.UID), client, request)
	progress.Stop()
	if err != nil {
		return err
	}
	if !request.DryRun {
		report.RestoredCount = len(report.Changes)
	}
	return console.PrintReport(command, report, report.printText)
}

func (r restoreReport) printText(output io.Writer) {
	verb := "restored"
	if r.DryRun {
		verb = "would restore"
		for _, change := range r.Changes {
			fmt.Fprintf(output, "%s\t%s\n", change.Action, console.EscapeText(change.Path))
		}
	}
	for _, path := range r.ApproximatePaths {
		fmt.Fprintln(output, console.EscapeText(path), "was growing at that time: the nearest retained version stands for it")
	}
	fmt.Fprintln(output, verb, english.Plural(len(r.Changes), "entry", ""))
}
