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

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	streamQueueLength = 2048
	reconnectDelay    = 50 * time.Millisecond
	healthInterval    = 250 * time.Millisecond
	// A health message is late once it is overdue by half an election timeout.
	lateHealthInterval = healthInterval + electionTicks*tickInterval/2
	// healthTimeout replaces a silent connection, which TCP's backoff could keep
	// stalled long after a partition has healed.
	healthTimeout = 2 * time.Second
	// handshakeTimeout is added to the first timeout on a connection. On a starved
	// machine a shorter one would abort every handshake, and the node would never reconnect.
	handshakeTimeout = 3 * time.Second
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
	streamKey
	queue        chan outgoingMessage
	healthy      atomic.Bool
	tickPercent  atomic.Uint32 // See tickMeter.
	writeLatency atomic.Int64  // Of the peer's log, in nanoseconds.
	openStream   atomic.Pointer[pb.Raft_SendClient]
}

// peerSet holds the connections to the other members, each opened on first use.
type peerSet struct {
	lifetime context.Context
	connect  func(name string) (*grpc.ClientConn, error)
	logger   *slog.Logger
	timeouts core.TimeoutScale

	mutex   sync.Mutex
	streams map[streamKey]*peerStream
	// idleConnections serve unary calls. It is nil after closeConnections.
	idleConnections map[string]*grpc.ClientConn
}

// enqueueMessage never blocks. It drops the message if the peer is unreachable or slow.
func (s *peerStream) enqueueMessage(message outgoingMessage) {
	select {
	case s.queue <- message:
	default:
	}
}

// sendOrEnqueueMessage saves the wakeup of the stream's goroutine if it can. The message may overtake queued ones.
func (s *peerStream) sendOrEnqueueMessage(message outgoingMessage) {
	if stream := s.openStream.Load(); stream == nil || message.encodePayload() != nil || !transport.TrySend(*stream, message.envelope) {
		s.enqueueMessage(message)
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
		stream = &peerStream{streamKey: key, queue: make(chan outgoingMessage, streamQueueLength)}
		p.streams[key] = stream
		go p.runStream(stream)
	}
	return stream
}

// runStream serves stream until its connection fails, and then discards it with its queue.
func (p *peerSet) runStream(stream *peerStream) {
	err := p.useNewConnection(stream.name, func(client pb.RaftClient) error { return stream.sendMessages(p.lifetime, client, &p.timeouts) })
	p.logger.Debug("a Raft stream ended", "peer", stream.name, "error", err)
	time.AfterFunc(reconnectDelay, func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.streams, stream.streamKey)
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

func (s *peerStream) sendMessages(ctx context.Context, client pb.RaftClient, timeouts *core.TimeoutScale) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(handshakeTimeout+timeouts.ScaleDuration(healthTimeout), cancel)
	stream, err := client.Send(ctx)
	if err != nil {
		return err
	}
	s.openStream.Store(&stream)
	go func() {
		defer cancel()
		defer s.healthy.Store(false)
		var healthTime time.Time
		for health, err := stream.Recv(); err == nil; health, err = stream.Recv() {
			if !healthTime.IsZero() && !s.carriesEntries && time.Since(healthTime) >= lateHealthInterval {
				timeouts.RecordLateMessage()
			}
			healthTime = time.Now()
			watchdog.Reset(timeouts.ScaleDuration(healthTimeout))
			s.healthy.Store(health.GetDiskHealthy())
			s.tickPercent.Store(health.GetTickPercent())
			s.writeLatency.Store(health.GetWriteLatencyNanoseconds())
		}
	}()
	for err == nil {
		select {
		case outgoing := <-s.queue:
			err = outgoing.encodePayload()
			if err == nil {
				err = stream.Send(outgoing.envelope)
			}
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// encodePayload moves m.message, if any, into the envelope.
func (m *outgoingMessage) encodePayload() error {
	if m.message == nil {
		return nil
	}
	encoded, err := proto.Marshal(m.message)
	if err == nil {
		m.envelope.Payload, m.message = &pb.RaftEnvelope_Message{Message: encoded}, nil
	}
	return err
}

// callPeer makes a unary call. It keeps the connection for the next call unless it failed or was
// silent. A handshake in progress continues, because it may need longer than timeout.
func callPeer[Response any](p *peerSet, name string, timeout time.Duration, call func(context.Context, pb.RaftClient) (*Response, error)) (response *Response, err error) {
	p.mutex.Lock()
	connection := p.idleConnections[name]
	delete(p.idleConnections, name)
	p.mutex.Unlock()
	if connection == nil {
		connection, err = p.connect(name)
		if err != nil {
			return nil, err
		}
	}
	ctx, cancel := context.WithTimeout(p.lifetime, p.timeouts.ScaleDuration(timeout))
	defer cancel()
	response, err = call(ctx, pb.NewRaftClient(connection))
	state := connection.GetState()
	if isUsable := state == connectivity.Connecting || state == connectivity.Ready && ctx.Err() == nil; !isUsable || !p.storeIdleConnection(name, connection) {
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
