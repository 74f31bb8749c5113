// Package collector executes garbage collection on a site's meta leader. The
// namespace decides what may be deleted. This package asks it to expire the
// versions that are due, and carries its deletion queue to the volumes and the bucket.
package collector

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const pollInterval = 500 * time.Millisecond

// Volumes is the part of volumeclient.Client that deletes chunks.
type Volumes interface {
	DeleteFromVolume(ctx context.Context, node string, deletions []*pb.ChunkDeletion) error
	DeleteFromBucket(ctx context.Context, deletions []*pb.ChunkDeletion) error
}

// Options connects a Collector to its meta node.
type Options struct {
	Endpoint *transport.Endpoint
	View     func(read func(*namespace.View) error) error
	Submit   func(context.Context, *pb.Mutation) (*pb.MutationResult, error)
	Volumes  Volumes
}

// Collector keeps all its progress in the namespace, so a new one resumes where the last stopped.
type Collector struct {
	options Options
	site    core.SiteID
}

// New returns a Collector for the site of options.Endpoint.
func New(options Options) *Collector {
	return &Collector{options: options, site: options.Endpoint.Identity().Site}
}

// Run collects until ctx ends, or until reading or changing the namespace fails.
func (c *Collector) Run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.expireDueVersions(ctx) })
	group.Go(func() error { return repeatPass(ctx, c.applyShortenedRetention) })
	group.Go(func() error { return repeatPass(ctx, c.expireSaveOutcomes) })
	group.Go(func() error { return repeatPass(ctx, c.newPreservedReviewer()) })
	group.Go(func() error { return repeatPass(ctx, c.newSnapshotAborter()) })
	group.Go(func() error { return repeatPass(ctx, (&snapshotScheduler{Collector: c}).runPass) })
	group.Go(func() error { return repeatPass(ctx, c.backfillUsage) })
	group.Go(func() error { return repeatPass(ctx, c.removeOrphanedTrees) })
	group.Go(func() error { return c.drainDeletions(ctx) })
	group.Go(func() error { return c.watchRetirements(ctx) })
	return group.Wait()
}

// repeatPass runs pass until it fails or ctx ends.
func repeatPass(ctx context.Context, pass func(context.Context) error) error {
	for core.SleepUntilTick(ctx, pollInterval) == nil {
		if err := pass(ctx); err != nil {
			return err
		}
	}
	return ctx.Err()
}
