package replication

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/replication/protocol"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

var errRestorePending = core.Errorf(core.KindUnavailable, "this site was restored from a backup and has not begun to recover")

type peerService struct {
	pb.UnimplementedPeerServer

	replicator *Replicator
	exporter   *stateExporter
}

func (s peerService) Deliver(stream pb.Peer_DeliverServer) error {
	sender := transport.GetPeerIdentity(stream.Context()).Site
	for {
		envelope, err := stream.Recv()
		if err != nil {
			return err
		}
		if current := s.replicator.runner.Load(); current != nil {
			current.deliverEnvelope(sender, envelope)
		}
	}
}

func (s peerService) checkOwnSite(ctx context.Context) error {
	if caller := transport.GetPeerIdentity(ctx); caller.Site != s.replicator.site {
		return core.Errorf(core.KindPermission, "node %s belongs to another site", caller.Name)
	}
	return nil
}

func (s peerService) BeginRecovery(ctx context.Context, _ *pb.BeginRecoveryRequest) (*pb.BeginRecoveryResponse, error) {
	if err := s.checkOwnSite(ctx); err != nil {
		return nil, err
	}
	finishGrant := s.replicator.consent.grant()
	defer finishGrant()
	return callEngine(ctx, s.replicator, func(engine *protocol.Engine, done func(*pb.BeginRecoveryResponse, error)) func() {
		engine.BeginRecovery(func(err error) { done(&pb.BeginRecoveryResponse{}, err) })
		return nil
	})
}

// announceRestore moves Options.Restored into the replicated state, where every replica sees it.
func (r *Replicator) announceRestore(ctx context.Context) {
	for r.restorePending.Load() && core.Sleep(ctx, retryInterval) == nil {
		r.restorePending.Store(r.requestRecovery(ctx) != nil)
	}
}

func (r *Replicator) requestRecovery(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, core.RemoteTimeout)
	defer cancel()
	connection, err := r.getLeaderConnection()
	if err != nil {
		return err
	}
	if _, err := pb.NewPeerClient(connection).BeginRecovery(ctx, &pb.BeginRecoveryRequest{}); err != nil {
		return err
	}
	_, err = r.options.Group.WaitForBarrier(ctx)
	return err
}
