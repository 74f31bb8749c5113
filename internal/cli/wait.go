package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/mount/mountcontrol"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/internal/tools/monitor"
	"github.com/tallowmere/shotfs/proto/pb"
)

const alignmentPollInterval = 100 * time.Millisecond

func init() { registerCommand(newWaitCommand) }

func newWaitCommand() *cobra.Command {
	var timeout config.Duration
	command := newPathCommand("wait PATH", "Wait until a tree meets its placement objectives", func(command *cobra.Command, client siteClient, path string) error {
		return runWait(command, client, path, time.Duration(timeout))
	})
	waitAtPath := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if timeout > 0 {
			ctx, cancel := context.WithTimeout(command.Context(), time.Duration(timeout))
			defer cancel()
			command.SetContext(ctx)
		}
		if getMountedCommand(command.Context()) != nil {
			return waitAtPath(command, arguments)
		}
		return runAtStablePath(command, arguments[0], func() error { return waitAtPath(command, arguments) })
	}
	command.Flags().Var(&timeout, "timeout", "fail after this `DURATION` (default: no limit)")
	return command
}

// runAtStablePath syncs localPath and calls run, until no symbolic link of the path was redirected meanwhile. It prints the last output.
func runAtStablePath(command *cobra.Command, localPath string, run func() error) error {
	ctx, output := command.Context(), command.OutOrStdout()
	defer command.SetOut(output)
	for {
		if err := syncPath(ctx, command, localPath); err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return fmt.Errorf("the sync of %s has not finished within --timeout: %w", localPath, err)
		} else if err != nil {
			return err
		}
		before, err := mountcontrol.Locate(ctx, localPath)
		if err != nil {
			return err
		}
		var report bytes.Buffer
		command.SetOut(&report)
		if err = run(); err == nil {
			after, err := mountcontrol.Locate(ctx, localPath)
			if err != nil {
				return err
			}
			if after.NamespacePath != before.NamespacePath {
				continue
			}
		}
		_, writeErr := report.WriteTo(output)
		return cmp.Or(err, writeErr)
	}
}

type alignmentWaiter struct {
	client   siteClient
	path     string
	progress *console.Progress
	// remaining describes what the last poll was waiting for.
	remaining string
}

func runWait(command *cobra.Command, client siteClient, path string, timeout time.Duration) error {
	ctx := command.Context()
	waiter := alignmentWaiter{client: client, path: path, progress: console.StartProgress(command, "Aligning"), remaining: "the first scan has not finished"}
	survey, err := waiter.waitForAlignment(ctx)
	waiter.progress.Stop()
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) {
		return fmt.Errorf("%s is not aligned after %v: %s%s", path, timeout, waiter.remaining, waiter.describeProblems(context.WithoutCancel(ctx)))
	}
	if err != nil {
		return err
	}
	total := newFileUsage(survey.GetTotal())
	return console.PrintReport(command, total, func(output io.Writer) { fmt.Fprintln(output, "aligned:", total) })
}

// waitForAlignment resolves the path again after each survey, because a rename may have replaced its inode.
func (w *alignmentWaiter) waitForAlignment(ctx context.Context) (*pb.Survey, error) {
	inode, err := w.client.resolveInode(ctx, w.path)
	for err == nil {
		startTime, surveyedInode := time.Now(), inode
		survey, surveyErr := w.pollAlignment(ctx, inode)
		if inode, err = w.client.resolveInode(ctx, w.path); err != nil || inode != surveyedInode {
			w.remaining = cmp.Or(w.remaining, "the path was replaced")
			continue
		}
		if surveyErr != nil || w.remaining == "" {
			return survey, surveyErr
		}
		total := int64(survey.GetTotal().GetFileCount())
		w.progress.SetCompleted(total-int64(survey.GetMisaligned().GetFileCount()), total, w.remaining)
		err = core.Sleep(ctx, max(alignmentPollInterval, 2*time.Since(startTime)))
	}
	return nil, err
}

