package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/rpc/pki"
)

// handshaker is the credentials.TransportCredentials of an Endpoint. It parses a
// peer's identity once per connection, and tracks connections for revocation.
type handshaker struct {
	credentials *pki.Credentials
	limiter     *rate.Limiter // Of the handshakes that mounts start.
	connections sync.Map      // The keys are *trackedConnection.
	readCounts  sync.Map      // From a node's name to its *atomic.Uint64.
	// directStreams maps a streamID to its *directServerStream while the handler runs.
	directStreams   sync.Map
	rawHandler      atomic.Pointer[func(*RawConnection)]
	versionRefusals versionRefusals
	clusterVersion  atomic.Uint32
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

type authInfo struct{ connection *trackedConnection }

func (authInfo) AuthType() string { return "tls" }

// GetPeerIdentity returns the verified identity of the caller of a gRPC handler.
// Outside a handler it returns the zero Identity, which has no role.
func GetPeerIdentity(ctx context.Context) Identity {
	if connection := findConnection(ctx); connection != nil {
		return connection.identity
	}
	return Identity{}
}

// findConnection returns the connection of a handler's or a client stream's context, or nil.
func findConnection(ctx context.Context) *trackedConnection {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(authInfo); ok {
			return info.connection
		}
	}
	return nil
}

func (h *handshaker) ClientHandshake(ctx context.Context, nodeName string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, err := h.authenticatePeer(ctx, plain, nodeName, wireProtocols...)
	if err != nil {
		return nil, nil, h.versionRefusals.recordHandshakeError(nodeName, err)
	}
	if err := connection.checkClusterVersion(); err != nil {
		return nil, nil, errors.Join(err, connection.Close())
	}
	return connection.selectFraming(connection.identity, false), authInfo{connection}, nil
}

// ServerHandshake relies on the deadline that the gRPC server sets on plain.
func (h *handshaker) ServerHandshake(plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, err := h.authenticatePeer(context.Background(), plain, "", append(wireProtocols, directProtocol, rawProtocol, readStreamProtocol)...)
	if err != nil {
		return nil, nil, err
	}
	switch connection.ConnectionState().NegotiatedProtocol {
	case directProtocol:
		h.acceptDirectConnection(newDirectConnection(connection))
		return nil, nil, credentials.ErrConnDispatched
	case rawProtocol, readStreamProtocol:
		h.acceptRawConnection(connection)
		return nil, nil, credentials.ErrConnDispatched
	}
	return connection.selectFraming(h.credentials.Identity(), true), authInfo{connection}, nil
}

// selectFraming returns the connection that gRPC uses. Both ends decide alike, from the handshake alone.
func (c *trackedConnection) selectFraming(server Identity, isServer bool) net.Conn {
	if server.Role != config.RoleVolume {
		return c
	}
	c.framed = newFramedConnection(c, isServer)
	return c.framed
}

// authenticatePeer acts as the client of serverName, or as a server if that is empty. It closes plain on failure.
func (h *handshaker) authenticatePeer(ctx context.Context, plain net.Conn, serverName string, protocols ...string) (*trackedConnection, error) {
	tlsConfig := h.credentials.NewTLSConfig(serverName)
	tlsConfig.NextProtos = protocols
	h.configurePacing(tlsConfig)
	tracked := &trackedConnection{socket: newSocket(plain), handshaker: h}
	if serverName == "" {
		tracked.Conn = tls.Server(tracked.socket, tlsConfig)
	} else {
		tracked.Conn, tracked.readCount = tls.Client(tracked.socket, tlsConfig), h.getReadCounter(serverName)
	}
	var err error
	tracked.identity, err = runHandshake(ctx, tracked.Conn)
	if err != nil {
		failedHandshakes.Inc()
		_ = plain.Close()
		return nil, fmt.Errorf("handshake for wire version %s: %w", protocols[0], err)
	}
	tracked.peerCertificate = tracked.ConnectionState().PeerCertificates[0]
	tracked.version = parseWireProtocol(tracked.ConnectionState().NegotiatedProtocol)
	tracked.selectCongestionControl()
	h.connections.Store(tracked, nil)
	openConnections.Inc()
	return tracked, nil
}

func runHandshake(ctx context.Context, connection *tls.Conn) (Identity, error) {
	if err := connection.HandshakeContext(ctx); err != nil {
		return Identity{}, err
	}
	state := connection.ConnectionState()
	if state.NegotiatedProtocol == "" {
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
