package transport

import (
	"context"
	"log/slog"
	"net"

	"github.com/quic-go/quic-go"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/pki"
)

var quicConfig = &quic.Config{
	InitialStreamReceiveWindow: 2 * streamWindowSize, MaxStreamReceiveWindow: 2 * streamWindowSize,
	InitialConnectionReceiveWindow: 2 * streamWindowSize, MaxConnectionReceiveWindow: 2 * streamWindowSize,
	KeepAlivePeriod: keepaliveInterval,
}

// quicStream is a net.Conn over the only stream of a QUIC connection. QUIC has
// already authenticated the peer and encrypts the stream, so gRPC adds no TLS.
type quicStream struct {
	*quic.Stream
	connection *quic.Conn
}

func (s quicStream) LocalAddr() net.Addr  { return s.connection.LocalAddr() }
func (s quicStream) RemoteAddr() net.Addr { return s.connection.RemoteAddr() }
func (s quicStream) Close() error         { return s.connection.CloseWithError(0, "") }

func (s quicStream) authenticatePeer() (net.Conn, credentials.AuthInfo, error) {
	identity, err := pki.ParseIdentity(s.connection.ConnectionState().TLS.PeerCertificates[0])
	return s, authInfo{identity: identity}, err
}

// WithQUIC makes Connect reach node over QUIC. The link emulator does not relay it.
func (e *Endpoint) WithQUIC(node config.Node) grpc.DialOption {
	return grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := quic.DialAddr(ctx, address, e.handshaker.newTLSConfig(node.Name), quicConfig)
		if err != nil {
			return nil, err
		}
		stream, err := connection.OpenStreamSync(ctx)
		return quicStream{stream, connection}, err
	})
}

type quicListener struct{ *quic.Listener }

func (l quicListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept(context.Background())
		if err != nil {
			return nil, err
		}
		if stream, err := connection.AcceptStream(connection.Context()); err == nil {
			return quicStream{stream, connection}, nil
		}
	}
}

// serveQUIC runs server on the UDP port of address until server stops.
func (e *Endpoint) serveQUIC(server *grpc.Server, address string) {
	listener, err := quic.ListenAddr(address, e.handshaker.newTLSConfig(""), quicConfig)
	if err == nil {
		err = server.Serve(quicListener{listener})
	}
	if err != nil {
		slog.Error("cannot serve QUIC", "error", err)
	}
}
