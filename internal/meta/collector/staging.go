package collector

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

// removalBatchSize is the number of concurrent removals from an abandoned tree. They pass no admission queue.
const removalBatchSize = 256

// removeOrphanedTrees removes the staged trees that their clients can no longer publish.
func (c *Collector) removeOrphanedTrees(ctx context.Context) error {
	trees, err := namespace.ReadView(c.options.View, func(view *namespace.View) ([]namespace.OrphanedTree, error) { return view.ListOrphanedTrees(c.site) })
	for _, tree := range trees {
		if err := c.removeOrphanedTree(ctx, tree); err != nil { // Its content may belong to an unreachable site.
			slog.Debug("cannot remove an abandoned tree; the next pass tries again", "inode", tree.GetInode(), "error", err)
		}
	}
	return err
}

func (c *Collector) removeOrphanedTree(ctx context.Context, tree namespace.OrphanedTree) error {
	for tree.IsAbandoned {
		removals, err := namespace.ReadView(c.options.View, func(view *namespace.View) ([]*pb.RemoveEntry, error) {
			return view.ListLeafRemovals(core.InodeID(tree.GetInode()), removalBatchSize)
		})
		if err != nil {
			return err
		}
		if len(removals) == 0 {
			break
		}
		var submissions errgroup.Group
		for _, removal := range removals {
			submissions.Go(func() error {
				_, err := c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_RemoveEntry{RemoveEntry: removal}})
				return err
			})
		}
		if err := submissions.Wait(); err != nil {
			return err
		}
	}
	_, err := c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_AbandonTree{AbandonTree: tree.StagedTree}})
	return err
}
