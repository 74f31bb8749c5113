// Package metaclient talks to the meta nodes of one site. It follows the leader,
// hedges past nodes that do not answer, batches reads behind one barrier, and
// keeps leases alive.
package metaclient

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/core/load"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Endpoint is the part of transport.Endpoint that a Client uses.
type Endpoint interface {
	Config() *config.Cluster
	Identity() transport.Identity
	GetConnection(node config.Node) (*grpc.ClientConn, error)
}

// Options configure a Client. The callbacks run one at a time, before the
// answers of the barrier that caused them are delivered, so they must neither
// block nor call the Client.
type Options struct {
	// WaitsForSaveTimeout extends DefaultTimeout to the configured save_timeout, so that
	// repeated elections or an overload cost an application time instead of an error.
	// A call that needs an unreachable site still fails within core.RemoteTimeout.
	WaitsForSaveTimeout bool
	// OnDirectoriesChanged receives the directories that were moved, removed or
	// changed in permissions since the previous barrier. With all, any may have.
	OnDirectoriesChanged func(directories []uint64, all bool)
	// OnSiteState receives each new revision of the site state.
	OnSiteState func(state *pb.SiteState)
	// GetPurgedRevision is instead called by lease renewals, with the revision of the
	// policy. It returns pb.RenewLeaseRequest.PurgedPolicyRevision. Nil means that nothing is cached.
	GetPurgedRevision func(policyRevision uint64) uint64
	// SummarizeFailedSaves is also called by lease renewals, and is optional.
	SummarizeFailedSaves func() *pb.FailedSaveSummary
}

// Client is safe for concurrent use. While idle it runs no goroutine of its own.
// A call whose context has no deadline fails after GetTimeout.
type Client struct {
	endpoint Endpoint
	site     core.SiteID
	options  Options

	leader, replica   preferredNode
	rankSeed          maphash.Seed
	prefersSecondNode atomic.Bool       // rankNodes swaps its first two nodes.
	wasLastReadSlow   atomic.Bool       // Each lease renewal clears it.
	hasReplicaChanged atomic.Bool       // idleStream may lead to a node other than replica.
	timeouts          core.TimeoutScale // Of hedges, pings and reads.
	siteState         atomic.Pointer[pb.SiteState]
	pings             singleflight.Group // By node name.

	leaderOutages, replicaOutages *core.OutageDetector // Nil without DetectOutages.

	// lifetime bounds the barrier streams.
	lifetime context.Context
	cancel   context.CancelFunc

	mutex         sync.Mutex
	pendingReads  []*pendingRead
	isDispatching bool
	idleStream    *readStream

	mutationCount, directoryChangeIndex atomic.Uint64
	loadTracker                         load.Tracker

	barrierIndex uint64 // Owned by the goroutine that set isDispatching.
}

// New returns a client of the given site. It connects on first use.
func New(endpoint Endpoint, site core.SiteID, options Options) *Client {
	lifetime, cancel := context.WithCancel(context.Background())
	return &Client{endpoint: endpoint, site: site, options: options, rankSeed: maphash.MakeSeed(), lifetime: lifetime, cancel: cancel}
}

// Close ends the barrier stream. The connections belong to the endpoint.
func (c *Client) Close() { c.cancel() }

// Config returns the current configuration of the cluster.
func (c *Client) Config() *config.Cluster { return c.endpoint.Config() }

// Site returns the site that c talks to.
func (c *Client) Site() core.SiteID { return c.site }

// Subtree returns the subtree of the client's certificate, or the empty string.
func (c *Client) Subtree() string { return c.endpoint.Identity().Subtree }

func (c *Client) getSiteName() string { return c.Config().GetLocationName(c.site.Location()) }

// Mutate submits mutation to the leader, unchanged on every retry: it must be
// idempotent or carry a request ID. Lease.Mutate assigns one.
func (c *Client) Mutate(ctx context.Context, mutation *pb.Mutation) (*pb.MutationResult, error) {
	return CallLeader(ctx, c, bindRequest(pb.MetaClient.Mutate, mutation))
}

// SyncTree returns once the site has every earlier change at, above and below inode. Of the
// changes that unreachableSite, unless empty, has made above inode, it may have only the durable ones.
func (c *Client) SyncTree(ctx context.Context, inode core.InodeID) (unreachableSite string, err error) {
	response, err := CallLeader(ctx, c, bindRequest(pb.MetaClient.Sync, &pb.SyncRequest{Inode: uint64(inode)}))
	return response.GetUnreachableSite(), err
}

// Sync is SyncTree for a caller that has no user to tell of an unreachable site.
func (c *Client) Sync(ctx context.Context, inode core.InodeID) error {
	_, err := c.SyncTree(ctx, inode)
	return err
}

// CheckChunks returns a chunk status for each of at most core.MaxListCount copies stored at location.
func (c *Client) CheckChunks(ctx context.Context, location core.Location, stamps []*pb.ChunkStamp) ([]pb.ChunkStatus, error) {
	request := &pb.CheckChunksRequest{Location: uint32(location), Chunks: stamps}
	response, err := CallReplica(ctx, c, bindRequest(pb.MetaClient.CheckChunks, request))
	return response.GetStatuses(), err
}

// GetLeaderStatus returns the status of the site's leader.
func (c *Client) GetLeaderStatus(ctx context.Context) (*pb.MetaStatus, error) {
	return CallLeader(ctx, c, requestLeaderStatus)
}

func requestLeaderStatus(ctx context.Context, connection *grpc.ClientConn) (*pb.MetaStatus, error) {
	status, err := pb.NewMetaClient(connection).GetStatus(ctx, &pb.MetaStatusRequest{})
	if err == nil && status.GetNode() != status.GetLeader() {
		return nil, &core.Error{Kind: core.KindNotLeader, Message: status.GetNode() + " is not the leader", Leader: status.GetLeader()}
	}
	return status, err
}

// bindRequest returns the Call that sends request to a unary method of the meta service.
func bindRequest[Request, Response any](
	method func(pb.MetaClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) Call[Response] {
	return func(ctx context.Context, connection *grpc.ClientConn) (Response, error) {
		return method(pb.NewMetaClient(connection), ctx, request)
	}
}
