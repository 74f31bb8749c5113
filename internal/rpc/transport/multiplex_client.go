package transport

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// minMultiplexedCallCount is the number of calls in progress from which a connection opens a stream.
	minMultiplexedCallCount = 16
	// A stream is closed after a multiplexPeriod without a call. After its end or a refusal, the next is opened one period later at the earliest.
	multiplexPeriod = 2 * time.Second
)

// multiplexer is the client interceptor of one connection.
type multiplexer struct {
	callCount atomic.Int64
	isRunning atomic.Bool
	stream    atomic.Pointer[callStream]
}

// callStream is a stream that the server has accepted.
type callStream struct {
	server *peer.Peer
	queue  *batchQueue[*pb.MultiplexedCall]

	mutex  sync.Mutex
	lastID uint64
	// waiters is nil once the stream has ended. Its channels are then closed, after failure has been set.
	waiters map[uint64]chan *pb.CallResult
	failure error
}

func (m *multiplexer) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if !multiplexedMethods[method] {
		return invoke(ctx, method, request, response, connection, options...)
	}
	defer m.callCount.Add(-1)
	if m.callCount.Add(1) >= minMultiplexedCallCount && m.isRunning.CompareAndSwap(false, true) {
		go func() {
			m.runStream(connection)
			time.AfterFunc(multiplexPeriod, func() { m.isRunning.Store(false) })
		}()
	}
	if stream := m.stream.Load(); stream != nil && ctx.Err() == nil {
		if isSent, err := stream.runCall(ctx, method, request.(proto.Message), response.(proto.Message)); isSent {
			for _, option := range options {
				if peerOption, ok := option.(grpc.PeerCallOption); ok {
					*peerOption.PeerAddr = *stream.server
				}
			}
			return err
		}
	}
	return invoke(ctx, method, request, response, connection, options...)
}

// runStream returns once the stream has been refused, has failed or has become idle.
func (m *multiplexer) runStream(connection *grpc.ClientConn) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	base, err := pb.NewMultiplexerClient(connection).ExchangeCalls(ctx)
	if err == nil {
		_, err = base.Recv()
	}
	if err != nil {
		return
	}
	stream := &callStream{queue: newBatchQueue[*pb.MultiplexedCall](), waiters: map[uint64]chan *pb.CallResult{}}
	stream.server, _ = peer.FromContext(base.Context())
	go stream.queue.sendBatches(ctx, func(calls []*pb.MultiplexedCall) error { return base.Send(&pb.CallBatch{Calls: calls}) })
	go func() {
		for previousID, isClosed := uint64(0), false; !isClosed && core.Sleep(ctx, multiplexPeriod) == nil; {
			previousID, isClosed = stream.closeIfIdle(previousID)
		}
		cancel()
	}()
	m.stream.Store(stream)
	defer m.stream.Store(nil)
	for err == nil {
		var batch *pb.CallResultBatch
		batch, err = base.Recv()
		stream.deliverResults(batch.GetResults())
	}
	if errors.Is(err, io.EOF) {
		err = status.Error(codes.Unavailable, "the server has ended the stream of calls")
	}
	stream.failCalls(err)
}

// runCall sends nothing if request is too large or the stream has ended.
func (s *callStream) runCall(ctx context.Context, method string, request, response proto.Message) (isSent bool, err error) {
	call := &pb.MultiplexedCall{Method: method}
	if call.Request, err = proto.Marshal(request); err != nil || len(call.Request) > maxMultiplexedSize {
		return false, nil
	}
	if deadline, exists := ctx.Deadline(); exists {
		call.Timeout = max(int64(time.Until(deadline)), 1)
	}
	pairs, _ := metadata.FromOutgoingContext(ctx)
	for key, values := range pairs {
		for _, value := range values {
			call.Metadata = append(call.Metadata, key, value)
		}
	}
	done := make(chan *pb.CallResult, 1)
	if call.Id = s.addWaiter(done); call.Id == 0 {
		return false, nil
	}
	s.queue.addMessage(call)
	select {
	case result := <-done:
		if result == nil {
			return true, s.failure
		} else if result.Error != nil {
			return true, core.DecodeError(result.Error)
		}
		return true, proto.Unmarshal(result.Response, response)
	case <-ctx.Done():
		s.mutex.Lock()
		delete(s.waiters, call.Id)
		s.mutex.Unlock()
		s.queue.addMessage(&pb.MultiplexedCall{Id: call.Id})
		return true, status.FromContextError(ctx.Err()).Err()
	}
}

// addWaiter returns the ID for a call, or zero if the stream has ended.
func (s *callStream) addWaiter(done chan *pb.CallResult) uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.waiters == nil {
		return 0
	}
	s.lastID++
	s.waiters[s.lastID] = done
	return s.lastID
}

func (s *callStream) deliverResults(results []*pb.CallResult) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, result := range results {
		if done := s.waiters[result.GetId()]; done != nil {
			delete(s.waiters, result.GetId())
			done <- result
		}
	}
}

// closeIfIdle ends the stream if no call is in progress, and none has followed the one with previousID.
func (s *callStream) closeIfIdle(previousID uint64) (lastID uint64, isClosed bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.waiters) == 0 && s.lastID == previousID {
		s.waiters = nil
	}
	return s.lastID, s.waiters == nil
}

func (s *callStream) failCalls(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.failure = err
	for _, done := range s.waiters {
		close(done)
	}
	s.waiters = nil
}
