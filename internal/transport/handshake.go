package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/pki"
)

// wireProtocol is the wire version, negotiated through ALPN. It changes only
// when old and new programs cannot work together.
const wireProtocol = "shotfs/1"

// handshaker is the credentials.TransportCredentials of an Endpoint. It parses a
// peer's identity once per connection, and tracks connections for revocation.
type handshaker struct {
	credentials *pki.Credentials
	connections sync.Map // The keys are *trackedConnection.
	readCounts  sync.Map // From a node's name to its *atomic.Uint64.
}

type trackedConnection struct {
	*tls.Conn
	handshaker      *handshaker
	peerCertificate *x509.Certificate
	readCount       *atomic.Uint64 // Nil for an accepted connection.
}

func (c *trackedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && c.readCount != nil {
		c.readCount.Add(1)
	}
	return byteCount, err
}

// GetReadCount returns a number that grows whenever bytes arrive on a connection
// that this endpoint opened to the node called nodeName.
func (e *Endpoint) GetReadCount(nodeName string) uint64 {
	return e.handshaker.getReadCounter(nodeName).Load()
}

func (h *handshaker) getReadCounter(nodeName string) *atomic.Uint64 {
	counter, _ := h.readCounts.LoadOrStore(nodeName, &atomic.Uint64{})
	return counter.(*atomic.Uint64)
}

func (c *trackedConnection) Close() error {
	if _, tracked := c.handshaker.connections.LoadAndDelete(c); tracked {
		openConnections.Dec()
	}
	// tls.Conn.Close would block on sending an alert to an unresponsive peer.
	return c.NetConn().Close()
}

type authInfo struct{ identity Identity }

func (authInfo) AuthType() string { return "tls" }

// GetPeerIdentity returns the verified identity of the caller of a gRPC handler.
// Outside a handler it returns the zero Identity, which has no role.
func GetPeerIdentity(ctx context.Context) Identity {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(authInfo); ok {
			return info.identity
		}
	}
	return Identity{}
}

func (h *handshaker) ClientHandshake(ctx context.Context, nodeName string, connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return h.authenticatePeer(ctx, tls.Client(connection, h.newTLSConfig(nodeName)), h.getReadCounter(nodeName))
}

// ServerHandshake relies on the deadline that the gRPC server sets on connection.
func (h *handshaker) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	return h.authenticatePeer(context.Background(), tls.Server(connection, h.newTLSConfig("")), nil)
}

func (h *handshaker) newTLSConfig(serverName string) *tls.Config {
	tlsConfig := h.credentials.NewTLSConfig(serverName)
	tlsConfig.NextProtos = []string{wireProtocol}
	return tlsConfig
}

func (h *handshaker) authenticatePeer(ctx context.Context, connection *tls.Conn, readCount *atomic.Uint64) (net.Conn, credentials.AuthInfo, error) {
	identity, err := runHandshake(ctx, connection)
	if err != nil {
		failedHandshakes.Inc()
		_ = connection.NetConn().Close()
		return nil, nil, fmt.Errorf("handshake for wire version %s: %w", wireProtocol, err)
	}
	tracked := &trackedConnection{Conn: connection, handshaker: h, peerCertificate: connection.ConnectionState().PeerCertificates[0], readCount: readCount}
	h.connections.Store(tracked, nil)
	openConnections.Inc()
	return tracked, authInfo{identity}, nil
}

func runHandshake(ctx context.Context, connection *tls.Conn) (Identity, error) {
	if err := connection.HandshakeContext(ctx); err != nil {
		return Identity{}, err
	}
	state := connection.ConnectionState()
	if state.NegotiatedProtocol != wireProtocol {
		return Identity{}, errors.New("the peer offered no wire version")
	}
	return pki.ParseIdentity(state.PeerCertificates[0])
}

// closeInvalidConnections closes the connections whose peer is revoked or has expired.
func (h *handshaker) closeInvalidConnections() {
	now := time.Now()
	for key := range h.connections.Range {
		connection := key.(*trackedConnection)
		if certificate := connection.peerCertificate; now.After(certificate.NotAfter) || h.credentials.CheckRevocation(certificate) != nil {
			slog.Warn("closing a connection with a revoked or expired certificate", "peer", certificate.Subject.CommonName)
			_ = connection.Close()
		}
	}
}

func (*handshaker) Info() credentials.ProtocolInfo {
	return credentials.ProtocolInfo{SecurityProtocol: "tls"}
}

func (h *handshaker) Clone() credentials.TransportCredentials { return h }

func (*handshaker) OverrideServerName(string) error { return errors.ErrUnsupported }
