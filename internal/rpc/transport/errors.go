package transport

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/proto/pb"
)

// encodeStatus returns a handler's error as a gRPC status with a pb.Error detail.
func encodeStatus(err error) error {
	if err == nil {
		return nil
	}
	encoded, detailsErr := status.New(codes.Unknown, strings.ToValidUTF8(err.Error(), "?")).WithDetails(core.EncodeError(err))
	if detailsErr != nil {
		return errors.Join(err, detailsErr)
	}
	return encoded.Err()
}

// kindByCode classifies the failures that gRPC itself reports. Any other code
// means a broken connection or stream, and has core.KindUnavailable.
var kindByCode = map[codes.Code]core.ErrorKind{
	codes.ResourceExhausted: core.KindTooLarge,
	codes.Unimplemented:     core.KindUnsupported,
}

// decodeStatus returns the core.Error behind the error of a call to nodeName.
// It returns nil and io.EOF unchanged.
func decodeStatus(err error, nodeName string) error {
	decoded, isStatus := status.FromError(err)
	if err == nil || !isStatus {
		return err
	}
	for _, detail := range decoded.Details() {
		if encoded, ok := detail.(*pb.Error); ok {
			return core.DecodeError(encoded)
		}
	}
	if decoded.Code() == codes.DeadlineExceeded {
		return core.Errorf(core.KindTimeout, "node %s: %w", nodeName, context.DeadlineExceeded)
	}
	if decoded.Code() == codes.Canceled {
		return core.Errorf(core.KindCanceled, "node %s: %w", nodeName, context.Canceled)
	}
	kind, known := kindByCode[decoded.Code()]
	if !known {
		kind = core.KindUnavailable
	}
	return core.Errorf(kind, "node %s: %s", nodeName, decoded.Message())
}

// statusDecoder has the client interceptors of a connection to one node.
type statusDecoder struct{ nodeName string }

func (d statusDecoder) interceptCall(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	return decodeStatus(invoke(ctx, method, request, response, connection, options...), d.nodeName)
}

func (d statusDecoder) interceptStream(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
	openStream grpc.Streamer, options ...grpc.CallOption,
) (grpc.ClientStream, error) {
	stream, err := openStream(ctx, description, connection, method, options...)
	if err != nil {
		return nil, decodeStatus(err, d.nodeName)
	}
	return decodingStream{stream, d.nodeName}, nil
}

type decodingStream struct {
	grpc.ClientStream
	nodeName string
}

func (s decodingStream) SendMsg(message any) error {
	return decodeStatus(s.ClientStream.SendMsg(message), s.nodeName)
}

func (s decodingStream) RecvMsg(message any) error {
	return decodeStatus(s.ClientStream.RecvMsg(message), s.nodeName)
}
