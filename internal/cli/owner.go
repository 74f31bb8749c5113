package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/metaclient"
	"github.com/tallowmere/shotfs/internal/tools/console"
	"github.com/tallowmere/shotfs/proto/pb"
)

func init() { registerCommand(newOwnerCommand) }

type ownerReport struct {
	Owner          string `json:"owner"`
	DirectoryCount int64  `json:"directories"`
}

func newOwnerCommand() *cobra.Command {
	command := newPathCommand("owner PATH SITE", "Hand a directory tree to a site", runOwner)
	command.Args = cobra.ExactArgs(2)
	command.Long = "Hand a directory tree, with its hard-linked files, to a site. Changes at the owner take no\n" +
		"extra round trip, and go on while other sites are cut off. After an interruption, run it again."
	return command
}

func runOwner(command *cobra.Command, client siteClient, path string) error {
	ctx := command.Context()
	site, err := client.cluster.FindSite(command.Flags().Arg(1))
	if err != nil {
		return err
	}
	if err := client.meta.SyncPath(ctx, path); err != nil {
		return err
	}
	top, err := client.meta.ResolvePath(ctx, path, true)
	if err != nil {
		return err
	}
	if !core.IsDirectory(top.Inode) {
		return core.Errorf(core.KindInvalid, "%q is not a directory", path)
	}
	progress := console.StartProgress(command, "Handing "+path+" to "+site.Name)
	defer progress.Stop()
	report := ownerReport{Owner: site.Name}
	err = transferTree(ctx, client.meta, top.Inode.GetId(), site.ID, func() {
		report.DirectoryCount++
		progress.SetCompleted(report.DirectoryCount, 0, fmt.Sprintf("%d directories", report.DirectoryCount))
	})
	if err != nil {
		return err
	}
	progress.Stop()
	return console.PrintReport(command, report, func(output io.Writer) {
		fmt.Fprintf(output, "%s owns %s (%d directories)\n", site.Name, console.EscapeText(path), report.DirectoryCount)
	})
}

// transferTree transfers each directory before it lists it. A file that then has another owner is hard-linked.
func transferTree(ctx context.Context, meta *metaclient.Client, top uint64, site core.SiteID, countDirectory func()) error {
	type object struct {
		inode       uint64
		isDirectory bool
	}
	for pending := []object{{top, true}}; len(pending) > 0; {
		batch := pending[:min(len(pending), core.MaxQueryCount)]
		pending = pending[len(batch):]
		request := &pb.SetOwner{Site: uint32(site)}
		for _, next := range batch {
			request.Inodes = append(request.Inodes, next.inode)
		}
		if _, err := meta.Mutate(ctx, &pb.Mutation{Durable: true, Operation: &pb.Mutation_SetOwner{SetOwner: request}}); err != nil {
			return err
		}
		for _, next := range batch {
			if !next.isDirectory {
				continue
			}
			countDirectory()
			for entry, err := range meta.ListAll(ctx, core.InodeID(next.inode), true) {
				if core.IsNotFound(err) {
					break // The directory was removed meanwhile.
				} else if err != nil {
					return err
				}
				child := object{entry.GetInode().GetId(), core.IsDirectory(entry.GetInode())}
				if child.isDirectory || core.SiteID(entry.GetInode().GetOwnerSite()) != site {
					pending = append(pending, child)
				}
			}
		}
	}
	return nil
}
