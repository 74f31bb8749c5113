package volume

import (
	"context"

	"github.com/tallowmere/shotfs/proto/pb"
)

// AcquireBandwidth implements pb.VolumeServer.
func (s *server) AcquireBandwidth(ctx context.Context, request *pb.AcquireBandwidthRequest) (*pb.AcquireBandwidthResponse, error) {
	return s.network.CallPacer(ctx, request)
}

// PrimeConnection implements pb.VolumeServer.
func (s *server) PrimeConnection(ctx context.Context, request *pb.Padding) (*pb.Padding, error) {
	return s.network.AnswerPriming(ctx, request)
}
