package transport

import (
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const maxTokenMessageSize = 64

// directServerStream is the server's end of a stream of directMethods.
type directServerStream struct {
	grpc.ServerStream
	switchingStream
}

func (s *directServerStream) SendMsg(message any) error { return s.sendMessage(message) }

func (s *directServerStream) RecvMsg(message any) error { return s.receiveMessage(message) }

// streamID includes the caller, so only the holder of a stream's certificate can attach a connection to it.
type streamID struct {
	caller Identity
	token  string
}

// registerDirectStream is a server interceptor that lets the stream receive a direct connection.
func (h *handshaker) registerDirectStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	if !directMethods[info.FullMethod] {
		return handle(service, stream)
	}
	s := &directServerStream{ServerStream: stream, switchingStream: switchingStream{base: stream}}
	if tokens := metadata.ValueFromIncomingContext(stream.Context(), tokenKey); len(tokens) == 1 {
		id := streamID{GetPeerIdentity(stream.Context()), tokens[0]}
		h.directStreams.Store(id, s)
		defer h.directStreams.Delete(id)
	}
	return handle(service, s)
}

// acceptDirectConnection attaches connection to the stream that its first message names, or closes it.
// The deadline of the handshake still applies.
func (h *handshaker) acceptDirectConnection(connection *directConnection) {
	token := &wrapperspb.StringValue{}
	err := connection.receiveMessage(token, maxTokenMessageSize)
	found, _ := h.directStreams.Load(streamID{connection.identity, token.GetValue()})
	stream, _ := found.(*directServerStream)
	isAttached := err == nil && stream != nil && stream.attachConnection(stream.Context(), connection)
	if !isAttached || stream.confirmConnection(token) != nil {
		_ = connection.Close()
	}
}

func (s *directServerStream) confirmConnection(token *wrapperspb.StringValue) error {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	connection := s.connection.Load()
	if err := connection.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return sendMessage(token, connection.Write)
}
