package peers

import (
	"cmp"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// Pool spreads transfers to one volume over several TCP connections, because the
// kernel's send buffer limits each to a few megabytes per round trip. Without a
// ready connection of its own it uses the control connection.
type Pool struct {
	endpoint *transport.Endpoint
	node     config.Node
	fallback pb.VolumeClient

	mutex       sync.Mutex
	connections []*pooledConnection
}

type pooledConnection struct {
	*grpc.ClientConn
	bytesInFlight int
}

// Warm grows the pool to connectionCount and connects the idle connections, so
// that no transfer waits for a handshake.
func (p *Pool) Warm(connectionCount int) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(p.connections) < connectionCount {
		connection, err := p.endpoint.Connect(p.node)
		if err != nil {
			return err
		}
		p.connections = append(p.connections, &pooledConnection{ClientConn: connection})
	}
	for _, connection := range p.connections {
		connection.Connect()
	}
	return nil
}

// Acquire returns the least loaded connection for a transfer of byteCount bytes.
// The caller calls release when the transfer ends.
func (p *Pool) Acquire(byteCount int) (client pb.VolumeClient, release func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	ready := slices.DeleteFunc(slices.Clone(p.connections), func(connection *pooledConnection) bool {
		return connection.GetState() != connectivity.Ready
	})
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

func (p *Pool) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections {
		_ = connection.Close() // It fails only if it is already closed.
	}
}
