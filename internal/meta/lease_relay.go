package meta

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/meta/namespace"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// relayInterval is the least time between two batches that are not full.
	relayInterval  = 50 * time.Millisecond
	renewalTimeout = time.Second
	// A request joins a batch only if it is smaller than maxRelayBatchSize. With a
	// renewal of maxPinCount pins, the batch is still below core.MaxMessageSize.
	maxRelayBatchSize = 4 << 20
	// maxConcurrentGrantCount bounds what one batch puts ahead of other mutations.
	maxConcurrentGrantCount = 64
)

// leaseRelay batches the lease requests that this replica's clients send to the leader. So the leader's
// load does not grow with clients that only read, and they never need a connection to it.
type leaseRelay struct {
	mutex    sync.Mutex
	unsent   *leaseBatch
	sendTime time.Time // Of the latest batch.
}

type leaseBatch struct {
	request  pb.RelayLeasesRequest
	size     int
	done     chan struct{} // Closed once response and err are set.
	response *pb.RelayLeasesResponse
	err      error
}

type relayFunc func(*pb.RelayLeasesRequest) (*pb.RelayLeasesResponse, error)

// relayRequest passes a batch with request to send, and returns the response with only the grants of request.
func (r *leaseRelay) relayRequest(request *pb.RelayLeasesRequest, send relayFunc) (*pb.RelayLeasesResponse, error) {
	batch, grantIndex := r.addRequest(request, send)
	<-batch.done
	if batch.err != nil {
		return nil, batch.err
	}
	grants := batch.response.GetGrants()[grantIndex:][:len(request.GetGrants())]
	return &pb.RelayLeasesResponse{Common: batch.response.GetCommon(), UnknownLeases: batch.response.GetUnknownLeases(), Grants: grants}, nil
}

func (r *leaseRelay) addRequest(request *pb.RelayLeasesRequest, send relayFunc) (batch *leaseBatch, grantIndex int) {
	size := proto.Size(request)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	batch = r.unsent
	if batch == nil || batch.size >= maxRelayBatchSize {
		created := &leaseBatch{done: make(chan struct{})}
		batch, r.unsent = created, created
		time.AfterFunc(time.Until(r.sendTime.Add(relayInterval)), func() {
			r.closeBatch(created)
			created.response, created.err = send(&created.request)
			close(created.done)
		})
	}
	grantIndex = len(batch.request.Grants)
	batch.request.Renewals = append(batch.request.Renewals, request.GetRenewals()...)
	batch.request.Grants = append(batch.request.Grants, request.GetGrants()...)
	batch.request.EndedLeases = append(batch.request.EndedLeases, request.GetEndedLeases()...)
	batch.size += size
	return batch, grantIndex
}

func (r *leaseRelay) closeBatch(batch *leaseBatch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sendTime = time.Now()
	if r.unsent == batch {
		r.unsent = nil
	}
}

func (s *server) sendToLeader(request *pb.RelayLeasesRequest) (*pb.RelayLeasesResponse, error) {
	timeout := barrierTimeout
	if len(request.GetRenewals()) > 0 {
		timeout = renewalTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	leader, err := s.endpoint.Config().FindNode(s.group.GetLeader())
	if err != nil || leader.Name == s.node.Name {
		return s.RelayLeases(ctx, request)
	}
	connection, err := s.endpoint.GetConnection(leader)
	if err != nil {
		return nil, err
	}
	return pb.NewMetaClient(connection).RelayLeases(ctx, request)
}

// RelayLeases trusts the replica to have checked each request against its client's certificate.
func (s *server) RelayLeases(ctx context.Context, request *pb.RelayLeasesRequest) (*pb.RelayLeasesResponse, error) {
	table, err := s.getLeaseTable()
	if err != nil {
		return nil, err
	}
	response := &pb.RelayLeasesResponse{Common: &pb.RenewLeaseResponse{
		PolicyRevision: s.placement.GetRevisionToPurge(s.state.siteState.Load().GetPolicy().GetRevision()),
		Leader:         s.node.Name, LiveFileCount: table.report.Load().liveFileCount,
	}}
	err = s.readLocal(func(view *namespace.View, index uint64) error {
		response.Common.Index = index
		for _, renewal := range request.GetRenewals() {
			if id := core.LeaseID(renewal.GetLease()); table.hasLease(id) || isLeaseActive(view, id) {
				table.recordRenewal(renewal)
			} else {
				response.UnknownLeases = append(response.UnknownLeases, renewal.GetLease())
			}
		}
		return nil
	})
	if err == nil {
		err = s.endLeases(ctx, request.GetEndedLeases())
	}
	if err == nil {
		response.Grants, err = s.grantLeases(ctx, request.GetGrants())
	}
	return response, err
}

func isLeaseActive(view *namespace.View, id core.LeaseID) bool {
	_, err := view.GetLease(id)
	return err == nil
}

func (s *server) grantLeases(ctx context.Context, grants []*pb.GrantLease) ([]*pb.MutationResult, error) {
	results := make([]*pb.MutationResult, len(grants))
	var submissions errgroup.Group
	submissions.SetLimit(maxConcurrentGrantCount)
	for index, grant := range grants {
		submissions.Go(func() (err error) {
			results[index], err = s.replicator.Submit(ctx, &pb.Mutation{Origin: uint32(s.node.Site), Operation: &pb.Mutation_GrantLease{GrantLease: grant}})
			return err
		})
	}
	return results, submissions.Wait()
}
