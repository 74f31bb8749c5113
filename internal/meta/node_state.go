package meta

import (
	"context"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// setNodeState is executeMutation for a SetNodeState. The caller's checks hold only for the node states that it read.
func (s *server) setNodeState(ctx context.Context, identity transport.Identity, mutation *pb.Mutation, operation operationInfo) (*pb.MutationResult, error) {
	s.nodeStateMutex.Lock()
	defer s.nodeStateMutex.Unlock()
	request := mutation.GetSetNodeState()
	if err := s.readAfterBarrier(ctx, func(view *namespace.View, _ uint64) error {
		revision, err := view.GetSiteStateRevision()
		if err == nil && request.CheckedRevision != 0 && request.CheckedRevision != revision {
			return core.Errorf(core.KindConflict, "the settings have revision %d, but the change of node %q was checked at %d", revision, request.Node, request.CheckedRevision)
		}
		return err
	}); err != nil {
		return nil, markNotExecuted(err)
	}
	request.CheckedRevision = 0
	return s.executeMutation(ctx, identity, mutation, operation)
}
