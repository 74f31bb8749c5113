package replication

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/proto/pb"
)

// changeSeal implements Submit for a ChangeSeal.
func (r *Replicator) changeSeal(ctx context.Context, mutation *pb.Mutation) (result *pb.MutationResult, err error) {
	timeout := limitTimeout(ctx, core.RemoteTimeout)
	inspect := func(directory core.InodeID, sites core.LocationSet, setResult func(namespace.TreeInspection, error)) func() bool {
		finished := make(chan func(), 1)
		go func() {
			inspection, err := namespace.ReadView(r.viewNamespace, func(view *namespace.View) (namespace.TreeInspection, error) {
				return view.InspectTree(ctx, directory, sites)
			})
			finished <- func() { setResult(inspection, err) }
		}()
		isSet := false
		return func() bool {
			if !isSet && len(finished) > 0 {
				(<-finished)()
				isSet = true
			}
			return isSet
		}
	}
	err = r.archive.MakeDurable(ctx, timeout, true, func() (err error) {
		result, err = callEngine(ctx, r, func(engine *protocol.Engine, done func(*pb.MutationResult, error)) func() {
			engine.ChangeSeal(mutation, timeout, inspect, done)
			return nil // A canceled request could not undo its first step.
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return result, nil
}