// pollAlignment updates w.remaining, which becomes empty once the tree is aligned.
func (w *alignmentWaiter) pollAlignment(ctx context.Context, inode uint64) (*pb.Survey, error) {
	survey, err := w.client.placement.SurveyTree(ctx, &pb.SurveyRequest{Inode: inode}, func(*pb.Survey) {})
	if err != nil {
		return nil, err
	}
	var remaining []string
	if misaligned := newFileUsage(survey.GetMisaligned()); misaligned.Files > 0 {
		remaining = append(remaining, fmt.Sprintf("%s to copy or drop", misaligned))
	}
	if count := survey.GetOwnerChangeCount(); count > 0 {
		remaining = append(remaining, fmt.Sprintf("%d directories to change owner", count))
	}
	if unprotected := monitor.GetUnderReplicatedUsage(survey); unprotected.FileCount > 0 {
		remaining = append(remaining, fmt.Sprintf("%s, in fewer than two locations", unprotected))
	}
	if len(remaining) == 0 {
		if remaining, err = w.listPendingAudits(ctx, survey); err != nil {
			return nil, err
		}
	}
	if len(remaining) == 0 && survey.GetHasResidency() {
		status, err := w.client.placement.GetStatus(ctx, &pb.PlacementStatusRequest{AllSites: true})
		if err != nil {
			return nil, err
		}
		for _, site := range status.GetSites() {
			if site.GetResidencyRevision() < survey.GetPolicyRevision() {
				remaining = append(remaining, fmt.Sprintf("residency at %s: %s", w.client.getLocationName(site.GetSite()), describeResidencyBlocker(site)))
			}
		}
	}
	w.remaining = strings.Join(remaining, "; ")
	return survey, nil
}

// listPendingAudits describes the reachable sites whose copies in survey may not exist.
func (w *alignmentWaiter) listPendingAudits(ctx context.Context, survey *pb.Survey) (audits []string, err error) {
	var holders core.LocationSet
	for location := range survey.GetLocations() {
		holders = holders.With(core.Location(location))
	}
	if survey.GetArchived().GetFileCount() > 0 { // Every site audits a share of those.
		holders = core.AllLocations
	}
	if holders == 0 {
		return nil, nil
	}
	status, err := w.client.placement.GetStatus(ctx, &pb.PlacementStatusRequest{AllSites: true, AuditPath: []byte(w.path), PeerSites: uint64(holders)})
	for _, site := range status.GetSites() {
		switch name := w.client.getLocationName(site.GetSite()); {
		case !holders.Contains(core.Location(site.GetSite())):
		case site.GetAuditPending() || site.GetError() != "":
			audits = append(audits, fmt.Sprintf("audit at %s: %s", name, cmp.Or(site.GetError(), "in progress")))
		case site.GetRefillPending():
			audits = append(audits, fmt.Sprintf("the volumes of site %s have not finished restoring their copies", name))
		}
	}
	return audits, err
}

func describeResidencyBlocker(site *pb.SitePlacementStatus) string {
	return cmp.Or(site.GetError(), site.GetResidencyBlocker(), "in progress")
}

// describeProblems returns a line for each full site, and for the first failure below w.path that each site reports.
func (w *alignmentWaiter) describeProblems(ctx context.Context) string {
	status, _ := w.client.placement.GetStatus(ctx, &pb.PlacementStatusRequest{AllSites: true}) // The timeout is the error to report.
	var lines strings.Builder
	for _, site := range status.GetSites() {
		if site.GetFull() {
			fmt.Fprintf(&lines, "\nsite %s has no space for more instances", w.client.getLocationName(site.GetSite()))
		}
		for _, problem := range convertFileProblems(keepVisibleProblems(ctx, site.GetProblems())) {
			if core.IsWithin(problem.Path, w.path) {
				fmt.Fprintf(&lines, "\nat %s: %s", w.client.getLocationName(site.GetSite()), problem)
				break
			}
		}
	}
	return lines.String()
}
