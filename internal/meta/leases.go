package meta

import (
	"cmp"
	"context"
	"log/slog"
	"slices"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// maxPinCount bounds the open versions of one client. It equals Linux's default fs.nr_open.
const maxPinCount = 1 << 20

func (s *server) RenewLease(ctx context.Context, request *pb.RenewLeaseRequest) (*pb.RenewLeaseResponse, error) {
	if len(request.GetPins()) > maxPinCount {
		return nil, core.Errorf(core.KindTooLarge, "renewal has %d pins, the limit is %d", len(request.GetPins()), maxPinCount)
	}
	checkLease := func(view *namespace.View, _ uint64) error {
		return authorizer{view: view, identity: transport.GetPeerIdentity(ctx)}.checkLease(core.LeaseID(request.GetLease()))
	}
	if err := s.checkState(ctx, checkLease); err != nil {
		return nil, err
	}
	if summary := request.GetFailedSaves(); summary != nil {
		request.FailedSaves = sanitizeFailedSaves(summary, transport.GetPeerIdentity(ctx).Name)
	}
	request.Load = sanitizeLoad(request.GetLoad())
	response, err := s.renewals.relayRequest(&pb.RelayLeasesRequest{Renewals: []*pb.RenewLeaseRequest{request}}, s.sendToLeader)
	if slices.Contains(response.GetUnknownLeases(), request.GetLease()) {
		// Only a barrier tells an ended lease from one that a deposed leader has not applied.
		return nil, cmp.Or(s.readAfterBarrier(ctx, checkLease), core.Errorf(core.KindUnavailable, "the leader does not know lease %#x", request.GetLease()))
	}
	return response.GetCommon(), err
}

// changeLease executes a GrantLease or an EndLease, on any replica.
func (s *server) changeLease(ctx context.Context, identity transport.Identity, mutation *pb.Mutation, operation operationInfo) (*pb.MutationResult, error) {
	// Without a barrier, another client's new lease would pass for an ended one.
	if err := s.readAfterBarrier(ctx, func(view *namespace.View, _ uint64) error {
		return authorizer{view: view, identity: identity}.checkMutation(mutation, operation)
	}); err != nil {
		return nil, err
	}
	request := &pb.RelayLeasesRequest{EndedLeases: mutation.GetEndLease().GetLeases()}
	for _, lease := range request.GetEndedLeases() {
		if core.LeaseID(lease).Site() != s.node.Site { // It would fail the whole batch.
			return nil, core.Errorf(core.KindInvalid, "lease %#x was not granted by site %s", lease, s.endpoint.Config().GetLocationName(s.node.Site.Location()))
		}
	}
	if grant := mutation.GetGrantLease(); grant != nil {
		request.Grants = []*pb.GrantLease{{ClientName: identity.Name, Nonce: grant.GetNonce()}}
	}
	response, err := s.leaseChanges.relayRequest(request, s.sendToLeader)
	if grants := response.GetGrants(); len(grants) > 0 {
		return grants[0], nil
	}
	return &pb.MutationResult{}, err
}

// sanitizeFailedSaves returns a copy of bounded size that names the verified certificate.
func sanitizeFailedSaves(summary *pb.FailedSaveSummary, certificate string) *pb.FailedSaveSummary {
	const maxTextSize = 1024
	truncateText := func(text []byte) []byte { return slices.Clone(text[:min(len(text), maxTextSize)]) }
	return &pb.FailedSaveSummary{
		Certificate: certificate, Host: truncateText(summary.GetHost()), Count: summary.GetCount(),
		LatestPath: truncateText(summary.GetLatestPath()), LatestError: truncateText(summary.GetLatestError()), LatestTime: summary.GetLatestTime(),
	}
}

// maintainLeases ends silent leases and publishes the lease report, for one term of leadership.
func (s *server) maintainLeases(ctx context.Context) {
	table := newLeaseTable()
	s.leases.Store(table)
	defer s.leases.Store(nil)
	defer activeLeaseCount.Set(0)
	core.RunPeriodically(ctx, leaseTickInterval, func() {
		report, err := s.buildLeaseReport(table)
		if err == nil {
			table.report.Store(report)
			activeLeaseCount.Set(float64(report.leaseCount))
		}
		if err == nil && len(report.expiredLeases) > 0 {
			slog.Info("ending expired leases", "count", len(report.expiredLeases))
			err = s.endLeases(ctx, report.expiredLeases)
		}
		if err != nil && ctx.Err() == nil && core.GetKind(err) != core.KindUnavailable {
			slog.Warn("lease maintenance failed", "error", err)
		}
	})
}

func (s *server) buildLeaseReport(table *leaseTable) (report *leaseReport, err error) {
	err = s.readLocal(func(view *namespace.View, index uint64) error {
		leases, err := view.ListLeases(s.node.Site)
		if err != nil {
			return err
		}
		vector, err := view.GetVector()
		if err != nil {
			return err
		}
		report = table.advanceClock(leases, position{index: index, vector: vector})
		// A version that is current now was not released within pinVector, so other sites need no report of it.
		report.pins = slices.DeleteFunc(report.pins, func(pin *pb.Pin) bool {
			inode, err := view.GetInode(core.InodeID(pin.GetInode()), false)
			return err == nil && inode.GetLinkCount() > 0 && inode.GetVersion().GetNumber() == pin.GetVersionNumber()
		})
		return nil
	})
	return report, err
}

func (s *server) endLeases(ctx context.Context, leases []uint64) error {
	for batch := range slices.Chunk(leases, core.MaxQueryCount) {
		mutation := &pb.Mutation{Origin: uint32(s.node.Site), Operation: &pb.Mutation_EndLease{EndLease: &pb.EndLease{Leases: batch}}}
		if _, err := s.replicator.Submit(ctx, mutation); err != nil {
			return err
		}
	}
	return nil
}

// getLeaseReport returns an empty report, which permits nothing, unless this node leads.
func (s *server) getLeaseReport() *leaseReport {
	if table := s.leases.Load(); table != nil {
		return table.report.Load()
	}
	return &leaseReport{}
}

func (s *server) getPinReport() (core.Vector, []*pb.Pin) {
	report := s.getLeaseReport()
	return report.pinVector, report.pins
}
