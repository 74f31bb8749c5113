package transport

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// readAheadSize is the most that one system call reads of an attachment. TLS by itself reads a record or two.
const readAheadSize = 256 << 10

var bufferPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func acquireBuffer() *bytes.Buffer { return bufferPool.Get().(*bytes.Buffer) }

func releaseBuffer(buffer *bytes.Buffer) {
	if buffer.Cap() <= 4*maxFrameLength {
		buffer.Reset()
		bufferPool.Put(buffer)
	}
}

// socket is the connection under TLS. It sends the records of one TLS write in one system
// call, and hides its non-blocking calls from the Go scheduler, which would otherwise wake its
// monitor thread for the first one after each idle period. See journal/message-cost.md.
type socket struct {
	net.Conn
	descriptor syscall.RawConn // Nil if Conn has none, as through a proxy.

	// Only the reading goroutine uses these.
	readsAhead bool
	unread     *bytes.Buffer // Nil if it would be empty, so an idle connection holds no buffer.

	mayRetransmit atomic.Bool // Set by each batch, and cleared by TakeRetransmittedBytes once all is acknowledged.

	batchMutex sync.Mutex // Held from beginBatch to flushBatch.
	writeMutex sync.Mutex
	unsent     *bytes.Buffer // Collects the writes between beginBatch and flushBatch. Nil otherwise.
}

func newSocket(connection net.Conn) *socket {
	s := &socket{Conn: connection}
	if tcpConnection, ok := connection.(*net.TCPConn); ok {
		s.descriptor, _ = tcpConnection.SyscallConn() // It fails only for a nil connection.
	}
	return s
}

// transferBytes reads or writes a non-blocking descriptor once. data must not be empty.
func transferBytes(systemCall, descriptor uintptr, data []byte) (int, syscall.Errno) {
	for {
		count, _, errno := syscall.RawSyscall(systemCall, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
		if errno != syscall.EINTR {
			return max(int(count), 0), errno
		}
	}
}

func (s *socket) Read(buffer []byte) (int, error) {
	if s.unread == nil {
		if !s.readsAhead {
			return s.readOnce(buffer)
		}
		unread := acquireBuffer()
		unread.Grow(readAheadSize)
		space := unread.AvailableBuffer()[:readAheadSize]
		count, err := s.readOnce(space)
		if count == 0 {
			return 0, err
		}
		s.unread = bytes.NewBuffer(space[:count])
	}
	count, err := s.unread.Read(buffer)
	if s.unread.Len() == 0 {
		releaseBuffer(s.unread)
		s.unread = nil
	}
	return count, err
}

func (s *socket) readOnce(buffer []byte) (count int, err error) {
	if s.descriptor == nil || len(buffer) == 0 {
		return s.Conn.Read(buffer)
	}
	var errno syscall.Errno
	err = s.descriptor.Read(func(descriptor uintptr) bool {
		count, errno = transferBytes(syscall.SYS_READ, descriptor, buffer)
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, os.NewSyscallError("read", errno)
	case count == 0:
		return 0, io.EOF
	}
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.unsent != nil {
		return s.unsent.Write(data)
	}
	return s.Conn.Write(data)
}

// beginBatch makes Write collect its data until flushBatch.
func (s *socket) beginBatch() {
	s.batchMutex.Lock()
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unsent = acquireBuffer()
}

// sendWithoutBlocking sends what fits in the kernel's buffer, and reports whether that was the
// whole batch. It leaves any error to flushBatch.
func (s *socket) sendWithoutBlocking() bool {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	if s.descriptor != nil && s.unsent.Len() > 0 {
		_ = s.descriptor.Write(func(descriptor uintptr) bool {
			count, _ := transferBytes(syscall.SYS_WRITE, descriptor, s.unsent.Bytes())
			s.unsent.Next(count)
			return true
		})
	}
	return s.unsent.Len() == 0
}

// flushBatch sends the rest of the batch and ends it.
func (s *socket) flushBatch() error {
	defer s.batchMutex.Unlock()
	s.mayRetransmit.Store(true)
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	_, err := s.unsent.WriteTo(s.Conn)
	releaseBuffer(s.unsent)
	s.unsent = nil
	return err
}
