package metaclient

import (
	"context"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// mutationSender tracks whether any of the sends that failover makes of one mutation may have had an effect.
type mutationSender struct {
	mutation  *pb.Mutation
	sends     sync.RWMutex // Each running send holds a read lock.
	isInDoubt atomic.Bool
}

func (s *mutationSender) sendMutation(ctx context.Context, connection *grpc.ClientConn) (*pb.MutationResult, error) {
	s.sends.RLock()
	defer s.sends.RUnlock()
	var receiver peer.Peer // gRPC sets it only for a call that got a connection.
	result, err := pb.NewMetaClient(connection).Mutate(ctx, s.mutation, grpc.Peer(&receiver))
	// core.KindLeaseEnded alone proves nothing: the leader may have forwarded the mutation twice.
	if receiver.Addr != nil && !core.EncodeError(err).GetNotExecuted() {
		s.isInDoubt.Store(true)
	}
	return result, err
}

// mayHaveTakenEffect waits for the running sends, which failover must have canceled.
func (s *mutationSender) mayHaveTakenEffect() bool {
	s.sends.Lock()
	defer s.sends.Unlock()
	return s.isInDoubt.Load()
}
