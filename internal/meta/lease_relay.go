package meta

import (
	"context"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	relayDelay   = 50 * time.Millisecond
	relayTimeout = time.Second
	// A renewal joins a batch only if it is smaller than maxRelayBatchSize. With a
	// renewal of maxPinCount pins, the batch is still below core.MaxMessageSize.
	maxRelayBatchSize = 4 << 20
)

// renewalRelay batches the renewals that this replica's clients send to the leader. So the
// leader's load does not grow with idle clients, and they need no connection to a new leader.
type renewalRelay struct {
	mutex  sync.Mutex
	unsent *renewalBatch
}

type renewalBatch struct {
	request  pb.RelayRenewalsRequest
	size     int
	done     chan struct{} // Closed once response and err are set.
	response *pb.RelayRenewalsResponse
	err      error
}

// addRenewal returns the batch that has renewal. A new batch is passed to send after relayDelay.
func (r *renewalRelay) addRenewal(renewal *pb.RenewLeaseRequest, send func(*pb.RelayRenewalsRequest) (*pb.RelayRenewalsResponse, error)) *renewalBatch {
	size := proto.Size(renewal)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch := r.unsent
	if batch == nil || batch.size >= maxRelayBatchSize {
		batch = &renewalBatch{done: make(chan struct{})}
		r.unsent = batch
		time.AfterFunc(relayDelay, func() {
			r.closeBatch(batch)
			batch.response, batch.err = send(&batch.request)
			close(batch.done)
		})
	}
	batch.request.Renewals = append(batch.request.Renewals, renewal)
	batch.size += size
	return batch
}

func (r *renewalRelay) closeBatch(batch *renewalBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unsent == batch {
		r.unsent = nil
	}
}

func (s *server) sendRenewals(request *pb.RelayRenewalsRequest) (*pb.RelayRenewalsResponse, error) {
	ctx, cancel := context.WithTimeout(context.Background(), relayTimeout)
	defer cancel()
	leader, err := s.endpoint.Config().FindNode(s.group.GetLeader())
	if err != nil || leader.Name == s.node.Name {
		return s.RelayRenewals(ctx, request)
	}
	connection, err := s.endpoint.GetConnection(leader)
	if err != nil {
		return nil, err
	}
	return pb.NewMetaClient(connection).RelayRenewals(ctx, request)
}

// RelayRenewals trusts the replica to have checked that each lease belongs to its client.
func (s *server) RelayRenewals(_ context.Context, request *pb.RelayRenewalsRequest) (*pb.RelayRenewalsResponse, error) {
	table, err := s.getLeaseTable()
	if err != nil {
		return nil, err
	}
	response := &pb.RelayRenewalsResponse{Common: &pb.RenewLeaseResponse{
		PolicyRevision: s.state.siteState.Load().GetPolicy().GetRevision(), Leader: s.node.Name,
	}}
	err = s.readLocal(func(view *namespace.View, index uint64) error {
		response.Common.Index = index
		for _, renewal := range request.GetRenewals() {
			if _, err := view.GetLease(core.LeaseID(renewal.GetLease())); err == nil {
				table.recordRenewal(renewal)
			} else {
				response.UnknownLeases = append(response.UnknownLeases, renewal.GetLease())
			}
		}
		return nil
	})
	return response, err
}
