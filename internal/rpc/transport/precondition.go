package transport

import (
	"context"

	"google.golang.org/grpc"
)

// WithPrecondition returns the options of a server that fails each authorized call for whose method check fails.
func WithPrecondition(check func(method string) error) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := check(info.FullMethod); err != nil {
				return nil, err
			}
			return handle(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(service any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := check(info.FullMethod); err != nil {
				return err
			}
			return handle(service, stream)
		}),
	}
}
