package fragmentstream

import (
	"bufio"
	"context"
	"slices"
	"sync"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

// responseBufferSize holds the dozens of responses that may arrive together.
const responseBufferSize = 512

type request struct {
	ctx       context.Context
	header    *pb.FragmentHeader
	data      core.Blocks // Only the sending goroutine uses it, and clears it.
	report    ReportFunction
	byteCount int

	remainingSteps stepSet
}

// stream is the client's end of one connection. Any failure ends it, and fails all its requests.
type stream struct {
	pool   *Pool
	cancel context.CancelCauseFunc
	queued chan struct{} // Wakes the sending goroutine.

	// These are guarded by pool.mutex.
	connection   *transport.RawConnection // Nil while it connects.
	unsent       []*request
	pending      map[uint64]*request // Includes unsent.
	pendingBytes int
	lastID       uint64
}

func (p *Pool) startStream() *stream {
	ctx, cancel := context.WithCancelCause(context.Background())
	s := &stream{pool: p, cancel: cancel, queued: make(chan struct{}, 1), pending: map[uint64]*request{}}
	go func() {
		s.exchangeMessages(ctx)
		s.failRequests(core.Errorf(core.KindUnavailable, "the fragment stream to volume %s ended: %s", p.node.Name, context.Cause(ctx).Error()))
	}()
	return s
}

func (s *stream) enqueueLocked(r *request) {
	s.lastID++
	r.header.RequestId, r.header.DataLength = s.lastID, uint32(r.byteCount)
	s.unsent, s.pending[s.lastID] = append(s.unsent, r), r
	s.pendingBytes += r.byteCount
	if len(s.pending) == 1 {
		s.resetDeadlineLocked()
	}
	select {
	case s.queued <- struct{}{}:
	default:
	}
}

func (s *stream) resetDeadlineLocked() {
	if s.connection != nil {
		_ = s.connection.SetReadDeadline(s.pool.getReadDeadline(len(s.pending) > 0)) // Reading reports a closed connection.
	}
}

// exchangeMessages returns once ctx has ended, with the first failure as its cause.
func (s *stream) exchangeMessages(ctx context.Context) {
	connection, err := s.pool.endpoint.DialRaw(ctx, s.pool.node)
	if err != nil {
		s.cancel(err)
		return
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	s.pool.mutex.Lock()
	s.connection = connection
	s.resetDeadlineLocked()
	s.pool.mutex.Unlock()
	var receiver sync.WaitGroup
	receiver.Go(func() { s.cancel(s.receiveResponses(connection)) })
	s.cancel(s.sendRequests(ctx, connection))
	receiver.Wait()
}

func (s *stream) sendRequests(ctx context.Context, connection *transport.RawConnection) error {
	for {
		if r := s.takeUnsent(); r != nil {
			if err := s.sendRequest(connection, r); err != nil {
				return err
			}
			continue
		}
		select {
		case <-s.queued:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *stream) takeUnsent() *request {
	s.pool.mutex.Lock()
	defer s.pool.mutex.Unlock()
	if len(s.unsent) == 0 {
		return nil
	}
	first := s.unsent[0]
	s.unsent = slices.Delete(s.unsent, 0, 1)
	return first
}

func (s *stream) sendRequest(connection *transport.RawConnection, r *request) error {
	data := r.data
	r.data = core.Blocks{}
	defer data.Buffer.Release()
	if err := r.ctx.Err(); err != nil {
		getSteps(r.header).reportFailure(func(step Step, err error) { s.finishStep(r.header.GetRequestId(), step, err) }, err)
		return nil
	}
	encoded, err := encodeMessage(r.header)
	if err != nil {
		return err
	}
	return connection.WritePayload(encoded, data.Data)
}

func (s *stream) receiveResponses(connection *transport.RawConnection) error {
	reader := bufio.NewReaderSize(connection, responseBufferSize)
	for {
		response := &pb.FragmentResponse{}
		err := readMessage(reader, response)
		if err != nil {
			return err
		}
		step := StepStore
		if response.GetIsDelivery() {
			step = StepDeliver
		}
		if response.GetError() != nil {
			err = core.DecodeError(response.GetError())
		}
		s.finishStep(response.GetRequestId(), step, err)
	}
}

// finishStep ignores a step that is not pending.
func (s *stream) finishStep(requestID uint64, step Step, err error) {
	s.pool.mutex.Lock()
	r := s.pending[requestID]
	isPending := r != nil && r.remainingSteps&stepSet(step) != 0
	if isPending {
		r.remainingSteps &^= stepSet(step)
		if r.remainingSteps == 0 {
			delete(s.pending, requestID)
			s.pendingBytes -= r.byteCount
		}
		s.resetDeadlineLocked()
	}
	s.pool.mutex.Unlock()
	if isPending {
		r.report(step, err)
	}
}

// failRequests removes s from its pool, after which nothing else uses s.
func (s *stream) failRequests(err error) {
	s.pool.mutex.Lock()
	s.pool.streams = slices.DeleteFunc(s.pool.streams, func(other *stream) bool { return other == s })
	s.pool.mutex.Unlock()
	for _, r := range s.pending {
		r.data.Buffer.Release()
		r.remainingSteps.reportFailure(r.report, err)
	}
}
