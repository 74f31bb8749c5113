// Package volumeclient saves and reads chunks through the volumes of one site.
// It selects the volume, fails over to the next one and verifies every byte read.
package volumeclient

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/fragmentstream"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/peers"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient/stripereader"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Client is safe for concurrent use. Its methods need no deadline to survive a
// silent node, and never fail with KindNotFound.
type Client struct {
	endpoint   *transport.Endpoint
	site       core.SiteID
	directory  *peers.Directory
	earlyBytes *semaphore.Weighted
	outages    *core.OutageDetector // Nil without DetectOutages.

	readStreams  *fragmentstream.ReadStreams
	stripeReader stripereader.Reader

	clusterVersion atomic.Uint32
	savingBytes    atomic.Int64 // Of the calls of Save in progress.

	heldGroups sync.Map // From a volume's name to the *core.GroupSet of its latest answer to a deletion.

	lagReportTime     core.Progress
	lagReportRequests singleflight.Group
}

// New returns a client of the volumes of site. It does no I/O.
func New(endpoint *transport.Endpoint, site core.SiteID) *Client {
	return &Client{
		endpoint: endpoint, site: site, directory: peers.NewDirectory(endpoint, site), earlyBytes: semaphore.NewWeighted(maxEarlyBytes),
		readStreams: fragmentstream.NewReadStreams(endpoint),
	}
}

// GetDirectory returns the client's view of the volumes of all sites.
func (c *Client) GetDirectory() *peers.Directory { return c.directory }

// Close releases the connections that the endpoint does not own.
func (c *Client) Close() {
	c.directory.Close()
	c.readStreams.Close()
}

// SetNodeStates supplies pb.SiteState.NodeStates, so that calls avoid draining and removed volumes.
func (c *Client) SetNodeStates(stateByNode map[string]pb.NodeState) {
	c.directory.SetNodeStates(stateByNode)
}

// callPrimary calls the first responsive volume in the rendezvous order of key.
// Any volume can serve any request, so only the failure of a volume itself is a
// reason to call the next. The own site may only be overloaded, so such failures are
// retried for save_timeout, and for at least core.RemoteTimeout.
func callPrimary[Result any](ctx context.Context, c *Client, key []byte, call func(context.Context, pb.VolumeClient) (Result, error)) (Result, error) {
	return callInOrder(ctx, c, c.newPrimaryOrder(key), call)
}

// callConnectedVolume is callInOrder that believes a prompt core.KindUnreachable only from every healthy volume.
// One volume may have lost its links, or may not yet have noticed that they are back.
func callConnectedVolume[Result any](ctx context.Context, c *Client, rankVolumes volumeOrder, call func(context.Context, pb.VolumeClient) (Result, error)) (Result, error) {
	const maxPromptDuration = time.Second // A later answer follows a real attempt.
	var outageErr error
	startTime := time.Now()
	for skippedCount := 0; ; skippedCount++ {
		result, err := callInOrder(ctx, c, func() []*peers.Peer {
			ranked := rankVolumes()
			firstIndex := min(skippedCount, len(ranked))
			return slices.Concat(ranked[firstIndex:], ranked[:firstIndex])
		}, call)
		if core.GetKind(err) != core.KindUnreachable {
			return result, err
		}
		outageErr = peers.SelectError(outageErr, err)
		if ranked := rankVolumes(); time.Since(startTime) > maxPromptDuration || skippedCount+1 >= len(ranked) || ranked[skippedCount+1].IsSuspected() {
			return result, outageErr
		}
	}
}

// volumeOrder returns the volumes to call, best first. Each retry evaluates it again.
type volumeOrder func() []*peers.Peer

func (c *Client) newPrimaryOrder(key []byte) volumeOrder {
	return func() []*peers.Peer { return c.directory.RankByHealth(c.site, key) }
}

// callInOrder is callPrimary for any order.
func callInOrder[Result any](ctx context.Context, c *Client, rankVolumes volumeOrder, call func(context.Context, pb.VolumeClient) (Result, error)) (Result, error) {
	return core.CallUnlessDown(ctx, c.outages, func(ctx context.Context) (Result, error) { return callWithFailover(ctx, c, rankVolumes, call) })
}

// answer is the outcome of a call that no other volume should repeat.
type answer[Result any] struct {
	result Result
	err    error
}

func callWithFailover[Result any](ctx context.Context, c *Client, rankVolumes volumeOrder, call func(context.Context, pb.VolumeClient) (Result, error)) (Result, error) {
	deadline := time.Now().Add(max(c.getSaveTimeout(), core.RemoteTimeout))
	final, err := peers.Retry(ctx, func(error) bool { return time.Now().Before(deadline) }, func() (answer[Result], error) {
		return peers.Hedge(ctx, peers.NewAttempts(rankVolumes(), func(ctx context.Context, peer *peers.Peer) (answer[Result], error) {
			result, err := call(ctx, peer.Control)
			if err != nil && (peers.IsTransient(err) || core.GetKind(err) == core.KindInternal) {
				return answer[Result]{}, err
			}
			return answer[Result]{result, err}, nil
		}))
	})
	if err != nil && ctx.Err() == nil {
		err = core.Errorf(core.KindUnavailable, "no volume of site %s can serve: %w", c.getSiteName(), err)
	}
	return final.result, peers.SelectError(err, final.err)
}

// callVolume calls one volume, and fails if that volume is down.
func callVolume[Result any](ctx context.Context, peer *peers.Peer, call func(context.Context, *peers.Peer) (Result, error)) (Result, error) {
	if peer.IsSuspected() {
		peer.StartProbe()
	}
	return peers.Hedge(ctx, peers.NewAttempts([]*peers.Peer{peer}, call))
}

// NodeStatus is the status of one volume, or the reason why it is unknown.
type NodeStatus struct {
	Node   string
	Status *pb.VolumeStatus
	Err    error
}

// statusTimeout keeps a silent volume from delaying statfs and status reports.
const statusTimeout = 1500 * time.Millisecond

// GetStatus returns the status of each volume that is not removed, in configuration order.
func (c *Client) GetStatus(ctx context.Context) []NodeStatus {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	volumes := c.directory.List(c.site)
	statuses := make([]NodeStatus, len(volumes))
	var calls sync.WaitGroup
	for index, peer := range volumes {
		calls.Go(func() {
			status, err := peer.Control.GetVolumeStatus(ctx, &pb.VolumeStatusRequest{WithLinks: true})
			statuses[index] = NodeStatus{Node: peer.Node.Name, Status: status, Err: err}
		})
	}
	calls.Wait()
	return statuses
}
