package consensus

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	streamQueueLength = 2048
	reconnectDelay    = 50 * time.Millisecond
	healthInterval    = 250 * time.Millisecond
	// healthTimeout replaces a silent connection, which TCP's backoff could keep
	// stalled long after a partition has healed.
	healthTimeout = 2 * time.Second
)

// streamKey identifies a stream. Entries have their own connection to each peer,
// so that heartbeats and barriers never wait behind them.
type streamKey struct {
	name           string
	carriesEntries bool
}

type outgoingMessage struct {
	envelope *pb.RaftEnvelope
	message  *raftpb.Message // If set, it becomes the envelope's payload.
}

type peerStream struct {
	queue   chan outgoingMessage
	healthy atomic.Bool
}

// peerSet holds the connections to the other members, each opened on first use.
type peerSet struct {
	lifetime context.Context
	connect  func(name string) (*grpc.ClientConn, error)
	logger   *slog.Logger

	mutex   sync.Mutex
	streams map[streamKey]*peerStream
	// idleConnections serve unary calls. It is nil after closeConnections.
	idleConnections map[string]*grpc.ClientConn
}

// sendEnvelope never blocks. It drops the envelope if the peer is unknown, unreachable or slow.
func (p *peerSet) sendEnvelope(name string, envelope *pb.RaftEnvelope, message *raftpb.Message) {
	if name == "" {
		return
	}
	select {
	case p.getStream(streamKey{name, message.GetType() == raftpb.MsgApp}).queue <- outgoingMessage{envelope, message}:
	default:
	}
}

// isHealthy reports whether the peer is connected and reports a healthy disk.
func (p *peerSet) isHealthy(name string) bool {
	return p.getStream(streamKey{name: name}).healthy.Load()
}

func (p *peerSet) getStream(key streamKey) *peerStream {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	stream := p.streams[key]
	if stream == nil {
		stream = &peerStream{queue: make(chan outgoingMessage, streamQueueLength)}
		p.streams[key] = stream
		go p.runStream(key, stream)
	}
	return stream
}

// runStream serves stream until its connection fails, and then discards it with its queue.
func (p *peerSet) runStream(key streamKey, stream *peerStream) {
	err := p.useNewConnection(key.name, func(client pb.RaftClient) error { return stream.sendMessages(p.lifetime, client) })
	p.logger.Debug("a Raft stream ended", "peer", key.name, "error", err)
	time.AfterFunc(reconnectDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.streams, key)
	})
}

func (p *peerSet) useNewConnection(name string, use func(pb.RaftClient) error) error {
	connection, err := p.connect(name)
	if err != nil {
		return err
	}
	defer closeConnection(connection)
	return use(pb.NewRaftClient(connection))
}

func closeConnection(connection *grpc.ClientConn) {
	_ = connection.Close() // It fails only if the connection is already closed.
}

func (s *peerStream) sendMessages(ctx context.Context, client pb.RaftClient) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(healthTimeout, cancel)
	stream, err := client.Send(ctx)
	if err != nil {
		return err
	}
	go func() {
		defer cancel()
		defer s.healthy.Store(false)
		for health, err := stream.Recv(); err == nil; health, err = stream.Recv() {
			watchdog.Reset(healthTimeout)
			s.healthy.Store(health.GetDiskHealthy())
		}
	}()
	for err == nil {
		select {
		case outgoing := <-s.queue:
			err = outgoing.writeToStream(stream)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (m outgoingMessage) writeToStream(stream pb.Raft_SendClient) error {
	if m.message != nil {
		encoded, err := proto.Marshal(m.message)
		if err != nil {
			return err
		}
		m.envelope.Payload = &pb.RaftEnvelope_Message{Message: encoded}
	}
	return stream.Send(m.envelope)
}

// callPeer makes a unary call. It keeps the connection for the next call unless it failed.
func callPeer[Response any](p *peerSet, name string, timeout time.Duration, call func(context.Context, pb.RaftClient) (*Response, error)) (response *Response, err error) {
	p.mutex.Lock()
	connection := p.idleConnections[name]
	delete(p.idleConnections, name)
	p.mutex.Unlock()
	if connection == nil {
		if connection, err = p.connect(name); err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(p.lifetime, timeout)
	defer cancel()
	response, err = call(ctx, pb.NewRaftClient(connection))
	if ctx.Err() != nil || connection.GetState() != connectivity.Ready || !p.storeIdleConnection(name, connection) {
		closeConnection(connection)
	}
	return response, err
}

func (p *peerSet) storeIdleConnection(name string, connection *grpc.ClientConn) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.idleConnections == nil || p.idleConnections[name] != nil {
		return false
	}
	p.idleConnections[name] = connection
	return true
}

// closeConnections closes the idle connections. The others close when lifetime ends.
func (p *peerSet) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.idleConnections {
		closeConnection(connection)
	}
	p.idleConnections = nil
}
