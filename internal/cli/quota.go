package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	noLimit          = "none"
	purgeConcurrency = 32
)

func init() { registerCommand(newQuotaCommand) }

// quotaReport describes one tree. A limit of zero means none.
type quotaReport struct {
	Path string `json:"path"`
	// fileUsage is what counts against the limits: Current and Retained, less what has expired at an unreachable site.
	fileUsage
	ByteLimit uint64    `json:"byte_limit"`
	FileLimit uint64    `json:"file_limit"`
	Current   fileUsage `json:"current"`
	Retained  fileUsage `json:"retained"`
}

type quotaShowReport struct {
	quotaReport
	// Ancestors has the directories above the tree that have a quota, the innermost first.
	Ancestors  []quotaReport `json:"ancestors"`
	Incomplete bool          `json:"incomplete,omitempty"`
}

// limitFlag implements pflag.Value. Its limit is nil unless the flag is given.
type limitFlag struct {
	limit **uint64
	parse func(string) (uint64, error)
}

func (limitFlag) Type() string { return "limit" }

func (f limitFlag) String() string {
	if *f.limit == nil {
		return ""
	}
	return strconv.FormatUint(**f.limit, 10)
}

func (f limitFlag) Set(text string) error {
	if strings.EqualFold(text, noLimit) {
		*f.limit = new(uint64)
		return nil
	}
	limit, err := f.parse(text)
	*f.limit = &limit
	if err == nil && (limit == 0 || limit > core.MaxQuotaLimit) {
		return fmt.Errorf("expected 1 to %d, or %q to remove the limit", core.MaxQuotaLimit, noLimit)
	}
	return err
}

func parseByteLimit(text string) (uint64, error) {
	size, err := config.ParseSize(text)
	return uint64(size), err
}

func parseFileLimit(text string) (uint64, error) {
	count, err := strconv.ParseUint(strings.NewReplacer(",", "", "_", "").Replace(text), 10, 64)
	if err != nil {
		return 0, fmt.Errorf("expected a number such as 2,000,000, or %q", noLimit)
	}
	return count, nil
}

func newQuotaCommand() *cobra.Command {
	request := &pb.SetQuota{}
	set := newPathCommand("set PATH", "Limit a tree's bytes and files, retained versions included", func(command *cobra.Command, client siteClient, path string) error {
		return runQuotaSet(command, client, path, request)
	})
	set.Flags().Var(limitFlag{&request.ByteLimit, parseByteLimit}, "bytes", "the limit as a `SIZE` such as 40TB, or none")
	set.Flags().Var(limitFlag{&request.FileLimit, parseFileLimit}, "files", "the limit as a `COUNT` of files, directories and retained versions, or none")
	set.MarkFlagsOneRequired("bytes", "files")
	return console.NewGroupCommand("quota", "Limit the usage of a tree", set,
		newPathCommand("show PATH", "Show a tree's usage and the quotas that cover it", runQuotaShow),
		newPathCommand("purge PATH", "Expire your retained versions and deleted files in a tree now, except those of snapshots", runQuotaPurge))
}

// resolveQuotaDirectory returns the ID of the directory at path.
func (c siteClient) resolveQuotaDirectory(ctx context.Context, path string) (uint64, error) {
	resolved, err := c.meta.ResolvePath(ctx, path, true)
	if err != nil {
		return 0, err
	}
	if !core.IsDirectory(resolved.Inode) {
		return 0, core.Errorf(core.KindInvalid, "%q is not a directory", path)
	}
	return resolved.Inode.GetId(), core.RequireClusterVersion("quotas", c.meta.GetClusterVersion(), core.ClusterVersion5)
}

func runQuotaSet(command *cobra.Command, client siteClient, path string, request *pb.SetQuota) (err error) {
	request.Directory, err = client.resolveQuotaDirectory(command.Context(), path)
	if err := cmp.Or(err, checkMountWritable(command)); err != nil {
		return err
	}
	if err := client.runWithLease(command.Context(), func(lease *metaclient.Lease) error {
		_, err := lease.Mutate(command.Context(), &pb.Mutation{Durable: true, Operation: &pb.Mutation_SetQuota{SetQuota: request}})
		return err
	}); err != nil {
		return err
	}
	return runQuotaShow(command, client, path)
}

func convertCharge(charge *pb.Charge) fileUsage {
	return fileUsage{Files: charge.GetFileCount(), Bytes: charge.GetByteCount()}
}

func newQuotaReport(tree *pb.TreeUsage) quotaReport {
	return quotaReport{
		Path: string(tree.GetPath()), fileUsage: convertCharge(core.GetCharge(tree)), Current: convertCharge(tree.GetCurrent()), Retained: convertCharge(tree.GetRetained()),
		ByteLimit: tree.GetQuota().GetByteLimit(), FileLimit: tree.GetQuota().GetFileLimit(),
	}
}

func runQuotaShow(command *cobra.Command, client siteClient, path string) error {
	directory, err := client.resolveQuotaDirectory(command.Context(), path)
	if err != nil {
		return err
	}
	usage, err := client.meta.GetUsage(command.Context(), core.InodeID(directory))
	if err != nil {
		return err
	}
	report := quotaShowReport{quotaReport: newQuotaReport(usage.GetTree()), Ancestors: []quotaReport{}, Incomplete: usage.GetIncomplete()}
	for _, tree := range usage.GetLimitedTrees() {
		if string(tree.GetPath()) != report.Path {
			report.Ancestors = append(report.Ancestors, newQuotaReport(tree))
		}
	}
	return console.PrintReport(command, report, report.printText)
}

