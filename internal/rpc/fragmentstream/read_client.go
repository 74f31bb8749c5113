package fragmentstream

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// A read stream is a connection of its own, so that no read waits behind the fragments of a save. The client sends
// pb.FragmentReadRequests. The server answers each, in any order, with a pb.FragmentReadResponse and the data.

// Read is one request of a read stream.
type Read struct {
	Request *pb.FragmentReadRequest
	// Destination receives Request.Length bytes. Buffer is its memory, which the stream retains until it calls Report.
	Destination []byte
	Buffer      *core.Buffer
	// Report is called once, and must not block. Neither the table nor the bytes are verified.
	Report func(core.ChecksumTable, error)
}

func (r Read) finish(table core.ChecksumTable, err error) {
	r.Buffer.Release()
	r.Report(table, err)
}

// ReadStreams has at most one read stream to each volume of the endpoint's site. A stream
// connects on first use, and ends after clientIdleTimeout without requests. It is safe for concurrent use.
type ReadStreams struct {
	endpoint *transport.Endpoint
	lifetime context.Context
	cancel   context.CancelFunc

	mutex        sync.Mutex // Also guards the fields of the streams.
	streamByNode map[config.Node]*readStream
	lastID       uint64
}

type readStream struct {
	queued     chan struct{}            // Wakes the sending goroutine.
	connection *transport.RawConnection // Nil while it connects.
	unsent     []byte
	pending    map[uint64]Read // Includes the unsent ones.
}

// NewReadStreams does no I/O.
func NewReadStreams(endpoint *transport.Endpoint) *ReadStreams {
	lifetime, cancel := context.WithCancel(context.Background())
	return &ReadStreams{endpoint: endpoint, lifetime: lifetime, cancel: cancel, streamByNode: map[config.Node]*readStream{}}
}

// Close fails the pending reads, and all later ones.
func (p *ReadStreams) Close() { p.cancel() }

// StartRead queues read for node, and returns without waiting. It sets the request's ID. The caller must hold read.Buffer.
func (p *ReadStreams) StartRead(node config.Node, read Read) {
	read.Buffer.Retain()
	if err := p.enqueueRead(node, read); err != nil {
		read.finish(nil, err)
	}
}

func (p *ReadStreams) enqueueRead(node config.Node, read Read) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastID++
	read.Request.RequestId = p.lastID
	encoded, err := encodeMessage(read.Request)
	if err != nil {
		return err
	}
	s := p.streamByNode[node]
	if s == nil {
		s = &readStream{queued: make(chan struct{}, 1), pending: map[uint64]Read{}}
		p.streamByNode[node] = s
		go p.runStream(node, s)
	}
	s.unsent, s.pending[p.lastID] = append(s.unsent, encoded...), read
	if len(s.pending) == 1 {
		s.resetDeadlineLocked()
	}
	select {
	case s.queued <- struct{}{}:
	default:
	}
	return nil
}

func (s *readStream) resetDeadlineLocked() {
	timeout := clientIdleTimeout
	if len(s.pending) > 0 {
		timeout = siteResponseTimeout
	}
	if s.connection != nil {
		_ = s.connection.SetReadDeadline(time.Now().Add(timeout)) // Reading reports a closed connection.
	}
}

// runStream returns at the first failure of s, which fails all its reads.
func (p *ReadStreams) runStream(node config.Node, s *readStream) {
	ctx, cancel := context.WithCancel(p.lifetime)
	defer cancel()
	connection, err := p.endpoint.DialReadStream(ctx, node)
	if err == nil {
		context.AfterFunc(ctx, func() { _ = connection.Close() })
		p.mutex.Lock()
		s.connection = connection
		s.resetDeadlineLocked()
		p.mutex.Unlock()
		go func() {
			defer cancel()
			p.sendRequests(ctx, s)
		}()
	}
	for err == nil {
		err = p.receiveResponse(s)
	}
	p.mutex.Lock()
	delete(p.streamByNode, node)
	p.mutex.Unlock()
	err = core.Errorf(core.KindUnavailable, "the read stream to volume %s ended: %s", node.Name, err.Error())
	for _, read := range s.pending {
		read.finish(nil, err)
	}
}

// sendRequests sends all queued requests with each system call, until ctx ends or the connection fails.
func (p *ReadStreams) sendRequests(ctx context.Context, s *readStream) {
	for {
		select {
		case <-s.queued:
		case <-ctx.Done():
			return
		}
		p.mutex.Lock()
		encoded := s.unsent
		s.unsent = nil
		p.mutex.Unlock()
		if len(encoded) > 0 && s.connection.WritePayload(encoded, nil) != nil {
			return
		}
	}
}

func (p *ReadStreams) receiveResponse(s *readStream) error {
	response := &pb.FragmentReadResponse{}
	if err := readMessage(s.connection, response); err != nil {
		return err
	}
	p.mutex.Lock()
	read, isPending := s.pending[response.GetRequestId()]
	p.mutex.Unlock()
	if !isPending {
		return core.Errorf(core.KindInvalid, "a response has request_id %d, which is not pending", response.GetRequestId())
	}
	var readErr error
	if response.GetError() != nil {
		readErr = core.DecodeError(response.GetError())
	} else if err := s.connection.ReadPayload(read.Destination); err != nil {
		return err
	}
	p.mutex.Lock()
	delete(s.pending, response.GetRequestId())
	s.resetDeadlineLocked()
	p.mutex.Unlock()
	read.finish(response.GetChecksumTable(), readErr)
	return nil
}
