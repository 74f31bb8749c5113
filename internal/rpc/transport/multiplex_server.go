package transport

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxIdleWorkerCount goroutines of one stream keep their grown stacks between calls.
	maxIdleWorkerCount = 1024
	// maxResponseSize leaves room for the other fields of a pb.CallResultBatch.
	maxResponseSize = core.MaxMessageSize - 64
)

// multiplexerServer implements pb.MultiplexerServer.
type multiplexerServer struct {
	pb.UnimplementedMultiplexerServer
	authorizer authorizer
	service    any
	handlers   map[string]grpc.MethodHandler
}

// RegisterMultiplexer lets the clients of server multiplex calls of service, which description describes. rules must
// be those of server, and have one for pb.Multiplexer. Interceptors from the options of NewServer do not see these calls.
func (e *Endpoint) RegisterMultiplexer(server *grpc.Server, rules Rules, description *grpc.ServiceDesc, service any) {
	handlers := map[string]grpc.MethodHandler{}
	for _, method := range description.Methods {
		if name := "/" + description.ServiceName + "/" + method.MethodName; multiplexedMethods[name] {
			handlers[name] = method.Handler
		}
	}
	pb.RegisterMultiplexerServer(server, &multiplexerServer{authorizer: authorizer{rules: rules, site: e.Identity().Site}, service: service, handlers: handlers})
}

// callSession is the server's end of one stream.
type callSession struct {
	*multiplexerServer
	results *batchQueue[*pb.CallResult]
	// cancelByID has the context.CancelFunc of each call in progress.
	cancelByID      sync.Map
	workers         sync.WaitGroup
	tasks           chan func()
	idleWorkerCount atomic.Int64
}

// ExchangeCalls cancels the calls in progress when the stream ends, and waits for their handlers.
func (s *multiplexerServer) ExchangeCalls(stream grpc.BidiStreamingServer[pb.CallBatch, pb.CallResultBatch]) error {
	if err := stream.Send(&pb.CallResultBatch{}); err != nil {
		return err
	}
	session := &callSession{multiplexerServer: s, results: newBatchQueue[*pb.CallResult](), tasks: make(chan func())}
	ctx, cancel := context.WithCancel(stream.Context())
	defer session.workers.Wait()
	defer close(session.tasks)
	defer cancel()
	session.workers.Go(func() {
		session.results.sendBatches(ctx, func(results []*pb.CallResult) error { return stream.Send(&pb.CallResultBatch{Results: results}) })
	})
	for {
		batch, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for _, call := range batch.GetCalls() {
			if call.GetMethod() != "" {
				session.startCall(ctx, call)
			} else if cancelCall, exists := session.cancelByID.Load(call.GetId()); exists {
				cancelCall.(context.CancelFunc)()
			}
		}
	}
}

func (s *callSession) startCall(ctx context.Context, call *pb.MultiplexedCall) {
	var cancel context.CancelFunc
	if call.Timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, time.Duration(call.Timeout))
	} else {
		ctx, cancel = context.WithCancel(ctx)
	}
	s.cancelByID.Store(call.Id, cancel)
	task := func() {
		response, err := s.handleCall(ctx, call)
		result := &pb.CallResult{Id: call.Id, Response: response}
		if err != nil {
			result.Error = core.EncodeError(err)
		}
		s.cancelByID.Delete(call.Id)
		cancel()
		s.results.addMessage(result)
	}
	select {
	case s.tasks <- task:
	default:
		s.workers.Go(func() { s.runWorker(task) })
	}
}

func (s *callSession) runWorker(task func()) {
	for task != nil {
		task()
		if task = nil; s.idleWorkerCount.Add(1) <= maxIdleWorkerCount {
			task = <-s.tasks
		}
		s.idleWorkerCount.Add(-1)
	}
}

func (s *callSession) handleCall(ctx context.Context, call *pb.MultiplexedCall) ([]byte, error) {
	handle := s.handlers[call.Method]
	if handle == nil {
		return nil, core.Errorf(core.KindUnsupported, "method %q cannot be multiplexed", call.Method)
	}
	if err := s.authorizer.authorizeCall(ctx, call.Method); err != nil {
		return nil, err
	}
	if len(call.Metadata)%2 != 0 {
		return nil, core.Errorf(core.KindInvalid, "the metadata of call %d has a key without a value", call.Id)
	} else if len(call.Metadata) > 0 {
		ctx = metadata.NewIncomingContext(ctx, metadata.Pairs(call.Metadata...))
	}
	multiplexedCalls.Inc()
	response, err := handle(s.service, ctx, func(request any) error {
		if err := proto.Unmarshal(call.Request, request.(proto.Message)); err != nil {
			return core.Errorf(core.KindInvalid, "decode the request of call %d: %w", call.Id, err)
		}
		return nil
	}, nil)
	if err != nil {
		return nil, err
	}
	encoded, err := proto.Marshal(response.(proto.Message))
	if len(encoded) > maxResponseSize {
		return nil, core.Errorf(core.KindTooLarge, "the response of %s has %d bytes, the limit is %d", call.Method, len(encoded), maxResponseSize)
	}
	return encoded, err
}
