package meta

import (
	"context"

	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/meta/placement"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *server) newPlacement() *placement.Service {
	return placement.New(placement.Options{
		Endpoint: s.endpoint,
		View: func(read func(*namespace.View) error) error {
			return s.readLocal(func(view *namespace.View, _ uint64) error {
				view.StartPrefetch = s.state.prefetcher.startPrefetch
				return read(view)
			})
		},
		CheckLeader: func(ctx context.Context) error {
			if _, err := s.getLeaseTable(); err != nil {
				return err
			}
			return s.readAfterBarrier(ctx, func(*namespace.View, uint64) error { return nil })
		},
		Submit: func(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
			mutation.Origin = uint32(s.node.Site)
			return s.replicator.Submit(ctx, mutation)
		},
		CheckArchiveRemoved:     s.replicator.GetArchive().CheckRemoved,
		ReplaceArchive:          s.replicator.GetArchive().ReplaceCheckpoint,
		GetPeerStatus:           s.replicator.GetPeerStatus,
		GetPurgedPolicyRevision: func() uint64 { return s.getLeaseReport().purgedPolicyRevision },
		EraseDeletedData: func(ctx context.Context) error {
			if _, err := s.group.WaitForBarrier(ctx); err != nil {
				return err
			}
			return s.group.EraseDeletedData(ctx, namespace.GetFirstInlineKey())
		},
	})
}
