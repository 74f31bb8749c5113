package transport

import (
	"cmp"
	"context"
	"io"
	"strconv"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	callIDKey = "shotfs-call"
	// minAttachmentLength is the length from which an attachment saves more time than its additional write costs.
	minAttachmentLength = core.BlockSize
)

// attachmentMethods are the streams that carry one chunk, or a part of it, in Payloads.
var attachmentMethods = map[string]bool{
	pb.Volume_SaveChunk_FullMethodName: true, pb.Volume_StoreChunk_FullMethodName: true,
	pb.Volume_ReadChunk_FullMethodName: true, pb.Volume_ReadFragment_FullMethodName: true,
}

var lastCallID atomic.Uint64

// attachingStream is one end of a call whose Payloads may travel as an attachment.
type attachingStream struct {
	base       messageStream
	ctx        context.Context // Ends with the call.
	connection *framedConnection
	call       callID

	sentLength     int // Owned by the sending goroutine.
	receivedLength int // Owned by the receiving goroutine.
}

// sendMessage returns io.EOF if the call has ended, as gRPC does.
func (s *attachingStream) sendMessage(message any) error {
	payload, isPayload := message.(*Payload)
	if !isPayload || payload.TotalLength < minAttachmentLength || len(payload.Data) == 0 {
		return s.base.SendMsg(message)
	}
	if s.sentLength+len(payload.Data) > payload.TotalLength || payload.TotalLength > core.MaxChunkSize {
		return core.Errorf(core.KindInternal, "%d bytes at offset %d do not fit TotalLength %d", len(payload.Data), s.sentLength, payload.TotalLength)
	}
	if s.sentLength == 0 && !s.connection.isServer && s.connection.beginUpload(s.ctx, s.call, payload.TotalLength) != nil {
		return io.EOF
	}
	s.sentLength += len(payload.Data)
	if s.connection.sendAttachment(s.ctx, s.call, payload.Data, payload.TotalLength) != nil {
		return io.EOF
	}
	return s.base.SendMsg(&attachedPayload{Payload: payload, attachedLength: len(payload.Data)})
}

func (s *attachingStream) receiveMessage(message any) error {
	payload, isPayload := message.(*Payload)
	if !isPayload {
		return s.base.RecvMsg(message)
	}
	received := attachedPayload{Payload: payload}
	if err := s.base.RecvMsg(&received); err != nil || received.attachedLength == 0 {
		return err
	}
	data, buffer := s.connection.getAttachment(s.call)
	start, end := s.receivedLength, s.receivedLength+received.attachedLength
	if end > len(data) {
		return cmp.Or(s.ctx.Err(), core.Errorf(core.KindUnavailable, "%s attached %d bytes, expected %d", s.connection.identity.Name, len(data), end))
	}
	s.receivedLength = end
	if isPrefix := len(payload.Data) == start && (start == 0 || &payload.Data[0] == &data[0]); isPrefix {
		payload.Data = data[:end:end]
		if end == len(buffer.Data) {
			payload.Buffer = buffer
		}
	} else {
		payload.Data = append(payload.Data, data[start:end]...)
	}
	return nil
}

type attachingClientStream struct {
	grpc.ClientStream
	attachingStream
}

func (s *attachingClientStream) SendMsg(message any) error { return s.sendMessage(message) }

func (s *attachingClientStream) RecvMsg(message any) error { return s.receiveMessage(message) }

// openAttachingStream is the client interceptor of attachmentMethods.
func openAttachingStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	if !attachmentMethods[method] {
		return openStream(ctx, description, connection, method, options...)
	}
	call := callID(lastCallID.Add(1))
	base, err := openStream(metadata.AppendToOutgoingContext(ctx, callIDKey, strconv.FormatUint(uint64(call), 10)), description, connection, method, options...)
	if err != nil {
		return nil, err
	}
	framed := findConnection(base.Context()).framed
	if framed == nil {
		return base, nil
	}
	if !description.ClientStreams {
		framed.beginDownload(base.Context(), call)
	}
	return &attachingClientStream{base, attachingStream{base: base, ctx: base.Context(), connection: framed, call: call}}, nil
}

type attachingServerStream struct {
	grpc.ServerStream
	attachingStream
}

// SendMsg returns the context's error for a call that has ended, so that the handler's status has its kind.
func (s *attachingServerStream) SendMsg(message any) error {
	if err := s.sendMessage(message); err != nil {
		return cmp.Or(s.ctx.Err(), err)
	}
	return nil
}

func (s *attachingServerStream) RecvMsg(message any) error { return s.receiveMessage(message) }

// acceptAttachingStream is the server interceptor of attachmentMethods.
func acceptAttachingStream(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	ctx := stream.Context()
	framed, values := findConnection(ctx).framed, metadata.ValueFromIncomingContext(ctx, callIDKey)
	if framed == nil || len(values) != 1 || !attachmentMethods[info.FullMethod] {
		return handle(service, stream)
	}
	call, err := strconv.ParseUint(values[0], 10, 64)
	if err != nil || callID(call) == http2CallID {
		return core.Errorf(core.KindInvalid, "%s is %q, expected a positive number", callIDKey, values[0])
	}
	defer framed.discardAttachment(callID(call))
	return handle(service, &attachingServerStream{stream, attachingStream{base: stream, ctx: ctx, connection: framed, call: callID(call)}})
}
