package fanout

import (
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	idleTimeout = 10 * time.Second
	// Beyond maxConnectionCount, a connection is closed as soon as it is idle.
	maxConnectionCount = 128
	maxResponseSize    = volumeclient.PieceSize + core.BlockSize
)

type peerKey struct{ address, serverName string }

type peerConnection struct {
	*grpc.ClientConn
	readCount int
	idleTimer *time.Timer
}

// connectionPool shares one connection to each peer between reads, and closes idle ones.
type connectionPool struct {
	endpoint *transport.Endpoint

	mutex            sync.Mutex
	connectionByPeer map[peerKey]*peerConnection
	activePeerCount  int // Connections with a read in progress.
}

func newConnectionPool(endpoint *transport.Endpoint) *connectionPool {
	return &connectionPool{endpoint: endpoint, connectionByPeer: map[peerKey]*peerConnection{}}
}

// acquireClient returns a client that sends nothing until the peer has presented
// the certificate that referral names. The caller calls release when its read ends.
func (p *connectionPool) acquireClient(referral *pb.Referral) (client pb.FanoutClient, release func(), err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	key := peerKey{referral.GetAddress(), referral.GetServerName()}
	connection := p.connectionByPeer[key]
	if connection == nil {
		connection = &peerConnection{}
		node := config.Node{Site: p.endpoint.Identity().Site, Name: key.serverName, Address: key.address}
		connection.ClientConn, err = p.endpoint.Connect(node, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseSize)))
		if err != nil {
			return nil, nil, err
		}
		connection.idleTimer = time.AfterFunc(idleTimeout, func() { p.closeIfIdle(key) })
		p.connectionByPeer[key] = connection
	}
	connection.readCount++
	if connection.readCount == 1 {
		p.activePeerCount++
	}
	return pb.NewFanoutClient(connection), func() { p.releaseConnection(connection) }, nil
}

func (p *connectionPool) releaseConnection(connection *peerConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connection.readCount--
	if connection.readCount == 0 {
		p.activePeerCount--
	}
	if len(p.connectionByPeer) > maxConnectionCount {
		connection.idleTimer.Reset(0)
	} else {
		connection.idleTimer.Reset(idleTimeout)
	}
}

func (p *connectionPool) countActivePeers() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.activePeerCount
}

func (p *connectionPool) closeIfIdle(key peerKey) {
	p.mutex.Lock()
	connection := p.connectionByPeer[key]
	isIdle := connection != nil && connection.readCount == 0
	if isIdle {
		delete(p.connectionByPeer, key)
	}
	p.mutex.Unlock()
	if isIdle {
		_ = connection.Close() // It fails only if it is already closed.
	}
}

func (p *connectionPool) closeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connectionByPeer {
		connection.idleTimer.Reset(0)
	}
}
