package meta

import (
	"context"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

func (s *server) GetStatus(ctx context.Context, request *pb.MetaStatusRequest) (*pb.MetaStatus, error) {
	siteState, err := s.excerpts.adaptSiteState(ctx, s.state.siteState.Load())
	if err != nil {
		return nil, err
	}
	groupStatus := s.group.GetStatus()
	status := &pb.MetaStatus{
		Node:         s.node.Name,
		Leader:       groupStatus.Leader,
		Voter:        groupStatus.Voter,
		AppliedIndex: groupStatus.AppliedIndex,
		DiskBytes:    groupStatus.DiskBytes,
		DiskFull:     groupStatus.IsDiskFull,
		Archive:      s.replicator.GetArchive().GetStatus(),
		Peers:        s.replicator.GetPeerStatus(),
		SiteState:    siteState,
		Stamps:       s.stamps.GetStatus(),
		LeaseCount:   uint32(s.getLeaseReport().leaseCount),
	}
	if transport.GetPeerIdentity(ctx).Role == config.RoleAdmin { // Their paths may be outside a mount's subtree.
		status.FailedSaves = s.getLeaseReport().failedSaves
		status.BacklogProblem = []byte(s.backlog.GetProblem())
	}
	err = s.group.View(func(reader pebble.Reader, _ uint64) error {
		view := namespace.NewView(reader)
		namespaceStatus, err := view.GetStatus()
		status.AppliedVector, status.StableVector = namespaceStatus.Vector, namespaceStatus.StableVector
		status.Recovering, status.Offline, status.StreamIds = namespaceStatus.Recovering, namespaceStatus.Offline, namespaceStatus.StreamIDs
		if refusal := errors.Join(s.replicator.CheckServing(view), s.stamps.CheckServing()); refusal != nil {
			status.ServingRefusal = strings.ReplaceAll(errors.Join(refusal, s.replicator.GetRecoveryFailure()).Error(), "\n", "; ")
			status.HasLossConsent = s.replicator.HasLossConsent()
		}
		status.Ready = groupStatus.Ready && status.ServingRefusal == ""
		if status.Ready && transport.GetPeerIdentity(ctx).Role == config.RoleAdmin {
			s.addUsageStatus(view, request, status)
		}
		return err
	})
	return status, err
}