func (r quotaShowReport) printText(output io.Writer) {
	fmt.Fprintln(output, "TREE\tBYTES\tLIMIT\tFILES\tLIMIT\tOF WHICH RETAINED")
	for _, tree := range append([]quotaReport{r.quotaReport}, r.Ancestors...) {
		byteLimit, fileLimit := noLimit, noLimit
		if tree.ByteLimit != 0 {
			byteLimit = config.Size(tree.ByteLimit).String()
		}
		if tree.FileLimit != 0 {
			fileLimit = humanize.Comma(int64(tree.FileLimit))
		}
		fmt.Fprintf(output, "%s\t%s\t%s\t%s\t%s\t%s\n",
			console.EscapeText(tree.Path), config.Size(tree.Bytes), byteLimit, humanize.Comma(int64(tree.Files)), fileLimit, tree.Retained)
	}
	if r.Incomplete {
		fmt.Fprintln(output, "This site is still counting the files of earlier releases, so the usage may be higher.")
	}
}

type purgeReport struct {
	// Freed is the fall of the tree's retained versions during the command.
	Freed    fileUsage `json:"freed"`
	Retained fileUsage `json:"retained"`
}

// purger expires the retained versions that caller owns.
type purger struct {
	meta   *metaclient.Client
	caller *pb.Credentials
	// slots bounds the directories in progress, each of which may wait for a round trip to its owner.
	slots *semaphore.Weighted

	mutex  sync.Mutex
	onPage func(versionCount int)
	// unreachableError is the first failure to reach an owner. The directories of other owners are still purged.
	unreachableError error
}

func (p *purger) purgeVersions(ctx context.Context, versions []*pb.Pin) error {
	if len(versions) == 0 {
		return nil
	}
	_, err := p.meta.Mutate(ctx, &pb.Mutation{Caller: p.caller, Operation: &pb.Mutation_PurgeVersions{PurgeVersions: &pb.PurgeVersions{Versions: versions}}})
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.onPage(len(versions))
	if core.GetKind(err) == core.KindUnreachable {
		p.unreachableError = cmp.Or(p.unreachableError, err)
		return nil
	}
	return err
}

// purgeTree expires a deleted directory after what is retained below it.
func (p *purger) purgeTree(ctx context.Context, directory uint64) error {
	for query := (&pb.RetainedQuery{Directory: directory}); ; {
		answer, err := p.meta.QueryOne(ctx, &pb.Query{Query: &pb.Query_ListRetained{ListRetained: query}})
		if core.IsNotFound(err) { // The directory has expired meanwhile.
			return nil
		} else if err != nil {
			return err
		}
		page := answer.GetRetained()
		if err := p.purgeTrees(ctx, page.GetSubdirectories()); err != nil {
			return err
		}
		versions := page.GetVersions()
		for _, subdirectory := range page.GetSubdirectories() {
			versions = append(versions, &pb.Pin{Inode: subdirectory})
		}
		if err := p.purgeVersions(ctx, versions); err != nil || len(page.GetCursor()) == 0 {
			return err
		}
		query.Cursor = page.GetCursor()
	}
}

// purgeTrees purges a tree itself when no slot is free, because its caller may hold one.
func (p *purger) purgeTrees(ctx context.Context, directories []uint64) (err error) {
	group, ctx := errgroup.WithContext(ctx)
	for _, directory := range directories {
		if p.slots.TryAcquire(1) {
			group.Go(func() error {
				defer p.slots.Release(1)
				return p.purgeTree(ctx, directory)
			})
		} else if err = p.purgeTree(ctx, directory); err != nil {
			break
		}
	}
	return cmp.Or(group.Wait(), err)
}

func runQuotaPurge(command *cobra.Command, client siteClient, path string) error {
	ctx := command.Context()
	directory, err := client.resolveQuotaDirectory(ctx, path)
	caller, callerErr := getCallerCredentials(ctx)
	if err := cmp.Or(err, callerErr, checkMountWritable(command)); err != nil {
		return err
	}
	if client.meta.IsAdministrator() && getMountedCommand(ctx) == nil {
		caller = core.Credentials{}
	}
	before, err := client.meta.GetUsage(ctx, core.InodeID(directory))
	if err != nil {
		return err
	}
	progress := console.StartProgress(command, "Purging "+path)
	defer progress.Stop()
	var completedCount int64
	p := purger{meta: client.meta, caller: caller.Encode(), slots: semaphore.NewWeighted(purgeConcurrency), onPage: func(versionCount int) {
		completedCount += int64(versionCount)
		progress.SetCompleted(completedCount, max(completedCount, int64(before.GetTree().GetRetained().GetFileCount())), "")
	}}
	if err := p.purgeTree(ctx, directory); err != nil {
		return err
	}
	after, err := client.meta.GetUsage(ctx, core.InodeID(directory))
	if err != nil {
		return err
	}
	progress.Stop()
	previous, report := convertCharge(before.GetTree().GetRetained()), purgeReport{Retained: convertCharge(after.GetTree().GetRetained())}
	report.Freed = fileUsage{Files: previous.Files - min(previous.Files, report.Retained.Files), Bytes: previous.Bytes - min(previous.Bytes, report.Retained.Bytes)}
	return errors.Join(p.unreachableError, console.PrintReport(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "freed: %s\nstill retained: %s\n", report.Freed, report.Retained)
	}))
}
