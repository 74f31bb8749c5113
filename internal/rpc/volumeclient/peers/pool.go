package peers

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/pacer"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// ConnectionWindow is what one TCP connection is assumed to carry per round trip.
// Linux's default send buffer allows about 2.7 MB.
const ConnectionWindow = 2 << 20

// MinPoolSize is the number of connections with which a pool starts.
const MinPoolSize = 2

// A pool admits at least one in backlogDivisor of its unfinished bytes. BBR delays a piece
// by pacing it, so the connections' windows alone do not fill a link of 1 Gbit/s.
const backlogDivisor = 4

// Pool spreads transfers to one volume over several TCP connections, because the
// kernel's send buffer limits each to a few megabytes per round trip. Without a
// ready connection of its own it uses the control connection.
type Pool struct {
	endpoint  *transport.Endpoint
	node      config.Node
	fallback  pb.VolumeClient
	backlog   atomic.Int64  // The bytes of the transfers that AcquireInOrder has queued or admitted.
	queueHead *pacer.Budget // Held by the transfer that is admitted next.

	mutex       sync.Mutex
	connections []*pooledConnection
	window      *semaphore.Weighted // One ConnectionWindow for each of connections. Nil without any.
	isPriming   bool
	shows       map[core.Show]*showBacklog // Those with a transfer in backlog.
}

type showBacklog struct {
	transferCount int
	reservedBytes int64 // Of the transfers that were admitted beside the window.
}

type pooledConnection struct {
	*grpc.ClientConn
	bytesInFlight int
	isPrimed      bool // Since the connection was last seen down.
}

func newPool(endpoint *transport.Endpoint, node config.Node, fallback pb.VolumeClient) *Pool {
	return &Pool{endpoint: endpoint, node: node, fallback: fallback, queueHead: pacer.NewBudget(1), shows: map[core.Show]*showBacklog{}}
}

// Warm grows the pool towards connectionCount and connects the idle connections, so that no transfer waits
// for a handshake. The pool grows only by as many connections as are ready, so slow handshakes do not pile up.
func (p *Pool) Warm(connectionCount int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connectionCount = min(connectionCount, max(2*len(p.listReadyConnections()), MinPoolSize))
	for len(p.connections) < connectionCount {
		connection, err := p.endpoint.Connect(p.node)
		if err != nil {
			return err
		}
		p.connections = append(p.connections, &pooledConnection{ClientConn: connection})
		p.window = semaphore.NewWeighted(int64(len(p.connections)) * ConnectionWindow)
	}
	for _, connection := range p.connections {
		connection.Connect()
	}
	return nil
}

// listReadyConnections requires mutex.
func (p *Pool) listReadyConnections() []*pooledConnection {
	return slices.DeleteFunc(slices.Clone(p.connections), func(connection *pooledConnection) bool {
		return connection.GetState() != connectivity.Ready
	})
}

// StartPriming calls prime, in the background, with a connection that is new or whose priming
// failed. One call runs at a time, and transfers meanwhile prefer the other connections.
func (p *Pool) StartPriming(prime func(pb.VolumeClient) error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		if connection.GetState() != connectivity.Ready {
			connection.isPrimed = false
		} else if !connection.isPrimed && !p.isPriming {
			p.isPriming = true
			connection.bytesInFlight += ConnectionWindow
			go p.runPriming(connection, prime)
		}
	}
}

func (p *Pool) runPriming(connection *pooledConnection, prime func(pb.VolumeClient) error) {
	err := prime(pb.NewVolumeClient(connection))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isPriming, connection.isPrimed = false, err == nil
	connection.bytesInFlight -= ConnectionWindow
}

// Acquire returns the least loaded connection for a transfer of byteCount bytes.
// The caller calls release when the transfer ends.
func (p *Pool) Acquire(byteCount int) (client pb.VolumeClient, release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ready := p.listReadyConnections()
	if len(ready) == 0 {
		return p.fallback, func() {}
	}
	selected := slices.MinFunc(ready, func(a, b *pooledConnection) int { return cmp.Compare(a.bytesInFlight, b.bytesInFlight) })
	selected.bytesInFlight += byteCount
	return pb.NewVolumeClient(selected), func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		selected.bytesInFlight -= byteCount
	}
}

// AcquireInOrder is Acquire that first waits, in arrival order within the show of chunkID, until the transfers that it has admitted
// fit in the connections' windows. Choosing that late gives a slow connection fewer transfers, instead
// of an equal share of a long queue. byteCount must not exceed ConnectionWindow.
//
// getMeanBacklog returns the mean of the unfinished bytes of the pools that share the link. A pool with
// more admits more in proportion. It would otherwise finish a shot alone, below the link's rate.
func (p *Pool) AcquireInOrder(ctx context.Context, chunkID core.ChunkID, byteCount int, getMeanBacklog func() int64) (client pb.VolumeClient, release func(), err error) {
	p.backlog.Add(int64(byteCount))
	isReserved, leaveShow := p.enterShow(chunkID.GetShow(), int64(byteCount))
	releaseWindow := func() {}
	if !isReserved {
		releaseWindow, err = p.acquireWindow(ctx, chunkID, int64(byteCount), getMeanBacklog)
	}
	if err != nil {
		p.backlog.Add(-int64(byteCount))
		leaveShow()
		return nil, nil, err
	}
	client, releaseConnection := p.Acquire(byteCount)
	return client, func() {
		releaseConnection()
		p.backlog.Add(-int64(byteCount))
		releaseWindow()
		leaveShow()
	}, nil
}

// enterShow counts a transfer until leave is called. While several shows have some, they split a second window
// equally. The first alone would fill with the transfers of a burst, which wait longest at the sender's pacer.
func (p *Pool) enterShow(show core.Show, byteCount int64) (isReserved bool, leave func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	backlog := p.shows[show]
	if backlog == nil {
		backlog = &showBacklog{}
		p.shows[show] = backlog
	}
	if isReserved = len(p.shows) > 1 && backlog.reservedBytes < int64(len(p.connections)*ConnectionWindow/len(p.shows)); !isReserved {
		byteCount = 0
	}
	backlog.transferCount++
	backlog.reservedBytes += byteCount
	return isReserved, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		backlog.reservedBytes -= byteCount
		if backlog.transferCount--; backlog.transferCount == 0 {
			delete(p.shows, show)
		}
	}
}

func (p *Pool) acquireWindow(ctx context.Context, chunkID core.ChunkID, byteCount int64, getMeanBacklog func() int64) (release func(), err error) {
	p.mutex.Lock()
	window, windowSize := p.window, int64(len(p.connections))*ConnectionWindow
	p.mutex.Unlock()
	if window == nil {
		return func() {}, nil
	}
	if err := p.queueHead.AcquireForChunk(ctx, pb.TrafficClass_TRAFFIC_CLASS_DEMAND, chunkID, 1); err != nil {
		return nil, err
	}
	defer p.queueHead.Release(1)
	cost := min(byteCount, byteCount*min(getMeanBacklog(), backlogDivisor*windowSize)/max(p.backlog.Load(), 1))
	return func() { window.Release(cost) }, window.Acquire(ctx, cost)
}

func (p *Pool) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		_ = connection.Close() // It fails only if it is already closed.
	}
}
