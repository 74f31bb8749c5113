package transport

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/tallowmere/shotfs/internal/config"
	"github.com/tallowmere/shotfs/internal/core"
)

const (
	rawProtocol        = "shotfs-fragments/1"
	readStreamProtocol = "shotfs-fragment-reads/1"
	// rawBatchSize is how much of a payload is encrypted for one system call. It stays in the processor's cache.
	rawBatchSize = 256 << 10
)

// RawConnection is mutual TLS to a node's port, without gRPC. Its user authorizes the peer. Like
// every connection, it is closed when the peer's certificate is revoked or expires.
// One goroutine may read while another writes.
type RawConnection struct{ *trackedConnection }

// DialRaw connects to the handler that node has passed to HandleRaw.
func (e *Endpoint) DialRaw(ctx context.Context, node config.Node) (*RawConnection, error) {
	return e.dialProtocol(ctx, node, rawProtocol)
}

// DialReadStream is DialRaw for a connection whose IsReadStream is true.
func (e *Endpoint) DialReadStream(ctx context.Context, node config.Node) (*RawConnection, error) {
	return e.dialProtocol(ctx, node, readStreamProtocol)
}

func (e *Endpoint) dialProtocol(ctx context.Context, node config.Node, protocol string) (*RawConnection, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	plain, err := e.dialLocation(ctx, node.Site.Location(), node.Address, systemCongestionControl)
	var connection *trackedConnection
	if err == nil {
		connection, err = e.handshaker.authenticatePeer(ctx, plain, node.Name, protocol)
	}
	if err != nil {
		return nil, core.Errorf(core.KindUnavailable, "node %s: %s", node.Name, err.Error())
	}
	return &RawConnection{connection}, nil
}

// HandleRaw makes the endpoint's server pass each raw connection to handle, in a new goroutine, and close it afterwards.
func (e *Endpoint) HandleRaw(handle func(*RawConnection)) { e.handshaker.rawHandler.Store(&handle) }

func (h *handshaker) acceptRawConnection(connection *trackedConnection) {
	handle := h.rawHandler.Load()
	if handle == nil || connection.SetDeadline(time.Time{}) != nil {
		_ = connection.Close()
		return
	}
	go func() {
		defer connection.Close()
		(*handle)(&RawConnection{connection})
	}()
}

// GetPeerIdentity returns the verified identity of the other end.
func (c *RawConnection) GetPeerIdentity() Identity { return c.identity }

// IsReadStream reports whether the client has called DialReadStream.
func (c *RawConnection) IsReadStream() bool {
	return c.ConnectionState().NegotiatedProtocol == readStreamProtocol
}

// WritePayload sends header and then payload, which may be empty, in few system calls.
func (c *RawConnection) WritePayload(header, payload []byte) error {
	for {
		part := payload[:min(len(payload), rawBatchSize)]
		_, err := c.beginWrite(header, part)
		header, payload = nil, payload[len(part):]
		if err := errors.Join(err, c.socket.flushBatch()); err != nil || len(payload) == 0 {
			return err
		}
	}
}

// ReadPayload fills payload, in few system calls.
func (c *RawConnection) ReadPayload(payload []byte) error {
	c.socket.readsAhead = true
	defer func() { c.socket.readsAhead = false }()
	_, err := io.ReadFull(c.Conn, payload)
	return err
}
