package transport

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// gRPC passes each message through a writer and a reader goroutine, and waking their threads costs more
// than the rest of a barrier. So a busy stream moves its messages to a direct connection, which the
// stream's own goroutines read and write. The gRPC stream stays open, and still decides
// authorization, cancellation and the final status. See journal/message-cost.md.
//
//  1. The client opens the stream with a random token in its metadata.
//  2. Once the stream is busy, it connects with directProtocol and sends the token, which the server echoes.
//  3. The client sends switchMarker through gRPC, and all later messages directly.
//  4. After it has received the marker, the server does the same.
const (
	directProtocol = "shotfs-direct/1"
	tokenKey       = "shotfs-direct-token"
)

// directMethods are bidirectional streams of small, frequent messages inside a site.
var directMethods = map[string]bool{
	pb.Raft_Send_FullMethodName: true, pb.Meta_Read_FullMethodName: true, pb.Delegation_Hold_FullMethodName: true,
}

// switchMarker is encoded as one zero byte, which is not a protobuf message.
type switchMarker struct{}

// messageOrMarker receives either message or a switchMarker.
type messageOrMarker struct {
	message  any
	isMarker bool
}

// directConnection carries protobuf messages, each after its length.
type directConnection struct {
	*trackedConnection
	reader *bufio.Reader
}

func newDirectConnection(connection *trackedConnection) *directConnection {
	return &directConnection{connection, bufio.NewReader(connection)}
}

// sendMessage calls write with the encoding of message, which is valid only during the call.
func sendMessage(message any, write func([]byte) (int, error)) error {
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	_, err := protodelim.MarshalTo(buffer, message.(proto.Message))
	if err == nil {
		_, err = write(buffer.Bytes())
	}
	return err
}

// receiveMessage returns io.EOF if the peer has closed the connection after a whole message.
func (c *directConnection) receiveMessage(message any, maxSize int64) error {
	err := protodelim.UnmarshalOptions{MaxSize: maxSize}.UnmarshalFrom(c.reader, message.(proto.Message))
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	kind := core.KindUnavailable
	if errors.As(err, new(*protodelim.SizeTooLargeError)) {
		kind = core.KindTooLarge
	}
	return core.Errorf(kind, "direct connection to %s: %s", c.identity.Name, err.Error())
}

// messageStream is what grpc.ClientStream and grpc.ServerStream have in common.
type messageStream interface {
	SendMsg(message any) error
	RecvMsg(message any) error
}

// switchingStream is one end of a stream that can move to a direct connection. It keeps the order of messages.
type switchingStream struct {
	base       messageStream
	connection atomic.Pointer[directConnection]
	// isPeerReady means that both ends have the connection.
	isPeerReady atomic.Bool

	sendMutex        sync.Mutex
	sendsDirectly    bool // Guarded by sendMutex.
	receivesDirectly bool // Owned by the receiving goroutine.
}

// attachConnection closes connection when ctx ends. It refuses a second one.
func (s *switchingStream) attachConnection(ctx context.Context, connection *directConnection) bool {
	isAttached := s.connection.CompareAndSwap(nil, connection)
	if isAttached {
		directConnections.Inc()
		context.AfterFunc(ctx, func() { _ = connection.Close() })
	}
	return isAttached
}

// sendMessage returns io.EOF for a broken connection, as gRPC does. Receiving then returns the cause.
func (s *switchingStream) sendMessage(message any) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	if !s.isPeerReady.Load() {
		return s.base.SendMsg(message)
	}
	if !s.sendsDirectly {
		if err := s.base.SendMsg(switchMarker{}); err != nil {
			return err
		}
		s.sendsDirectly = true
	}
	if connection := s.connection.Load(); sendMessage(message, connection.Write) != nil {
		_ = connection.Close()
		return io.EOF
	}
	return nil
}

func (s *switchingStream) receiveMessage(message any) error {
	if !s.receivesDirectly {
		received := messageOrMarker{message: message}
		if err := s.base.RecvMsg(&received); err != nil || !received.isMarker {
			return err
		}
		if s.connection.Load() == nil {
			return core.Errorf(core.KindInvalid, "the peer switched to a direct connection that does not exist")
		}
		s.receivesDirectly = true
		s.isPeerReady.Store(true)
	}
	return s.connection.Load().receiveMessage(message, core.MaxMessageSize)
}
