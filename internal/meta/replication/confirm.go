package replication

import (
	"context"

	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
)

// ConfirmState succeeds, on the leader, once this site has every record that any other site, or the bucket, had before the call.
func (r *Replicator) ConfirmState(ctx context.Context) error {
	if err := r.runOnEngine(ctx, (*protocol.Engine).ConfirmState); err != nil {
		return err
	}
	return r.archive.Confirm(ctx)
}

// RequestRecovery returns, on the leader, once the site has durably stopped serving in order to recover.
func (r *Replicator) RequestRecovery(ctx context.Context, reason string) error {
	return r.runOnEngine(ctx, func(engine *protocol.Engine, done func(error)) { engine.RequestRecovery(reason, done) })
}

// HasPeers reports whether this node leads, and there is another site to recover from.
func (r *Replicator) HasPeers() bool { return len(r.GetPeerStatus()) > 0 }

func (r *Replicator) runOnEngine(ctx context.Context, start func(engine *protocol.Engine, done func(error))) error {
	_, err := callEngine(ctx, r, func(engine *protocol.Engine, done func(struct{}, error)) func() {
		start(engine, func(err error) { done(struct{}{}, err) })
		return nil
	})
	return err
}
