package dispatch

import (
	"errors"
	"log/slog"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/tallowmere/shotfs/internal/core"
)

// The values of linux/fuse.h, which go-fuse does not export.
const (
	opcodeForget      = 2
	opcodeRead        = 15
	opcodeWrite       = 16
	opcodeGetXattr    = 22
	opcodeListXattr   = 23
	opcodeReadDir     = 28
	opcodeInterrupt   = 36
	opcodeIoctl       = 39
	opcodeBatchForget = 42
	opcodeReadDirPlus = 44
)

// smallMessageSize exceeds every header with its fixed fields and a path.
const smallMessageSize = 8 << 10

// worker has the memory of one goroutine's request.
type worker struct {
	*dispatcher
	largeInput              *[]byte // From inputBuffers, or nil.
	smallInput, smallOutput []byte
}

// castMessage returns the fixed fields of a request whose opcode has the type T.
func castMessage[T any](request []byte) *T {
	var fields *T
	return (*T)(unsafe.Pointer(&request[:unsafe.Sizeof(*fields)][0]))
}

func getHeader(request []byte) *fuse.InHeader { return castMessage[fuse.InHeader](request) }

// sendMessage passes a request that does not come from the kernel, and discards its reply.
func sendMessage[T any](protocol *fuse.ProtocolServer, request *T) {
	protocol.HandleRequest([][]byte{unsafe.Slice((*byte)(unsafe.Pointer(request)), unsafe.Sizeof(*request))}, [][]byte{make([]byte, smallMessageSize)})
}

// readRequest returns nil once the connection has ended. Thousands of small requests can be in progress, so they keep no large buffer.
func (w *worker) readRequest() []byte {
	w.largeInput = w.inputBuffers.Get().(*[]byte)
	for {
		length, err := unix.Read(w.Descriptor, *w.largeInput)
		switch {
		case errors.Is(err, unix.ENODEV), err == nil && length == 0:
			return nil
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ENOENT): // ENOENT means that the request was interrupted.
			continue
		case err != nil:
			slog.Error("cannot read a FUSE request", "error", err)
			time.Sleep(retryInterval)
			continue
		}
		request := (*w.largeInput)[:length]
		if getHeader(request).Opcode == opcodeWrite || length > smallMessageSize {
			return request
		}
		w.smallInput = append(w.smallInput[:0], request...)
		w.releaseLargeInput()
		return w.smallInput
	}
}

func (w *worker) releaseLargeInput() {
	if w.largeInput != nil {
		w.inputBuffers.Put(w.largeInput)
		w.largeInput = nil
	}
}

// getPayloadSize returns the size of the data that request asks for, if it states one.
func getPayloadSize(request []byte) int {
	switch getHeader(request).Opcode {
	case opcodeRead, opcodeReadDir, opcodeReadDirPlus:
		return int(castMessage[fuse.ReadIn](request).Size)
	case opcodeGetXattr, opcodeListXattr:
		return int(castMessage[fuse.GetXAttrIn](request).Size)
	case opcodeIoctl:
		return int(castMessage[fuse.IoctlIn](request).OutSize)
	}
	return 0
}

func (w *worker) answerRequest(request []byte) {
	defer w.releaseLargeInput()
	if w.smallOutput == nil {
		w.smallOutput = make([]byte, smallMessageSize)
	}
	header, output := *getHeader(request), w.smallOutput
	if size := getPayloadSize(request); size > smallMessageSize/2 {
		buffer := core.AcquireBuffer(max(size+smallMessageSize/2, core.BlockSize))
		defer buffer.Release()
		output = buffer.Data
	}
	length, status := w.protocol.HandleRequest([][]byte{request}, [][]byte{output})
	if !status.Ok() {
		length = int(unsafe.Sizeof(fuse.OutHeader{}))
		*castMessage[fuse.OutHeader](output) = fuse.OutHeader{Length: uint32(length), Status: -int32(status), Unique: header.Unique}
	}
	if length == 0 {
		return
	}
	_, err := unix.Write(w.Descriptor, output[:length])
	for errors.Is(err, unix.EINTR) {
		_, err = unix.Write(w.Descriptor, output[:length])
	}
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) { // Those mean that the kernel no longer waits for the reply.
		slog.Warn("cannot send a FUSE reply", "opcode", header.Opcode, "error", err)
	}
}
