package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

// FuzzEnvelope checks that a malformed message neither stops a leader nor corrupts its state.
func FuzzEnvelope(f *testing.F) {
	newRequest := func(request *pb.PeerRequest) *pb.Envelope {
		request.ExpiryUptime = int64(5 * time.Second)
		return &pb.Envelope{Body: &pb.Envelope_Request{Request: request}}
	}
	invalidHead := &pb.StreamHead{Site: math.MaxUint32, Position: math.MaxUint64}
	for _, envelope := range []*pb.Envelope{
		{Source: math.MaxUint32, Destination: math.MaxUint32},
		{Body: &pb.Envelope_Heartbeat{Heartbeat: &pb.SiteHeartbeat{Uptime: math.MaxInt64, Heads: []*pb.StreamHead{invalidHead}, FencedSites: 1<<63 | 1}}},
		{Body: &pb.Envelope_Segment{Segment: &pb.StreamSegment{Records: []*pb.Record{{Site: 99}, {Site: 2, Position: 1, Dependencies: make([]uint64, 99)}}}}},
		{Body: &pb.Envelope_Acknowledgement{Acknowledgement: invalidHead}},
		{Body: &pb.Envelope_StabilityReport{StabilityReport: &pb.StabilityReport{PinVector: make([]uint64, 99)}}},
		newRequest(&pb.PeerRequest{}),
		newRequest(&pb.PeerRequest{Body: &pb.PeerRequest_Mutation{Mutation: newRename(nil, nil)}}),
		newRequest(&pb.PeerRequest{Body: &pb.PeerRequest_BorrowInode{BorrowInode: 99}}),
		newRequest(&pb.PeerRequest{Body: &pb.PeerRequest_FetchAfter{FetchAfter: invalidHead}}),
		newRequest(&pb.PeerRequest{Body: &pb.PeerRequest_ExportId{ExportId: math.MaxUint32}}),
	} {
		encoded, err := proto.Marshal(envelope)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		s := newSimulation(1, 2, newLogger(t))
		defer s.close()
		s.runFor(500 * time.Millisecond)
		receiver, sender := s.sites[0], s.sites[1]
		envelope := &pb.Envelope{Source: uint32(sender.id), Destination: uint32(receiver.id), Incarnation: sender.leader.engine.Incarnation}
		if (proto.UnmarshalOptions{Merge: true}).Unmarshal(encoded, envelope) != nil {
			return
		}
		if request := envelope.GetRequest(); request != nil {
			request.DestinationIncarnation = receiver.leader.engine.Incarnation
		}
		s.deliverMessage(link{sender.id, receiver.id}, "", envelope)
		s.runFor(time.Second)
		receiver.checkState()
		require.NoError(t, s.violation)
	})
}
