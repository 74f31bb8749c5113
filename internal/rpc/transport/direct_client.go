package transport

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"log/slog"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

// A stream is busy once it has sent busyMessageCount messages within busyPeriod. They cost
// many times a handshake, and the thousands of clients that are mostly idle need no second connection.
const (
	busyMessageCount = 32
	busyPeriod       = 4 * time.Second
)

// statusTimeout is how long after its direct connection a stream may end.
const statusTimeout = time.Second

// directClientStream is the client's end of a stream of directMethods.
type directClientStream struct {
	grpc.ClientStream
	switchingStream
	ctx    context.Context // Unlike Context, it does not end with the final status.
	cancel context.CancelFunc

	// Only the sending goroutine uses these.
	startDialing    func() // Nil once it has been called.
	periodStartTime time.Time
	periodSentCount int
}

type directStreamKey struct{}

// newDirectInterceptor lets the streams to node move to direct connections.
func (e *Endpoint) newDirectInterceptor(node config.Node) grpc.StreamClientInterceptor {
	return func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
		openStream grpc.Streamer, options ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		if !directMethods[method] {
			return openStream(ctx, description, connection, method, options...)
		}
		ctx, cancel := context.WithCancel(ctx)
		s, token := &directClientStream{ctx: ctx, cancel: cancel}, rand.Text()
		ctx = context.WithValue(metadata.AppendToOutgoingContext(ctx, tokenKey, token), directStreamKey{}, s)
		base, err := openStream(ctx, description, connection, method, options...)
		if err != nil {
			cancel()
			return nil, err
		}
		s.ClientStream, s.base = base, base
		s.startDialing = func() {
			go func() {
				if err := e.dialDirectly(node, token, s); err != nil {
					slog.Debug("a stream stays on gRPC", "node", node.Name, "method", method, "error", err)
				}
			}()
		}
		return s, nil
	}
}

func (e *Endpoint) dialDirectly(node config.Node, token string, stream *directClientStream) error {
	ctx, cancel := context.WithTimeout(stream.Context(), connectTimeout)
	defer cancel()
	plain, err := e.dialLocation(ctx, node.Site.Location(), node.Address, latencyCongestionControl)
	if err != nil {
		return err
	}
	secured, err := e.handshaker.authenticatePeer(ctx, plain, node.Name, directProtocol)
	if err != nil {
		return err
	}
	connection := newDirectConnection(secured)
	stream.attachConnection(stream.Context(), connection)
	err = sendMessage(wrapperspb.String(token), connection.Write)
	if err == nil {
		err = connection.receiveMessage(&wrapperspb.StringValue{}, maxTokenMessageSize)
	}
	stream.isPeerReady.Store(err == nil)
	return err
}

func (s *directClientStream) SendMsg(message any) error {
	if s.startDialing != nil {
		if time.Since(s.periodStartTime) > busyPeriod {
			s.periodStartTime, s.periodSentCount = time.Now(), 0
		}
		s.periodSentCount++
		if s.periodSentCount == busyMessageCount {
			s.startDialing()
			s.startDialing = nil
		}
	}
	return s.sendMessage(message)
}

// RecvMsg takes the final status from gRPC. The server closes the connection when its handler returns,
// so after any other failure no status may follow.
func (s *directClientStream) RecvMsg(message any) error {
	err := s.receiveMessage(message)
	if err == nil {
		return nil
	}
	defer s.cancel()
	if !s.receivesDirectly || core.GetKind(err) == core.KindTooLarge {
		return err
	}
	_ = s.connection.Load().Close()
	timer := time.AfterFunc(statusTimeout, s.cancel)
	if status := s.base.RecvMsg(message); timer.Stop() && status != nil {
		// The caller's cancellation closes the connection, so the handler may have seen io.EOF and succeeded.
		if errors.Is(status, io.EOF) {
			return cmp.Or(s.ctx.Err(), status)
		}
		return status
	}
	return core.Errorf(core.KindUnavailable, "a direct connection broke: %s", err.Error())
}

func (s *directClientStream) CloseSend() error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if s.sendsDirectly {
		_ = s.connection.Load().CloseWrite() // Receiving reports a broken connection.
	}
	return s.ClientStream.CloseSend()
}

// TrySend sends message from the calling goroutine if stream uses a direct connection on which no earlier
// message is waiting, and reports whether it did. It never blocks, and may run concurrently with SendMsg.
func TrySend(stream grpc.ClientStream, message proto.Message) bool {
	s, _ := stream.Context().Value(directStreamKey{}).(*directClientStream)
	if s == nil || !s.sendMutex.TryLock() {
		return false
	}
	isSent := false
	if s.sendsDirectly {
		_ = sendMessage(message, func(data []byte) (int, error) { // SendMsg reports an encoding error.
			isSent = true
			s.connection.Load().startWrite(s.sendMutex.Unlock, data)
			return len(data), nil
		})
	}
	if !isSent {
		s.sendMutex.Unlock()
	}
	return isSent
}
