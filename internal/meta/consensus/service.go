package consensus

import (
	"context"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ServiceName is the gRPC service that Register adds. Only meta nodes of the same site may call it.
const ServiceName = "shotfs.v1.Raft"

// Register adds the service named ServiceName to server.
func (g *Group) Register(server grpc.ServiceRegistrar) {
	pb.RegisterRaftServer(server, &service{group: g})
}

// service implements pb.RaftServer.
type service struct {
	pb.UnimplementedRaftServer
	group *Group
}

func (s *service) Send(stream pb.Raft_SendServer) error {
	receiveError := make(chan error, 1)
	go func() { receiveError <- s.receiveEnvelopes(stream) }()
	for {
		health := &pb.RaftHealth{
			DiskHealthy: s.group.disk.isHealthy(), WriteLatencyNanoseconds: s.group.disk.writeLatency.median.Load(), TickPercent: s.group.tickMeter.reportedPercent.Load(),
		}
		if err := stream.Send(health); err != nil {
			return err
		}
		select {
		case <-time.After(core.GetTickDelay(healthInterval)):
		case err := <-receiveError:
			return err
		case <-s.group.lifetime.Done():
			return errStopped
		}
	}
}

func (s *service) receiveEnvelopes(stream pb.Raft_SendServer) error {
	var senderID uint64
	defer s.group.updateReplica(func(r *replica) { r.handleDisconnection(senderID) })
	for {
		envelope, err := stream.Recv()
		if err != nil {
			return err
		}
		message := &raftpb.Message{}
		if err := proto.Unmarshal(envelope.GetMessage(), message); err != nil {
			return core.Errorf(core.KindInvalid, "decode a Raft message from node %s: %w", envelope.GetSender(), err)
		}
		senderID = envelope.GetFromId()
		s.group.updateReplica(func(r *replica) { r.receiveEnvelope(envelope, message) })
	}
}

func (s *service) GetReport(context.Context, *pb.RaftEmpty) (*pb.RaftReport, error) {
	return s.group.getReport()
}

func (s *service) Join(_ context.Context, report *pb.RaftReport) (*pb.RaftJoinResponse, error) {
	return s.group.acceptJoinRequest(report)
}

func (s *service) Fence(_ context.Context, request *pb.RaftFenceRequest) (*pb.RaftReport, error) {
	return s.group.fenceReplica(request.GetTerm())
}

func (s *service) Resume(_ context.Context, membership *pb.RaftMembership) (*pb.RaftEmpty, error) {
	return &pb.RaftEmpty{}, s.group.resumeReplica(membership, false)
}

func (s *service) GetCheckpoint(context.Context, *pb.RaftEmpty) (*pb.RaftCheckpoint, error) {
	return s.group.exportCheckpoint()
}

func (s *service) ReadCheckpointFile(request *pb.RaftFileRequest, stream pb.Raft_ReadCheckpointFileServer) error {
	return s.group.sendCheckpointFile(request, stream)
}
