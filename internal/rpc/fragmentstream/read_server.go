package fragmentstream

import (
	"bufio"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/shotfs/internal/core"
	"github.com/tallowmere/shotfs/internal/rpc/transport"
	"github.com/tallowmere/shotfs/proto/pb"
)

const (
	// readStreamMemory bounds the bytes that a server reads for one connection at once. Each request counts at least one block.
	readStreamMemory = 2 * maxDataLength
	// readRequestBufferSize holds the requests that usually arrive together.
	readRequestBufferSize = 512
)

// ReadFunction returns exactly the bytes of a request, with the chunk's table. The caller releases their Buffer.
type ReadFunction func(*pb.FragmentReadRequest) (core.Blocks, error)

// ServeReads answers the requests of connection concurrently, until ctx ends or the connection fails. It waits for all calls of read.
func ServeReads(ctx context.Context, connection *transport.RawConnection, read ReadFunction) error {
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	var handlers sync.WaitGroup
	defer handlers.Wait()
	var sendMutex sync.Mutex
	reader, memory := bufio.NewReaderSize(connection, readRequestBufferSize), semaphore.NewWeighted(readStreamMemory)
	for {
		request := &pb.FragmentReadRequest{}
		if err := readMessage(reader, request); err != nil {
			return err
		}
		byteCount := int64(min(max(request.GetLength(), core.BlockSize), maxDataLength))
		if err := memory.Acquire(ctx, byteCount); err != nil {
			return err
		}
		handlers.Go(func() {
			defer memory.Release(byteCount)
			blocks, err := read(request)
			defer blocks.Buffer.Release()
			sendMutex.Lock()
			defer sendMutex.Unlock()
			if sendReadResponse(connection, request.GetRequestId(), blocks, err) != nil {
				_ = connection.Close()
			}
		})
	}
}

func sendReadResponse(connection *transport.RawConnection, requestID uint64, blocks core.Blocks, result error) error {
	response := &pb.FragmentReadResponse{RequestId: requestID, ChecksumTable: blocks.Table}
	if result != nil {
		response.Error, blocks.Data = core.EncodeError(result), nil
	}
	encoded, err := encodeMessage(response)
	if err != nil {
		return err
	}
	if err := connection.SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
		return err
	}
	return connection.WritePayload(encoded, blocks.Data)
}
