package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
)

// HTTP/2 cuts a chunk into frames of 16 KiB, copies each several times and wakes the receiver for each. So
// on a connection to a volume, chunk bytes bypass it as attachments: TLS carries
// frames, each with either HTTP/2's bytes or a part of the one chunk of a call. See journal/data-path.md.
//
//  1. The client numbers the call in its metadata.
//  2. SendMsg of a Payload writes the data in frames of that call, and then a gRPC message with its length.
//  3. The connection's reader decrypts the frames into the call's buffer, which RecvMsg returns without a copy.
//  4. A client that has sent an attachment ends it with an empty frame, when the call is over.
//
// gRPC still decides authorization, cancellation, keepalive and the status of each call.
const (
	// frameHeaderSize covers the fields of frameHeader, in big-endian order.
	frameHeaderSize = 16
	// maxFrameLength is how much of an attachment a small message can wait for.
	maxFrameLength = 512 << 10
	// maxUploadBytes bounds the attachments that a client has begun and not ended on one connection.
	maxUploadBytes = 256 << 20
)

// callID identifies a call within its connection.
type callID uint64

// http2CallID marks the frames that carry HTTP/2.
const http2CallID callID = 0

type frameHeader struct {
	call        callID
	length      int
	totalLength int // Of the attachment.
}

func (h frameHeader) appendTo(encoded []byte) []byte {
	encoded = binary.BigEndian.AppendUint64(encoded, uint64(h.call))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(encoded, uint32(h.length)), uint32(h.totalLength))
}

func decodeFrameHeader(encoded []byte) frameHeader {
	return frameHeader{callID(binary.BigEndian.Uint64(encoded)), int(binary.BigEndian.Uint32(encoded[8:])), int(binary.BigEndian.Uint32(encoded[12:]))}
}

// attachment is the chunk bytes that one call receives.
type attachment struct {
	buffer        *core.Buffer
	arrivedLength int // Only the connection's reader touches the bytes beyond it.
	totalLength   int
	isDiscarded   bool
}

// framedConnection is the net.Conn under gRPC that also carries attachments.
type framedConnection struct {
	*trackedConnection
	isServer bool

	// Attachments queue for attachmentLock first, so HTTP/2 waits for at most one frame at writeLock.
	attachmentLock, writeLock *semaphore.Weighted
	uploadBudget              *semaphore.Weighted

	// Only gRPC's reader uses these.
	source          io.Reader
	encodedHeader   [frameHeaderSize]byte
	unreadHTTP2Size int

	mutex       sync.Mutex
	attachments map[callID]*attachment
	uploadBytes int    // At a server, the sum of the total lengths of attachments.
	endFrames   []byte // They precede the next frame, so they need no write of their own.
}

func newFramedConnection(connection *trackedConnection, isServer bool) *framedConnection {
	return &framedConnection{
		trackedConnection: connection, source: connection, isServer: isServer, attachments: map[callID]*attachment{},
		attachmentLock: semaphore.NewWeighted(1), writeLock: semaphore.NewWeighted(1), uploadBudget: semaphore.NewWeighted(maxUploadBytes),
	}
}

// Write sends bytes of HTTP/2.
func (c *framedConnection) Write(data []byte) (int, error) {
	_ = c.writeLock.Acquire(context.Background(), 1) // Closing the connection ends the holder's write.
	defer c.writeLock.Release(1)
	buffer := acquireBuffer()
	defer releaseBuffer(buffer)
	c.mutex.Lock()
	buffer.Write(c.appendHeaderLocked(buffer.AvailableBuffer(), frameHeader{call: http2CallID, length: len(data)}))
	c.mutex.Unlock()
	buffer.Write(data)
	if err := c.writeBatch(buffer.Bytes()); err != nil {
		return 0, err
	}
	return len(data), nil
}

// appendHeaderLocked also takes the pending end frames. The caller holds writeLock, and must write the result.
func (c *framedConnection) appendHeaderLocked(encoded []byte, header frameHeader) []byte {
	encoded, c.endFrames = append(encoded, c.endFrames...), c.endFrames[:0]
	return header.appendTo(encoded)
}

// sendAttachment sends the next part of the attachment of the call that ctx belongs to. It waits only
// for earlier frames, fails only if ctx ends, and does not retain data.
func (c *framedConnection) sendAttachment(ctx context.Context, call callID, data []byte, totalLength int) error {
	for part := range slices.Chunk(data, maxFrameLength) {
		if err := c.sendFrame(ctx, frameHeader{call, len(part), totalLength}, part); err != nil {
			return err
		}
	}
	return nil
}

