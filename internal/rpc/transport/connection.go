package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/shotfs/internal/core"
)

// trackedConnection is an authenticated connection.
type trackedConnection struct {
	*tls.Conn
	socket          *socket
	framed          *framedConnection // Nil unless the connection carries attachments.
	handshaker      *handshaker
	identity        Identity
	version         core.ClusterVersion
	peerCertificate *x509.Certificate
	readCount       *atomic.Uint64 // Nil for an accepted connection.

	retransmittedBytes atomic.Uint64 // At the latest TakeRetransmittedBytes.
}

func (c *trackedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount > 0 && c.readCount != nil && !mayBeKeepalive(buffer[:byteCount]) {
		c.readCount.Add(1)
	}
	return byteCount, err
}

// mayBeKeepalive reports whether data may be a part of an HTTP/2 PING: its frameHeader, its own header or its payload. A server
// pings idle connections even if nothing reaches it, so these bytes do not show that it can answer.
func mayBeKeepalive(data []byte) bool {
	const pingPayloadSize, pingPrefix = 8, "\x00\x00\x08\x06\x00" // The payload's length, the type and no flags.
	return len(data) == frameHeaderSize || len(data) == pingPayloadSize || bytes.HasPrefix(data, []byte(pingPrefix))
}

func (c *trackedConnection) Write(data []byte) (writtenCount int, err error) {
	for part := range slices.Chunk(data, writeBufferSize) {
		err = c.writeBatch(part)
		if err != nil {
			break
		}
		writtenCount += len(part)
	}
	return writtenCount, err
}

// writeBatch encrypts all of data before it sends any.
func (c *trackedConnection) writeBatch(data []byte) error {
	_, err := c.beginWrite(data)
	return errors.Join(err, c.socket.flushBatch())
}

// beginWrite encrypts parts and sends as much as it can without blocking. The caller must then flush the socket's batch.
func (c *trackedConnection) beginWrite(parts ...[]byte) (isSent bool, err error) {
	c.socket.beginBatch()
	for _, part := range parts {
		_, err = c.Conn.Write(part) // After an error, every later write fails too.
	}
	return c.socket.sendWithoutBlocking(), err
}

// startWrite is a Write that never waits for the peer and does not retain parts. It calls onFinished,
// from another goroutine if the kernel's buffer is full. A failure closes the connection.
func (c *trackedConnection) startWrite(onFinished func(), parts ...[]byte) {
	isSent, err := c.beginWrite(parts...)
	finish := func() {
		if errors.Join(err, c.socket.flushBatch()) != nil {
			_ = c.Close()
		}
		onFinished()
	}
	if isSent {
		finish()
	} else {
		go finish()
	}
}

func (c *trackedConnection) Close() error {
	if _, tracked := c.handshaker.connections.LoadAndDelete(c); tracked {
		openConnections.Dec()
	}
	// tls.Conn.Close would block on sending an alert to an unresponsive peer.
	return c.socket.Close()
}
