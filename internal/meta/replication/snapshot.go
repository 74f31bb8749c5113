package replication

import (
	"cmp"
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// createSnapshot implements Submit for a CreateSnapshot. If this leader fails meanwhile, the directory's owner aborts the pending snapshot later.
func (r *Replicator) createSnapshot(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	timeout := limitTimeout(ctx, core.RemoteTimeout)
	begun, err := callEngine(ctx, r, func(engine *protocol.Engine, done func(protocol.BegunSnapshot, error)) func() {
		return engine.BeginSnapshot(mutation, timeout, done)
	})
	if begun.Snapshot == nil {
		return nil, err
	}
	if err == nil {
		err = r.viewNamespace(func(view *namespace.View) error { return protocol.CheckSnapshotOwners(ctx, view, begun) })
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
