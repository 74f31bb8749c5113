package fanout

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/fsclient/chunkcache"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/internal/rpc/volumeclient"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// maxConcurrentUploads bounds the memory for peers: each upload holds about one piece.
	maxConcurrentUploads = 256
	maxRequestSize       = 1 << 10
)

// Cache is the part of chunkcache.Cache that a Server uses.
type Cache interface {
	ReadCachedPrefix(context.Context, chunkcache.Range) (data []byte, wasLoading bool, err error)
}

// Server serves a mount's cache to the other mounts of its site. As at a volume,
// knowing a chunk's unguessable ID is the right to read it.
type Server struct {
	pb.UnimplementedFanoutServer
	listener   *net.TCPListener
	grpcServer *grpc.Server
	uploads    *semaphore.Weighted
	cache      Cache
}

// Listen opens port, or any free one if it is 0. If the site's volumes are on
// loopback it listens only there, since peers connect to the address that volumes see.
func Listen(endpoint *transport.Endpoint, port int) (*Server, error) {
	address := &net.TCPAddr{Port: port}
	if hasOnlyLoopbackVolumes(endpoint) {
		address.IP = net.IPv4(127, 0, 0, 1)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("open the fan-out port: %w", err)
	}
	rules := transport.Rules{pb.Fanout_ReadCached_FullMethodName: {SameSite: []config.Role{config.RoleMount}}}
	grpcServer := endpoint.NewServer(rules, grpc.MaxRecvMsgSize(maxRequestSize), grpc.WaitForHandlers(true))
	return &Server{listener: listener, grpcServer: grpcServer, uploads: semaphore.NewWeighted(maxConcurrentUploads)}, nil
}

func hasOnlyLoopbackVolumes(endpoint *transport.Endpoint) bool {
	for _, node := range endpoint.Config().ListNodes(endpoint.Identity().Site, config.RoleVolume) {
		if host, _, _ := net.SplitHostPort(node.Address); !net.ParseIP(host).To4().IsLoopback() {
			return false
		}
	}
	return true
}

// GetPort returns the port that s listens on.
func (s *Server) GetPort() int { return s.listener.Addr().(*net.TCPAddr).Port }

// Start serves cache in the background, until Close.
func (s *Server) Start(cache Cache) {
	s.cache = cache
	pb.RegisterFanoutServer(s.grpcServer, s)
	go func() {
		if err := s.grpcServer.Serve(s.listener); err != nil && !errors.Is(err, grpc.ErrServerStopped) {
			slog.Warn("stopped serving hot chunks to other mounts", "error", err)
		}
	}()
}

// Close ends the uploads in progress and waits for them.
func (s *Server) Close() {
	s.grpcServer.Stop()
	_ = s.listener.Close() // After Start, Stop has already closed it.
}

// ReadCached implements pb.FanoutServer. KindChunkMissing means that this mount is not at fault.
func (s *Server) ReadCached(request *pb.ReadCachedRequest, stream pb.Fanout_ReadCachedServer) error {
	byteRange := chunkcache.Range{Chunk: request.GetChunk(), Offset: int(request.GetOffset()), Length: int(request.GetLength())}
	if err := core.ValidateBlockRange(byteRange.Chunk, byteRange.Offset, byteRange.Length); err != nil {
		return err
	}
	if !s.uploads.TryAcquire(1) {
		return core.Errorf(core.KindUnavailable, "the mount has %d uploads in progress", maxConcurrentUploads)
	}
	defer s.uploads.Release(1)
	for byteRange.Length > 0 {
		data, wasLoading, err := s.readPiece(stream.Context(), byteRange)
		if err == nil {
			err = stream.SendMsg(&transport.Payload{Message: &pb.ReadCachedResponse{IsLoading: wasLoading}, Data: data})
		}
		if err != nil {
			return err
		}
		peerBytes.WithLabelValues("sent").Add(float64(len(data)))
		byteRange = byteRange.SkipBytes(len(data))
	}
	return nil
}

// readPiece returns a prefix of byteRange, which is empty if a heartbeat is due.
func (s *Server) readPiece(ctx context.Context, byteRange chunkcache.Range) (data []byte, wasLoading bool, err error) {
	waitContext, cancel := context.WithTimeout(ctx, heartbeatInterval)
	defer cancel()
	byteRange.Length = min(byteRange.Length, volumeclient.PieceSize)
	data, wasLoading, err = s.cache.ReadCachedPrefix(waitContext, byteRange)
	if waitContext.Err() != nil {
		err = ctx.Err()
	}
	return data, wasLoading, err
}
