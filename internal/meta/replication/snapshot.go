package replication

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// firstSurveyTimeout is how long a snapshot waits for a site before it walks its tree, to see whether it needs that site.
const firstSurveyTimeout = 700 * time.Millisecond

// createSnapshot implements Submit for a CreateSnapshot. If this leader fails meanwhile, the directory's owner aborts the pending snapshot later.
func (r *Replicator) createSnapshot(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	deadline := time.Now().Add(limitTimeout(ctx, core.RemoteTimeout))
	begun, err := r.beginSnapshot(ctx, mutation, deadline, firstSurveyTimeout)
	if begun.Snapshot == nil {
		return nil, err
	}
	if err != nil && begun.MayConfirmMore {
		var repeated protocol.BegunSnapshot
		if repeated, err = r.beginSnapshot(ctx, mutation, deadline, core.RemoteTimeout); repeated.Snapshot != nil {
			begun = repeated
		}
	}
	if err != nil {
		ctx = context.WithoutCancel(ctx) // Until the abort, every site preserves all that it changes.
	}
	result, endErr := r.Submit(ctx, protocol.PlanSnapshotEnd(begun, err))
	if err := cmp.Or(err, endErr); err != nil {
		return nil, err
	}
	return result, nil
}

// beginSnapshot fails unless the snapshot may be completed.
func (r *Replicator) beginSnapshot(ctx context.Context, mutation *pb.Mutation, deadline time.Time, surveyTimeout time.Duration) (protocol.BegunSnapshot, error) {
	begun, err := callEngine(ctx, r, func(engine *protocol.Engine, done func(protocol.BegunSnapshot, error)) func() {
		return engine.BeginSnapshot(mutation, time.Until(deadline), surveyTimeout, done)
	})
	if err != nil {
		return begun, err
	}
	return begun, r.viewNamespace(func(view *namespace.View) error { return protocol.CheckSnapshotOwners(ctx, view, begun) })
}