func (c *framedConnection) sendFrame(ctx context.Context, header frameHeader, data []byte) error {
	if err := c.attachmentLock.Acquire(ctx, 1); err != nil {
		return err
	}
	if err := c.writeLock.Acquire(ctx, 1); err != nil {
		c.attachmentLock.Release(1)
		return err
	}
	releaseLocks := func() {
		c.writeLock.Release(1)
		c.attachmentLock.Release(1)
	}
	c.mutex.Lock()
	if err := ctx.Err(); err != nil { // No frame may follow the call's end frame.
		c.mutex.Unlock()
		releaseLocks()
		return err
	}
	encodedHeader := c.appendHeaderLocked(nil, header)
	c.mutex.Unlock()
	c.startWrite(releaseLocks, encodedHeader, data)
	return nil
}

// beginUpload reserves the server's memory for an attachment until ctx ends.
func (c *framedConnection) beginUpload(ctx context.Context, call callID, totalLength int) error {
	if err := c.uploadBudget.Acquire(ctx, int64(totalLength)); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() {
		defer c.uploadBudget.Release(int64(totalLength))
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.endFrames = frameHeader{call: call}.appendTo(c.endFrames)
	})
	return nil
}

// beginDownload makes a client accept the attachment of call until ctx ends.
func (c *framedConnection) beginDownload(ctx context.Context, call callID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.attachments[call] = &attachment{}
	context.AfterFunc(ctx, func() { c.removeAttachment(call) })
}

func (c *framedConnection) removeAttachment(call callID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if removed := c.attachments[call]; removed != nil && c.isServer {
		c.uploadBytes -= removed.totalLength
	}
	delete(c.attachments, call)
}

// discardAttachment frees a server's buffer before the end frame arrives.
func (c *framedConnection) discardAttachment(call callID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.attachments[call]; previous != nil {
		c.attachments[call] = &attachment{totalLength: previous.totalLength, isDiscarded: true}
	}
}

// getAttachment returns the bytes of call that have arrived, and their buffer.
func (c *framedConnection) getAttachment(call callID) ([]byte, *core.Buffer) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.attachments[call]; found != nil && found.buffer != nil {
		return found.buffer.Data[:found.arrivedLength], found.buffer
	}
	return nil, nil
}

// Read returns bytes of HTTP/2, after receiving the attachments that precede them.
func (c *framedConnection) Read(buffer []byte) (int, error) {
	for c.unreadHTTP2Size == 0 {
		if _, err := io.ReadFull(c.source, c.encodedHeader[:]); err != nil {
			return 0, err
		}
		switch header := decodeFrameHeader(c.encodedHeader[:]); {
		case header.call == http2CallID:
			c.unreadHTTP2Size = header.length
		case header.length == 0:
			c.removeAttachment(header.call)
		default:
			if err := c.receiveFrame(header); err != nil {
				return 0, err
			}
		}
	}
	byteCount, err := c.source.Read(buffer[:min(len(buffer), c.unreadHTTP2Size)])
	c.unreadHTTP2Size -= byteCount
	return byteCount, err
}

func (c *framedConnection) receiveFrame(header frameHeader) error {
	target, err := c.findTarget(header)
	if err != nil {
		return err
	}
	c.socket.readsAhead = true
	defer func() { c.socket.readsAhead = false }()
	if target == nil {
		_, err := io.CopyN(io.Discard, c.source, int64(header.length))
		return err
	}
	buffer, start, end := target.buffer, target.arrivedLength, target.arrivedLength+header.length
	if buffer == nil {
		buffer = core.AcquireBuffer(header.totalLength)
	}
	if end > len(buffer.Data) {
		return fmt.Errorf("a frame of %d bytes at offset %d exceeds its attachment of %d bytes", header.length, start, len(buffer.Data))
	}
	if _, err := io.ReadFull(c.source, buffer.Data[start:end]); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target.buffer, target.arrivedLength = buffer, end
	return nil
}

// findTarget returns the attachment that a frame extends, or nil if its call is over. At a server
// the first frame creates it, because that frame can overtake the start of the call.
func (c *framedConnection) findTarget(header frameHeader) (target *attachment, err error) {
	if header.totalLength > core.MaxChunkSize {
		return nil, fmt.Errorf("an attachment has %d bytes, expected at most %d", header.totalLength, core.MaxChunkSize)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isServer && c.attachments[header.call] == nil {
		c.attachments[header.call] = &attachment{totalLength: header.totalLength}
		c.uploadBytes += header.totalLength
		if c.uploadBytes > maxUploadBytes {
			return nil, fmt.Errorf("the open attachments have %d bytes, expected at most %d", c.uploadBytes, maxUploadBytes)
		}
	}
	if found := c.attachments[header.call]; found != nil && !found.isDiscarded {
		target = found
	}
	return target, nil
}
