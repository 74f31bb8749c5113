package replication

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/proto/pb"
)

const leaderPollInterval = 500 * time.Millisecond

type polledStatus struct {
	peers    []*pb.PeerStatus
	pollTime time.Time
}

// getPreviousPeers returns nil if no poll has succeeded.
func (r *Replicator) getPreviousPeers() (peers []*pb.PeerStatus, age time.Duration) {
	if status := r.leaderStatus.Load(); status != nil {
		return status.peers, time.Since(status.pollTime)
	}
	return nil, 0
}

// pollLeader keeps the leader's view of the other sites, and its consent to lose records, for the case that this voter succeeds it.
func (r *Replicator) pollLeader(ctx context.Context) {
	if !r.options.Group.GetStatus().Voter {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, leaderPollInterval)
	defer cancel()
	status, err := r.GetLeaderStatus(ctx)
	if err != nil {
		return
	}
	if len(status.GetPeers()) > 0 {
		r.leaderStatus.Store(&polledStatus{status.GetPeers(), time.Now()})
	}
	if status.GetHasLossConsent() && !r.HasLossConsent() {
		r.consent.grant()()
	}
}

// GetLeaderStatus returns the status of the node that this one takes for the leader.
func (r *Replicator) GetLeaderStatus(ctx context.Context) (*pb.MetaStatus, error) {
	connection, err := r.getLeaderConnection()
	if err != nil {
		return nil, err
	}
	return pb.NewMetaClient(connection).GetStatus(ctx, &pb.MetaStatusRequest{})
}

func (r *Replicator) getLeaderConnection() (*grpc.ClientConn, error) {
	leader, err := r.options.Endpoint.Config().FindNode(r.options.Group.GetLeader())
	if err != nil {
		return nil, err
	}
	return r.options.Endpoint.GetConnection(leader)
}
