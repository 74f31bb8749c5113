package collector

import (
	"context"
	"log/slog"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// pendingSnapshotTimeout is how long a snapshot may be pending before its creator is assumed to have failed.
	pendingSnapshotTimeout = time.Minute
	// idleReviewInterval applies while no snapshot changes. An inode may still get this site as its owner.
	idleReviewInterval = 30 * time.Second
)

// newPreservedReviewer returns a pass that calls reviewPreserved if that may find work. A review skips every
// snapshot and all that other sites have yet to review, which is too much for each pass.
func (c *Collector) newPreservedReviewer() func(context.Context) error {
	var idleCounts namespace.SnapshotCounts
	var idleTime time.Time
	return func(ctx context.Context) error {
		counts, err := namespace.ReadView(c.options.View, (*namespace.View).CountSnapshots)
		if err != nil || counts == idleCounts && time.Since(idleTime) < idleReviewInterval {
			return err
		}
		hasSubmitted, err := c.reviewPreserved(ctx)
		if idleTime = (time.Time{}); !hasSubmitted {
			idleCounts, idleTime = counts, time.Now()
		}
		return err
	}
}

// reviewPreserved releases what was preserved for snapshots that are deleted, or that turned out not to show it.
func (c *Collector) reviewPreserved(ctx context.Context) (hasSubmitted bool, err error) {
	for cursor := []byte(nil); ; {
		var ids []*pb.PreservedId
		err := c.options.View(func(view *namespace.View) (err error) {
			ids, cursor, err = view.ListReviewable(c.site, cursor, expiryPageSize)
			return err
		})
		if err == nil && len(ids) > 0 {
			hasSubmitted = true
			_, err = c.options.Submit(ctx, &pb.Mutation{Operation: &pb.Mutation_ReviewPreserved{ReviewPreserved: &pb.ReviewPreserved{Ids: ids}}})
		}
		if err != nil || cursor == nil {
			return hasSubmitted, err
		}
		if err := core.Sleep(ctx, expiryPageInterval); err != nil {
			return hasSubmitted, err
		}
	}
}

// newSnapshotAborter returns a pass that aborts the abandoned snapshots of this site's directories.
// It measures how long each has been pending itself, because another site's clock may have set its creation time.
func (c *Collector) newSnapshotAborter() func(context.Context) error {
	firstSeenByID := map[uint64]time.Time{}
	return func(ctx context.Context) error {
		pending, err := namespace.ReadView(c.options.View, (*namespace.View).ListPendingSnapshots)
		previous := firstSeenByID
		firstSeenByID = map[uint64]time.Time{}
		for _, snapshot := range pending {
			firstSeenByID[snapshot.Id] = time.Now()
			if firstSeen, wasSeen := previous[snapshot.Id]; wasSeen {
				firstSeenByID[snapshot.Id] = firstSeen
			}
			if time.Since(firstSeenByID[snapshot.Id]) > pendingSnapshotTimeout && c.ownsInode(snapshot.Directory) {
				request := &pb.FinishSnapshot{Directory: snapshot.Directory, Id: snapshot.Id, Abort: true}
				c.submitSnapshotChange(ctx, &pb.Mutation{Operation: &pb.Mutation_FinishSnapshot{FinishSnapshot: request}})
			}
		}
		return err
	}
}

func (c *Collector) ownsInode(id uint64) bool {
	object, err := namespace.ReadView(c.options.View, func(view *namespace.View) (namespace.Object, error) { return view.GetObject(core.InodeID(id)) })
	return err == nil && object.Owner == c.site
}

// submitSnapshotChange reports success. It only logs a failure: that may be another site's, and a later pass repeats the change.
func (c *Collector) submitSnapshotChange(ctx context.Context, mutation *pb.Mutation) bool {
	_, err := c.options.Submit(ctx, mutation)
	if err != nil && ctx.Err() == nil {
		slog.Warn("a change to a snapshot failed and will be repeated", "mutation", mutation, "error", err)
	}
	return err == nil
}
